//! What the file server would lose with its power: changes to a file that no `fsync` of that file has followed, and
//! changes to names that no `fsync` of their folder has followed.
//!
//! Every change goes to the exported folder at once, and is listed here with what it replaced. Losing a change is
//! undoing it. This is as harsh as POSIX allows, and harsher than NFS, where a change to a name is durable at once.

use super::inodes::Inode;
use super::names::{self, Name};
use crate::content::BLOCK_BYTES;
use blockpool_block::Random;
use rustix::fs::{FallocateFlags, SeekFrom};
use serde::{Deserialize, Serialize};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;

const BLOCK: u64 = BLOCK_BYTES as u64;

/// Which unflushed changes a power cut loses. The default is all of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Loss {
    /// Only those that came through the mount of this host, or of `operator`.
    pub mount: Option<String>,
    /// Only a part, drawn from this seed: each block, each size and each name has an even chance.
    pub seed: Option<u64>,
}

/// How many changes a power cut has undone. Changes to files that had been deleted are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    pub written_blocks: usize,
    /// Punched out, or cut off the end.
    pub freed_blocks: usize,
    pub sizes: usize,
    pub names: usize,
}

#[derive(Default)]
pub(super) struct Unflushed {
    /// By inode number.
    files: BTreeMap<u64, FileChanges>,
    /// Oldest first.
    names: Vec<NameChange>,
}

struct FileChanges {
    file: File,
    /// Oldest first, each with the mount that it came through.
    changes: Vec<(Arc<str>, Before)>,
}

/// What one change to a file replaced.
enum Before {
    Size(u64),
    /// A block, and its bytes unless it was a hole.
    Written(u64, Option<Vec<u8>>),
    Freed(u64, Vec<u8>),
}

/// A change to the bytes of a file.
pub(super) enum Edit {
    Write(Range<u64>),
    /// Punching a hole, or setting the size to the start of the range.
    Free(Range<u64>),
}

struct NameChange {
    mount: Arc<str>,
    /// One name, or the old and the new name of a rename. Each has what it led to before.
    entries: Vec<(Name, Option<Inode>)>,
    /// The inode number of the folder that this change made.
    made_folder: Option<u64>,
}

impl Unflushed {
    /// Notes what `make` is about to replace in the file, and runs it.
    pub fn edit<T>(
        &mut self,
        mount: &Arc<str>,
        inode: &Inode,
        edit: Edit,
        make: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let FileChanges { file, changes } = match self.files.entry(inode.number) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let file = File::options().read(true).write(true).open(inode.path())?;
                new.insert(FileChanges { file, changes: Vec::new() })
            }
        };
        let size = file.metadata()?.len();
        let mut replaced = Vec::new();
        match edit {
            Edit::Write(bytes) => {
                let mut old = blocks_with_data(file, bytes.clone())?;
                replaced.extend(blocks_of(bytes).map(|block| Before::Written(block, old.remove(&block))));
            }
            Edit::Free(bytes) => {
                replaced.extend(blocks_with_data(file, bytes)?.into_iter().map(|(at, old)| Before::Freed(at, old)));
            }
        }
        let made = make()?;
        replaced.extend((file.metadata()?.len() != size).then_some(Before::Size(size)));
        changes.extend(replaced.into_iter().map(|before| (mount.clone(), before)));
        Ok(made)
    }

    /// Notes what the names lead to, and runs `make`, which changes them in one step.
    pub fn change_names<T>(
        &mut self,
        mount: &Arc<str>,
        names: &[&Name],
        make: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let entries: Vec<_> = names.iter().map(|name| ((*name).clone(), Inode::open(&name.path()).ok())).collect();
        let made = make()?;
        let made_folder = names[0].path().symlink_metadata().ok().filter(|now| now.is_dir()).map(|now| now.ino());
        self.names.push(NameChange { mount: mount.clone(), entries, made_folder });
        Ok(made)
    }

    pub fn flush_file(&mut self, file: &Inode) {
        self.files.remove(&file.number);
    }

    /// A rename is one change, so flushing either of its folders keeps it.
    pub fn flush_folder(&mut self, folder: &Inode) {
        let is_in_folder = |change: &NameChange| change.entries.iter().any(|(it, _)| it.folder.number == folder.number);
        self.names = without_kept(std::mem::take(&mut self.names), is_in_folder);
        let may_return: HashSet<u64> = self
            .names
            .iter()
            .flat_map(|change| &change.entries)
            .filter_map(|(_, old)| Some(old.as_ref()?.number))
            .collect();
        let has_name = |file: &File| file.metadata().is_ok_and(|metadata| metadata.nlink() > 0);
        self.files.retain(|number, changes| has_name(&changes.file) || may_return.contains(number));
    }

    /// Undoes the changes that `loss` picks. Those that came through other mounts stay unflushed.
    pub fn lose(&mut self, loss: &Loss) -> io::Result<Lost> {
        let is_meant = |mount: &str| loss.mount.as_deref().is_none_or(|meant| meant == mount);
        let mut random = loss.seed.map(Random::new);
        let mut survives = |mount: &str| !is_meant(mount) || random.as_mut().is_some_and(|dice| dice.below(2) == 0);
        let (mut lost, mut uncounted) = (Lost::default(), Lost::default());
        for changes in self.files.values_mut() {
            let has_name = changes.file.metadata()?.nlink() > 0;
            changes.undo(&mut survives, if has_name { &mut lost } else { &mut uncounted })?;
            changes.changes.retain(|(mount, _)| !is_meant(mount));
        }
        self.files.retain(|_, changes| !changes.changes.is_empty());

        let is_kept = kept(&self.names, |change| survives(&change.mount));
        let mut restorer = Restorer::default();
        for (change, _) in self.names.iter().zip(is_kept).rev().filter(|(_, is_kept)| !is_kept) {
            change.entries.iter().try_for_each(|(name, old)| restorer.restore(name, old.as_ref()))?;
            lost.names += 1;
        }
        self.names.retain(|change| !is_meant(&change.mount));
        Ok(lost)
    }
}

