//! Sessions and fencing (R12) on storage that has neither.
//!
//! Each session is a folder of three files on the shared mount: `holder` says who opened it, `revoked` asks the holder
//! to stop, and `fenced` says that none of its writes can land any more. The last two exist from the start and count
//! once they are not empty, since NFS may remember for a minute that a file is missing, but checks one that is opened.
//!
//! Powering a host off takes its VMs down, so it is the last resort. A session is marked fenced by the first of:
//! its holder, when asked, once its writes have returned; the holder's next incarnation, if it can tell that the
//! writes are over; whoever ran the fence agent.

use super::retired;
use crate::{Error, FenceConfig};
use blockpool_block::SessionId;
use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

/// Each look is a request to the array, from every host.
const WATCH_EVERY: Duration = Duration::from_millis(500);
const POLL_EVERY: Duration = Duration::from_millis(50);
/// With no agent the caller asks again, so this only has to let a live holder answer.
const GRACE_WITHOUT_AGENT: Duration = Duration::from_secs(2);

/// A host leaves the folders of its latest fenced sessions, which others may still be looking at.
const FOLDERS_KEPT: usize = 4;

/// File systems on which a write can't outlive the process that made it: ext4, XFS, tmpfs, Btrfs, overlayfs, GFS2 and
/// OCFS2. NFS is not one: a killed process leaves its requests to the kernel, which goes on sending them.
const WRITES_END_WITH_PROCESS: [u32; 7] =
    [0xef53, 0x5846_5342, 0x0102_1994, 0x9123_683e, 0x794c_7630, 0x0116_1970, 0x7461_636f];

pub(super) struct Sessions {
    directory: PathBuf,
    agent: Option<FenceConfig>,
    me: Option<Holder>,
    own: Mutex<HashMap<SessionId, Own>>,
    /// This host's fenced sessions that still have folders, oldest first.
    ended: Mutex<VecDeque<SessionId>>,
    write_ended: Condvar,
}

struct Own {
    closed: bool,
    writes: usize,
    /// The `holder` file, locked for as long as this process lives.
    _lock: File,
}

struct Holder {
    host: String,
    machine: String,
    boot: String,
}

/// A fence waits until this is dropped.
pub(super) struct Permit<'a>(&'a Sessions, SessionId);

impl Sessions {
    pub fn start(directory: PathBuf, agent: Option<FenceConfig>, host: Option<&str>) -> Arc<Sessions> {
        let (own, ended, write_ended) = Default::default();
        let sessions = Arc::new(Sessions { directory, agent, me: host.map(Holder::here), own, ended, write_ended });
        if host.is_some() {
            for task in [watch, tidy] {
                let sessions = Arc::downgrade(&sessions);
                std::thread::spawn(move || task(&sessions));
            }
        }
        sessions
    }

    pub fn open(&self) -> Result<SessionId, Error> {
        let me = self.me.as_ref().ok_or(Error::Failed("only a host can open a session".into()))?;
        let session = SessionId(random());
        let lock = self.create_files(session, me).map_err(|error| self.failure(session, &error))?;
        self.own().insert(session, Own { closed: false, writes: 0, _lock: lock });
        Ok(session)
    }

    fn create_files(&self, session: SessionId, me: &Holder) -> io::Result<File> {
        // Not `create_dir_all`, which would hide that the mount is missing.
        _ = fs::create_dir(&self.directory);
        let folder = self.folder(session);
        fs::create_dir(&folder)?;
        let mut holder = File::create_new(folder.join("holder"))?;
        // Locked before it names anyone. Where locks don't work, nobody concludes anything from them.
        _ = holder.lock();
        write!(holder, "{}\n{}\n{}\n", me.host, me.machine, me.boot)?;
        holder.sync_all()?;
        File::create_new(folder.join("revoked"))?;
        File::create_new(folder.join("fenced"))?;
        File::create_new(folder.join("answer"))?;
        File::open(&folder)?.sync_all()?;
        File::open(&self.directory)?.sync_all()?;
        Ok(holder)
    }

