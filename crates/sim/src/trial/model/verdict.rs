//! What can go wrong. The first ones have the names that the models give them.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// A read gives something older than a write that was acknowledged or read before. A lost write shows as this.
    StaleRead,
    /// A write that a read has shown to be gone, or that was refused, is seen.
    WriteReturns,
    /// A read gives what nobody wrote, or the folder is not the disk after some prefix of its writes.
    NeverHad,
    /// The folder, or a drained disk's home volume, is older than something that was reported durable.
    DurableLost,
    /// The folder needs a file that is gone, or a read fails on a sound array.
    NeededMissing,
    SnapshotLost,
    /// A write is acknowledged or lands although its token isn't current.
    RevokedWrites,
    /// The attachments have changed as no command asked, or a token that is there is refused.
    VmDetached,
    /// The switches have changed as no command asked of that head.
    Switched,
    /// A write lands after its session was said to be fenced (R12).
    BrokenFence,
    /// A command reports what isn't so.
    FalseReport,
    /// Something still waits although its cause has ended.
    Stuck,
    /// A head has changed for no reason.
    Restless,
    /// Memory, a batch or a folder has outgrown its bound, or something is never let go.
    Unbounded,
    /// A host's state has broken an invariant, and no harm has come of it in this trial.
    Invariant,
    Panic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub verdict: Verdict,
    pub detail: String,
}

pub(crate) type Checked<T = ()> = Result<T, Violation>;

impl Verdict {
    pub(crate) fn because<T>(self, detail: impl Into<String>) -> Checked<T> {
        Err(Violation { verdict: self, detail: detail.into() })
    }

    pub(crate) fn unless(self, holds: bool, detail: impl FnOnce() -> String) -> Checked {
        if holds { Ok(()) } else { self.because(detail()) }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.verdict, self.detail)
    }
}
