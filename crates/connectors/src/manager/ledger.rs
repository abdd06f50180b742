//! What the hook remembers between calls, in a folder beside the NBD socket. Like the VMs, it ends with a reboot.
//!
//! | Path | Holds |
//! |---|---|
//! | `running/VM/TOKEN` | The name of that attachment's disk |
//! | `owed/TOKEN` | That, and the step that is owed once the VM has ended, until it has succeeded |
//! | `reads/TOKEN` | The versions of the saved VM's read-only disks, if etcd is to get them with that step |
//! | `detach/TOKEN`, `retire/TOKEN`, `handover/TOKEN`, `leave/TOKEN` | The disk's name, for a step that a release before 0.3.0 owes |
//!
//! A step that has failed once must outlive a reboot. If the ledger is under /run, it has a second `owed` and `reads` at the
//! same path under /var/lib. Only there is `saves/VM`: what a VM with no token reads in its save, until the site knows that.
//! Beside it, `saved/VM` stays until that VM next starts here.
//!
//! Each file appears by a rename, so a process that is killed leaves no half of one.

use anyhow::{Context, Result};
use blockpool_admin::Parting;
use blockpool_block::Token;
use blockpool_cluster::etcd::Versions;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::str::FromStr;

pub struct Ledger {
    folder: PathBuf,
    lasting: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub disk: String,
    pub token: Token,
}

/// What is owed for a token whose VM has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Detach,
    /// A detach that tells the head how the VM has left the disk.
    Part(Parting),
    /// For a VM that has shut down: no saved memory can be resumed, and a disk that has auto-reset is reset.
    Retire,
    /// The same, if the VM was writing to the disk itself. No overlay rests on that any more.
    RetireUncovered,
    Handover,
    /// A handover if the token is current, and a detach if it is incoming: the VM is another host's.
    Leave,
}

impl Step {
    pub fn word(self) -> &'static str {
        match self {
            Step::Detach | Step::Part(_) => "detach",
            Step::Retire | Step::RetireUncovered => "retire",
            Step::Handover => "handover",
            Step::Leave => "leave",
        }
    }
}

impl Ledger {
    pub fn beside(socket: &Path, ending: &str) -> Ledger {
        let folder = socket.with_added_extension(ending);
        let lasting = blockpool_config::lasting_path(&folder);
        Ledger { folder, lasting }
    }

    pub fn hold(&self, vm: &str, held: &Held) -> Result<()> {
        put(&self.path("running", vm).join(held.token.to_string()), &held.disk)
    }

    pub fn held(&self, vm: &str) -> Result<Vec<Held>> {
        Ok(list(&self.path("running", vm))?.into_iter().map(|(token, disk)| Held { disk, token }).collect())
    }

    /// From now on that step is owed for the token, unless another is already. Gives the one that is.
    pub fn end(&self, vm: &str, held: Held, step: Step) -> Result<(Step, Held)> {
        let (running, path) = (self.path("running", vm), self.path("owed", held.token));
        let owed: (Step, Held) = get(&path)?.unwrap_or((step, held));
        put(&path, &owed)?;
        remove(&running.join(owed.1.token.to_string()))?;
        // That succeeds with the VM's last token.
        _ = fs::remove_dir(running);
        Ok(owed)
    }

    /// Puts an owed step on the host's disk, with all that it needs.
    pub fn keep(&self, owed: &(Step, Held)) -> Result<()> {
        let token = owed.1.token;
        if let Some(versions) = self.owed_reads(token) {
            put_durably(&self.lasting_path("reads", token), &versions)?;
        }
        put_durably(&self.lasting_path("owed", token), owed)
    }

    pub fn owed(&self) -> Result<Vec<(Step, Held)>> {
        let mut owed: BTreeMap<Token, (Step, Held)> = list(&self.lasting.join("owed"))?;
        owed.extend(list(&self.folder.join("owed"))?);
        for step in [Step::Handover, Step::Leave, Step::Retire, Step::Detach] {
            let disks = list(&self.folder.join(step.word()))?;
            owed.extend(disks.into_iter().map(|(token, disk)| (token, (step, Held { disk, token }))));
        }
        Ok(owed.into_values().collect())
    }

    pub fn owe_reads(&self, token: Token, versions: &Versions) -> Result<()> {
        put(&self.path("reads", token), versions)
    }

    pub fn owed_reads(&self, token: Token) -> Option<Versions> {
        [self.path("reads", token), self.lasting_path("reads", token)].iter().find_map(|path| get(path).ok()?)
    }

    /// No names stand for the end of a save. The caller has [`Ledger::lock_for_save`].
    pub fn owe_save(&self, vm: &str, names: &BTreeSet<&str>) -> Result<()> {
        put_durably(&self.lasting_path("saves", vm), names)?;
        let path = self.lasting_path("saved", vm);
        match names.is_empty() {
            true if path.exists() => remove(&path),
            true => Ok(()),
            false => put_durably(&path, names),
        }
    }

