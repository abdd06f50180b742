//! The core's side: what is published, and how it is withdrawn.

use crate::reader::HitReader;
use crate::rows::{ROW_WORDS, Rows, Table, split};
use crate::shelf::{NO_TICKET, Shelf, Ticket, ZEROS_TICKET};
use crate::sync::atomic::Ordering::SeqCst;
use crate::terms::{HitMap, Terms};
use crate::unwritten::{REGION_BLOCKS, Unwritten, WIDEST_BLOCKS};
use blockpool_block::{Block, BlockAddr, BlockRange, ImageId, STORED_BLOCK_BYTES, Store, Time, planted};
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

/// Rows take at most one part in so many of the store. That is about seven tickets for each block that it can hold.
const ROWS_SHARE: usize = 64;

/// A handle on one host's map.
#[derive(Clone)]
pub struct Publisher {
    map: Arc<HitMap>,
    store: Store,
    publications: Rc<Cell<u64>>,
}

impl Publisher {
    /// It takes next to no memory until something is published.
    pub fn new(store: Store) -> Publisher {
        let bytes = store.capacity_bytes();
        let (rows, shelf) = (Rows::new(bytes / ROWS_SHARE), Shelf::new(bytes / STORED_BLOCK_BYTES + 1));
        Publisher { map: Arc::new(HitMap { rows, shelf, image_era: 0.into() }), store, publications: Rc::default() }
    }

    pub fn bytes(&self) -> usize {
        self.map.rows.bytes() + self.map.shelf.bytes()
    }

    /// Frees the blocks that the store has evicted. Call it on each turn.
    pub fn release_evicted(&self) {
        self.store.take_recalled().into_iter().for_each(|slot| self.map.shelf.clear(slot));
    }

    /// It has no blocks and no lease yet.
    pub fn begin(&self, image: Option<ImageId>) -> Publication {
        let number = self.publications.get();
        self.publications.set(number + u64::from(!planted!(EntriesOutlivePublication)));
        Publication { number, terms: self.terms(Some(number), image, 0), publisher: self.clone() }
    }

    /// For an image's own export, which needs no lease.
    pub fn subscribe_to_image(&self, subscription: &Subscription, image: ImageId) {
        subscription.0.set_terms(Some(self.terms(None, Some(image), u64::MAX)));
    }

    /// `block_at` gives what the pool would answer with now, if it has that at hand.
    pub fn publish_image(&self, image: ImageId, range: BlockRange, block_at: impl FnMut(BlockAddr) -> Option<Block>) {
        self.publish(self.map.table_of(image), range, block_at);
    }

    pub fn withdraw_images(&self) {
        self.map.image_era.fetch_add(1, SeqCst);
    }

    fn terms(&self, publication: Option<u64>, image: Option<ImageId>, until: u64) -> Arc<Terms> {
        Arc::new(Terms { map: self.map.clone(), publication, image, version: 0.into(), until: until.into() })
    }

    fn publish(&self, table: Table, range: BlockRange, mut block_at: impl FnMut(BlockAddr) -> Option<Block>) {
        // A slot that is recalled may have a new block already.
        self.release_evicted();
        for (number, places) in split(range, ROW_WORDS) {
            let mut tickets = [NO_TICKET; ROW_WORDS];
            for place in places {
                let block = block_at(number * ROW_WORDS as u64 + place as u64);
                tickets[place] = block.and_then(|block| self.ticket_for(&block)).unwrap_or(NO_TICKET);
            }
            if tickets != [NO_TICKET; _] {
                self.map.rows.change_or_add(table, number, |row| {
                    row.iter_mut().zip(tickets).filter(|(_, new)| *new != NO_TICKET).for_each(|(old, new)| *old = new);
                });
            }
        }
    }

    fn ticket_for(&self, block: &Block) -> Option<Ticket> {
        if block.is_zero() {
            return Some(ZEROS_TICKET);
        }
        let (slot, stored) = self.store.lend(&block.fingerprint())?;
        self.map.shelf.put(slot, stored)
    }
}

/// One disk's blocks, for as long as its owner may serve them and withdraws each that changes.
pub struct Publication {
    number: u64,
    terms: Arc<Terms>,
    publisher: Publisher,
}

impl Publication {
    /// To withdraw a longer range takes longer than to begin a new publication.
    pub const LONGEST_WITHDRAWAL_BLOCKS: u64 = 16 << 10;

    /// Hits are answered before this time.
    pub fn set_lease(&self, until: Time) {
        self.terms.until.store(until.nanos, SeqCst);
    }

    pub fn lease(&self) -> Time {
        Time { nanos: self.terms.until.load(SeqCst) }
    }

    pub fn subscribe(&self, subscription: &Subscription) {
        if !self.is_read_by(subscription) {
            subscription.0.set_terms(Some(self.terms.clone()));
        }
    }

    pub fn is_read_by(&self, subscription: &Subscription) -> bool {
        subscription.0.terms().is_some_and(|terms| Arc::ptr_eq(&terms, &self.terms))
    }

    /// `block_at` gives what the disk has there now, if that is at hand.
    pub fn publish(&self, range: BlockRange, block_at: impl FnMut(BlockAddr) -> Option<Block>) {
        self.publisher.publish(Table::Own(self.number), range, block_at);
    }

    /// Ever longer ranges around this block, each of which takes one row to publish as unwritten.
    pub fn surroundings(addr: BlockAddr) -> impl Iterator<Item = BlockRange> {
        let lengths = std::iter::successors(Some(REGION_BLOCKS), |it| (*it < WIDEST_BLOCKS).then_some(2 * it));
        lengths.map(move |length| addr - addr % length..addr - addr % length + length)
    }

    /// The disk has its image's blocks there now.
    pub fn publish_unwritten(&self, range: BlockRange) {
        self.unwritten().insert(range);
    }

    pub fn has_unwritten(&self, range: BlockRange) -> bool {
        self.unwritten().contains(range)
    }

    /// Call it before anyone can learn that these blocks have changed. A read that meets it sees all or none of them.
    pub fn withdraw(&self, ranges: impl IntoIterator<Item = BlockRange>) {
        let is_early = planted!(VersionBeforeWithdrawal);
        if is_early {
            self.terms.version.fetch_add(1, SeqCst);
        }
        let mut ranges = ranges.into_iter().peekable();
        while let Some(mut run) = ranges.next() {
            while let Some(next) = ranges.next_if(|next| next.start == run.end) {
                run.end = next.end;
            }
            for (number, places) in split(run.clone(), ROW_WORDS) {
                self.rows().change(Table::Own(self.number), number, |row| row[places].fill(NO_TICKET));
            }
            self.unwritten().remove(run);
        }
        // Last, so that a reader which starts with the new version finds none of the old blocks.
        if !is_early {
            self.terms.version.fetch_add(1, SeqCst);
        }
    }

    fn unwritten(&self) -> Unwritten<'_> {
        Unwritten { rows: self.rows(), publication: self.number }
    }

    fn rows(&self) -> &Rows {
        &self.terms.map.rows
    }
}

impl Drop for Publication {
    fn drop(&mut self) {
        self.set_lease(Time::default());
    }
}

/// A connection's [`HitReader`], as the core holds it. Once it is dropped, no later read is a hit.
pub struct Subscription(HitReader);

impl From<HitReader> for Subscription {
    fn from(reader: HitReader) -> Subscription {
        Subscription(reader)
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.0.set_terms(None);
    }
}
