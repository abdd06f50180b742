//! Divides what a batch stands for into direct writes (R24) and entries of the ring (R14).

use crate::policy::backpressure::limits::Limits;
use crate::safety::contents::disk_contents::DiskContents;
use crate::safety::redo::Layout;
use blockpool_block::{Block, BlockAddr, BlockRange};

/// All that is committed and not logged, in order of address.
pub(super) struct Cut<'a> {
    /// Runs of fresh blocks, each with its first address. They go to the volume before the batch is written.
    pub direct: Vec<(BlockAddr, Vec<Block>)>,
    pub through_ring: Vec<(BlockRange, &'a Block)>,
}

impl<'a> Cut<'a> {
    /// Fresh blocks go directly if `may_write` agrees, and only as whole requests. A short request would cost more than
    /// the ring does at a peak, and a small total isn't worth a flush of the volume.
    pub fn new(
        contents: &'a DiskContents,
        layout: Layout,
        limits: &Limits,
        may_write: impl Fn(BlockAddr) -> bool,
    ) -> Cut<'a> {
        let request_blocks = layout.direct_write_blocks();
        let entries = Vec::from_iter(contents.log().starting_at(0).map(|(range, _, block)| {
            let may_go_directly = !block.is_zero() && contents.is_fresh(range.start) && may_write(range.start);
            (range, &**block, may_go_directly)
        }));
        let runs = || entries.chunk_by(|(one, _, first), (next, _, second)| *first && *second && one.end == next.start);
        let direct_blocks = |run: &[(_, _, bool)]| if run[0].2 { run.len() - run.len() % request_blocks } else { 0 };
        let has_enough = runs().map(direct_blocks).sum::<usize>() >= limits.least_direct_writes * request_blocks;

        let mut cut = Cut { direct: Vec::new(), through_ring: Vec::new() };
        for run in runs() {
            let (direct, rest) = run.split_at(if has_enough { direct_blocks(run) } else { 0 });
            if let Some((first, ..)) = direct.first() {
                cut.direct.push((first.start, direct.iter().map(|(_, block, _)| (*block).clone()).collect()));
            }
            for (range, block, _) in rest {
                let range = if block.is_zero() { contents.changed_by_trim(range) } else { range.clone() };
                cut.through_ring.extend((!range.is_empty()).then_some((range, *block)));
            }
        }
        cut
    }

    /// How many its batch has.
    pub fn entries(&self) -> u64 {
        (self.direct.len() + self.through_ring.len()) as u64
    }

    pub fn in_place(&self) -> Vec<BlockRange> {
        self.direct.iter().map(|(start, blocks)| *start..start + blocks.len() as u64).collect()
    }
}
