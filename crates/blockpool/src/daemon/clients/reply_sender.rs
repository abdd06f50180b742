//! A thread that writes long runs of replies while the driver has other clients to attend to.
//!
//! With deep queues the driver is the bottleneck, and the kernel's copy into the socket is two fifths of its time.
//! With shallow ones the hand-off would only add a wake-up, so the driver writes those itself.

use super::outbox::Parcel;
use crate::daemon::mailbox::{Event, Mailbox};
use blockpool_cluster::socket::Writer;
use blockpool_log::ConnectionId;
use std::io::{self, IoSlice};
use std::sync::mpsc;

const LEAST_REPLIES: usize = 8;

pub struct ReplySender {
    jobs: mpsc::Sender<(ConnectionId, Writer, Parcel)>,
    /// More than one socket was ready in this turn.
    pub driver_is_busy: bool,
}

impl ReplySender {
    /// It gives each parcel back with [`Event::Sent`].
    pub fn start(mailbox: Mailbox) -> io::Result<ReplySender> {
        let (jobs, queue) = mpsc::channel::<(_, Writer, Parcel)>();
        std::thread::Builder::new().name("replies".into()).spawn(move || {
            for (connection, writer, parcel) in queue {
                // The driver learns of an error from its own next write.
                let bytes = writer.send(&parcel.bytes().map(IoSlice::new).collect::<Vec<_>>()).unwrap_or(0);
                mailbox.post(Event::Sent { connection, parcel, bytes });
            }
        })?;
        Ok(ReplySender { jobs, driver_is_busy: false })
    }

    pub fn is_worth_it(&self, replies: usize) -> bool {
        self.driver_is_busy && replies >= LEAST_REPLIES
    }

    pub fn lend(&self, connection: ConnectionId, writer: Writer, parcel: Parcel) {
        self.jobs.send((connection, writer, parcel)).expect("the thread runs for as long as it can be given jobs");
    }
}
