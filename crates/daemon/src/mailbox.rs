//! How other threads reach the one that owns the host.

use super::array_watch::Probe;
use super::bulk::Delivery;
use super::catalog::Opened;
use super::metrics::Snapshot;
use blockpool_array::Outcome;
use blockpool_block::{AttachmentChange, CellMembers, DiskId, Fingerprint, Image, Token};
use blockpool_cluster::links::{Dial, Greeted};
use blockpool_cluster::socket::Established;
use blockpool_log::saved::Holdings;
use blockpool_log::{AttachError, DrainError, Epoch, EtcdReply, FirstBlock, QuiesceError, Revised};
use blockpool_nbd::Negotiated;
use rustix::event::{EventfdFlags, eventfd};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::oneshot;

/// Each is the end of something that was asked for or accepted, so the mailbox needs no bound of its own.
pub enum Event {
    Client(Established, Box<Negotiated<Opened>>),
    Dialled(Dial, io::Result<Box<Greeted>>),
    Answered(Box<Greeted>),
    Members(CellMembers),
    Array {
        tag: u64,
        outcome: Outcome,
    },
    Etcd {
        tag: u64,
        reply: EtcdReply,
    },
    Probed(Probe, Result<(), blockpool_array::Error>),
    Snapshot(oneshot::Sender<Snapshot>),
    Drain(Box<Revised>, oneshot::Sender<Result<(), DrainError>>),
    Quiesce(Box<Revised>, oneshot::Sender<Result<Epoch, QuiesceError>>),
    ChangeAttachments(Box<Revised>, AttachmentChange, oneshot::Sender<Result<Box<Revised>, AttachError>>),
    /// Whether this token has a connection whose client is still there.
    HasClient(Token, oneshot::Sender<bool>),
    FirstBlock(DiskId, oneshot::Sender<FirstBlock>),
    Warm(Image, oneshot::Sender<()>),
    ImageChecked(Image, oneshot::Sender<()>),
    Holds(Vec<Fingerprint>, oneshot::Sender<Vec<bool>>),
    CloseClients,
    /// Answered once nothing depends on this host.
    Leave(oneshot::Sender<()>),
    /// While this holds, the host has no clients and logs every write at once (R27).
    Suspend(bool),
    /// Answered only while it is suspended. From then on it also takes no writes as a peer.
    SaveLogs(oneshot::Sender<Holdings>),
    LogsSaved(bool),
    Abandoned(Box<Revised>),
    /// The logs that this host has saved now stand in for it (R29).
    Parted,
    /// From the bulk thread.
    Dial(Dial),
    Delivery(Delivery),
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

    pub fn take_all(&self) -> Vec<E> {
        // The bell is silenced first, so that an event posted meanwhile rings it again or is taken below.
        let _ = rustix::io::read(self, &mut [0; 8]);
        std::mem::take(&mut self.events())
    }

    fn events(&self) -> MutexGuard<'_, Vec<E>> {
        self.0.0.lock().expect("nothing panics under this lock")
    }
}

impl<E> AsFd for Mailbox<E> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.1.as_fd()
    }
}
