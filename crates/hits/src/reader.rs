//! The front end's side: one look-up, on any thread.

use crate::UNPOISONED;
use crate::rows::{ROW_WORDS, Row, Table, split};
use crate::shelf::NO_TICKET;
use crate::sync::Mutex;
use crate::sync::atomic::Ordering::SeqCst;
use crate::terms::Terms;
use crate::unwritten::{REGION_BLOCKS, Unwritten};
use blockpool_block::{Block, BlockRange, Time, planted};
use std::fmt;
use std::sync::Arc;

/// One connection's way to its hits. A front end makes it, and gives the host a clone with the connection. It finds
/// nothing until the host has subscribed it.
#[derive(Clone, Default)]
pub struct HitReader(Arc<Mutex<Option<Arc<Terms>>>>);

impl HitReader {
    /// The blocks, as the host would have answered at some moment of this call. None means that it must be asked.
    ///
    /// Call it only once the request has come. `clock` must be the host's.
    pub fn read(&self, range: BlockRange, clock: impl FnOnce() -> Time) -> Option<Vec<Block>> {
        let terms = self.terms()?;
        let version = terms.version.load(SeqCst);
        let blocks = gather(&terms, range)?;
        let is_leased = clock().nanos < terms.until.load(SeqCst) || planted!(LeaseUnchecked);
        let is_unchanged = terms.version.load(SeqCst) == version || planted!(VersionUnchecked);
        (is_leased && is_unchanged).then_some(blocks)
    }

    pub(crate) fn terms(&self) -> Option<Arc<Terms>> {
        self.0.lock().expect(UNPOISONED).clone()
    }

    pub(crate) fn set_terms(&self, terms: Option<Arc<Terms>>) {
        *self.0.lock().expect(UNPOISONED) = terms;
    }
}

impl fmt::Debug for HitReader {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("HitReader")
    }
}

fn gather(terms: &Terms, range: BlockRange) -> Option<Vec<Block>> {
    let map = &terms.map;
    let image = terms.image.map(|image| map.table_of(image));
    let mut blocks = Vec::with_capacity((range.end - range.start) as usize);
    for (number, places) in split(range, ROW_WORDS) {
        let unwritten = if image.is_some() { unwritten_bits(terms, number) } else { 0 };
        let (mut of_image, mut own) = (None::<Row>, None::<Row>);
        for place in places {
            let (row, table) = match unwritten >> place & 1 {
                1 => (&mut of_image, image?),
                _ => (&mut own, Table::Own(terms.publication?)),
            };
            let row = row.get_or_insert_with(|| map.rows.get(table, number).unwrap_or([NO_TICKET; _]));
            blocks.push(map.shelf.get(row[place])?);
        }
    }
    Some(blocks)
}

/// The lowest is for the first block of this row of tickets.
fn unwritten_bits(terms: &Terms, row: u64) -> u64 {
    let Some(publication) = terms.publication else { return u64::MAX };
    let first = row * ROW_WORDS as u64;
    let (region, bit) = (first / REGION_BLOCKS, (first % REGION_BLOCKS) as usize);
    Unwritten { rows: &terms.map.rows, publication }.region(region)[bit / 64] >> (bit % 64)
}
