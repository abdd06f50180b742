//! Reads the records of a block map from their slot, a piece at a time.

use blockpool_block::{Block, BlockRange};

const PIECE_BLOCKS: u64 = 256;

pub(super) struct RecordsReader {
    unread: BlockRange,
    is_asked: bool,
    blocks: Vec<Block>,
}

impl RecordsReader {
    pub fn new(range: BlockRange) -> RecordsReader {
        RecordsReader { unread: range, is_asked: false, blocks: Vec::new() }
    }

    fn next_piece(&self) -> BlockRange {
        self.unread.start..self.unread.end.min(self.unread.start + PIECE_BLOCKS)
    }

    pub fn poll_read(&mut self) -> Option<BlockRange> {
        (!std::mem::replace(&mut self.is_asked, true)).then(|| self.next_piece())
    }

    /// Whether this is the read that it waits for.
    fn take_read(&mut self, range: &BlockRange) -> bool {
        self.next_piece() == *range && std::mem::take(&mut self.is_asked)
    }

    /// True once it has all the records.
    pub fn handle_read(&mut self, range: &BlockRange, blocks: &[Block]) -> bool {
        if self.take_read(range) {
            self.blocks.extend_from_slice(blocks);
            self.unread.start = range.end;
        }
        self.unread.is_empty()
    }

    pub fn into_blocks(self) -> Vec<Block> {
        self.blocks
    }
}
