//! The sockets of one shard, as whichever thread serves them sees them.

use crate::clients::Clients;
use crate::clock;
use crate::mailbox::{Event, Mailbox};
use blockpool_block::{Cell, Incarnation};
use blockpool_cluster::links::{Dial, Greeted, Links};
use blockpool_cluster::socket::{Buffers, Interest, Poller};
use blockpool_disk::{ConnectionId, HangUp, Reply, RequestId};
use blockpool_host::{Input, Message};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// Clients' connections are numbered by their tokens, which stay below this.
pub const FIRST_LINK_TOKEN: u64 = 1 << 63;

/// What the driver asks of a shard without waiting.
pub enum Job {
    Reply(RequestId, Reply),
    Close(ConnectionId, HangUp),
    CloseAll,
    /// Closes stalled clients, and reports all hits.
    Review,
    Send(Incarnation, Message),
    Dialled(Dial, io::Result<Box<Greeted>>),
    Answered(Box<Greeted>),
    TidyLinks(Cell),
}

pub struct Sockets {
    pub clients: Clients,
    pub links: Links,
    /// For [`Event::Dial`].
    pub driver: Mailbox,
}

impl Sockets {
    pub fn run(&mut self, job: Job, buffers: &mut Buffers) {
        match job {
            Job::Reply(id, reply) => self.clients.handle_reply(id, reply),
            Job::Close(connection, why) => self.clients.hang_up(&[connection], why),
            Job::CloseAll => self.clients.close_all(),
            Job::Review => {
                self.clients.close_stalled(clock::now());
                self.clients.report_hits();
            }
            Job::Send(to, message) => self.links.send(to, message),
            Job::Dialled(dial, outcome) => self.links.handle_dialled(dial, outcome.map(|greeted| *greeted), buffers),
            Job::Answered(greeted) => self.links.handle_answered(*greeted, buffers),
            Job::TidyLinks(cell) => self.links.tidy(cell),
        }
    }

    pub fn handle_ready(&mut self, token: u64, ready: Interest, buffers: &mut Buffers) {
        match token {
            FIRST_LINK_TOKEN.. => self.links.handle_ready(token, ready, buffers),
            _ => self.clients.handle_ready(token, ready, buffers),
        }
    }

    /// Writes what has been queued, with one system call for each socket.
    pub fn flush(&mut self) {
        self.links.flush();
        while let Some(dial) = self.links.poll_dial() {
            self.driver.post(Event::Dial(dial));
        }
        self.clients.flush();
    }

    pub fn inputs(&mut self) -> impl Iterator<Item = Input> {
        std::iter::from_fn(|| self.links.poll_input().or_else(|| self.clients.poll_input()))
    }
}

/// What the driver and a shard's worker both reach.
pub struct SharedSockets {
    pub poller: Poller,
    sockets: Mutex<Sockets>,
    busy_nanos: AtomicU64,
}

impl SharedSockets {
    pub fn new(poller: Poller, sockets: Sockets) -> SharedSockets {
        SharedSockets { poller, sockets: Mutex::new(sockets), busy_nanos: AtomicU64::new(0) }
    }

    /// Nobody waits for anything while holding this.
    pub fn lock(&self) -> MutexGuard<'_, Sockets> {
        self.sockets.lock().expect("a panic ends the daemon")
    }

    /// None while another thread is at work on them.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, Sockets>> {
        self.sockets.try_lock().ok()
    }

    /// For work on the sockets, whose time counts as this shard's load.
    pub fn work<T>(&self, work: impl FnOnce(&mut Sockets) -> T) -> T {
        let mut sockets = self.lock();
        let began = clock::now();
        let outcome = work(&mut sockets);
        self.busy_nanos.fetch_add(clock::now().nanos - began.nanos, Relaxed);
        outcome
    }

    /// Since the last call.
    pub fn take_busy_time(&self) -> Duration {
        Duration::from_nanos(self.busy_nanos.swap(0, Relaxed))
    }
}
