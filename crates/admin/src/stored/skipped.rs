//! Telling bad sectors from a passing failure of the array, before `--skip-bad-blocks` gives their blocks up.

use super::push_joined;
use crate::folders::{Blocks, Pieces, Reader};
use anyhow::{Result, ensure};
use blockpool_block::BlockRange;
use blockpool_store::Error;

/// The blocks that one reading of a disk has not given, in order.
#[derive(Default)]
pub(super) struct Skipped {
    all: Vec<BlockRange>,
    /// Those whose read has failed. The others were read, and found damaged.
    unread: Vec<BlockRange>,
}

impl Skipped {
    pub fn note(&mut self, blocks: &Blocks) {
        for (range, block) in blocks.iter().filter(|(_, block)| block.is_err()) {
            push_joined(&mut self.all, range.clone());
            if let Err(Error::Array(_)) = block {
                push_joined(&mut self.unread, range.clone());
            }
        }
    }

    pub fn has_failed_reads(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Bad sectors fail the same blocks twice. A failure that has passed now fails fewer, and one that lasts fails more,
    /// so the reader must cover the whole disk.
    pub async fn confirm(&self, mut reader: Reader<'_, impl Pieces>) -> Result<()> {
        let mut again = Skipped::default();
        while let Some(blocks) = reader.next().await {
            again.note(&blocks);
        }
        ensure!(
            again.explains(self) && self.explains(&again),
            "a second reading has failed at other blocks than the first, so they may be sound, and nothing is given up; \
             run this again when the array is well, or on a copy of what can be read of its files"
        );
        Ok(())
    }

    fn explains(&self, other: &Skipped) -> bool {
        other.unread.iter().all(|range| {
            let around = self.all.get(self.all.partition_point(|own| own.end < range.end));
            around.is_some_and(|own| own.start <= range.start)
        })
    }
}