    pub fn permit(&self, session: SessionId) -> Result<Permit<'_>, Error> {
        self.own().get_mut(&session).filter(|own| !own.closed).ok_or(Error::Fenced)?.writes += 1;
        Ok(Permit(self, session))
    }

    /// Gives no more permits.
    pub fn close(&self, session: SessionId) {
        self.own().entry(session).and_modify(|own| own.closed = true);
    }

    pub fn fence(&self, session: SessionId) -> Result<(), Error> {
        let is_own = self.own().contains_key(&session);
        let fenced = if is_own { self.fence_own(session).map(Ok) } else { self.fence_other(session) };
        self.unless_retired(session, fenced)
    }

    pub fn mark_fenced(&self, session: SessionId) -> Result<(), Error> {
        self.unless_retired(session, self.set(session, "fenced").map(Ok))
    }

    fn unless_retired(&self, session: SessionId, fenced: io::Result<Result<(), Error>>) -> Result<(), Error> {
        match fenced {
            Err(_) if !self.folder(session).join("fenced").exists() && retired::contains(&self.directory, session) => {
                Ok(())
            }
            fenced => fenced.map_err(|error| self.failure(session, &error))?,
        }
    }

    fn fence_own(&self, session: SessionId) -> io::Result<()> {
        self.close(session);
        let writing = |own: &mut HashMap<SessionId, Own>| own.get(&session).is_some_and(|own| own.writes > 0);
        drop(self.write_ended.wait_while(self.own(), writing));
        match self.set(session, "fenced") {
            // It stays among our own, which alone can still say that it is over.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            marked => marked.map(|()| self.ended().extend(self.own().remove(&session).map(|_| session))),
        }
    }

    fn fence_other(&self, session: SessionId) -> io::Result<Result<(), Error>> {
        if self.settle(session)? {
            return Ok(Ok(()));
        }
        let answer = || fs::read(self.folder(session).join("answer"));
        let earlier_answer = answer()?;
        self.set(session, "revoked")?;
        let grace = self.agent.as_ref().map_or(GRACE_WITHOUT_AGENT, |agent| Duration::from_secs(agent.grace_seconds));
        // Counted in looks, not by the clock: while the array hangs the holder can't answer, and hosts that powered
        // each other off for that would lose what they hold.
        for _ in 0..grace.as_millis() / POLL_EVERY.as_millis() {
            std::thread::sleep(POLL_EVERY);
            if self.is_set(session, "fenced")? {
                return Ok(Ok(()));
            }
            if answer()? != earlier_answer {
                return Ok(Err(Error::StillWriting));
            }
        }
        Ok(Err(Error::Silent))
    }

    /// Marks the session as fenced if its writes have returned, and otherwise shows that this host is alive.
    fn answer(&self, session: SessionId) -> io::Result<()> {
        self.close(session);
        let writing = |own: &mut HashMap<SessionId, Own>| own.get(&session).is_some_and(|own| own.writes > 0);
        if self
            .write_ended
            .wait_timeout_while(self.own(), WATCH_EVERY, writing)
            .is_ok_and(|(_, wait)| !wait.timed_out())
        {
            return self.fence_own(session);
        }
        let mut file = File::options().write(true).open(self.folder(session).join("answer"))?;
        file.write_all(&random().to_le_bytes())?;
        file.sync_all()
    }

    /// Whether the session is fenced, or can be without anybody's help.
    fn settle(&self, session: SessionId) -> io::Result<bool> {
        Ok(self.is_set(session, "fenced")? || self.settle_earlier(session)?)
    }

    /// Marks the session as fenced if it is of an earlier incarnation of this host, whose writes are surely over.
    fn settle_earlier(&self, session: SessionId) -> io::Result<bool> {
        let (folder, Some(me)) = (self.folder(session), &self.me) else { return Ok(false) };
        let holder = Holder::read(&folder)?;
        if holder.host != me.host || holder.machine != me.machine {
            return Ok(false);
        }
        let rebooted = holder.boot != me.boot && ![&me.machine, &me.boot, &holder.boot].iter().any(|id| id.is_empty());
        let ended = holder.boot == me.boot
            && WRITES_END_WITH_PROCESS.contains(&(rustix::fs::statfs(&folder)?.f_type as u32))
            && File::open(folder.join("holder"))?.try_lock_shared().is_ok();
        if rebooted || ended {
            self.set(session, "fenced")?;
        }
        Ok(rebooted || ended)
    }

    /// The sessions of this host, in any incarnation, oldest first.
    fn mine(&self) -> Vec<SessionId> {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        let sessions = entries.filter_map(|entry| u64::from_str_radix(entry.file_name().to_str()?, 16).ok());
        let is_me = |holder: Holder| self.me.as_ref().is_some_and(|me| me.host == holder.host);
        let mut mine: Vec<_> =
            sessions.map(SessionId).filter(|session| Holder::read(&self.folder(*session)).is_ok_and(is_me)).collect();
        mine.sort_by_cached_key(|session| self.folder(*session).metadata().and_then(|it| it.modified()).ok());
        mine
    }

    /// Removes a few folders at a time, to spare the array. One that can't be removed is left to the next incarnation.
    fn retire_old(&self) {
        let old: Vec<SessionId> = {
            let mut ended = self.ended();
            let count = ended.len().saturating_sub(FOLDERS_KEPT).min(FOLDERS_KEPT);
            ended.drain(..count).collect()
        };
        for (session, me) in old.into_iter().filter_map(|session| Some((session, self.me.as_ref()?))) {
            if retired::add(&self.directory, &me.host, session).is_ok() {
                _ = fs::remove_dir_all(self.folder(session));
            }
        }
    }

    /// A session whose folder is gone, as when the array was mounted over it, could be fenced by nobody else.
    fn must_give_up(&self, session: SessionId) -> bool {
        self.is_set(session, "revoked").unwrap_or_else(|error| error.kind() == ErrorKind::NotFound)
    }

    fn is_set(&self, session: SessionId, flag: &str) -> io::Result<bool> {
        Ok(!fs::read(self.folder(session).join(flag))?.is_empty())
    }

    fn set(&self, session: SessionId, flag: &str) -> io::Result<()> {
        let mut file = File::options().write(true).open(self.folder(session).join(flag))?;
        file.write_all(b"yes\n")?;
        file.sync_all()
    }

    fn folder(&self, session: SessionId) -> PathBuf {
        self.directory.join(format!("{:016x}", session.0))
    }

    fn own(&self) -> MutexGuard<'_, HashMap<SessionId, Own>> {
        self.own.lock().expect("not poisoned")
    }

    fn ended(&self) -> MutexGuard<'_, VecDeque<SessionId>> {
        self.ended.lock().expect("not poisoned")
    }

    fn failure(&self, session: SessionId, error: &io::Error) -> Error {
        Error::Failed(format!("{}: {error}", self.folder(session).display()))
    }
}

