//! The notes' files, in a folder beside the NBD socket. They outlive the daemon, and like the VMs they end with a reboot.
//!
//! A note that this folder refuses, as when /run is full, goes to a spare folder on the machine's own disk.

use super::process::{HiddenProcess, Process};
use blockpool_block::{DiskId, Map, Set, Token, Volume};
use blockpool_cluster::links::{Reader, Reading};
use blockpool_cluster::pins::is_plain;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use tokio::sync::oneshot;

/// A daemon that stops within this time of a folder having room again still forgets the client.
const WRITE_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// What a client has been given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    /// None if this host can't see it, as over TCP, or for a plain name if it may be a relay's.
    pub process: Option<Process>,
    /// For a client of `DISK@NAME` or of a pinned name without the above.
    #[serde(default)]
    pub hidden: Option<HiddenProcess>,
    /// As the client has asked for it.
    pub export: String,
    /// None for an image.
    pub disk: Option<DiskId>,
    pub token: Option<Token>,
    pub home: Option<Volume>,
    pub size_bytes: u64,
    /// None for a client with a token, since that ends with the content.
    pub reading: Option<Reading>,
    #[serde(default)]
    pub route: Route,
    /// Only 0.3.0 wrote these: one for each drive of a QEMU, and none for any other program.
    #[serde(default, rename = "sockets", skip_serializing)]
    pub drives_in_0_3_0: Option<Vec<IgnoredAny>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    #[default]
    Unix,
    Tcp,
    /// Its connection over TCP has ended with no goodbye, or with one that may be another program's, or this machine has
    /// been booted and it is no reader over TCP. It may have ended with that.
    Lost,
}

impl Note {
    /// None unless it reads a disk without a token.
    pub fn reader(&self) -> Option<Reader> {
        let (disk, reading, pid) = (self.disk?, self.reading?, self.process.map(|it| it.pid));
        Some(Reader {
            export: self.export.clone(),
            disk,
            reading,
            pid,
            vm: self.process.and_then(Process::vm),
            is_cut_off: false,
            is_idle: false,
        })
    }

    /// Whether its client reads a plain name, and may connect again without telling its user (R36).
    pub fn may_mix_contents(&self) -> bool {
        is_plain(&self.export) && self.process.is_none_or(Process::reconnects_unasked)
    }

    /// Whether its client may outlive this machine's reboot, and must then still be known.
    pub fn outlives_boot(&self) -> bool {
        self.process.is_none() && (is_plain(&self.export) || self.route != Route::Unix)
    }

    /// That of the disk or image.
    pub fn name(&self) -> &str {
        self.export.split_once(['@', '/']).map_or(&self.export, |(name, _)| name)
    }
}

enum Job {
    Put(u64, Box<Note>, oneshot::Sender<()>),
    Remove(u64),
}

/// A thread of its own makes the changes in order, so that no guest's request waits for this machine's own disk.
pub struct Notebook(mpsc::Sender<Job>);

impl Notebook {
    /// Also gives the notes that earlier daemons have left since the machine's boot, with their numbers.
    pub fn open(socket: &Path) -> io::Result<(Notebook, Vec<(u64, Note)>)> {
        let [folder, spare] = folders_of(socket);
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        let (mut notes, mut spared) = (Vec::new(), Set::default());
        for (path, note) in read(socket)? {
            match path.file_name().and_then(|name| name.to_str()?.parse().ok()).zip(note) {
                Some((number, note)) => {
                    spared.extend(path.starts_with(&spare).then_some(number));
                    notes.push((number, note));
                }
                None if path.starts_with(&spare) => _ = fs::remove_file(path),
                None => fs::remove_file(path)?,
            }
        }
        let (sender, jobs) = mpsc::channel();
        let scribe = Scribe { folder, spare, boot: this_boot(), spared, unwritten: Map::default() };
        std::thread::Builder::new().name("notes".into()).spawn(move || scribe.work(&jobs))?;
        Ok((Notebook(sender), notes))
    }

