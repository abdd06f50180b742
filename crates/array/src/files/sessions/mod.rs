//! Sessions and fencing (R12) on storage that has neither.
//!
//! A session belongs to a [`Writer`] process, and its state is kept on the mount ([`marks`]). Powering a host off takes
//! its VMs down, so that is the last resort. A session is marked as fenced by the first of:
//! - its writer, when asked or when its daemon has gone, once its writes have returned ([`answering`]);
//! - its daemon, if the writer has died, once it can account for every write;
//! - a later daemon on that machine, on proof that the kernel holds none of the writes ([`holder`], [`in_flight`]);
//! - whoever has been told that the host is off, if the session was opened before the question.
//!
//! A host that ends its own session and opens the next changes nothing on the mount, so it can do so on a full array.

mod answering;
mod asking;
mod holder;
mod in_flight;
mod marks;
mod writes;

pub use answering::{Answering, LOOK_EVERY};
pub use holder::{Holder, writes_end_with_process};
pub use in_flight::InFlight;
pub use marks::{ALL_SESSIONS, Counter, Root, WriterId};
pub use writes::Writes;

use super::directory::{Directory, if_present};
use super::handles::Handle;
use super::writer::Writer;
use crate::{Change, Error, FenceConfig, Host};
use answering::PATIENCE;
use blockpool_block::{SessionId, VolumeId, VolumeName};
use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

/// Long enough for a live holder to answer. With no agent the caller only asks again, so it needs no more.
const LEAST_GRACE: Duration = Duration::from_secs(2);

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
    /// The volumes that each open session has written.
    written: HashSet<(SessionId, VolumeId)>,
    /// Those of them where a flush has failed since. Linux reports that only once, so no later flush can be trusted.
    unflushable: HashSet<(SessionId, VolumeId)>,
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
        let root = root_of(directory).map_err(|error| self.failure(&error))?;
        let writer = Writer::start(&root, &self.mount_point, host).map_err(|error| {
            // An array that is too full for new files still takes marks.
            settle(&root, host, &mut writers_of(&root, &self.mount_point, host).unwrap_or_default());
            self.failure(&error)
        })?;
        let (successor, session) = (Arc::downgrade(&writer), writer.id().session(0));
        let (host, mount_point) = (host.clone(), self.mount_point.clone());
        self.state().writers.push(OwnWriter { writer, generation: directory.generation, next_session: 1 });
        _ = std::thread::Builder::new().spawn(move || settle_earlier_writers(&root, &mount_point, &host, &successor));
        Ok(session)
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
        let (is_flush, key) = (matches!(change, Change::Flush), (session, volume));
        if !is_flush {
            self.state().written.insert(key);
        }
        let _turn = is_flush.then(|| handle.turn_to_flush());
        let result = writer.change(WriterId::of(session).1, volume, handle, change).ok_or(Error::Fenced)?;
        let mut state = self.state();
        match result {
            Ok(()) if is_flush && state.unflushable.contains(&key) => return Err(Error::Fenced),
            Err(_) if is_flush && state.written.contains(&key) => _ = state.unflushable.insert(key),
            _ => {}
        }
        Ok(result)
    }

    /// None if the session is not one of this daemon's. Its earlier sessions are closed too.
    pub fn fence_own(&self, session: SessionId) -> Option<Result<(), Error>> {
        let (writer, _) = self.state().writer_of(session)?;
        let (_, number) = WriterId::of(session);
        writer.writes().close_below(number + 1);
        let unfinished = writer.writes().unfinished(number..number + 1, PATIENCE);
        if !unfinished.is_empty() {
            return Some(Err(Error::StillWriting { volumes: Some(writes::volumes(&unfinished)) }));
        }
        let mut state = self.state();
        state.written.retain(|(of, _)| *of != session);
        state.unflushable.retain(|(of, _)| *of != session);
        Some(Ok(()))
    }

    pub fn fence_other(&self, directory: &Directory, session: SessionId) -> io::Result<Result<(), Error>> {
        let (writer, number) = WriterId::of(session);
        asking::ask(&root_of(directory)?.marks(writer), number, self.grace)
    }

    /// Gives the last session of each writer that has not confirmed. It still finds the request if it wakes up.
    pub fn fence_all(&self, directory: &Directory) -> io::Result<Vec<(String, SessionId)>> {
        let root = &root_of(directory)?;
        let holders = if_present(Holder::list(root))?.unwrap_or_default();
        let answers: Vec<_> = std::thread::scope(|scope| {
            let ask = |writer| scope.spawn(move || asking::ask(&root.marks(writer), ALL_SESSIONS - 1, LEAST_GRACE));
            let threads: Vec<_> = holders.iter().map(|holder| ask(holder.writer)).collect();
            threads.into_iter().map(|thread| thread.join().expect("asking doesn't panic")).collect()
        });
        let unfenced = holders.into_iter().zip(answers).filter(|(_, answer)| !matches!(answer, Ok(Ok(()))));
        Ok(unfenced.map(|(holder, _)| (holder.host, holder.writer.session(ALL_SESSIONS - 1))).collect())
    }

    /// Marks this session and its writer's earlier ones, but no later one: if the report is false, the writer lives and
    /// opens more. The request comes before the mark, so that such a writer closes the marked sessions at its next look.
    pub fn mark_fenced(&self, directory: &Directory, session: SessionId) -> io::Result<()> {
        let (writer, number) = WriterId::of(session);
        let marks = root_of(directory)?.marks(writer);
        for counter in [Counter::Revoked, Counter::Fenced] {
            match marks.raise(counter, number + 1) {
                // A writer whose file of requests is missing or damaged closes all its sessions by itself.
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {}
                raised => raised?,
            }
        }
        Ok(())
    }

    pub fn volumes_awaiting_reboot(&self) -> Vec<VolumeName> {
        self.state().writers.iter().flat_map(|own| own.writer.volumes_awaiting_reboot()).collect()
    }

    pub fn failure(&self, error: &io::Error) -> Error {
        Error::Failed(format!("{}: {error}", self.mount_point.join(marks::FOLDER).display()))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("not poisoned")
    }
}

