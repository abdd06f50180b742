//! Attaches desktops' disks on another thread, so that the generator's loop never waits for a command.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;

use blockpool_block::Token;
use futures::{StreamExt, TryStreamExt};
use rustix::event::{EventfdFlags, eventfd};
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinHandle;

use super::disk_name;
use super::virtio::Device;
use crate::cluster::{Arrival, Lab, Manager};

/// Commands under way at once. It bounds the processes if each command is one. Waiting for a turn counts as waiting.
const COMMANDS_AT_ONCE: usize = 256;

/// The token, if the disk needs one. Over vhost-user also the opened device, since its driver blocks while it opens.
type Answer = io::Result<(Option<Token>, Option<Box<Device>>)>;

pub struct Attacher {
    manager: Arc<Manager>,
    vhost_user: bool,
    turns: Arc<Semaphore>,
    /// By seat.
    under_way: HashMap<usize, (JoinHandle<()>, oneshot::Receiver<Answer>)>,
    /// Readable when an answer has come.
    bell: Arc<OwnedFd>,
    runtime: Runtime,
}

impl Attacher {
    /// Without a lab, desktops use their disks' plain names.
    pub fn new(lab: Option<&Path>, vhost_user: bool) -> anyhow::Result<Attacher> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let manager = match lab {
            Some(dir) => runtime.block_on(Manager::for_load(&Lab::open(dir)?))?,
            None => Manager::Needless,
        };
        Ok(Attacher {
            manager: Arc::new(manager),
            vhost_user,
            turns: Arc::new(Semaphore::new(COMMANDS_AT_ONCE)),
            under_way: HashMap::new(),
            bell: Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?),
            runtime,
        })
    }

    pub fn is_needed(&self) -> bool {
        !matches!(*self.manager, Manager::Needless)
    }

    pub fn bell(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }

    pub fn begin(&mut self, seat: usize, desktop: u32, host: usize, arrival: Arrival) {
        let (manager, turns, bell) = (self.manager.clone(), self.turns.clone(), self.bell.clone());
        let (vhost_user, (sender, receiver)) = (self.vhost_user, oneshot::channel());
        let task = self.runtime.spawn(async move {
            let _turn = turns.acquire().await;
            let answer = attach(&manager, &disk_name(desktop), host, arrival, vhost_user).await;
            _ = sender.send(answer.map_err(|error| io::Error::other(format!("{error:#}"))));
            _ = rustix::io::write(&bell, &1u64.to_ne_bytes());
        });
        self.under_way.insert(seat, (task, receiver));
    }

    /// A command that went on would revoke the attachment of the desktop's next start.
    pub fn cancel(&mut self, seat: usize) {
        self.under_way.remove(&seat).inspect(|(task, _)| task.abort());
    }

    /// The answers that have come, each with its seat.
    pub fn answers(&mut self) -> Vec<(usize, Answer)> {
        _ = rustix::io::read(&self.bell, &mut [0; 8]);
        let mut answers = Vec::new();
        self.under_way.retain(|seat, (_, receiver)| receiver.try_recv().map(|it| answers.push((*seat, it))).is_err());
        answers
    }

    /// For desktops that have hung up.
    pub fn detach(&self, desktops: Vec<(u32, Token)>) -> anyhow::Result<()> {
        let detach = |(desktop, token)| async move { self.manager.detach(&disk_name(desktop), token).await };
        let detaches = futures::stream::iter(desktops).map(detach);
        self.runtime.block_on(detaches.buffer_unordered(COMMANDS_AT_ONCE).try_collect())
    }
}

async fn attach(
    manager: &Manager,
    disk: &str,
    host: usize,
    arrival: Arrival,
    vhost_user: bool,
) -> anyhow::Result<(Option<Token>, Option<Box<Device>>)> {
    if !vhost_user {
        return Ok((manager.attach(disk, host, arrival).await?, None));
    }
    let (token, socket) = manager.attach_over_vhost_user(disk, host, arrival).await?;
    Ok((Some(token), Some(Box::new(tokio::task::spawn_blocking(move || Device::open(&socket)).await??))))
}
