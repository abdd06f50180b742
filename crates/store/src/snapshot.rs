//! Snapshots: earlier checkpoints that all later ones list and need (S12).

use crate::file::File;
use crate::position::Position;
use blockpool_block::{Image, Set};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub name: String,
    /// Drawn by the caller. It tells this snapshot from others that have had its name.
    pub id: u64,
    /// By the caller's clock.
    pub unix_seconds: u64,
    /// Open this to read the snapshot.
    pub position: Position,
    /// These two are as its checkpoint has them.
    pub size_bytes: u64,
    pub origin: Option<Image>,
    /// It needs no file of its position's epoch with this number or a higher one.
    pub(crate) files_below: u32,
}

impl Snapshot {
    /// A disk has no more. Each checkpoint lists them all, and each deletion of files reads their headers.
    pub const MOST: usize = 256;

    /// What a VM's start has reset although a save or an overlay needed it. Its id is the last writer of that content.
    /// The first write that is logged deletes it. No user's snapshot has a colon in its name.
    pub const KEPT: &str = "kept:";

    pub fn is_kept(&self) -> bool {
        self.name == Snapshot::KEPT
    }

    /// A second name, which a later snapshot of the same name doesn't have.
    pub fn pinned_name(&self) -> String {
        Snapshot::pin(&self.name, self.id)
    }

    pub fn pin(name: &str, id: u64) -> String {
        format!("{name}@{id:016x}")
    }

    pub fn is_named(&self, name: &str) -> bool {
        name.strip_prefix(&self.name).is_some_and(|rest| rest.is_empty() || name == self.pinned_name())
    }

    fn may_need(&self, file: File) -> bool {
        match file {
            File::Numbered(file) => (file.epoch, file.number) < (self.position.epoch, self.files_below),
            File::Header(position) => position == self.position,
            File::Record(_) | File::Epoch(_) | File::Begun(_) => false,
        }
    }
}

/// The files that a disk keeps for its snapshots.
#[derive(Default)]
pub(crate) struct Pinned {
    pub files: Set<File>,
    /// These can't be opened, but their headers may be put back. So they keep every file that is as old as they are.
    pub lost: Vec<Snapshot>,
}

impl Pinned {
    pub fn contains(&self, file: &File) -> bool {
        self.files.contains(file) || self.lost.iter().any(|snapshot| snapshot.may_need(*file))
    }
}
