//! What operators and the daemon ask of a disk.

use super::head::{Head, MarkChange, Switches};
use blockpool_block::{AttachmentChange, Image, Incarnation, Refusal, SessionId, Token};
use blockpool_store::{Change, Description, Position};
use serde::{Deserialize, Serialize};

/// A command waits while the array is silent, and may be cancelled. After an error or a cancel it may have taken
/// effect, unless the error says otherwise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Gives `Found`, as of some moment during the call. It doesn't move the disk.
    LookUp,
    /// Makes the folder of a disk whose id has just been drawn (D10). Gives `Done`. Don't repeat it with that id.
    Create(Description),
    /// Gives `Done` once no write of a removed token can land any more. `seen` is the [`Head::attachments_since`]
    /// that the caller has read: a change that adds a token fails if that is out of date, so repeating it is safe.
    /// So does one that changes a mark. The same rename changes both.
    ChangeAttachments { change: AttachmentChange, marks: MarkChange, seen: u32 },
    /// Gives `Done` once they hold for every answer from now on. What was acknowledged before needs a `Drain`. `seen`
    /// is the number of the epoch that the caller has read. In a later one this fails, so a late command does nothing.
    Switch { switches: Switches, seen: u32 },
    /// Gives `Done` once all that was acknowledged before is durable, and on a plain disk's home volume. A disk with
    /// no writer's connection is then closed.
    Drain,
    /// The same, but if a fence or a bad block holds write-back up, it is done once all is durable in the folder.
    Flush,
    /// Does a closed disk's upkeep, and leaves it closed throughout (D6). An open disk whose owner is gone is taken
    /// over. Gives `Done`.
    Tidy,
    /// Gives `Done` once the change counts (S12, D12). A reset or revert first removes all attachments. It fails if `seen`
    /// is not the [`Head::attachments_since`], so a late one never takes the disk from a VM that has started since.
    /// A snapshot fails if the content has been replaced after that epoch. Other changes ignore `seen`.
    Alter { change: Change, seen: u32 },
    /// Refused while the disk is attached (D11). Gives `Done` once the folder is gone. A home volume stays.
    Delete,
    /// Gives `Prospect`: what a reopen would leave (D4).
    Survey,
    /// Goes on from what the folder alone gives (S10), if that is still what `Survey` has shown. Gives `Done`. The
    /// caller vouches that a holder of the head is dead, and one of etcd's head if that is another.
    Reopen(Box<Prospect>),
    /// Has the disk give up its slack, for an array that is nearly full (D6). Gives `Done` once a closed disk has been
    /// cleaned, or once this host has begun to clean a disk that it owns. It doesn't move the disk.
    MakeRoom,
    /// Gives `Done` once the host has taken in this head, which etcd has had. It needs neither etcd nor the array.
    Learn(Box<Head>),
    /// Like `LookUp`. While that would wait for etcd, it gives `Guessed` if the folder leaves no doubt of the size.
    Guess,
    /// Uses up the save that this token is reserved for, by a write that changes no byte (A2). It is for a guest that
    /// writes outside blockpool, and needs no etcd. Only the owner takes it. Gives `Done` once the peers hold that write.
    UseSaveUp(Token),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// With the head under which it was done.
    Done(Head),
    Found(Head, Description),
    Prospect(Box<Prospect>),
    /// By the array's head, which etcd may yet contradict. `known` is the newest that this host knows etcd to have had.
    Guessed {
        known: Head,
        content_since: u32,
        version: Option<Token>,
        description: Description,
    },
}