impl FileChanges {
    /// A change that survives hides all earlier ones to the same block, or to the size.
    fn undo(&self, survives: &mut impl FnMut(&str) -> bool, lost: &mut Lost) -> io::Result<()> {
        let (mut size, mut settled) = (self.file.metadata()?.len(), HashSet::new());
        for (mount, before) in self.changes.iter().rev() {
            let block = match before {
                Before::Size(_) => None,
                Before::Written(block, _) | Before::Freed(block, _) => Some(*block),
            };
            if settled.contains(&block) || survives(mount) {
                settled.insert(block);
                continue;
            }
            match before {
                Before::Size(old) => (size, lost.sizes) = (*old, lost.sizes + 1),
                Before::Written(block, old) => {
                    let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                    rustix::fs::fallocate(&self.file, hole, block * BLOCK, BLOCK)?;
                    self.file.write_all_at(old.as_deref().unwrap_or_default(), block * BLOCK)?;
                    lost.written_blocks += 1;
                }
                Before::Freed(block, old) => {
                    self.file.write_all_at(old, block * BLOCK)?;
                    lost.freed_blocks += 1;
                }
            }
        }
        self.file.set_len(size)
    }
}

/// For each change, whether it is kept: because it is chosen, or because a later one that is kept builds on it. A
/// change builds on earlier ones to the same names, and a rename also on the making of its folders.
fn kept(changes: &[NameChange], mut is_chosen: impl FnMut(&NameChange) -> bool) -> Vec<bool> {
    let (mut names, mut folders) = (HashSet::<(u64, &OsString)>::new(), HashSet::new());
    let mut is_kept = vec![false; changes.len()];
    for (change, is_kept) in changes.iter().zip(&mut is_kept).rev() {
        let keys = || change.entries.iter().map(|(name, _)| (name.folder.number, &name.name));
        let made_needed_folder = change.made_folder.is_some_and(|folder| folders.contains(&folder));
        *is_kept = made_needed_folder || keys().any(|key| names.contains(&key)) || is_chosen(change);
        if *is_kept {
            names.extend(keys());
            if made_needed_folder || change.entries.len() > 1 {
                folders.extend(keys().map(|(folder, _)| folder));
            }
        }
    }
    is_kept
}

fn without_kept(changes: Vec<NameChange>, is_chosen: impl FnMut(&NameChange) -> bool) -> Vec<NameChange> {
    let is_kept = kept(&changes, is_chosen);
    changes.into_iter().zip(is_kept).filter_map(|(change, is_kept)| (!is_kept).then_some(change)).collect()
}

/// Gives names back to what they led to. Linux can't link a file that has lost its last name, so that is copied.
#[derive(Default)]
struct Restorer {
    /// By the inode number of the original.
    copies: HashMap<u64, Inode>,
}

impl Restorer {
    fn restore(&mut self, name: &Name, old: Option<&Inode>) -> io::Result<()> {
        let folder = self.current(&name.folder);
        if folder.metadata()?.nlink() == 0 {
            return Ok(());
        }
        let path = folder.path().join(&name.name);
        match path.symlink_metadata() {
            Ok(now) if now.is_dir() => fs::remove_dir_all(&path)?,
            Ok(_) => fs::remove_file(&path)?,
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        old.map_or(Ok(()), |old| self.put_back(old, path))
    }

    fn put_back(&mut self, old: &Inode, path: PathBuf) -> io::Result<()> {
        let source = self.current(old);
        let metadata = source.metadata()?;
        match (metadata.nlink() > 0, metadata.is_dir()) {
            (true, true) => return fs::rename(fs::read_link(source.path())?, path),
            (false, true) => fs::create_dir(&path)?,
            _ if metadata.is_symlink() => std::os::unix::fs::symlink(OsStr::from_bytes(&source.link_target()?), &path)?,
            (true, false) => return names::link(source, &path),
            (false, false) => {
                let copy = File::create_new(&path)?;
                for (block, bytes) in blocks_with_data(&File::open(source.path())?, 0..u64::MAX)? {
                    copy.write_all_at(&bytes, block * BLOCK)?;
                }
                copy.set_len(metadata.len())?;
                copy.set_permissions(metadata.permissions())?;
            }
        }
        self.copies.insert(old.number, Inode::open(&path)?);
        Ok(())
    }

    fn current<'a>(&'a self, original: &'a Inode) -> &'a Inode {
        self.copies.get(&original.number).unwrap_or(original)
    }
}

fn blocks_of(bytes: Range<u64>) -> Range<u64> {
    bytes.start / BLOCK..bytes.end.div_ceil(BLOCK)
}

/// The blocks that these bytes touch, but for holes. The file's last block may be short.
fn blocks_with_data(file: &File, bytes: Range<u64>) -> io::Result<BTreeMap<u64, Vec<u8>>> {
    let size = file.metadata()?.len();
    let (mut blocks, mut found) = (blocks_of(bytes.start..bytes.end.min(size)), BTreeMap::new());
    while !blocks.is_empty() {
        blocks.start = match rustix::fs::seek(file, SeekFrom::Data(blocks.start * BLOCK)) {
            Err(rustix::io::Errno::NXIO) => break,
            data => data? / BLOCK,
        };
        let Some(block) = blocks.next() else { break };
        let mut content = vec![0; BLOCK.min(size - block * BLOCK) as usize];
        file.read_exact_at(&mut content, block * BLOCK)?;
        found.insert(block, content);
    }
    Ok(found)
}
