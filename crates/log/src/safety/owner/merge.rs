//! The old content of blocks that are written in part and are not in the log, which has to be read first (R1).

use blockpool_block::{Block, BlockAddr, BlockRange};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) enum Base {
    Reading { read: u64 },
    Known(Block),
    Unreadable,
}

#[derive(Default)]
pub(crate) struct MergeBases(BTreeMap<BlockAddr, Base>);

impl MergeBases {
    /// What is known of the block's old content. A finished read is used only once. If there is no read at all,
    /// `begin_read` must start one and return its number.
    pub fn take(&mut self, addr: BlockAddr, begin_read: impl FnOnce() -> u64) -> Base {
        let base = self.0.remove(&addr).unwrap_or_else(|| Base::Reading { read: begin_read() });
        if let Base::Reading { read } = base {
            self.0.insert(addr, Base::Reading { read });
        }
        base
    }

    /// `block` is None if the read failed. A read that has been voided meanwhile is ignored.
    pub fn was_read(&mut self, read: u64, addr: BlockAddr, block: Option<Block>) {
        if let Some(base) = self.0.get_mut(&addr)
            && matches!(base, Base::Reading { read: awaited } if *awaited == read)
        {
            *base = block.map_or(Base::Unreadable, Base::Known);
        }
    }

    /// A write to these blocks has been numbered, so what was read of them is out of date.
    pub fn void(&mut self, blocks: BlockRange) {
        self.0.extract_if(blocks, |_, _| true).for_each(drop);
    }

    /// Forgets all other blocks, so that a later write to one of them begins a read of its own.
    pub fn retain(&mut self, wanted: &BTreeSet<BlockAddr>) {
        self.0.retain(|addr, _| wanted.contains(addr));
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
