//! Pages: the stretches of an image that have one home, and sets of blocks within one.

use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, Image, ImageId, mix};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::ops::Range;

/// 512 KiB: most reads fall within one page, so one host answers them.
pub const PAGE_BLOCKS: u32 = Mask::BITS;

/// A *window* is an aligned run of this many blocks. The array charges as much for one block as for a window.
pub const WINDOW_BLOCKS: u32 = 16;

/// Some of a page's blocks, one bit each.
pub type Mask = u128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId {
    pub image: ImageId,
    pub number: u64,
}

impl PageId {
    /// The page of a block, and the block's index in it.
    pub fn of(image: ImageId, addr: BlockAddr) -> (PageId, u32) {
        (PageId { image, number: addr / u64::from(PAGE_BLOCKS) }, (addr % u64::from(PAGE_BLOCKS)) as u32)
    }

    pub fn addr(self, index: u32) -> BlockAddr {
        self.number * u64::from(PAGE_BLOCKS) + u64::from(index)
    }

    /// Decides the page's home.
    pub fn key(self) -> u64 {
        mix(mix(self.image.0) ^ self.number)
    }

    /// The blocks of this page that lie inside the image.
    pub fn extent(self, image: &Image) -> Mask {
        let first = self.number.saturating_mul(PAGE_BLOCKS.into());
        let rest = image.volume.size_bytes.div_ceil(BLOCK_BYTES as u64).saturating_sub(first);
        span(0..rest.min(PAGE_BLOCKS.into()) as u32)
    }
}

/// Cuts a range at the pages' borders.
pub fn split(image: ImageId, mut range: BlockRange) -> impl Iterator<Item = (PageId, Mask)> {
    std::iter::from_fn(move || {
        let (page, first) = (!range.is_empty()).then(|| PageId::of(image, range.start))?;
        let count = (range.end - range.start).min((PAGE_BLOCKS - first).into());
        range.start += count;
        Some((page, span(first..first + count as u32)))
    })
}

/// The blocks with these indices. Those beyond the page are left out.
pub fn span(range: Range<u32>) -> Mask {
    let below = |end: u32| Mask::MAX.checked_shl(end).map_or(Mask::MAX, |above| !above);
    below(range.end) & !below(range.start)
}

/// Rounds out to whole windows. On the traces, aligned windows take fewer ops than ones that start at the miss.
pub fn windows(mask: Mask) -> Mask {
    all_windows().filter(|window| window & mask != 0).fold(0, |rounded, window| rounded | window)
}

/// Cuts a mask at the windows' borders, and numbers the parts by their windows.
pub fn by_window(mask: Mask) -> impl Iterator<Item = (usize, Mask)> {
    all_windows().map(move |window| window & mask).enumerate().filter(|(_, part)| *part != 0)
}

fn all_windows() -> impl Iterator<Item = Mask> {
    (0..PAGE_BLOCKS).step_by(WINDOW_BLOCKS as usize).map(|start| span(start..start + WINDOW_BLOCKS))
}

/// From the mask's first block to its last.
pub fn hull(mask: Mask) -> Mask {
    span(mask.trailing_zeros()..PAGE_BLOCKS - mask.leading_zeros())
}

pub fn mask_of(indices: impl Iterator<Item = u32>) -> Mask {
    indices.fold(0, |mask, index| mask | bit(index))
}

/// Of these blocks, which are one for each of the mask, those that are in `part`.
pub fn select(mask: Mask, blocks: &[Block], part: Mask) -> Cow<'_, [Block]> {
    if part == mask { blocks.into() } else { indices(part).map(|index| blocks[rank(mask, index)].clone()).collect() }
}

pub fn bit(index: u32) -> Mask {
    1 << index
}

/// How many of the mask's blocks come before this one.
pub fn rank(mask: Mask, index: u32) -> usize {
    (mask & (bit(index) - 1)).count_ones() as usize
}

pub fn indices(mut mask: Mask) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros())?;
        mask &= mask - 1;
        Some(index)
    })
}

/// The stretches of adjacent blocks.
pub fn runs(mut mask: Mask) -> impl Iterator<Item = Range<u32>> {
    std::iter::from_fn(move || {
        let start = (mask != 0).then(|| mask.trailing_zeros())?;
        let run = start..start + (mask >> start).trailing_ones();
        mask &= !span(run.clone());
        Some(run)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// Evenly drawn bits would touch every window, and have no long runs.
    fn masks() -> impl Strategy<Value = Mask> {
        let spans = prop::collection::vec((0..PAGE_BLOCKS, 0..40_u32), 0..5);
        spans.prop_map(|spans| spans.into_iter().fold(0, |all, (start, length)| all | span(start..start + length)))
    }

    proptest! {
        #[test]
        fn indices_and_ranks_number_the_same_blocks(mask in masks()) {
            let expected: Vec<u32> = (0..PAGE_BLOCKS).filter(|index| mask >> index & 1 == 1).collect();
            prop_assert_eq!(&indices(mask).collect::<Vec<_>>(), &expected);
            prop_assert!(expected.iter().enumerate().all(|(place, index)| rank(mask, *index) == place));
        }

        #[test]
        fn runs_cover_the_mask_and_never_touch(mask in masks()) {
            let runs: Vec<_> = runs(mask).collect();
            prop_assert!(runs.iter().cloned().flatten().eq(indices(mask)));
            prop_assert!(runs.windows(2).all(|pair| pair[0].end < pair[1].start));
        }

        #[test]
        fn windows_hold_exactly_the_blocks_that_share_one_with_the_mask(mask in masks()) {
            let shares = |index: &u32| indices(mask).any(|other| other / WINDOW_BLOCKS == index / WINDOW_BLOCKS);
            prop_assert!(indices(windows(mask)).eq((0..PAGE_BLOCKS).filter(shares)));
            prop_assert_eq!(by_window(mask).map(|(_, part)| part).sum::<Mask>(), mask);
        }

        #[test]
        fn a_split_range_has_each_address_once(start in 0..1_u64 << 52, length in 0..600_u64) {
            let parts = split(ImageId(0), start..start + length);
            let addresses = parts.flat_map(|(page, mask)| indices(mask).map(move |index| page.addr(index)));
            prop_assert!(addresses.eq(start..start + length));
        }
    }
}
