//! How other threads reach the one that owns the host.

use super::activity::{Records, Upto};
use super::array_watch::{Probe, Probed};
use super::errands::{BlockAsker, CommandAsker};
use super::metrics::Snapshot;
use super::opened::Opened;
use super::wire::Accepted;
use blockpool_array::Outcome;
use blockpool_block::{CellMembers, DiskId, Fingerprint, FolderResult, Image, Time, Token};
use blockpool_cluster::links::{Dial, Greeted};
use blockpool_disk::{Command, CommandError, EtcdReply, Head};
use blockpool_figures::Usage;
use blockpool_nbd::Negotiated;
use rustix::event::{EventfdFlags, eventfd};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::oneshot;

/// Each is the end of something that was asked for or accepted, so the mailbox needs no bound of its own.
pub enum Event {
    Client(Accepted, Box<Negotiated<Opened>>),
    Dialled(Dial, io::Result<Box<Greeted>>),
    Answered(Box<Greeted>),
    Members(CellMembers),
    Array {
        tag: u64,
        outcome: Outcome,
    },
    Folder {
        tag: u64,
        result: FolderResult,
    },
    Computed {
        tag: u64,
    },
    Etcd {
        tag: u64,
        reply: EtcdReply,
    },
    Probed(Probe, Probed),
    Snapshot(oneshot::Sender<Snapshot>),
    Command(DiskId, Box<Command>, CommandAsker),
    KnownHead(DiskId, oneshot::Sender<Option<Head>>),
    /// Whether this token has a connection whose client is still there.
    HasClient(Token, oneshot::Sender<bool>),
    HangUp(Token, oneshot::Sender<()>),
    FirstBlock(DiskId, Box<Head>, BlockAsker),
    Floor(u32),
    Images(blockpool_host::ImageList),
    Boots(DiskId, oneshot::Sender<Vec<blockpool_host::DiskBoot>>),
    Warm(Image, oneshot::Sender<()>),
    ImageChecked(Image, oneshot::Sender<()>),
    Holds(Vec<Fingerprint>, oneshot::Sender<Vec<bool>>),
    /// An attach that came at this time has just been answered, though perhaps only with a reason to try again.
    Attaching {
        token: Token,
        began: Time,
    },
    /// What has been measured since the last time.
    Records(Upto, oneshot::Sender<Records>),
    RecentUsage(DiskId, oneshot::Sender<Option<(Duration, Usage)>>),
    /// The host is about to leave. Answered at once, with whether a disk still has a client here.
    Linger(oneshot::Sender<bool>),
    /// Answered once nothing depends on this host.
    Leave(oneshot::Sender<()>),
    Dial(Dial),
    Exit,
}

/// Readable while it holds events.
pub struct Mailbox<E = Event>(Arc<(Mutex<Vec<E>>, OwnedFd)>);

impl<E> Clone for Mailbox<E> {
    fn clone(&self) -> Self {
        Mailbox(self.0.clone())
    }
}

impl<E> Mailbox<E> {
    pub fn new() -> io::Result<Self> {
        Ok(Mailbox(Arc::new((Mutex::default(), eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))))
    }

    pub fn post(&self, event: E) {
        let mut events = self.events();
        events.push(event);
        let is_first = events.len() == 1;
        drop(events);
        if is_first {
            rustix::io::write(self, &1u64.to_ne_bytes()).expect("the counter is far from full");
        }
    }

    /// Gives `None` if the daemon is ending.
    pub async fn ask<T>(&self, question: impl FnOnce(oneshot::Sender<T>) -> E) -> Option<T> {
        let (sender, answer) = oneshot::channel();
        self.post(question(sender));
        answer.await.ok()
    }

    pub fn len(&self) -> usize {
        self.events().len()
    }

    pub fn take_all(&self) -> Vec<E> {
        // The bell is silenced first, so that an event posted meanwhile rings it again or is taken below.
        let _ = rustix::io::read(self, &mut [0; 8]);
        std::mem::take(&mut self.events())
    }

    fn events(&self) -> MutexGuard<'_, Vec<E>> {
        self.0.0.lock().expect("nothing panics under this lock")
    }
}

impl Mailbox {
    /// Dropping this cancels the command. Gives `None` if the daemon is ending.
    pub async fn command(
        &self,
        disk: DiskId,
        command: Command,
    ) -> Option<Result<blockpool_disk::Outcome, CommandError>> {
        self.ask(|asker| Event::Command(disk, Box::new(command), asker)).await
    }
}

impl<E> AsFd for Mailbox<E> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.1.as_fd()
    }
}