impl State {
    /// None if that takes a new writer, in which case the last one is told to finish.
    fn next_session(&mut self, generation: u64) -> Option<SessionId> {
        self.writers.retain(|own| !own.writer.is_over());
        let own = self.writers.last_mut()?;
        if own.generation != generation || own.next_session == ALL_SESSIONS || own.writer.writes().are_all_closed() {
            own.writer.finish();
            return None;
        }
        own.next_session += 1;
        Some(own.writer.id().session(own.next_session - 1))
    }

    /// With the generation of its directory.
    fn writer_of(&self, session: SessionId) -> Option<(Arc<Writer>, u64)> {
        let own = self.writers.iter().find(|own| own.writer.id() == WriterId::of(session).0)?;
        Some((own.writer.clone(), own.generation))
    }
}

fn root_of(directory: &Directory) -> io::Result<Root> {
    directory.as_fd().try_clone_to_owned().map(Root::new)
}

/// Goes on until this host's other writers are all fenced and cleared away, or a later writer has taken the task over.
fn settle_earlier_writers(root: &Root, mount_point: &Path, host: &Host, successor: &Weak<Writer>) {
    let mut earlier = None;
    while let Some(me) = successor.upgrade().filter(|it| !it.writes().are_all_closed()).map(|writer| writer.id()) {
        earlier = earlier.or_else(|| writers_of(root, mount_point, host).ok());
        if let Some(writers) = &mut earlier {
            writers.retain(|(holder, _)| holder.writer != me);
            settle(root, host, writers);
            if writers.is_empty() {
                return;
            }
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

/// The host's writers, each with the means to answer in its place.
fn writers_of(root: &Root, mount_point: &Path, host: &Host) -> io::Result<Vec<(Holder, Answering)>> {
    let holders = Holder::list(root)?.into_iter().filter(|holder| holder.host == host.name);
    Ok(holders.map(|holder| (holder.clone(), Answering::new(root.marks(holder.writer), mount_point.into()))).collect())
}

/// Answers once for each dead writer that has left a list of its writes, and keeps those that are still to be settled.
fn settle(root: &Root, host: &Host, writers: &mut Vec<(Holder, Answering)>) {
    writers.retain_mut(|(holder, answering)| {
        if let Some(writes) = holder.writes_left_behind(host) {
            _ = answering.answer(&writes);
        }
        !holder.settle(root, host).unwrap_or(false)
    });
}
