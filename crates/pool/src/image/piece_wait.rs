//! The blocks of one page that wait for its piece of the index. All of them count as loading.

use crate::page::Mask;
use blockpool_block::Block;

/// After this many ticks the blocks are read from the array, whether or not the pool might have them.
const POSTPONE_TICKS: u32 = 10;
/// If the image's volume answered this many ticks ago, and the index still hasn't, the index counts as missing.
const HOLD_TICKS: u32 = 50;

#[derive(Default)]
pub struct PieceWait {
    /// Not yet looked for anywhere.
    postponed: Mask,
    /// Read from the array, and not yet checked.
    held: Vec<(Mask, Vec<Block>)>,
    /// The page is known not to be all zeros.
    has_content: bool,
    ticks: u32,
    ticks_held: u32,
}

impl PieceWait {
    pub fn postpone(&mut self, mask: Mask) {
        self.postponed |= mask;
    }

    /// Those of these blocks that were postponed no longer are.
    pub fn take_postponed(&mut self, mask: Mask) -> Mask {
        let taken = self.postponed & mask;
        self.postponed &= !taken;
        taken
    }

    pub fn hold(&mut self, mask: Mask, blocks: Vec<Block>) {
        self.held.push((mask, blocks));
    }

    pub fn into_held(self) -> Vec<(Mask, Vec<Block>)> {
        self.held
    }

    pub fn note_content(&mut self) {
        self.has_content = true;
    }

    pub fn has_content(&self) -> bool {
        self.has_content
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        self.ticks_held += u32::from(!self.held.is_empty());
    }

    pub fn is_late(&self) -> bool {
        self.ticks >= POSTPONE_TICKS
    }

    pub fn is_hopeless(&self) -> bool {
        self.ticks_held >= HOLD_TICKS
    }
}
