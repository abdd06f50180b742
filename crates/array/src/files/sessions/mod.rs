//! A daemon's sessions, each of which belongs to a [`Writer`] process. This module runs the protocol of
//! [`crate::fencing`] on real files. Every request blocks, so `block_on` runs a whole step on the calling thread.

mod clock;
pub mod holder;
mod in_flight;
mod marks;

pub use clock::SystemClock;
pub use in_flight::InFlight;
pub use marks::{MarkFiles, Root};

use super::directory::{Directory, if_present};
use super::handles::Handle;
use super::reserve;
use super::writer::Writer;
use crate::fencing::{self, ALL_SESSIONS, Counter, LOOK_EVERY, Marks, StandIn, WriterId};
use crate::{Change, Error, FenceConfig, Host};
use blockpool_block::{SessionId, VolumeId, VolumeName};
use futures::executor::block_on;
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

/// A writer makes so many empty files, and each takes an inode.
const WRITERS_RESERVE_FILES: usize = 5;

/// Long enough for a live holder to answer. With no agent the caller only asks again, so it needs no more.
const LEAST_GRACE: Duration = Duration::from_secs(2);
/// Asking costs the array over a hundred requests, and every host with one of a dead host's disks tries until the fence
/// comes, perhaps for hours. So a silent holder is asked again only this often, or when its marks have changed.
const ASK_SILENT_EVERY: Duration = Duration::from_secs(60);

pub(super) struct Sessions {
    mount_point: PathBuf,
    grace: Duration,
    host: Option<Host>,
    /// Held while a session is opened, which may wait for the array.
    opening: Mutex<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// This daemon's, until all their sessions are marked as fenced. New sessions go to the last.
    writers: Vec<OwnWriter>,
    /// Those that it has had before. Their marks may be on a mount that is gone.
    fenced_writers: Vec<WriterId>,
    /// The thread that settles earlier writers ends when this is dropped.
    settling: Arc<()>,
    /// Other hosts' sessions that were lately found silent: when, and with what fence mark and pulse before that.
    silent: HashMap<SessionId, (Instant, [u32; 2])>,
}

struct OwnWriter {
    writer: Arc<Writer>,
    /// Of the directory that it was started in.
    generation: u64,
    next_session: u32,
}

impl Sessions {
    pub fn new(mount_point: &Path, fence: &Option<FenceConfig>, host: Option<Host>) -> Sessions {
        let grace = Duration::from_secs(fence.as_ref().map_or(0, |fence| fence.grace_seconds)).max(LEAST_GRACE);
        Sessions { mount_point: mount_point.into(), grace, host, opening: Mutex::default(), state: Mutex::default() }
    }

