//! Which blocks of an adopted volume are still to be fingerprinted (D13).

use crate::description::Home;
use crate::extent::{Content, Extent};
use blockpool_block::{BlockAddr, BlockRange};

/// How far one writer has come. It tries each block in one job, and leaves those that fail to the next writer.
#[derive(Clone, Default)]
pub(crate) struct Progress {
    next: BlockAddr,
    /// From the first block that could not be read to the last.
    passed: Option<BlockRange>,
}

impl Progress {
    pub(super) fn untried(&self, home: &Home) -> BlockRange {
        self.next.max(home.adopted.start)..home.adopted.end
    }

    /// It covers every block that has no fingerprint.
    pub(super) fn still_adopted(&self, home: &Home) -> BlockRange {
        let untried = self.untried(home);
        match &self.passed {
            None => untried,
            Some(passed) if untried.is_empty() => passed.clone(),
            Some(passed) => passed.start..untried.end,
        }
    }

    pub(super) fn up_to(self, next: BlockAddr) -> Progress {
        Progress { next, ..self }
    }

    pub(super) fn note(&mut self, entries: &[Extent]) {
        for Extent { range, .. } in entries.iter().filter(|entry| entry.content == Content::Adopted) {
            self.passed.get_or_insert(range.clone()).end = range.end;
        }
    }
}