    /// The receiver gets an error unless the note has been written.
    pub fn put(&self, number: u64, note: Note) -> oneshot::Receiver<()> {
        let (done, is_done) = oneshot::channel();
        _ = self.0.send(Job::Put(number, Box::new(note), done));
        is_done
    }

    pub fn remove(&self, number: u64) {
        _ = self.0.send(Job::Remove(number));
    }
}

fn folders_of(socket: &Path) -> [PathBuf; 2] {
    [socket.with_added_extension("users"), blockpool_config::lasting_path(&socket.with_added_extension("spare-users"))]
}

/// Each file, with its note if that is whole and was made since the machine's boot. Of two with one name, the later counts.
pub fn read(socket: &Path) -> io::Result<Vec<(PathBuf, Option<Note>)>> {
    let [folder, spare] = folders_of(socket);
    // A broken local disk must not keep the daemon from starting.
    Ok([read_folder(&folder)?, read_folder(&spare).unwrap_or_default()].concat())
}

fn read_folder(folder: &Path) -> io::Result<Vec<(PathBuf, Option<Note>)>> {
    let (boot, mut files) = (this_boot(), Vec::new());
    for entry in unless_missing(fs::read_dir(folder))?.into_iter().flatten() {
        let path = entry?.path();
        let Some(bytes) = unless_missing(fs::read(&path))? else { continue };
        let note = serde_json::from_slice::<(String, Note)>(&bytes).ok().filter(|(its_boot, _)| *its_boot == boot);
        files.push((path, note.map(|(_, note)| note)));
    }
    Ok(files)
}

pub fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

fn this_boot() -> String {
    procfs::sys::kernel::random::boot_id().unwrap_or_default()
}

struct Scribe {
    folder: PathBuf,
    spare: PathBuf,
    boot: String,
    /// The notes that are in the spare folder.
    spared: Set<u64>,
    /// Those that neither folder has taken.
    unwritten: Map<u64, Box<Note>>,
}

impl Scribe {
    fn work(mut self, jobs: &mpsc::Receiver<Job>) {
        loop {
            let patience = if self.unwritten.is_empty() { Duration::MAX } else { WRITE_AGAIN_AFTER };
            let outcome = match jobs.recv_timeout(patience) {
                Ok(Job::Put(number, note, done)) => self.put(number, note).map(|()| _ = done.send(())),
                Ok(Job::Remove(number)) => self.remove(number),
                Err(RecvTimeoutError::Timeout) => Ok(()),
                Err(RecvTimeoutError::Disconnected) => return,
            };
            if let Err(error) = outcome {
                tracing::warn!(%error, folder = %self.folder.display(), "can't note a client for the next daemon");
            } else {
                for (number, note) in std::mem::take(&mut self.unwritten) {
                    _ = self.put(number, note);
                }
            }
        }
    }

    fn put(&mut self, number: u64, note: Box<Note>) -> io::Result<()> {
        let content = serde_json::to_vec(&(&self.boot, &note))?;
        self.unwritten.insert(number, note);
        match write(&self.folder, number, &content) {
            Ok(()) => self.remove_spare(number)?,
            Err(error) => {
                let made = DirBuilder::new().recursive(true).mode(0o700).create(&self.spare);
                made.and_then(|()| write(&self.spare, number, &content)).or(Err(error))?;
                self.spared.insert(number);
            }
        }
        self.unwritten.remove(&number);
        Ok(())
    }

    fn remove(&mut self, number: u64) -> io::Result<()> {
        self.unwritten.remove(&number);
        unless_missing(fs::remove_file(self.folder.join(number.to_string()))).and(self.remove_spare(number))
    }

    fn remove_spare(&mut self, number: u64) -> io::Result<()> {
        if self.spared.remove(&number) { fs::remove_file(self.spare.join(number.to_string())) } else { Ok(()) }
    }
}

fn write(folder: &Path, number: u64, content: &[u8]) -> io::Result<()> {
    let (path, partial) = (folder.join(number.to_string()), folder.join("partial"));
    if fs::read(&path).is_ok_and(|noted| noted == content) {
        return Ok(());
    }
    fs::write(&partial, content).and_then(|()| fs::rename(partial, path))
}
