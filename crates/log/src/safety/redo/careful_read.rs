//! Reads a range of a redo log that may have bad sectors (R32). The caller makes the requests, one at a time.
//!
//! A failed read may mean a bad sector anywhere in its range, or only that this host has trouble with the array. So a
//! failure counts only if a read of [`CONTROL`] succeeds right after it. A range that keeps failing is halved, until
//! the blocks that can't be read are known.

use super::layout::CONTROL;
use blockpool_block::{Block, BlockAddr, BlockRange};

const FAILURES_TO_SPLIT: u32 = 2;
/// On a path that fails reads at random, at any rate, a sound block gets this far once in 65,536 times at most.
const FAILURES_TO_GIVE_UP: u32 = 8;

pub(crate) struct CarefulRead {
    range: BlockRange,
    /// The pieces that have yet to be read. The last comes next.
    unread: Vec<BlockRange>,
    /// Of that piece.
    failures: u32,
    needs_control: bool,
    /// All before that piece, with zeros for those that can't be read.
    blocks: Vec<Block>,
    unreadable: Vec<BlockAddr>,
}

impl CarefulRead {
    pub fn new(range: BlockRange) -> CarefulRead {
        let (failures, needs_control, blocks, unreadable) = Default::default();
        CarefulRead { unread: vec![range.clone()], range, failures, needs_control, blocks, unreadable }
    }

    pub fn range(&self) -> &BlockRange {
        &self.range
    }

    /// What to read next, until `handle_read` has returned true.
    pub fn wanted(&self) -> BlockRange {
        self.unread.last().filter(|_| !self.needs_control).cloned().unwrap_or(CONTROL)
    }

    /// Takes what the read of `wanted` gave, which is no blocks if it failed. True once all is known.
    pub fn handle_read(&mut self, blocks: &[Block]) -> bool {
        let has_succeeded = blocks.len() == self.wanted().count();
        if std::mem::take(&mut self.needs_control) {
            self.failures = if has_succeeded { self.failures + 1 } else { 0 };
            self.narrow_down();
        } else if has_succeeded {
            self.blocks.extend_from_slice(blocks);
            self.unread.pop();
            self.failures = 0;
        } else {
            self.needs_control = true;
        }
        self.unread.is_empty()
    }

    fn narrow_down(&mut self) {
        let limit =
            |piece: &BlockRange| if piece.end - piece.start > 1 { FAILURES_TO_SPLIT } else { FAILURES_TO_GIVE_UP };
        let Some(piece) = self.unread.pop_if(|piece| self.failures >= limit(piece)) else { return };
        self.failures = 0;
        if piece.end - piece.start > 1 {
            let middle = piece.start.midpoint(piece.end);
            self.unread.extend([middle..piece.end, piece.start..middle]);
        } else {
            self.blocks.push(Block::ZERO);
            self.unreadable.push(piece.start);
        }
    }

    pub fn blocks(&self) -> &[Block] {
        &self.blocks
    }

    pub fn unreadable(&self) -> &[BlockAddr] {
        &self.unreadable
    }
}

/// For a caller that can wait for each read. Gives zeros for a bad sector, and fails if the control can't be read.
pub(super) async fn read_carefully<E>(
    range: BlockRange,
    read: &impl AsyncFn(BlockRange) -> Result<Vec<Block>, E>,
) -> Result<Vec<Block>, E> {
    let mut careful = CarefulRead::new(range);
    loop {
        let outcome = read(careful.wanted()).await;
        if careful.handle_read(&if careful.needs_control { outcome? } else { outcome.unwrap_or_default() }) {
            return Ok(careful.blocks);
        }
    }
}
