//! Volumes as raw files or block devices in a folder that all hosts share. Every method blocks.

mod agent;
mod direct;
mod retired;
mod sessions;

use crate::{Change, Error, FenceConfig, check_name};
use blockpool_block::SessionId;
use bytes::Bytes;
use direct::Volume;
use sessions::Sessions;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

const MAX_OPEN_VOLUMES: usize = 256;

pub(crate) struct Files {
    directory: PathBuf,
    /// Opening a file costs an NFS server as much as reading it.
    open: Mutex<HashMap<String, Arc<Volume>>>,
    sessions: Arc<Sessions>,
}

impl Files {
    pub fn new(directory: &Path, fence: &Option<FenceConfig>, host: Option<&str>) -> Files {
        let sessions = Sessions::start(directory.join(".sessions"), fence.clone(), host);
        Files { directory: directory.into(), open: Mutex::default(), sessions }
    }

    pub fn read(&self, volume: &str, offset: u64, length: usize) -> Result<Bytes, Error> {
        let open = self.volume(volume)?;
        let present = crate::within(open.size_bytes, offset, length as u64)?;
        open.read(offset, present as usize, length).map_err(|error| match self.failure(volume, &error) {
            // Another host deleted the file and may have made a new one, or the server is away.
            _ if is_passing(&error) => Error::Unreachable(format!("{volume}: {error}")),
            failure => failure,
        })
    }

    pub fn change(&self, volume: &str, session: Option<SessionId>, change: Change) -> Result<(), Error> {
        let open = self.volume(volume)?;
        let within = |offset, length| crate::within(open.size_bytes, offset, length);
        let _permit = session.map(|session| self.sessions.permit(session)).transpose()?;
        match change {
            Change::Write { offset, bytes } => {
                open.write(offset, &bytes[..within(offset, bytes.len() as u64)? as usize])
            }
            Change::Discard { offset, length } => open.discard(offset, within(offset, length)?),
            // Linux reports a failed flush only once, so the session must not be trusted with another.
            Change::Flush => open.flush().inspect_err(|_| session.into_iter().for_each(|id| self.sessions.close(id))),
        }
        .map_err(|error| self.failure(volume, &error))
    }

    pub fn open_session(&self) -> Result<SessionId, Error> {
        self.sessions.open()
    }

    pub fn fence(&self, session: SessionId) -> Result<(), Error> {
        match self.sessions.fence(session) {
            Err(Error::Silent) => self.sessions.power_off_holder(session),
            result => result,
        }
    }

    pub fn mark_fenced(&self, session: SessionId) -> Result<(), Error> {
        self.sessions.mark_fenced(session)
    }

    pub fn create(&self, volume: &str, size_bytes: u64) -> Result<(), Error> {
        self.publish(volume, |file| file.set_len(size_bytes))
    }

    pub fn clone_volume(&self, volume: &str, from: &str) -> Result<(), Error> {
        let source = self.volume(from)?;
        self.publish(volume, |file| source.copy_to(file))
    }

    /// Of a block device, this removes only the link.
    pub fn delete(&self, volume: &str) -> Result<(), Error> {
        self.forget(volume);
        let removed = fs::remove_file(self.path(volume)?).and_then(|()| File::open(&self.directory)?.sync_all());
        removed.map_err(|error| self.failure(volume, &error))
    }

    pub fn size(&self, volume: &str) -> Result<u64, Error> {
        self.forget(volume);
        Ok(self.volume(volume)?.size_bytes)
    }

    pub fn list(&self) -> Result<Vec<String>, Error> {
        let entries = fs::read_dir(&self.directory).and_then(|entries| entries.collect::<io::Result<Vec<_>>>());
        let entries = entries.map_err(|error| Error::Failed(format!("{}: {error}", self.directory.display())))?;
        let volumes = entries.iter().filter(|entry| !entry.path().is_dir());
        let names = volumes.filter_map(|entry| entry.file_name().into_string().ok());
        Ok(names.filter(|name| check_name(name).is_ok()).collect())
    }

    /// Makes a volume under a hidden name, so that it appears whole or not at all, and never replaces another.
    fn publish(&self, volume: &str, fill: impl FnOnce(&File) -> io::Result<()>) -> Result<(), Error> {
        let path = self.path(volume)?;
        if path.symlink_metadata().is_ok() {
            return Err(Error::Exists(volume.into()));
        }
        let hidden = self.directory.join(format!(".new-{:016x}", sessions::random()));
        let result = File::options().write(true).create_new(true).mode(0o660).open(&hidden).and_then(|file| {
            fill(&file)?;
            file.sync_all()?;
            fs::hard_link(&hidden, &path)?;
            File::open(&self.directory)?.sync_all()
        });
        _ = fs::remove_file(&hidden);
        result.map_err(|error| self.failure(volume, &error))
    }

    fn volume(&self, name: &str) -> Result<Arc<Volume>, Error> {
        let known = self.open.lock().expect("not poisoned").get(name).cloned();
        if let Some(volume) = known.filter(|volume| volume.is_current()) {
            return Ok(volume);
        }
        let volume = Arc::new(Volume::open(self.path(name)?).map_err(|error| self.failure(name, &error))?);
        let mut open = self.open.lock().expect("not poisoned");
        if open.len() >= MAX_OPEN_VOLUMES {
            open.clear();
        }
        open.insert(name.into(), volume.clone());
        Ok(volume)
    }

    fn forget(&self, volume: &str) {
        self.open.lock().expect("not poisoned").remove(volume);
    }

    fn path(&self, volume: &str) -> Result<PathBuf, Error> {
        check_name(volume).map(|()| self.directory.join(volume))
    }

    /// The file is opened afresh after any error.
    fn failure(&self, volume: &str, error: &io::Error) -> Error {
        self.forget(volume);
        match error.kind() {
            ErrorKind::NotFound if self.directory.is_dir() => Error::NotFound(volume.into()),
            ErrorKind::AlreadyExists => Error::Exists(volume.into()),
            _ => Error::Failed(format!("{}: {error}", self.directory.join(volume).display())),
        }
    }
}

fn is_passing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StaleNetworkFileHandle | ErrorKind::TimedOut | ErrorKind::NotConnected)
}
