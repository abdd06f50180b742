//! The process that keeps plain disks' volumes locked while their VMs have no daemon.
//!
//! A lock belongs to an open file, so the daemon sends it the descriptor of each. Once the daemon has stopped or died, it
//! keeps those whose writers still run. It ends when none does, or when the next daemon has taken the locks itself.

use super::users::{Process, homes_written_here};
use blockpool_array::FileLock;
use blockpool_block::{Map, VolumeId};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, thread};

/// A volume stays locked for up to this long after its VM has ended.
const LOOK_EVERY: Duration = Duration::from_millis(200);

enum News {
    /// With None, the volume's lock is given up.
    Lock(VolumeId, Option<Arc<FileLock>>),
    Stopping,
}

/// The daemon's end. The process is started for the first lock.
#[derive(Clone)]
pub struct LockHolder {
    nbd_socket: PathBuf,
    news: mpsc::Sender<News>,
}

impl LockHolder {
    pub fn beside(nbd_socket: &Path) -> io::Result<LockHolder> {
        let ((news, queue), path) = (mpsc::channel(), nbd_socket.to_owned());
        thread::Builder::new().name("lock-holder".into()).spawn(move || pass_on(&path, queue))?;
        Ok(LockHolder { nbd_socket: nbd_socket.into(), news })
    }

    pub fn share(&self, volume: VolumeId, lock: Option<Arc<FileLock>>) {
        _ = self.news.send(News::Lock(volume, lock));
    }

    /// Call it before hanging up on the clients. From then on the process goes by their notes.
    pub fn leave_locks(&self) {
        _ = self.news.send(News::Stopping);
    }

    pub fn dismiss_earlier(&self) {
        let me = Process::with_pid(rustix::process::getpid().as_raw_pid());
        if let Err(error) = fs::write(successors_file(&self.nbd_socket), serde_json::json!(me).to_string()) {
            tracing::warn!(%error, "an earlier daemon's locks on volumes will last until their VMs end");
        }
    }
}

/// It names the last daemon that has taken the locks over.
fn successors_file(nbd_socket: &Path) -> PathBuf {
    nbd_socket.with_added_extension("locks")
}

fn pass_on(nbd_socket: &Path, queue: mpsc::Receiver<News>) {
    let mut lifeline = None;
    while let Ok(News::Lock(volume, lock)) = queue.recv() {
        if lifeline.is_none() && lock.is_none() {
            continue;
        }
        let sent = lifeline.take().map_or_else(|| start(nbd_socket), Ok).and_then(|lifeline| {
            send(&lifeline, volume, lock.as_deref())?;
            Ok(lifeline)
        });
        lifeline = sent.inspect_err(|error| tracing::warn!(%error, "volumes' locks may end with this daemon")).ok();
    }
}

fn start(nbd_socket: &Path) -> io::Result<OwnedFd> {
    let (lifeline, far_end) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    // Not by its path, where an upgrade may have put another version.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("blockpool").args(["lock-holder", "--"]).arg(nbd_socket);
    command.stdin(far_end).stdout(Stdio::null()).stderr(Stdio::null()).status().map(|_| lifeline)
}

fn send(lifeline: &OwnedFd, volume: VolumeId, lock: Option<&FileLock>) -> io::Result<()> {
    let files = Vec::from_iter(lock.map(AsFd::as_fd));
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut extras = SendAncillaryBuffer::new(&mut space);
    extras.push(SendAncillaryMessage::ScmRights(&files));
    let body = volume.0.to_ne_bytes();
    rustix::io::retry_on_intr(|| sendmsg(lifeline, &[IoSlice::new(&body)], &mut extras, SendFlags::NOSIGNAL))?;
    Ok(())
}

/// None once the daemon has hung up.
fn receive(lifeline: impl AsFd) -> io::Result<Option<(VolumeId, Option<OwnedFd>)>> {
    let (mut body, mut space) = ([0; size_of::<u64>()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut extras = RecvAncillaryBuffer::new(&mut space);
    let got = rustix::io::retry_on_intr(|| {
        recvmsg(&lifeline, &mut [IoSliceMut::new(&mut body)], &mut extras, RecvFlags::empty())
    })?;
    let lock = extras
        .drain()
        .find_map(|it| if let RecvAncillaryMessage::ScmRights(mut files) = it { files.next() } else { None });
    Ok((got.bytes > 0).then_some((VolumeId(u64::from_ne_bytes(body)), lock)))
}

/// All that the process does. Call it while that has only one thread.
pub fn hold(nbd_socket: &Path) -> io::Result<()> {
    let daemon = rustix::process::getppid().and_then(|pid| Process::with_pid(pid.as_raw_pid()));
    // The daemon waits for this first process only, so nothing of it needs to watch the second.
    // SAFETY: no other thread runs, so the child may do anything.
    match unsafe { libc::fork() } {
        0 => {}
        -1 => return Err(io::Error::last_os_error()),
        _ => return Ok(()),
    }
    let mut locks = Map::default();
    while let Some((volume, lock)) = receive(io::stdin())? {
        locks.remove(&volume).into_iter().for_each(close);
        locks.extend(lock.map(|lock| (volume, lock)));
    }
    let has_successor = || {
        let named = fs::read(successors_file(nbd_socket)).ok().and_then(|it| serde_json::from_slice(&it).ok());
        named != daemon && named.is_some_and(|it: Process| !it.has_ended())
    };
    while !has_successor() {
        if let Ok(written) = homes_written_here(nbd_socket) {
            locks.extract_if(|volume, _| !written.contains(volume)).for_each(|(_, lock)| close(lock));
        }
        if locks.is_empty() {
            break;
        }
        thread::sleep(LOOK_EVERY);
    }
    Ok(())
}

/// Closing a file may wait for the array.
fn close(lock: OwnedFd) {
    _ = thread::Builder::new().spawn(|| drop(lock));
}
