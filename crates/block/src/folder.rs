//! What is asked of a disk's folder on the array.
//!
//! A folder holds files that are written once, and one *head*: an empty file whose name changes only by a rename.
//! Every operation gets exactly one result, however long that takes. The array's driver repeats none that changes
//! anything, and one that has failed with [`FolderError::Failed`] may have taken effect, or may still.

use crate::{BLOCK_BYTES, Block, DiskId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

/// Up to 255 letters, digits, dots, dashes and underscores, beginning with a letter or a digit, and not `head`.
pub type FileName = Arc<str>;

/// Of the same characters as a [`FileName`].
pub type HeadName = Arc<str>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Folder {
    Disk(DiskId),
    /// Where a new disk is built, before it is renamed into place (D10).
    Draft(DiskId),
    /// Holds what a reopen has given up, until the operator empties it (D4). It has no head.
    GivenUp(DiskId),
}

/// A part of a write. Guests' blocks are passed on as they are, so that the core copies none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payload {
    Block(Block),
    Bytes(Bytes),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FolderOp {
    /// Gives `Folders`, in no order.
    ListFolders,
    /// Makes the empty [`Folder::Draft`], if it isn't there.
    MakeDraft { disk: DiskId },
    /// Gives the draft its first head, and renames it to [`Folder::Disk`]. Also succeeds if that has been done.
    Publish { disk: DiskId, head: HeadName },
    /// Removes every file, then the head, then the folder. Also succeeds if it is gone.
    RemoveFolder { folder: Folder },

    /// Gives `Head`: a name that the head had at some moment during the call, and that is durable.
    ReadHead { disk: DiskId },
    /// Gives `Confirmed`. It is true only if the head had this name at some moment during the call. False proves
    /// nothing. This is cheaper than `ReadHead`.
    ConfirmHead { disk: DiskId, head: HeadName },
    /// Renames the head, durably. Success means that the rename has landed, and not that `to` is still the head. After
    /// any error, even `Missing`, only `ReadHead` tells what has happened.
    SwapHead { disk: DiskId, from: HeadName, to: HeadName },

    /// Gives `Files`, in no order. Every file that was there throughout the call is listed.
    ListFiles { folder: Folder },
    /// Makes an empty file with a durable name, unless there is one. It never truncates.
    Create { folder: Folder, file: FileName },
    /// Durable once it has succeeded, and until then any part of it may be lost. It never creates the file. The offset
    /// and the length are whole blocks. Success proves little: the file may have been deleted or rolled back (D2).
    Write { folder: Folder, file: FileName, offset: u64, payload: Vec<Payload> },
    /// Makes what can be read of the file durable. Only the writes of a host that ended before their answer need this.
    Flush { folder: Folder, file: FileName },
    /// Gives `Bytes`, fewer than asked for only where the file ends. The range may have any alignment. It may use a
    /// handle that is open already, and so may read a file that has lost this name.
    Read { folder: Folder, file: FileName, bytes: Range<u64> },
    /// Like `Read`, from the file that has this name now, and past every cache of this machine (D2).
    ReadBack { folder: Folder, file: FileName, bytes: Range<u64> },
    /// Gives `Length`, as the server has it now.
    Length { folder: Folder, file: FileName },
    /// Also succeeds if the file is gone.
    Delete { folder: Folder, file: FileName },
    /// Replaces a file with the new name, and needn't be durable. Also succeeds if the file is gone.
    Rename { folder: Folder, file: FileName, to: FileName },
    /// Links a file of the disk into [`Folder::GivenUp`], durably. Also succeeds if that has been done.
    KeepGivenUp { disk: DiskId, file: FileName },
    /// Lets go of this host's handles in the folder. Using a file opens it again.
    Close { folder: Folder },

    /// Gives `Room`.
    Room,
    /// Gives `Reserve`.
    Reserve(ReserveOp),

    /// Like `Create`, and then deletes the empty file `old`. While that is there, one rename does both. No host asks
    /// another for this: see [`FolderOp::for_any_release`].
    CreateFrom { folder: Folder, file: FileName, old: FileName },
    /// Succeeds if the server has the folder. It is the cheapest request that a hung folder leaves unanswered.
    Find { folder: Folder },
}

/// The *reserve* is files that only hold room, for work that must go on when the array is full (D6). No data depends on
/// them, so these requests may land late, or twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReserveOp {
    Look,
    /// Deletes one file. Fails with `Full` if none is left. Gives `Done` and deletes none if the array has room for the
    /// spent files and [`Reserve::PROBE_BYTES`], as when only one folder is over its quota.
    Spend,
    /// Makes the spent files again, if the array has room for them all.
    Refill,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reserve {
    /// What its files hold.
    pub bytes: u64,
    /// Some have been spent.
    pub is_short: bool,
    /// The array reports less than [`Reserve::SCARCE_BYTES`] free beside it.
    pub is_room_scarce: bool,
}

impl Reserve {
    /// With more free room than this, neither the reserve nor the exact figure makes a difference to anybody.
    pub const SCARCE_BYTES: u64 = 1 << 30;
    /// An array that takes this much would take a host's longest write.
    pub const PROBE_BYTES: u64 = 256 << 10;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FolderReply {
    Done,
    Folders(Vec<Folder>),
    Head(HeadName),
    Confirmed(bool),
    Files(Vec<FileName>),
    Bytes(Bytes),
    Length(u64),
    Room(Room),
    Reserve(Reserve),
}

/// The space of the whole array.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// None if the array sets no limit, or another host has asked it.
    #[serde(skip)]
    pub inodes: Option<Inodes>,
}

impl Room {
    /// What to plan with. A mount that reports no size has room until it refuses a write.
    pub fn usable_bytes(&self) -> u64 {
        if self.total_bytes == 0 { u64::MAX / 2 } else { self.free_bytes }
    }

    /// Whether it takes fewer files than this.
    pub fn lacks_inodes(&self, files: u64) -> bool {
        self.inodes.is_some_and(|inodes| inodes.free < files)
    }
}

/// How many more files the array takes, and how many in all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inodes {
    pub free: u64,
    pub total: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FolderError {
    /// The array is mounted and answers, and has no such folder, file or head.
    #[error("there is no such file")]
    Missing,
    /// A part of a write may have landed.
    #[error("the array is full")]
    Full,
    /// Anything else, such as a bad sector or a lost connection.
    #[error("{0}")]
    Failed(String),
}

pub type FolderResult = Result<FolderReply, FolderError>;

impl Folder {
    pub fn disk(self) -> DiskId {
        let (Folder::Disk(disk) | Folder::Draft(disk) | Folder::GivenUp(disk)) = self;
        disk
    }
}

impl FolderOp {
    /// The folder that it is about, unless it is about the whole array.
    pub fn folder(&self) -> Option<Folder> {
        use FolderOp::*;
        match self {
            ListFolders | Room | Reserve(_) => None,
            MakeDraft { disk } | Publish { disk, .. } => Some(Folder::Draft(*disk)),
            ReadHead { disk } | ConfirmHead { disk, .. } | SwapHead { disk, .. } | KeepGivenUp { disk, .. } => {
                Some(Folder::Disk(*disk))
            }
            RemoveFolder { folder }
            | ListFiles { folder }
            | Find { folder }
            | Create { folder, .. }
            | CreateFrom { folder, .. }
            | Write { folder, .. }
            | Flush { folder, .. }
            | Read { folder, .. }
            | ReadBack { folder, .. }
            | Length { folder, .. }
            | Delete { folder, .. }
            | Rename { folder, .. }
            | Close { folder } => Some(*folder),
        }
    }

    /// A request that the previous release knows too, and that differs only by the file that it leaves behind.
    pub fn for_any_release(self) -> FolderOp {
        if let FolderOp::CreateFrom { folder, file, .. } = self { FolderOp::Create { folder, file } } else { self }
    }

    /// Whether it changes nothing, so that a driver may repeat it.
    pub fn only_looks(&self) -> bool {
        use FolderOp::*;
        let is_about_one_name = matches!(self, Read { .. } | ReadBack { .. } | Length { .. } | Find { .. });
        is_about_one_name
            || matches!(
                self,
                ListFolders | ListFiles { .. } | ReadHead { .. } | ConfirmHead { .. } | Room | Reserve(ReserveOp::Look)
            )
    }
}

impl Payload {
    /// Copies nothing if the parts are one piece of bytes.
    pub fn join(parts: &[Payload]) -> Bytes {
        match parts {
            [Payload::Bytes(bytes)] => bytes.clone(),
            _ => parts.iter().map(Payload::bytes).collect::<Vec<_>>().concat().into(),
        }
    }

    pub fn length(&self) -> usize {
        match self {
            Payload::Block(_) => BLOCK_BYTES,
            Payload::Bytes(bytes) => bytes.len(),
        }
    }

    pub fn bytes(&self) -> &[u8] {
        match self {
            Payload::Block(block) => &block[..],
            Payload::Bytes(bytes) => bytes,
        }
    }
}
