//! Writes long runs of replies on a helper's thread, while the driver has other clients to attend to.
//!
//! With deep queues the driver is the bottleneck, and the kernel's copy into the socket is two fifths of its time.
//! With shallow ones the hand-off would only add a wake-up, so the driver writes those itself.

use super::helper::Helper;
use super::outbox::Parcel;
use crate::daemon::mailbox::Event;
use blockpool_cluster::socket::PlainSocket;
use blockpool_log::ConnectionId;
use std::io::IoSlice;

const LEAST_REPLIES: usize = 8;

pub struct ReplySender {
    helper: Helper,
    /// More than one socket was ready in this turn.
    pub driver_is_busy: bool,
}

impl ReplySender {
    pub fn new(helper: Helper) -> ReplySender {
        ReplySender { helper, driver_is_busy: false }
    }

    pub fn is_worth_it(&self, replies: usize) -> bool {
        self.driver_is_busy && replies >= LEAST_REPLIES
    }

    /// The parcel comes back with [`Event::Sent`].
    pub fn lend(&self, connection: ConnectionId, socket: PlainSocket, parcel: Parcel) {
        self.helper.run(move |_| {
            // The driver learns of an error from its own next write.
            let bytes = socket.send(&parcel.bytes().map(IoSlice::new).collect::<Vec<_>>()).unwrap_or(0);
            Event::Sent { connection, parcel, bytes }
        });
    }
}
