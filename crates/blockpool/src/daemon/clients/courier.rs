//! A thread that writes long runs of replies while the driver has other clients to attend to.
//!
//! With deep queues the driver is the bottleneck, and the kernel's copy into the socket is two fifths of its time.
//! With shallow ones the hand-off would only add a wake-up, so the driver writes those itself.

use super::outbox::Parcel;
use crate::daemon::mailbox::{Event, Mailbox};
use blockpool_block::Map;
use blockpool_cluster::socket::Writer;
use blockpool_log::ConnectionId;
use std::io::{self, IoSlice};
use std::sync::mpsc;

const LEAST_REPLIES: usize = 8;

pub struct Courier {
    jobs: mpsc::Sender<(ConnectionId, Writer, Vec<IoSlice<'static>>)>,
    /// Kept here until the thread is done with them, also if the connection closes meanwhile.
    lent: Map<ConnectionId, Parcel>,
    /// More than one socket was ready in this turn.
    pub driver_is_busy: bool,
}

impl Courier {
    /// It reports each parcel with [`Event::Sent`].
    pub fn start(mailbox: Mailbox) -> io::Result<Courier> {
        let (jobs, queue) = mpsc::channel::<(_, Writer, Vec<_>)>();
        std::thread::Builder::new().name("courier".into()).spawn(move || {
            for (connection, writer, slices) in queue {
                // The driver learns of an error from its own next write.
                let bytes = writer.send(&slices).unwrap_or(0);
                drop(slices);
                mailbox.post(Event::Sent { connection, bytes });
            }
        })?;
        Ok(Courier { jobs, lent: Map::default(), driver_is_busy: false })
    }

    pub fn is_worth_it(&self, replies: usize) -> bool {
        self.driver_is_busy && replies >= LEAST_REPLIES
    }

    pub fn lend(&mut self, connection: ConnectionId, writer: Writer, parcel: Parcel) {
        assert!(!self.lent.contains_key(&connection), "a connection lends one parcel at a time");
        let parcel = self.lent.entry(connection).or_insert(parcel);
        // SAFETY: the bytes are on the heap and never change, and stay in `lent` until the thread has reported.
        let slices = parcel.bytes().map(|bytes| IoSlice::new(unsafe { &*std::ptr::from_ref(bytes) })).collect();
        self.jobs.send((connection, writer, slices)).expect("the thread runs for as long as it can be given jobs");
    }

    /// Only on [`Event::Sent`].
    pub fn take_back(&mut self, connection: ConnectionId) -> Parcel {
        self.lent.remove(&connection).expect("the thread reports only what it was lent")
    }
}

impl Drop for Courier {
    fn drop(&mut self) {
        // The thread may still be reading them.
        std::mem::forget(std::mem::take(&mut self.lent));
    }
}
