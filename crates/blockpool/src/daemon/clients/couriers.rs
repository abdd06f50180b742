//! Threads that write long runs of replies while the driver has other clients to attend to.

use super::outbox::Parcel;
use crate::daemon::mailbox::{Event, Mailbox};
use blockpool_block::Map;
use blockpool_cluster::socket::Sender;
use blockpool_log::ConnectionId;
use std::io::IoSlice;
use std::sync::mpsc;

type Job = (ConnectionId, Sender, Vec<IoSlice<'static>>);

#[derive(Default)]
pub struct Couriers {
    threads: Vec<mpsc::Sender<Job>>,
    lent: Map<ConnectionId, Parcel>,
    pub is_busy: bool,
}

impl Couriers {
    pub fn start(count: usize, mailbox: &Mailbox) -> Couriers {
        let start = |_| {
            let ((thread, jobs), mailbox) = (mpsc::channel::<Job>(), mailbox.clone());
            std::thread::spawn(move || {
                jobs.into_iter().for_each(|(id, sender, slices)| mailbox.post(Event::Sent(id, sender.send(&slices))));
            });
            thread
        };
        Couriers { threads: (0..count).map(start).collect(), lent: Map::default(), is_busy: false }
    }

    pub fn are_worth_it(&self, parts: usize) -> bool {
        self.is_busy && parts >= 16 && !self.threads.is_empty()
    }

    pub fn lend(&mut self, id: ConnectionId, sender: Sender, parcel: Parcel) {
        // SAFETY: the bytes are on the heap, and stay in `lent` until the courier has reported.
        let slices = parcel.bytes().map(|bytes| IoSlice::new(unsafe { &*std::ptr::from_ref(bytes) })).collect();
        self.lent.insert(id, parcel);
        let _ = self.threads[id.0 as usize % self.threads.len()].send((id, sender, slices));
    }

    pub fn take_back(&mut self, id: ConnectionId) -> Option<Parcel> {
        self.lent.remove(&id)
    }
}

impl Drop for Couriers {
    fn drop(&mut self) {
        std::mem::forget(std::mem::take(&mut self.lent));
    }
}
