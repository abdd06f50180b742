//! Takes lost direct writes off the volume (R24). A command finds them, and names them in the record. Only the owner
//! writes, since it can be fenced, and it alone knows which blocks a guest has written since.

use super::extents::{Budget, EXTENT_BLOCKS};
use crate::safety::contents::disk_contents::DiskContents;
use crate::safety::metadata::record::Record;
use blockpool_block::{BlockAddr, BlockRange, Volume};
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Leftovers {
    /// As the record last had them.
    named: Vec<BlockRange>,
    pending: VecDeque<BlockRange>,
    /// Given to a round, and not known to be flushed.
    planned: Vec<BlockRange>,
    /// What the volume began as a copy of. Any other began as zeros.
    image: Option<Volume>,
}

impl Leftovers {
    pub fn follow(&mut self, record: &Record) {
        if self.named != record.leftovers {
            let pending = record.leftovers.iter().map(|run| run.start..run.end.min(record.blocks())).collect();
            let image = record.origin.as_ref().filter(|it| !it.linked).map(|it| it.image.volume.clone());
            *self = Leftovers { named: record.leftovers.clone(), pending, planned: Vec::new(), image };
        }
    }

    pub fn runs(&self) -> usize {
        self.pending.len() + self.planned.len()
    }

    pub fn image(&self) -> Option<&Volume> {
        self.image.as_ref()
    }

    /// The extents for the next round, in order. Like a gap that is filled, they have no listed or dirty block.
    pub fn plan(&mut self, contents: &DiskContents, budget: Budget) -> Vec<BlockRange> {
        self.planned.drain(..).rev().for_each(|run| self.pending.push_front(run));
        let is_origins = |addr: &BlockAddr| !contents.listed().contains(*addr) && !contents.is_dirty(*addr);
        let most_extents = budget.extents.min(budget.blocks / EXTENT_BLOCKS as usize).max(1);
        while self.planned.len() < most_extents
            && let Some(run) = self.pending.pop_front()
        {
            let from = self.planned.last().map_or(run.start, |last| last.end.max(run.start));
            let Some(start) = (from..run.end).find(is_origins) else { continue };
            let end = start + (start..run.end.min(start + EXTENT_BLOCKS)).take_while(is_origins).count() as u64;
            self.planned.push(start..end);
            if end < run.end {
                self.pending.push_front(end..run.end);
            }
        }
        self.planned.clone()
    }

    /// The volume has flushed these extents.
    pub fn written(&mut self, extents: &[BlockRange]) {
        self.planned.retain(|run| !extents.contains(run));
    }
}
