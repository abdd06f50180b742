//! Images' trace volumes. Nothing may depend on them, so they are the least reliable part of the array: they fail,
//! tear saves, lose blocks, and start out with traces of reads that no guest makes.

use super::{Cluster, Event, machine_of};
use crate::queue::{MILLISECOND, SECOND};
use blockpool_block::{
    ArrayError, ArrayOp, ArrayReply, ArrayResult, BLOCK_BYTES, BOOT_TRACE_BYTES, Block, BlockAddr, Incarnation, Map,
    Volume, VolumeId,
};
use blockpool_host::Input;
use blockpool_pool::boot_trace::{self, Boot, Step};

/// Blocks that are absent are zeros.
#[derive(Default)]
pub struct Traces(Map<(VolumeId, BlockAddr), Block>);

impl Traces {
    fn write(&mut self, image: VolumeId, start: BlockAddr, blocks: impl IntoIterator<Item = Block>) {
        let volume = Volume::boot_trace(image).id;
        self.0.extend((start..).map(|addr| (volume, addr)).zip(blocks));
    }
}

pub(super) fn is_for_a_trace(op: &ArrayOp) -> bool {
    matches!(op, ArrayOp::SaveTrace { .. }) || matches!(op, ArrayOp::Read { volume, .. } if volume.is_boot_trace())
}

impl Cluster {
    /// Gives the image a well-formed trace of reads near these addresses, and some far beyond its end.
    pub fn make_up_trace(&mut self, image: VolumeId, near: &[BlockAddr]) {
        let mut steps = Vec::new();
        for _ in 0..self.dice.between(1, 300) {
            let start = if self.dice.percent(5) { 1 << 50 } else { self.dice.pick(near) + self.dice.below(64) };
            steps.extend(Step::of(start..start + self.dice.between(1, 8)));
        }
        let slot = boot_trace::encode(image, 0, &[Boot { reader: 0, steps, is_complete: true }]);
        self.traces.write(image, boot_trace::slot_start(0), Block::split(&slot));
    }

    pub(super) fn call_trace_volume(&mut self, from: Incarnation, tag: u64, op: ArrayOp) {
        let end = match &op {
            ArrayOp::SaveTrace { start, blocks, .. } => start + blocks.len() as u64,
            ArrayOp::Read { range, .. } => range.end,
            _ => unreachable!("no other op is for a trace"),
        };
        if end > BOOT_TRACE_BYTES / BLOCK_BYTES as u64 {
            return self.misuse(from, format!("went outside a trace volume, to block {end}"));
        }
        let result = self.perform_on_trace(op);
        let longest = if self.dice.percent(5) { 10 * SECOND } else { 10 * MILLISECOND };
        let at = self.now.max(self.machines[machine_of(from)].array_cut_until) + self.dice.span(MILLISECOND, longest);
        self.events.push(at, Event::Input(from, Input::Array { tag, result }));
    }

    fn perform_on_trace(&mut self, op: ArrayOp) -> ArrayResult {
        let fails = self.dice.percent(5);
        let reply = match op {
            ArrayOp::SaveTrace { image, start, mut blocks } => {
                if self.dice.percent(10) {
                    let place = self.dice.below(blocks.len() as u64) as usize;
                    let mut bytes = *blocks[place];
                    bytes[self.dice.below(200) as usize] ^= 1;
                    blocks[place] = Block::new(&bytes);
                }
                self.traces.write(image, start, blocks);
                ArrayReply::Done
            }
            ArrayOp::Read { volume, range } => {
                let read = |addr| self.traces.0.get(&(volume.id, addr)).cloned().unwrap_or(Block::ZERO);
                ArrayReply::Blocks(range.map(read).collect())
            }
            _ => unreachable!("no other op is for a trace"),
        };
        if fails { Err(ArrayError::Failed("the trace volume is gone".into())) } else { Ok(reply) }
    }
}
