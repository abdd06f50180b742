//! The notes' files, in a folder beside the NBD socket. They outlive the daemon, and like the VMs they end with a reboot.

use super::process::{HiddenProcess, Process};
use blockpool_block::{DiskId, Token, Volume};
use blockpool_cluster::links::{Reader, Reading};
use blockpool_cluster::pins::is_plain;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use tokio::sync::oneshot;

/// What a client has been given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    /// None if this host can't see it, as over TCP, or for a plain name if it may be a relay's.
    pub process: Option<Process>,
    /// For a client of `DISK@NAME` without the above.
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
    /// been booted. It may have ended with that.
    Lost,
}

impl Note {
    /// None unless it reads a disk without a token.
    pub fn reader(&self) -> Option<Reader> {
        let (disk, reading, pid) = (self.disk?, self.reading?, self.process.map(|it| it.pid));
        Some(Reader { export: self.export.clone(), disk, reading, pid, vm: self.process.and_then(Process::vm) })
    }

    /// Whether its client reads a plain name, and may connect again without telling its user (R36).
    pub fn may_mix_contents(&self) -> bool {
        is_plain(&self.export) && self.process.is_none_or(Process::reconnects_unasked)
    }

    /// Whether its client may outlive this machine's reboot, and must then still be known.
    pub fn outlives_boot(&self) -> bool {
        self.process.is_none() && (is_plain(&self.export) || self.token.is_some() && self.route != Route::Unix)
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
    pub fn open(folder: PathBuf) -> io::Result<(Notebook, Vec<(u64, Note)>)> {
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        let (boot, mut notes) = (this_boot(), Vec::new());
        for (path, note) in read(&folder)? {
            match path.file_name().and_then(|name| name.to_str()?.parse().ok()).zip(note) {
                Some(numbered) => notes.push(numbered),
                None => fs::remove_file(path)?,
            }
        }
        let (sender, jobs) = mpsc::channel();
        let work = move || {
            for job in jobs {
                if let Err(error) = carry_out(&folder, &boot, job) {
                    tracing::warn!(%error, folder = %folder.display(), "can't note a client for the next daemon");
                }
            }
        };
        std::thread::Builder::new().name("notes".into()).spawn(work)?;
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

/// Each file, with its note if that is whole and was made since the machine's boot.
pub fn read(folder: &Path) -> io::Result<Vec<(PathBuf, Option<Note>)>> {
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

fn carry_out(folder: &Path, boot: &str, job: Job) -> io::Result<()> {
    match job {
        Job::Put(number, note, done) => {
            let (path, partial) = (folder.join(number.to_string()), folder.join("partial"));
            let content = serde_json::to_vec(&(boot, note))?;
            if !fs::read(&path).is_ok_and(|noted| noted == content) {
                fs::write(&partial, content).and_then(|()| fs::rename(partial, path))?;
            }
            _ = done.send(());
            Ok(())
        }
        Job::Remove(number) => fs::remove_file(folder.join(number.to_string())),
    }
}
