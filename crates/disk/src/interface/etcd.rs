//! What is asked of etcd, which only witnesses heads (S7) and drains (D3), and lists the readers of closed disks (S18).

use super::head::Head;
use blockpool_block::{DiskId, Incarnation};
use blockpool_store::{Epoch, Position};
use serde::{Deserialize, Serialize};

/// A disk's entry in etcd.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub head: Head,
    /// A position of that head's epoch that the folder is known to have had, as after a drain.
    pub drained: Option<Position>,
    #[serde(default, skip_serializing_if = "Readers::is_default")]
    pub readers: Readers,
    /// A command may be about to rename that head to the disk's last. A new reader changes the head first (R35).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub may_end: Option<Ender>,
}

/// Who may be about to end a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ender {
    /// The attempt with this random number, which may take its word back.
    Only(u32),
    Several,
}

/// The hosts that may believe the array alone that the disk is still closed (S18).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readers {
    pub named: Vec<Reader>,
    /// The list has been full. Nobody can ask those hosts, so the next takeover waits out its notice.
    pub has_others: bool,
    /// The array has had a later head.
    pub has_notice: bool,
}

/// A host, and the serial number of its watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reader(pub Incarnation, pub u64);

#[derive(Clone, Copy, Debug)]
pub enum ReaderChange {
    Join(Reader),
    Leave(Reader),
    /// No watch has outlasted the notice.
    Dismiss,
}

impl Readers {
    /// Every host of a site may read one disk, and each reads the whole entry.
    const MOST_NAMED: usize = 8;

    fn is_default(&self) -> bool {
        *self == Readers::default()
    }

    pub fn is_empty(&self) -> bool {
        self.named.is_empty() && !self.has_others
    }

    /// Whether this reader's watch may go on.
    pub fn admits(&self, reader: Reader) -> bool {
        !self.has_notice && (self.has_others || self.named.contains(&reader))
    }

    fn change(&mut self, change: ReaderChange) {
        match change {
            ReaderChange::Join(reader) if self.has_notice || self.admits(reader) => {}
            ReaderChange::Join(reader) => match self.named.iter().position(|named| named.0 == reader.0) {
                Some(place) => self.named[place].1 = self.named[place].1.max(reader.1),
                None if self.named.len() < Readers::MOST_NAMED => self.named.push(reader),
                None => self.has_others = true,
            },
            ReaderChange::Leave(reader) => self.named.retain(|named| *named != reader),
            ReaderChange::Dismiss if self.has_notice => *self = Readers { has_notice: true, ..Readers::default() },
            ReaderChange::Dismiss => {}
        }
    }
}

impl Witness {
    pub fn new(head: Head, drained: Option<Position>) -> Witness {
        Witness { head, drained, readers: Readers::default(), may_end: None }
    }

    /// What a command stores in the place of that entry, if anything. It serves nobody, so it leaves the readers for the
    /// next host to dismiss.
    pub fn over(&self, stored: Option<&Witness>) -> Option<Witness> {
        let Some(stored) = stored else { return Some(self.clone()) };
        let is_later = self.head.epoch.number > stored.head.epoch.number;
        let readers = match is_later {
            true if stored.readers.is_empty() => Readers::default(),
            true => Readers { has_notice: true, ..stored.readers.clone() },
            false => stored.readers.clone(),
        };
        let is_further = self.head.epoch == stored.head.epoch && self.drained > stored.drained;
        (is_later || is_further).then(|| Witness {
            readers,
            may_end: stored.may_end.filter(|_| !is_later),
            ..self.clone()
        })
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
    /// Stores the entry if there is none, or an earlier one. One of an earlier head that has readers only gets a notice.
    Raise {
        disk: DiskId,
        entry: Box<Witness>,
    },
    /// Does nothing unless the entry is of this epoch.
    ChangeReaders {
        disk: DiskId,
        epoch: Epoch,
        change: ReaderChange,
    },
}

impl EtcdOp {
    pub fn disk(&self) -> DiskId {
        let (EtcdOp::Read { disk }
        | EtcdOp::ReadFurthest { disk }
        | EtcdOp::TryWrite { disk }
        | EtcdOp::Raise { disk, .. }
        | EtcdOp::ChangeReaders { disk, .. }) = self;
        *disk
    }

    /// What it stores in the place of this entry. None if it changes nothing.
    pub fn apply(&self, stored: Option<&Witness>) -> Option<Witness> {
        let changed = match self {
            EtcdOp::Read { .. } | EtcdOp::ReadFurthest { .. } | EtcdOp::TryWrite { .. } => return None,
            EtcdOp::Raise { entry, .. } => match (entry.over(stored)?, stored) {
                (next, Some(stored)) if next.head.epoch != stored.head.epoch && !next.readers.is_empty() => {
                    Witness { readers: next.readers, ..stored.clone() }
                }
                (next, _) => next,
            },
            EtcdOp::ChangeReaders { epoch, change, .. } => {
                let mut changed = stored.filter(|stored| stored.head.epoch == *epoch)?.clone();
                changed.readers.change(*change);
                changed
            }
        };
        Some(changed).filter(|changed| Some(changed) != stored)
    }
}

#[derive(Clone, Debug)]
pub enum EtcdReply {
    /// As it is after the operation.
    Entry(Option<Box<Witness>>),
    /// An error or a timeout. A change may have applied, or may still.
    Unknown,
}