/// Gives up this host's sessions when asked to. It does nothing else, since a late answer gets the host powered off.
fn watch(sessions: &Weak<Sessions>) {
    while let Some(sessions) = sessions.upgrade() {
        let own: Vec<SessionId> = sessions.own().keys().copied().collect();
        for session in own.into_iter().filter(|session| sessions.must_give_up(*session)) {
            _ = sessions.answer(session);
        }
        drop(sessions);
        std::thread::sleep(WATCH_EVERY);
    }
}

/// Settles the sessions of this host's earlier incarnations, and removes old folders. What fails is tried again in the
/// next round.
fn tidy(sessions: &Weak<Sessions>) {
    let (mut searched, mut earlier) = (None, Vec::new());
    while let Some(sessions) = sessions.upgrade() {
        // The array may be mounted only after the daemon has started.
        let directory = sessions.directory.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()));
        if std::mem::replace(&mut searched, directory) != directory {
            earlier = sessions.mine();
        }
        earlier.retain(|session| !sessions.own().contains_key(session));
        let settled: Vec<_> = earlier.extract_if(.., |session| sessions.settle(*session).unwrap_or(false)).collect();
        sessions.ended().extend(settled);
        sessions.retire_old();
        drop(sessions);
        std::thread::sleep(WATCH_EVERY);
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.own().entry(self.1).and_modify(|own| own.writes -= 1);
        self.0.write_ended.notify_all();
    }
}

impl Holder {
    fn here(host: &str) -> Holder {
        let id = |path| fs::read_to_string(path).unwrap_or_default().trim().to_owned();
        Holder { host: host.into(), machine: id("/etc/machine-id"), boot: id("/proc/sys/kernel/random/boot_id") }
    }

    fn read(folder: &Path) -> io::Result<Holder> {
        match fs::read_to_string(folder.join("holder"))?.split('\n').collect::<Vec<_>>()[..] {
            [host, machine, boot, ""] => Ok(Holder { host: host.into(), machine: machine.into(), boot: boot.into() }),
            _ => Err(io::Error::other("the session's holder is unreadable")),
        }
    }
}

/// The standard library seeds its hashers from the system's randomness.
pub(super) fn random() -> u64 {
    RandomState::new().hash_one(Instant::now())
}
