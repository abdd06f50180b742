//! The numbers that order a disk's owners, records, segments and writes.

use serde::{Deserialize, Serialize};

/// Counts a disk's changes of owner. A disk that never had one is in epoch 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u32);

/// etcd's revision of a record's last change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision(pub u64);

/// Names a segment among those of one disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub epoch: Epoch,
    pub index: u32,
}

impl SegmentId {
    /// No segment of the epoch comes after this.
    pub(crate) fn last_of(epoch: Epoch) -> SegmentId {
        SegmentId { epoch, index: u32::MAX }
    }
}

/// Orders a disk's writes. Each block of a write has its own, but a trim has one for its whole range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub epoch: Epoch,
    pub sequence: u64,
}

impl Version {
    pub(crate) fn next(self) -> Version {
        Version { epoch: self.epoch, sequence: self.sequence + 1 }
    }
}
