//! The *writer*: a process that makes all of a daemon's writes to the array, and outlives it (R12).
//!
//! On NFS the writes of a killed process live on in the kernel, and nothing says when they are over. So if the daemon
//! wrote, only a power-off could end its session after a crash. The writer instead sees the daemon go, waits for its
//! writes to return, and marks its sessions as fenced. This module is the daemon's side, and [`process`] the other.

mod channels;
mod fence_mark;
mod process;
mod wire;

pub use process::serve_writes;

use super::handles::Handle;
use super::requests;
use super::sessions::{MarkFiles, Root, SystemClock, holder};
use crate::fencing::{ALL_SESSIONS, Counter, Holder, LOOK_EVERY, Marks, StandIn, WriterId, Writes};
use crate::{Change, Host};
use blockpool_block::{VolumeId, VolumeName};
use channels::Channels;
use futures::executor::block_on;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};
use wire::{Action, Reply, Request, Start};

const CHECK_EVERY: Duration = Duration::from_millis(100);
const THREADS_END_WITHIN: Duration = Duration::from_secs(1);

/// Dropping it tells the process to finish.
pub struct Writer {
    holder: Holder,
    host: Host,
    channels: Channels,
    /// All that has been sent and not answered.
    writes: Writes,
    /// The volumes of the writes that the process never answered.
    lost: Mutex<BTreeSet<VolumeName>>,
    has_died: AtomicBool,
    is_over: AtomicBool,
}

impl Writer {
    pub fn start(root: &Root, host: &Host) -> io::Result<Arc<Writer>> {
        holder::register(root, host, |holder, lock| Writer::spawn(root, host, holder, lock))
    }

    fn spawn(root: &Root, host: &Host, holder: Holder, lock: Option<File>) -> io::Result<Arc<Writer>> {
        let (control, far_end) = UnixStream::pair()?;
        let (mount_point, lists_writes) = (root.mount_point.to_path_buf(), lock.is_some() && !holder.holds_lock);
        wire::send(&control, &Start { writer: holder.writer, mount_point, lists_writes }, &[])?;
        let descriptors: Vec<_> = [root.as_fd()].into_iter().chain(lock.as_ref().map(AsFd::as_fd)).collect();
        wire::send_descriptors(&control, &descriptors)?;

        // Not by its path, where an upgrade may have put another version.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("blockpool").args(&host.writer_arguments).stdin(OwnedFd::from(far_end)).stdout(Stdio::null());
        let child = command.spawn().map_err(|error| io::Error::other(format!("can't start a writer: {error}")))?;

        let stand_in = StandIn::new(holder.clone(), root.marks(holder.writer));
        let (writes, lost, has_died, is_over) = Default::default();
        let (host, channels) = (host.clone(), Channels::new(control));
        let writer = Arc::new(Writer { holder, host, channels, writes, lost, has_died, is_over });
        let watched = Arc::downgrade(&writer);
        thread::Builder::new().name("writer-watch".into()).spawn(move || watch(&watched, child, stand_in))?;
        Ok(writer)
    }

    pub fn id(&self) -> WriterId {
        self.holder.writer
    }

    pub fn writes(&self) -> &Writes {
        &self.writes
    }

    /// Whether the process was killed or has failed.
    pub fn has_died(&self) -> bool {
        self.has_died.load(Ordering::Acquire)
    }

    /// Whether it has ended, and the mount says that all its sessions are fenced.
    pub fn is_over(&self) -> bool {
        self.is_over.load(Ordering::Relaxed)
    }

    /// The volumes to which the dead process left a write that only a reboot can prove over.
    pub fn volumes_awaiting_reboot(&self) -> Vec<VolumeName> {
        let needs_reboot = !self.is_over() && !self.holder.holds_lock;
        self.lost.lock().expect("not poisoned").iter().filter(|_| needs_reboot).cloned().collect()
    }

    /// Closes all its sessions. The process ends once their writes have returned.
    pub fn finish(&self) {
        self.writes.close_below(ALL_SESSIONS);
        self.channels.close_control();
    }

