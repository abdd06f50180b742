//! Waiting for many descriptors at once.

use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

const EVENTS_PER_WAIT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interest {
    pub read: bool,
    pub write: bool,
}

impl Interest {
    pub const NONE: Interest = Interest { read: false, write: false };
    pub const READ: Interest = Interest { read: true, write: false };

    fn flags(self) -> EventFlags {
        let mut flags = EventFlags::empty();
        flags.set(EventFlags::IN, self.read);
        flags.set(EventFlags::OUT, self.write);
        flags
    }
}

/// Level-triggered: a socket gets one read a turn and is reported again if more is there. That is fair, and spares
/// the read that only learns that nothing is left.
#[derive(Clone)]
pub struct Poller(Arc<OwnedFd>);

/// What one wait found.
pub struct Readiness(Vec<epoll::Event>);

impl Poller {
    pub fn new() -> io::Result<Poller> {
        Ok(Poller(Arc::new(epoll::create(epoll::CreateFlags::CLOEXEC)?)))
    }

    /// Watches for reading, until the descriptor is closed.
    pub fn add(&self, fd: impl AsFd, token: u64) -> io::Result<()> {
        Ok(epoll::add(&self.0, fd, EventData::new_u64(token), Interest::READ.flags())?)
    }

    pub fn change(&self, fd: impl AsFd, token: u64, interest: Interest) -> io::Result<()> {
        Ok(epoll::modify(&self.0, fd, EventData::new_u64(token), interest.flags())?)
    }

    pub fn remove(&self, fd: impl AsFd) -> io::Result<()> {
        Ok(epoll::delete(&self.0, fd)?)
    }

    /// With `sleep`, waits until something is ready or a signal comes.
    pub fn wait(&self, found: &mut Readiness, sleep: bool) -> io::Result<()> {
        found.0.clear();
        let timeout = (!sleep).then_some(Timespec::default());
        match epoll::wait(&self.0, spare_capacity(&mut found.0), timeout.as_ref()) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

/// It is readable while any of its descriptors is ready, so another poller can watch it.
impl AsFd for Poller {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Default for Readiness {
    fn default() -> Readiness {
        Readiness(Vec::with_capacity(EVENTS_PER_WAIT))
    }
}

impl Readiness {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A broken socket counts as readable, whether or not that was being watched for.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Interest)> {
        self.0.iter().map(|event| {
            let (flags, data) = (event.flags, event.data);
            let read = flags.intersects(EventFlags::IN | EventFlags::HUP | EventFlags::ERR);
            (data.u64(), Interest { read, write: flags.contains(EventFlags::OUT) })
        })
    }
}
