//! The ways in which a trial can fail.

use std::fmt;

/// What a check saw, in terms that a client or an operator would notice too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Symptom {
    /// A read returned stale content, or another block's.
    WrongRead,
    /// A request failed without cause, or its reply had the wrong shape.
    WrongReply,
    /// A write without the current token was acknowledged, or one that was refused has landed.
    GhostWrite,
    /// The VM that was started or migrated last was told that its token is gone.
    LostAttachment,
    /// A write was acknowledged before it was safe.
    EarlyAcknowledgement,
    /// The array holds what was never written there, or has gone back to an older version.
    WrongArray,
    /// A write landed after a fence had ruled it out.
    BrokenFence,
    /// An acknowledged write is missing from the array after a drain.
    NotDrained,
    /// A power cut would leave a redo log that can't be read.
    DamagedRedoLog,
    /// The block map lists a block that the volume lacks, or that no guest has written. Or hosts would misread it.
    WrongMap,
    /// A power cut would leave a disk in a state that it never had.
    NeverHad,
    /// A power cut would lose what was drained or flushed, or is too old to lose.
    NotLogged,
    /// A disk was deleted while it served a client, or went on serving one.
    ServedAfterDelete,
    /// A disk is drained, and a ring that it has left is still listed or takes space.
    RingNotFreed,
    /// Data is wrong or gone after a rollback of a volume that has spared its witnesses, which is a known issue (R34).
    SparedWitnesses,
    TooMuchMemory,
    /// The faults are over, and the cluster doesn't recover.
    Stuck,
    /// The hosts exchange messages without end.
    MessageStorm,
    /// A host did what the interfaces forbid.
    Misuse,
    Panic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub symptom: Symptom,
    pub details: String,
}

pub(super) type Checked = Result<(), Violation>;

impl Symptom {
    pub(super) fn because(self, details: impl Into<String>) -> Violation {
        Violation { symptom: self, details: details.into() }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.symptom, self.details)
    }
}
