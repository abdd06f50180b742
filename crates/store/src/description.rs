//! What a disk is, apart from its blocks.

use crate::error::{Error, Result};
use crate::snapshot::Snapshot;
use blockpool_block::{BLOCK_BYTES, BlockRange, Image, Volume};
use serde::{Deserialize, Serialize};

/// A snapshot's name is at most this long.
const NAME_BYTES: usize = 255;

/// Every checkpoint holds one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub size_bytes: u64,
    /// Unwritten blocks are this image's. Without one, and beyond its end, they are zeros.
    pub origin: Option<Image>,
    /// Only a plain disk has one.
    pub home: Option<Home>,
    /// Oldest first. Only a layered disk has any (D12).
    pub snapshots: Vec<Snapshot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    pub volume: Volume,
    /// It covers all blocks of an adopted volume that have no fingerprints yet (D13). Empty for any other volume.
    /// With its ends swapped it is empty too, and stands for [`Home::lost`].
    pub adopted: BlockRange,
}

impl Home {
    /// It was adopted, until a reopen gave up writes that may lie anywhere in it. Its unwritten blocks are unreadable (D4).
    pub fn lost(&self) -> BlockRange {
        self.adopted.end..self.adopted.start
    }
}

/// A change of the description (S12, D12). One that names an existing snapshot may use its pinned name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Refused if a snapshot with another `id` has the name. With the same it changes nothing, so it may be repeated.
    Snapshot { name: String, id: u64, unix_seconds: u64 },
    /// Also succeeds if there is none of that name.
    DeleteSnapshot { name: String },
    /// Takes the snapshot's blocks, size and origin. All snapshots stay.
    Revert { name: String },
    /// Forgets all written blocks. The disk grows if the image is larger. All snapshots stay.
    Reset { origin: Option<Image> },
    /// A plain disk's volume must have been grown first. Take no write beyond the old end until this counts.
    Grow { size_bytes: u64 },
}

impl Description {
    /// An empty layered disk.
    pub fn blank(size_bytes: u64) -> Description {
        Description { size_bytes, origin: None, home: None, snapshots: Vec::new() }
    }

    /// The last one may reach past the disk's end.
    pub fn blocks(&self) -> u64 {
        self.size_bytes.div_ceil(BLOCK_BYTES as u64)
    }

    /// Unwritten blocks from here on are zeros, unless they are adopted.
    pub fn origin_blocks(&self) -> u64 {
        self.origin.as_ref().map_or(0, |image| image.volume.size_bytes.div_ceil(BLOCK_BYTES as u64))
    }

    /// At most this much of an adopted volume has no fingerprints yet.
    pub fn unchecked_bytes(&self) -> u64 {
        let blocks = self.home.as_ref().map_or(0, |home| home.adopted.end.saturating_sub(home.adopted.start));
        self.size_bytes.min(blocks.saturating_mul(BLOCK_BYTES as u64))
    }

    /// By its name or its pinned name.
    pub fn snapshot(&self, name: &str) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.is_named(name))
    }

    /// See [`Snapshot::KEPT`].
    pub fn kept(&self) -> Option<&Snapshot> {
        self.snapshot(Snapshot::KEPT)
    }

    /// Those that the disk and its snapshots rest on. One may come several times.
    pub fn images(&self) -> impl Iterator<Item = &Image> {
        self.origin.iter().chain(self.snapshots.iter().flat_map(|snapshot| &snapshot.origin))
    }

    pub(crate) fn check_new(&self) -> Result<()> {
        match &self.home {
            _ if !self.snapshots.is_empty() => Error::refused("a new disk has no snapshots"),
            Some(home) if home.volume.size_bytes < self.size_bytes => Error::refused("the home volume is too small"),
            Some(home) if home.adopted.end > self.blocks() => {
                Error::refused("the adopted part is beyond the disk's end")
            }
            Some(home) if !home.adopted.is_empty() && self.origin.is_some() => {
                Error::refused("an adopted volume has no origin")
            }
            _ => Ok(()),
        }
    }

    /// Refuses what [`Writer::change`](crate::Writer::change) would refuse.
    pub fn check_change(&self, change: &Change) -> Result<()> {
        match change {
            Change::Grow { size_bytes } if *size_bytes < self.size_bytes => {
                Error::refused(format!("the disk has {} bytes, and can't shrink", self.size_bytes))
            }
            Change::Grow { .. } => Ok(()),
            _ if self.home.is_some() => Error::refused("only a layered disk has snapshots, or can be reset"),
            Change::Snapshot { name, .. } if !(1..=NAME_BYTES).contains(&name.len()) => {
                Error::refused(format!("a snapshot's name must have 1 to {NAME_BYTES} bytes"))
            }
            Change::Snapshot { name, id, .. } => match self.snapshot(name) {
                Some(other) if other.id != *id => Error::refused(format!("the disk already has a snapshot {name:?}")),
                None if self.snapshots.len() >= Snapshot::MOST && name != Snapshot::KEPT => {
                    Error::refused(format!("a disk may have {} snapshots; delete one first", Snapshot::MOST))
                }
                _ => Ok(()),
            },
            Change::Revert { name } if self.snapshot(name).is_none() => {
                Error::refused(format!("the disk has no snapshot {name:?}"))
            }
            _ => Ok(()),
        }
    }

    /// To at least this size.
    pub(crate) fn grow(&mut self, size_bytes: u64) {
        self.size_bytes = self.size_bytes.max(size_bytes);
        if let Some(Home { volume, .. }) = &mut self.home {
            volume.size_bytes = volume.size_bytes.max(size_bytes);
        }
    }
}
