//! What the hook remembers between calls, in a folder beside the NBD socket. Like the VMs, it ends with a reboot.
//!
//! | Path | Holds |
//! |---|---|
//! | `running/VM/TOKEN` | The name of that attachment's disk |
//! | `detach/TOKEN`, `retire/TOKEN`, `handover/TOKEN`, `leave/TOKEN` | The same file once the VM has ended, until that step has succeeded |
//!
//! Each change is one rename or removal, so a process that is killed leaves no half of one.

use anyhow::{Context, Result};
use blockpool_block::Token;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub struct Ledger(PathBuf);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Held {
    pub disk: String,
    pub token: Token,
}

/// What is owed for a token whose VM has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Detach,
    /// A snapshot of the memory has the same stamp as a save, so a VM that was not saved must spoil that stamp.
    /// This also resets a disk that has auto-reset.
    Retire,
    Handover,
    /// A handover if the token is current, and a detach if it is incoming: the VM is another host's.
    Leave,
}

impl Step {
    pub fn word(self) -> &'static str {
        match self {
            Step::Detach => "detach",
            Step::Retire => "retire",
            Step::Handover => "handover",
            Step::Leave => "leave",
        }
    }
}

impl Ledger {
    pub fn beside(socket: &Path, ending: &str) -> Ledger {
        Ledger(socket.with_added_extension(ending))
    }

    pub fn hold(&self, vm: &str, held: &Held) -> Result<()> {
        put(&self.path("running", vm).join(held.token.to_string()), &held.disk)
    }

    pub fn held(&self, vm: &str) -> Result<Vec<Held>> {
        list(&self.path("running", vm))
    }

    /// From now on that step is owed for the token, unless the VM had already given it up.
    pub fn end(&self, vm: &str, token: Token, step: Step) -> Result<()> {
        let (running, owed) = (self.path("running", vm), self.path(step.word(), token));
        make_folder_of(&owed)?;
        unless_missing(&owed, fs::rename(running.join(token.to_string()), &owed))?;
        // That succeeds with the VM's last token.
        _ = fs::remove_dir(running);
        Ok(())
    }

    pub fn owed(&self) -> Result<Vec<(Step, Held)>> {
        let mut owed = Vec::new();
        for step in [Step::Handover, Step::Leave, Step::Retire, Step::Detach] {
            owed.extend(list(&self.0.join(step.word()))?.into_iter().map(|held| (step, held)));
        }
        Ok(owed)
    }

    pub fn settle(&self, step: Step, token: Token) -> Result<()> {
        remove(&self.path(step.word(), token))
    }

    /// Waits until no other process retries the owed steps.
    pub fn lock_for_retries(&self) -> Result<File> {
        let lock = File::open(&self.0).and_then(|folder| folder.lock().map(|()| folder));
        lock.with_context(|| trouble(&self.0))
    }

    pub fn path(&self, folder: &str, name: impl ToString) -> PathBuf {
        self.0.join(folder).join(name.to_string())
    }
}

pub fn put(path: &Path, value: &impl Serialize) -> Result<()> {
    make_folder_of(path)?;
    let partial = path.with_added_extension("partial");
    fs::write(&partial, serde_json::to_vec(value)?)
        .and_then(|()| fs::rename(partial, path))
        .with_context(|| trouble(path))
}

pub fn get<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let bytes = unless_missing(path, fs::read(path))?;
    bytes.map(|bytes| serde_json::from_slice(&bytes)).transpose().with_context(|| trouble(path))
}

pub fn remove(path: &Path) -> Result<()> {
    unless_missing(path, fs::remove_file(path)).map(drop)
}

fn list(folder: &Path) -> Result<Vec<Held>> {
    let mut found = Vec::new();
    for entry in unless_missing(folder, fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry.with_context(|| trouble(folder))?;
        if let Ok(token) = entry.file_name().to_string_lossy().parse() {
            found.extend(get(&entry.path())?.map(|disk| Held { disk, token }));
        }
    }
    Ok(found)
}

fn make_folder_of(path: &Path) -> Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all).with_context(|| trouble(path))
}

pub fn unless_missing<T>(path: &Path, result: io::Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| trouble(path)),
    }
}

fn trouble(path: &Path) -> String {
    format!("can't use {}", path.display())
}