    /// Whether the site may have a note of what this VM reads in a save.
    pub fn has_told_of_save(&self, vm: &str) -> bool {
        self.lasting_path("saved", vm).exists()
    }

    pub fn owed_save(&self, vm: &str) -> Result<Option<BTreeSet<String>>> {
        get(&self.lasting_path("saves", vm))
    }

    pub fn settle_save(&self, vm: &str) -> Result<()> {
        let path = self.lasting_path("saves", vm);
        if path.exists() { remove(&path) } else { Ok(()) }
    }

    pub fn vms_with_owed_saves(&self) -> Result<Vec<String>> {
        Ok(list::<String, BTreeSet<String>>(&self.lasting.join("saves"))?.into_keys().collect())
    }

    /// Waits until no other process tells the site of this VM's save, so that an earlier word can't follow a later one.
    pub fn lock_for_save(&self, vm: &str) -> Result<File> {
        lock(&self.path("telling", vm))
    }

    pub fn settle(&self, step: Step, token: Token) -> Result<()> {
        let paths = [
            self.lasting_path("owed", token),
            self.path("owed", token),
            self.path(step.word(), token),
            self.path("reads", token),
            self.lasting_path("reads", token),
        ];
        // A read-only file system refuses to remove even what isn't there.
        paths.iter().filter(|path| path.exists()).try_for_each(|path| remove(path))
    }

    /// Waits until no other process retries the owed steps. One from before an upgrade may never succeed, and has another lock.
    pub fn lock_for_retries(&self) -> Result<File> {
        lock(&self.folder.join(format!("retries-of-level-{}", blockpool_host::Release::OWN.level)))
    }

    /// Waits until no other process decides whether to attach this disk.
    pub fn lock_for_attaching(&self, disk: &str) -> Result<File> {
        lock(&self.path("attaching", disk))
    }

    pub fn path(&self, folder: &str, name: impl ToString) -> PathBuf {
        self.folder.join(folder).join(name.to_string())
    }

    fn lasting_path(&self, folder: &str, name: impl ToString) -> PathBuf {
        self.lasting.join(folder).join(name.to_string())
    }
}

fn lock(path: &Path) -> Result<File> {
    make_folder_of(path)?;
    File::create(path).and_then(|file| file.lock().map(|()| file)).with_context(|| trouble(path))
}

pub fn put(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, value, |_| Ok(()))
}

fn put_durably(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, value, File::sync_all)?;
    // Its folder may be new, and the one above that too.
    path.ancestors()
        .skip(1)
        .take(3)
        .try_for_each(|folder| File::open(folder)?.sync_all())
        .with_context(|| trouble(path))
}

fn write(path: &Path, value: &impl Serialize, finish: impl Fn(&File) -> io::Result<()>) -> Result<()> {
    make_folder_of(path)?;
    let (partial, bytes) =
        (path.with_added_extension(format!("partial-{}", std::process::id())), serde_json::to_vec(value)?);
    File::create(&partial)
        .and_then(|mut file| file.write_all(&bytes).and_then(|()| finish(&file)))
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

fn list<K: FromStr + Ord, T: DeserializeOwned>(folder: &Path) -> Result<BTreeMap<K, T>> {
    let mut found = BTreeMap::new();
    for entry in unless_missing(folder, fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry.with_context(|| trouble(folder))?;
        // Only a partial file has an extension.
        if let (Ok(key), None) = (entry.file_name().to_string_lossy().parse(), entry.path().extension()) {
            found.extend(get(&entry.path())?.map(|it| (key, it)));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_is_kept_outlives_run() {
        let packaged = Ledger::beside(Path::new("/run/blockpool/nbd.sock"), "libvirt");
        assert_eq!(packaged.lasting, Path::new("/var/lib/blockpool/nbd.sock.libvirt"));
        let root = tempfile::tempdir().unwrap();
        let ledger = Ledger { folder: root.path().join("run"), lasting: root.path().join("lib") };
        let owed = ledger.end("vm", Held { disk: "disk".into(), token: Token(7) }, Step::Handover).unwrap();
        let reads = Versions::from([("cd".into(), 1)]);
        ledger.owe_reads(Token(7), &reads).unwrap();
        ledger.keep(&owed).unwrap();
        fs::remove_dir_all(&ledger.folder).unwrap();
        assert_eq!(ledger.owed().unwrap(), [owed]);
        assert_eq!(ledger.owed_reads(Token(7)), Some(reads));
        ledger.settle(Step::Handover, Token(7)).unwrap();
        assert_eq!((ledger.owed().unwrap(), ledger.owed_reads(Token(7))), (vec![], None));
    }
}