    pub fn open(&self, directory: &Directory) -> Result<SessionId, Error> {
        let host = self.host.as_ref().ok_or(Error::Failed("only a host can open a session".into()))?;
        let _alone = self.opening.lock().expect("not poisoned");
        if let Some(session) = self.state().next_session(directory.generation) {
            return Ok(session);
        }
        let root = self.root_of(directory).map_err(|error| self.failure(&error))?;
        let started = Writer::start(&root, host).or_else(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                if reserve::spend(directory, WRITERS_RESERVE_FILES).is_ok() =>
            {
                Writer::start(&root, host)
            }
            _ => Err(error),
        });
        let writer = started.map_err(|error| {
            // An array that is too full for new files still takes marks.
            settle(host, &mut writers_of(&root, host).unwrap_or_default());
            self.failure(&error)
        })?;
        let (id, host, mut state) = (writer.id(), host.clone(), self.state());
        state.writers.push(OwnWriter { writer, generation: directory.generation, next_session: 1 });
        state.settling = Arc::default();
        let task = Arc::downgrade(&state.settling);
        _ = std::thread::Builder::new().spawn(move || settle_earlier_writers(root, &host, id, &task));
        Ok(id.session(0))
    }

    /// Fails unless the session is one of this daemon's, from this directory. A flush on a new mount says nothing about
    /// writes to the old one.
    pub fn ensure_opened_in(&self, session: SessionId, generation: u64) -> Result<(), Error> {
        let (writer, opened_in) = self.state().writer_of(session).ok_or(Error::Fenced)?;
        if opened_in != generation {
            writer.finish();
            return Err(Error::Fenced);
        }
        Ok(())
    }

    /// The inner error is the volume's.
    pub fn change(
        &self,
        session: SessionId,
        volume: VolumeId,
        handle: &Arc<Handle>,
        change: &Change,
    ) -> Result<io::Result<()>, Error> {
        let (writer, _) = self.state().writer_of(session).ok_or(Error::Fenced)?;
        writer.change(WriterId::of(session).1, volume, handle, change).ok_or(Error::Fenced)
    }

    /// None if the session is not one of this daemon's.
    pub fn fence_own(&self, session: SessionId) -> Option<Result<(), Error>> {
        let Some((writer, _)) = self.state().writer_of(session) else {
            return self.state().fenced_writers.contains(&WriterId::of(session).0).then_some(Ok(()));
        };
        Some(block_on(writer.writes().give_up(&SystemClock, WriterId::of(session).1)))
    }

    pub fn fence_other(&self, directory: &Directory, session: SessionId) -> io::Result<Result<(), Error>> {
        let (writer, number) = WriterId::of(session);
        let marks = self.root_of(directory)?.marks(writer);
        let signs =
            block_on(async { Some([marks.get(Counter::Fenced).await.ok()?, marks.get(Counter::Pulse).await.ok()?]) });
        if signs.is_some_and(|signs| self.state().is_still_silent(session, signs)) {
            return Ok(Err(Error::Silent));
        }
        let answer = block_on(fencing::ask(&marks, &SystemClock, number, self.grace))?;
        if let (Err(Error::Silent), Some(signs)) = (&answer, signs) {
            self.state().silent.insert(session, (Instant::now(), signs));
        }
        Ok(answer)
    }

    /// The last session of each writer that has not been cleared away, with its host's name.
    pub fn holders(&self, directory: &Directory) -> io::Result<Vec<(String, SessionId)>> {
        let holders = if_present(holder::list(&self.root_of(directory)?))?.unwrap_or_default();
        Ok(holders.into_iter().map(|holder| (holder.host, holder.writer.session(ALL_SESSIONS - 1))).collect())
    }

    pub fn is_marked_fenced(&self, directory: &Directory, session: SessionId) -> io::Result<bool> {
        let (writer, number) = WriterId::of(session);
        Ok(block_on(self.root_of(directory)?.marks(writer).get(Counter::Fenced)).is_ok_and(|fenced| fenced > number))
    }

    pub fn mark_fenced(&self, directory: &Directory, session: SessionId) -> io::Result<()> {
        let (writer, number) = WriterId::of(session);
        block_on(fencing::report_off(&self.root_of(directory)?.marks(writer), number))
    }

    /// A backup that goes file by file may have any part of a writer's files.
    pub fn give_up_if_lost(&self, directory: &Directory, session: SessionId) -> io::Result<()> {
        let (root, (writer, number)) = (self.root_of(directory)?, WriterId::of(session));
        let marks = root.marks(writer);
        let is_lost = match if_present(block_on(marks.get(Counter::Fenced)))? {
            Some(fenced) if fenced > number => false,
            Some(_) => if_present(holder::list(&root))?.unwrap_or_default().iter().all(|it| it.writer != writer),
            None => true,
        };
        if is_lost { marks.create_fenced() } else { Ok(()) }
    }

    pub fn session_of_dead_writer(&self) -> Option<SessionId> {
        let state = self.state();
        let own = state.writers.last().filter(|own| own.writer.has_died())?;
        Some(own.writer.id().session(own.next_session - 1))
    }

    /// Says whether every writer has ended.
    pub fn finish(&self) -> bool {
        let state = self.state();
        state.writers.iter().for_each(|own| own.writer.finish());
        state.writers.iter().all(|own| own.writer.is_over() || own.writer.has_died())
    }

    pub fn own(&self) -> Vec<RangeInclusive<SessionId>> {
        let all_of = |writer: WriterId| writer.session(0)..=writer.session(ALL_SESSIONS - 1);
        self.state().writers.iter().map(|own| all_of(own.writer.id())).collect()
    }

    pub fn volumes_awaiting_reboot(&self) -> Vec<VolumeName> {
        self.state().writers.iter().flat_map(|own| own.writer.volumes_awaiting_reboot()).collect()
    }

    pub fn failure(&self, error: &io::Error) -> Error {
        Error::Failed(format!("{}: {error}", self.mount_point.join(marks::FOLDER).display()))
    }

    fn root_of(&self, directory: &Directory) -> io::Result<Root> {
        Ok(Root::new(directory.as_fd().try_clone_to_owned()?, &self.mount_point))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("not poisoned")
    }
}

impl State {
    /// None if that takes a new writer, in which case the last one is told to finish.
    fn next_session(&mut self, generation: u64) -> Option<SessionId> {
        self.fenced_writers.extend(self.writers.extract_if(.., |own| own.writer.is_over()).map(|own| own.writer.id()));
        let own = self.writers.last_mut()?;
        if own.generation != generation || own.next_session == ALL_SESSIONS || own.writer.writes().are_all_closed() {
            own.writer.finish();
            return None;
        }
        own.next_session += 1;
        Some(own.writer.id().session(own.next_session - 1))
    }

    fn is_still_silent(&mut self, session: SessionId, signs: [u32; 2]) -> bool {
        self.silent.retain(|_, (since, _)| since.elapsed() < ASK_SILENT_EVERY);
        self.silent.get(&session).is_some_and(|(_, before)| *before == signs)
    }

    /// With the generation of its directory.
    fn writer_of(&self, session: SessionId) -> Option<(Arc<Writer>, u64)> {
        let own = self.writers.iter().find(|own| own.writer.id() == WriterId::of(session).0)?;
        Some((own.writer.clone(), own.generation))
    }
}

/// Goes on until this host's other writers are all settled, or a later writer's thread has taken the task over. The end
/// of `me` doesn't stop it, nor does the end of its mount, since a host that has nothing to write starts no
/// later writer.
fn settle_earlier_writers(mut root: Root, host: &Host, me: WriterId, task: &Weak<()>) {
    let mut earlier = None;
    while task.strong_count() > 0 {
        earlier = earlier.or_else(|| writers_of(&root, host).ok());
        if let Some(writers) = &mut earlier {
            writers.retain(|stand_in| stand_in.writer() != me);
            settle(host, writers);
            if writers.is_empty() {
                return;
            }
        }
        if let Some(marks) = root.marks(me).on_new_mount() {
            (root, earlier) = (marks.root, None);
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

fn writers_of(root: &Root, host: &Host) -> io::Result<Vec<StandIn<MarkFiles>>> {
    let holders = holder::list(root)?.into_iter().filter(|holder| holder.host == host.name);
    Ok(holders.map(|holder| StandIn::new(holder.clone(), root.marks(holder.writer))).collect())
}

/// Stands in once for each of these writers, and keeps those that are still to be settled.
fn settle(host: &Host, writers: &mut Vec<StandIn<MarkFiles>>) {
    writers.retain_mut(|stand_in| !block_on(stand_in.for_earlier(host, &SystemClock)));
}