/// The state that a reopen would give a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prospect {
    /// The one on the array.
    pub head: Head,
    /// etcd's, if the array has gone back behind it.
    pub witnessed: Option<Head>,
    pub position: Position,
    /// The image that it rests on there.
    pub origin: Option<Image>,
    /// A later position that was reported as durable, or that the folder is known to have had.
    pub lost: Option<Position>,
    /// These stay unreadable until they are written again. They are counted only if the folder's end shows damage.
    pub unreadable_blocks: u64,
    /// Those that can't be read in full. They too are looked for only then.
    pub damaged_snapshots: Vec<String>,
    /// Some reads keep failing, and were taken for bad sectors. A last batch that has one and was never reported as
    /// durable is given up, also if `lost` is None. So ask again later if the array may only be unwell.
    pub is_salvaged: bool,
    /// The other hosts whose paths to the array the survey has used (R28).
    #[serde(default)]
    pub helpers: Vec<Incarnation>,
}

impl Prospect {
    /// Whether both have found the same, by whichever paths.
    pub fn agrees_with(&self, other: &Prospect) -> bool {
        Prospect { helpers: other.helpers.clone(), ..self.clone() } == *other
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CommandError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("it has changed since the command read it")]
    Overtaken,
    /// D16.
    #[error("it has been reset, reverted or reopened since the command began, so earlier writes may be gone")]
    Replaced,
    /// Nothing has changed. Ask that host.
    #[error("another host owns it")]
    OwnedBy(Incarnation),
    #[error("it is attached")]
    Attached,
    #[error("it has been deleted")]
    Deleted,
    /// Nothing has changed.
    #[error("{0}")]
    Invalid(String),
    #[error("it is no longer as it was shown")]
    ProspectChanged,
    /// Trying again may help.
    #[error(transparent)]
    Waits(#[from] Trouble),
}

/// Why a disk waits. It goes on by itself if the cause ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Trouble {
    #[error("etcd doesn't answer")]
    NoEtcd,
    #[error("{0}")]
    Array(String),
    #[error("the array is full")]
    Full,
    #[error("its folder is not on the array")]
    NoFolder,
    /// D2, D3 and D13.
    #[error("{0}")]
    Damaged(String),
    /// S7. Only a reopen helps, unless the newer head comes back.
    #[error("the array has its epoch {on_array}, but it has had epoch {witnessed}")]
    WentBack { on_array: u32, witnessed: u32 },
    /// S10. Only a reopen helps, unless one of them comes back.
    #[error("none of the hosts that hold its last writes answers")]
    NoHolder(Vec<Incarnation>),
    #[error("its last writes must first go to the array, since too few hosts can hold them")]
    Rescuing,
    #[error("a new peer has failed")]
    PeerFailed,
    #[error("another host has taken it over meanwhile")]
    Contended,
    /// Only write-back and deleting wait for this (S13).
    #[error("an earlier owner may still be writing its home volume")]
    Unfenced(SessionId),
    #[error("this host is stopping")]
    Leaving,
    /// Only a drain waits for this.
    #[error("a client that has ended has left writes that still wait")]
    PartingWrites,
    /// A sample of the write-backs has failed (D13). Only write-back waits for this.
    #[error("block {0} of the home volume is not what was written there")]
    HomeDiffers(u64),
}

impl From<blockpool_store::Error> for Trouble {
    fn from(error: blockpool_store::Error) -> Trouble {
        match error {
            blockpool_store::Error::Full => Trouble::Full,
            blockpool_store::Error::Array(_) => Trouble::Array(error.to_string()),
            blockpool_store::Error::HomeDiffers(block) => Trouble::HomeDiffers(block),
            _ => Trouble::Damaged(error.to_string()),
        }
    }
}

impl From<blockpool_block::FolderError> for Trouble {
    fn from(error: blockpool_block::FolderError) -> Trouble {
        match error {
            blockpool_block::FolderError::Missing => Trouble::NoFolder,
            blockpool_block::FolderError::Full => Trouble::Full,
            blockpool_block::FolderError::Failed(why) => Trouble::Array(why),
        }
    }
}

impl From<blockpool_store::Error> for CommandError {
    fn from(error: blockpool_store::Error) -> CommandError {
        match error {
            blockpool_store::Error::Refused(why) => CommandError::Invalid(why),
            _ => CommandError::Waits(error.into()),
        }
    }
}
