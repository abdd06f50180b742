//! Where a disk still has its image's blocks: a bitmap of two levels, so that a new clone takes a few rows.

use crate::rows::{ROW_WORDS, Row, Rows, Table, split};
use blockpool_block::BlockRange;
use std::ops::Range;

const ROW_BITS: usize = 64 * ROW_WORDS;
/// What one row of the lower level covers: 8 MiB.
pub const REGION_BLOCKS: u64 = ROW_BITS as u64;
/// The same for the upper level: 16 GiB.
pub const WIDEST_BLOCKS: u64 = REGION_BLOCKS * REGION_BLOCKS;

pub struct Unwritten<'a> {
    pub rows: &'a Rows,
    pub publication: u64,
}

impl Unwritten<'_> {
    /// A bit for each block of the region.
    pub fn region(&self, region: u64) -> Row {
        let (number, word, bit) = place_of(region);
        if self.rows.get(self.regions(), number).is_some_and(|row| row[word] & bit != 0) {
            return [u64::MAX; _];
        }
        self.rows.get(self.blocks(), region).unwrap_or_default()
    }

    pub fn contains(&self, range: BlockRange) -> bool {
        split(range, ROW_BITS).all(|(region, bits)| {
            let row = self.region(region);
            masks(bits).all(|(word, mask)| row[word] & mask == mask)
        })
    }

    pub fn insert(&self, range: BlockRange) {
        let whole = range.start.div_ceil(REGION_BLOCKS)..range.end / REGION_BLOCKS;
        if whole.is_empty() {
            return self.set(self.blocks(), range);
        }
        self.set(self.blocks(), range.start..whole.start * REGION_BLOCKS);
        self.set(self.blocks(), whole.end * REGION_BLOCKS..range.end);
        self.set(self.regions(), whole);
    }

    pub fn remove(&self, range: BlockRange) {
        for (region, bits) in split(range, ROW_BITS) {
            let ((number, word, bit), mut was_whole) = (place_of(region), false);
            self.rows.change(self.regions(), number, |row| {
                was_whole = row[word] & bit != 0;
                row[word] &= !bit;
            });
            let clear = |row: &mut Row| masks(bits).for_each(|(word, mask)| row[word] &= !mask);
            if was_whole {
                self.rows.change_or_add(self.blocks(), region, |row| {
                    row.fill(u64::MAX);
                    clear(row);
                });
            } else {
                self.rows.change(self.blocks(), region, clear);
            }
        }
    }

    fn set(&self, table: Table, range: Range<u64>) {
        for (number, bits) in split(range, ROW_BITS) {
            self.rows.change_or_add(table, number, |row| masks(bits).for_each(|(word, mask)| row[word] |= mask));
        }
    }

    fn blocks(&self) -> Table {
        Table::Unwritten(self.publication)
    }

    fn regions(&self) -> Table {
        Table::UnwrittenRegions(self.publication)
    }
}

/// Its row, word and bit in the upper level.
fn place_of(region: u64) -> (u64, usize, u64) {
    (region / ROW_BITS as u64, region as usize % ROW_BITS / 64, 1 << (region % 64))
}

/// For each word of a row that has any of these bits: its index, and those bits.
fn masks(bits: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
    let words = split(bits.start as u64..bits.end as u64, 64);
    words.map(|(word, bits)| (word as usize, u64::MAX >> (64 - bits.len()) << bits.start))
}
