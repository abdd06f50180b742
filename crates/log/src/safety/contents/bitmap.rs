//! Which blocks of a clone differ from its image, and the durable form of that (R11).
//!
//! A slot holds a checksum, the length of the body, and the body: the disk's id, a shift, and runs of diverged
//! regions of `1 << shift` blocks. Regions start at 64 KiB, and double until the runs fit.

use blockpool_block::{BLOCK_BYTES, BlockAddr, BlockRange, DiskId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// Slot `n` of the metadata volume begins at block `n * SLOT_BLOCKS`.
pub const SLOT_BLOCKS: u64 = 16;

const HEADER_BYTES: usize = blake3::OUT_LEN + 4;
const FINEST_SHIFT: u32 = 4;

/// The diverged blocks, one bit each. Blocks past 16 TiB always count as diverged.
#[derive(Clone, Debug, Default)]
pub struct Diverged(RoaringBitmap);

#[derive(Serialize, Deserialize)]
struct Body {
    disk: DiskId,
    shift: u32,
    /// The regions skipped since the last run, and the regions in this one.
    runs: Vec<(u32, u32)>,
}

/// Whole blocks to write at the start of the slot. `diverged` is in rising order.
pub fn encode(disk: DiskId, diverged: impl Iterator<Item = BlockAddr>) -> Vec<u8> {
    Diverged(diverged.filter_map(|addr| u32::try_from(addr).ok()).collect()).encode(disk)
}

/// None if the slot is empty, damaged or another disk's, which means that everything has diverged.
pub fn decode(disk: DiskId, slot: &[u8], disk_blocks: u64) -> Option<Diverged> {
    let (checksum, rest) = slot.split_first_chunk::<{ blake3::OUT_LEN }>()?;
    let (length, rest) = rest.split_first_chunk::<4>()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    if blake3::hash(body) != *checksum {
        return None;
    }
    let body: Body = postcard::from_bytes(body).ok().filter(|body: &Body| body.disk == disk && body.shift < 32)?;
    let mut diverged = Diverged::default();
    let mut region = 0u64;
    for (skipped, regions) in body.runs {
        let start = region + u64::from(skipped);
        region = start + u64::from(regions);
        let blocks = start.checked_mul(1 << body.shift)?..region.checked_mul(1 << body.shift)?;
        diverged.insert_range(blocks.start..blocks.end.min(disk_blocks));
    }
    Some(diverged)
}

impl Diverged {
    pub fn contains(&self, addr: BlockAddr) -> bool {
        u32::try_from(addr).map_or(true, |addr| self.0.contains(addr))
    }

    pub(crate) fn contains_range(&self, range: &BlockRange) -> bool {
        let last = u32::try_from(range.end - 1).unwrap_or(u32::MAX);
        u32::try_from(range.start).map_or(true, |start| self.0.contains_range(start..=last))
    }

    pub(crate) fn insert_range(&mut self, range: BlockRange) {
        if let (Ok(start), false) = (u32::try_from(range.start), range.is_empty()) {
            self.0.insert_range(start..=u32::try_from(range.end - 1).unwrap_or(u32::MAX));
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.serialized_size()
    }

    pub(crate) fn runs_from(&self, start: u32) -> impl Iterator<Item = RangeInclusive<u32>> {
        let mut blocks = self.0.range(start..);
        std::iter::from_fn(move || blocks.next_range())
    }

    pub(crate) fn encode(&self, disk: DiskId) -> Vec<u8> {
        let bodies = (FINEST_SHIFT..32).map(|shift| Body { disk, shift, runs: self.regions(shift) });
        let body = bodies
            .map(|body| postcard::to_stdvec(&body).expect("writing to memory can't fail"))
            .find(|body| HEADER_BYTES + body.len() <= SLOT_BLOCKS as usize * BLOCK_BYTES)
            .expect("two regions always fit");
        let mut slot = [blake3::hash(&body).as_bytes(), &(body.len() as u32).to_le_bytes()[..], &body].concat();
        slot.resize(slot.len().next_multiple_of(BLOCK_BYTES), 0);
        slot
    }

    fn regions(&self, shift: u32) -> Vec<(u32, u32)> {
        let mut runs: Vec<(u32, u32)> = Vec::new();
        let mut end = 0;
        for run in self.runs_from(0) {
            let (start, new_end) = (run.start() >> shift, (run.end() >> shift) + 1);
            match runs.last_mut() {
                Some((_, regions)) if start <= end => *regions += new_end - end,
                _ => runs.push((start - end, new_end - start)),
            }
            end = new_end;
        }
        runs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK: DiskId = DiskId(7);

    #[test]
    fn a_few_blocks_mark_only_their_own_regions() {
        let slot = encode(DISK, [3, 16, 17, 1000].into_iter());
        let diverged = decode(DISK, &slot, 1001).unwrap();
        assert_eq!(diverged.runs_from(0).collect::<Vec<_>>(), [0..=31, 992..=1000]);
    }

    #[test]
    fn many_scattered_blocks_still_fit_and_are_all_covered() {
        let blocks = || (0..200_000).map(|n| n * 50);
        let slot = encode(DISK, blocks());
        assert!(slot.len() <= SLOT_BLOCKS as usize * BLOCK_BYTES);
        let diverged = decode(DISK, &slot, 10_000_000).unwrap();
        assert!(blocks().all(|addr| diverged.contains(addr)));
    }

    #[test]
    fn an_empty_damaged_or_foreign_slot_is_not_believed() {
        let mut slot = encode(DISK, [3].into_iter());
        assert!(decode(DISK, &[0; BLOCK_BYTES], 100).is_none());
        assert!(decode(DiskId(8), &slot, 100).is_none());
        slot[HEADER_BYTES + 3] ^= 1;
        assert!(decode(DISK, &slot, 100).is_none());
    }
}
