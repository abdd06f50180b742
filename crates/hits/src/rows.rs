//! A set-associative cache of rows, for all disks and images of a host.
//!
//! Its size is fixed, so a thousand disks take no more than one. Rows whose keys are no longer asked for are never
//! looked for: newer rows replace them.

use crate::UNPOISONED;
use crate::lazy::LazyArray;
use crate::sync::Mutex;
use blockpool_block::{BlockRange, mix};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub const ROW_WORDS: usize = 32;
const WAYS: usize = 4;
/// With the allocator's header.
const ROW_BYTES: usize = size_of::<Row>() + 16;

/// A row that is not there counts as all zeros.
pub type Row = [u64; ROW_WORDS];

/// A long array of words.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Table {
    /// A ticket for each block of an image. The era rises when the pool corrects any image's map.
    Image { id: u64, era: u32 },
    /// A ticket for each block of a publication.
    Own(u64),
    /// A bit for each block of a publication, which is set if the disk has its image's block there.
    Unwritten(u64),
    /// A bit for each row of that table, which is set if all of the row's bits count as set.
    UnwrittenRegions(u64),
}

#[derive(Default)]
struct Set {
    ways: [Option<(Table, u64, Box<Row>)>; WAYS],
    /// A bit for each way that has been read since it was last considered for eviction.
    used: u8,
    hand: u8,
}

impl Set {
    fn find(&self, table: Table, number: u64) -> Option<usize> {
        self.ways.iter().position(|way| way.as_ref().is_some_and(|it| (it.0, it.1) == (table, number)))
    }

    fn row(&mut self, way: usize) -> &mut Row {
        &mut self.ways[way].as_mut().expect("it has been found or made").2
    }

    /// The clock algorithm.
    fn choose_victim(&mut self) -> usize {
        loop {
            self.hand = (self.hand + 1) % WAYS as u8;
            if self.used & 1 << self.hand == 0 {
                return self.hand.into();
            }
            self.used &= !(1 << self.hand);
        }
    }
}

pub struct Rows {
    sets: LazyArray<Mutex<Set>>,
    rows: AtomicUsize,
}

impl Rows {
    pub fn new(limit_bytes: usize) -> Rows {
        Rows { sets: LazyArray::new((limit_bytes / (size_of::<Set>() + WAYS * ROW_BYTES)).max(1)), rows: 0.into() }
    }

    pub fn bytes(&self) -> usize {
        self.sets.bytes() + self.rows.load(Relaxed) * ROW_BYTES
    }

    pub fn get(&self, table: Table, number: u64) -> Option<Row> {
        let mut set = self.sets.get(self.set_of(table, number))?.lock().expect(UNPOISONED);
        let way = set.find(table, number)?;
        set.used |= 1 << way;
        Some(*set.row(way))
    }

    /// Does nothing if the row is not there.
    pub fn change(&self, table: Table, number: u64, change: impl FnOnce(&mut Row)) {
        let Some(set) = self.sets.get(self.set_of(table, number)) else { return };
        let mut set = set.lock().expect(UNPOISONED);
        if let Some(way) = set.find(table, number) {
            change(set.row(way));
        }
    }

    pub fn change_or_add(&self, table: Table, number: u64, change: impl FnOnce(&mut Row)) {
        let set = self.sets.get_or_make(self.set_of(table, number)).expect("it is within the array");
        let mut set = set.lock().expect(UNPOISONED);
        let way = set.find(table, number).unwrap_or_else(|| {
            let way = set.ways.iter().position(Option::is_none).unwrap_or_else(|| set.choose_victim());
            let mut row = set.ways[way].take().map(|(.., row)| row).unwrap_or_else(|| {
                self.rows.fetch_add(1, Relaxed);
                Box::default()
            });
            row.fill(0);
            set.ways[way] = Some((table, number, row));
            way
        });
        change(set.row(way));
    }

    fn set_of(&self, table: Table, number: u64) -> usize {
        let salt = match table {
            Table::Image { id, .. } => mix(id),
            Table::Own(publication) => mix(!(3 * publication)),
            Table::Unwritten(publication) => mix(!(3 * publication + 1)),
            Table::UnwrittenRegions(publication) => mix(!(3 * publication + 2)),
        };
        (mix(salt ^ number) % self.sets.len() as u64) as usize
    }
}

/// Cuts a range at each multiple of `width`. Gives each part's number, and its place within that.
pub fn split(range: BlockRange, width: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let width = width as u64;
    let end = if range.is_empty() { 0 } else { range.end.div_ceil(width) };
    (range.start / width..end).map(move |number| {
        let start = number * width;
        (number, range.start.saturating_sub(start) as usize..(range.end - start).min(width) as usize)
    })
}
