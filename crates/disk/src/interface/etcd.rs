//! What is asked of etcd, which only witnesses heads (S7) and drains (D3).

use super::head::Head;
use blockpool_block::DiskId;
use blockpool_store::Position;
use serde::{Deserialize, Serialize};

/// A disk's entry in etcd.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub head: Head,
    /// A position of that head's epoch that the folder is known to have had, as after a drain.
    pub drained: Option<Position>,
}

impl Witness {
    /// Whether [`EtcdOp::Raise`] puts this entry in the place of the stored one.
    pub fn replaces(&self, stored: &Witness) -> bool {
        let is_same_head = self.head.epoch == stored.head.epoch;
        self.head.epoch.number > stored.head.epoch.number || is_same_head && self.drained > stored.drained
    }
}

/// Every operation is linearizable, and gets exactly one reply within a few seconds.
#[derive(Clone, Debug)]
pub enum EtcdOp {
    Read {
        disk: DiskId,
    },
    /// The same, with the position that the head's owner has last told etcd of, if that is beyond the last drain's.
    ReadFurthest {
        disk: DiskId,
    },
    /// Changes nothing, and its entry means nothing. It fails if etcd takes no writes, as when it is full.
    TryWrite {
        disk: DiskId,
    },
    /// Stores the entry if there is none, or if it [replaces](Witness::replaces) the one that is there.
    Raise {
        disk: DiskId,
        entry: Box<Witness>,
    },
}

#[derive(Clone, Debug)]
pub enum EtcdReply {
    /// As it is after the operation.
    Entry(Option<Box<Witness>>),
    /// An error or a timeout. A change may have applied, or may still.
    Unknown,
}