    /// None if the session is closed, and nothing was written. An error has an errno only if the process has answered
    /// with that, which it does only for a write that can't land any more (R31).
    pub fn change(
        &self,
        session: u32,
        volume: VolumeId,
        file: &Arc<Handle>,
        change: &Change,
    ) -> Option<io::Result<()>> {
        let permit = self.writes.permit(session, volume)?;
        let (action, payload) = match *change {
            Change::Write { offset, ref bytes } => (Action::Write { offset, length: bytes.len() }, &bytes[..]),
            Change::Discard { offset, length, space } => (Action::Discard { offset, length, space }, &[][..]),
            Change::Flush => (Action::Flush, &[][..]),
        };
        // The writer reads its fence mark before each change, which stands for a flush's own request too.
        requests::count(1);
        if !matches!(change, Change::Flush) {
            requests::count_write(payload.len());
        }
        let send =
            |channel: Arc<_>| wire::send(&channel, &Request { session, volume, action }, payload).map(|()| channel);
        // The writer acts only on a whole request, so after an error here nothing can land.
        let channel = match self.channels.take(file).and_then(send) {
            Ok(channel) => channel,
            Err(error) => return Some(Err(io::Error::other(format!("can't reach the writer process: {error}")))),
        };
        let Ok(reply) = wire::receive(&channel) else {
            permit.lose();
            self.lost.lock().expect("not poisoned").insert(file.volume().name.clone());
            tracing::error!(%volume, "a write may still land; on NFS its disk waits for a reboot, but see `blockpool status` first");
            self.finish();
            return Some(Err(io::Error::other("the writer process ended in the middle of a write")));
        };
        self.channels.give_back(channel, file);
        match reply {
            Reply::Done => Some(Ok(())),
            Reply::Closed { is_finishing } => {
                // The caller opens its next session at once, which must not be another of this writer's.
                if is_finishing {
                    self.finish();
                }
                None
            }
            Reply::Failed { errno, text } => {
                Some(Err(errno.map_or_else(|| io::Error::other(text), io::Error::from_raw_os_error)))
            }
        }
    }
}

/// Waits for the process to end, and then stands in for it until its sessions are fenced.
fn watch(writer: &Weak<Writer>, mut child: Child, mut stand_in: StandIn<MarkFiles>) {
    let mut next_look = Instant::now();
    while is_alive(&mut child) {
        // The process looks for a request to give its sessions up, and doesn't report that.
        if next_look <= Instant::now() {
            requests::count(1);
            next_look += LOOK_EVERY;
        }
        writer.upgrade().inspect(|writer| writer.channels.close_idle());
        thread::sleep(CHECK_EVERY);
    }
    if let Some(writer) = writer.upgrade() {
        writer.finish();
        writer.channels.break_all();
        let has_finished = has_exited_well(&mut child);
        writer.has_died.store(!has_finished, Ordering::Release);
        if !has_finished {
            tracing::warn!("the writer process has died; another takes its place");
        }
    }
    while let Some(writer) = writer.upgrade() {
        if matches!(block_on(stand_in.for_own(&writer.host, &SystemClock, &writer.writes)), Ok(true)) {
            writer.is_over.store(true, Ordering::Relaxed);
            break;
        }
        // Another thread may settle this writer first, and leave only its fence mark. The lost writes count until that
        // mark has been read here, so the watch goes on for as long as the mark exists.
        if let Some(marks) = stand_in.marks().on_new_mount() {
            stand_in = StandIn::new(writer.holder.clone(), marks);
        } else if block_on(stand_in.marks().get(Counter::Fenced)).is_err_and(|it| it.kind() == ErrorKind::NotFound) {
            break;
        }
        drop(writer);
        thread::sleep(LOOK_EVERY);
    }
    drop(stand_in);
    _ = child.wait();
}

/// A killed process can't be waited for while one of its threads is stuck in the kernel, but its first thread has gone.
fn is_alive(child: &mut Child) -> bool {
    matches!(child.try_wait(), Ok(None)) && first_thread(child).is_none_or(|it| it.state != 'Z')
}

/// After an orderly exit, too, the first thread may go a moment before the others.
///
/// Its exit code reads as 0 to those who may not trace it, so only the status of the whole process proves success.
fn has_exited_well(child: &mut Child) -> bool {
    let began = Instant::now();
    while matches!(child.try_wait(), Ok(None))
        && first_thread(child).is_some_and(|it| it.exit_code == Some(0))
        && began.elapsed() < THREADS_END_WITHIN
    {
        thread::sleep(CHECK_EVERY);
    }
    matches!(child.try_wait(), Ok(Some(status)) if status.success())
}

fn first_thread(child: &Child) -> Option<procfs::process::Stat> {
    procfs::process::Process::new(child.id().cast_signed()).and_then(|it| it.stat()).ok()
}
