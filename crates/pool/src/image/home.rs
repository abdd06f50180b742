//! A home's work: getting a page's blocks from wherever they are, without asking another home.
//!
//! A block whose fingerprint is known is looked up in the pool first, and read from the array only if it isn't there.
//! Fingerprints become known from the page's piece of the index, or without one by reading the blocks. A host does the
//! same for itself when a page's home fails it.
//!
//! A guest's miss may read the array while the piece is still on its way. What it reads is then held back, since no
//! block is served before it has been checked against the piece (R13).

use super::array_queue::ArrayQueue;
use super::array_reads::{ArrayRead, ArrayReads};
use super::hit_rates::HitRates;
use super::index_reader::{IndexReader, Progress};
use super::map::{MapPage, Origin};
use super::pages::Pages;
use super::piece_wait::PieceWait;
use crate::directory::{Finished, LookupFor};
use crate::index::entry;
use crate::message::Need;
use crate::page::{Mask, PageId, indices, mask_of, select};
use crate::services::Services;
use blockpool_block::{ArrayReply, ArrayResult, Block, Fingerprint, ImageId, Map, Store};
use std::collections::BTreeSet;

pub struct Home {
    queue: ArrayQueue,
    index: IndexReader,
    piece_waits: Map<PageId, PieceWait>,
    hit_rates: HitRates,
    /// Those whose volumes have given a block that doesn't match the index, for the operator to hear of.
    changed_images: BTreeSet<ImageId>,
}

impl Home {
    pub fn new(store: Store) -> Home {
        let (queue, piece_waits, hit_rates, changed_images) = Default::default();
        Home { queue, index: IndexReader::new(store), piece_waits, hit_rates, changed_images }
    }

    pub fn array_reads(&self) -> &ArrayReads {
        self.queue.reads()
    }

    pub fn changed_images(&self) -> Vec<ImageId> {
        self.changed_images.iter().copied().collect()
    }

    pub fn handle_image_checked(&mut self, image: ImageId) {
        self.changed_images.remove(&image);
        self.index.try_again(image);
    }

    pub fn has_array_read(&self, tag: u64) -> bool {
        self.queue.reads().has(tag) || self.index.has_read(tag)
    }

    /// Gets those of these blocks of an open page that aren't being loaded already.
    pub fn load(&mut self, services: &mut Services, pages: &mut Pages, page: PageId, mask: Mask, need: Need) {
        let Some(open) = pages.get_mut(page) else { return };
        if need != Need::Soon {
            open.hurry(mask);
        }
        let mut mask = mask & !open.loading();
        if let Some(wait) = (mask != 0).then(|| self.wait_for_piece(services, pages, page)).flatten() {
            let unknown = mask & !pages.maps().known(page);
            pages.get_mut(page).expect("it was just there").begin_loading(unknown);
            wait.postpone(unknown);
            mask &= !unknown;
        }
        self.find(services, pages, page, mask);
        self.read_beside_piece(services, pages, page);
        self.follow_index(services, pages);
    }

    pub fn handle_lookup(&mut self, services: &mut Services, pages: &mut Pages, finished: Finished) {
        self.end_lookup(services, pages, finished);
        self.follow_index(services, pages);
    }

    pub fn handle_array(&mut self, services: &mut Services, pages: &mut Pages, tag: u64, result: ArrayResult) {
        if self.index.has_read(tag) {
            if let Some(latency) = self.index.handle_array(services, tag, result) {
                self.queue.reads_mut().note_index_read(services.io.now(), latency);
            }
        } else if let Some(ArrayRead { page, mask, .. }) = self.queue.reads_mut().finish(services.io.now(), tag) {
            match result {
                Ok(ArrayReply::Blocks(blocks)) if blocks.len() == mask.count_ones() as usize => {
                    services.io.stats.blocks_loaded += blocks.len() as u64;
                    self.accept_or_hold(services, pages, page, mask, blocks);
                }
                _ => self.queue.handle_error(&mut services.io, pages, page, mask),
            }
        }
        self.follow_index(services, pages);
    }

    pub fn tick(&mut self, services: &mut Services, pages: &mut Pages) {
        self.piece_waits.values_mut().for_each(PieceWait::tick);
        let late: Vec<PageId> = self.piece_waits.iter().filter(|(_, wait)| wait.is_late()).map(|(id, _)| *id).collect();
        for page in late {
            self.read_postponed(services, pages, page, Mask::MAX);
            if self.piece_waits[&page].is_hopeless() {
                self.index.give_up(services, page.image);
            }
        }
        self.follow_index(services, pages);
    }

    /// Sends for an open page's piece, unless the map has it or the image has no index.
    fn wait_for_piece(&mut self, services: &mut Services, pages: &Pages, page: PageId) -> Option<&mut PieceWait> {
        let image = pages.get(page)?.image();
        if image.index.is_none() || pages.maps().has_piece(page) {
            return None;
        }
        Some(self.piece_waits.entry(page).or_insert_with(|| {
            self.index.request(services, image, page);
            PieceWait::default()
        }))
    }

    /// Ends every call, after which the array may have room for more.
    fn follow_index(&mut self, services: &mut Services, pages: &mut Pages) {
        while let Some(progress) = self.index.poll_progress() {
            match progress {
                Progress::Reading(page) => {
                    self.piece_waits.entry(page).and_modify(PieceWait::note_content);
                    self.read_beside_piece(services, pages, page);
                }
                Progress::Finished(page, piece) => self.end_piece_wait(services, pages, page, piece),
            }
        }
        self.queue.reads_mut().set_index_reads(self.index.open_reads());
        self.queue.work_off_backlog(&mut services.io, pages);
    }

    fn end_piece_wait(&mut self, services: &mut Services, pages: &mut Pages, page: PageId, piece: Option<Block>) {
        let Some(mut wait) = self.piece_waits.remove(&page) else { return };
        let postponed = wait.take_postponed(Mask::MAX);
        match &piece {
            Some(piece) => pages.maps_mut().learn_piece(page, piece),
            None => self.hit_rates.note(page.image, 0, postponed.count_ones()),
        }
        for (mask, blocks) in wait.into_held() {
            let wrong = piece
                .as_ref()
                .map_or(Vec::new(), |piece| mismatches(mask, &blocks, |index| entry(piece, index.into())));
            self.accept(services, pages, page, mask, &blocks, wrong);
        }
        if postponed != 0 {
            pages.get_mut(page).expect("a page is open while it loads").end_loading(postponed);
            self.find(services, pages, page, postponed);
        }
    }

    /// What a guest waits for doesn't wait for the piece as well, unless the pool is likely to have it.
    fn read_beside_piece(&mut self, services: &mut Services, pages: &mut Pages, page: PageId) {
        let has_content = self.piece_waits.get(&page).is_some_and(PieceWait::has_content);
        if let Some(open) = pages.get(page).filter(|_| has_content && !self.hit_rates.is_mostly_pooled(page.image)) {
            self.read_postponed(services, pages, page, open.hurried());
        }
    }

    fn read_postponed(&mut self, services: &mut Services, pages: &mut Pages, page: PageId, mask: Mask) {
        let mask = self.piece_waits.get_mut(&page).map_or(0, |wait| wait.take_postponed(mask));
        if mask != 0 {
            pages.get_mut(page).expect("a page is open while it loads").end_loading(mask);
            self.queue.read(&mut services.io, pages, page, mask, Mask::MAX);
        }
    }

    /// Looks up the blocks whose fingerprints are known, and reads the others.
    fn find(&mut self, services: &mut Services, pages: &mut Pages, page: PageId, mask: Mask) {
        let known = pages.maps().known(page) & mask;
        let fingerprints = pages.maps().fingerprints(page, known);
        pages.get_mut(page).expect("only an open page is loaded").begin_loading(known);
        self.queue.read(&mut services.io, pages, page, mask & !known, Mask::MAX);
        if known != 0 {
            self.look_up(services, pages, LookupFor::Page { page, mask: known }, fingerprints);
        }
    }

    fn look_up(&mut self, services: &mut Services, pages: &mut Pages, purpose: LookupFor, wanted: Vec<Fingerprint>) {
        let Services { io, members, directory, .. } = services;
        let blocks = wanted.iter().map(|fingerprint| pages.store().peek(fingerprint)).collect();
        if let Some(finished) = directory.lookups().start(io, members, purpose, wanted, blocks) {
            self.end_lookup(services, pages, finished);
        }
    }

    fn end_lookup(&mut self, services: &mut Services, pages: &mut Pages, Finished { purpose, blocks }: Finished) {
        let (page, mask) = match purpose {
            LookupFor::Page { page, mask } | LookupFor::Replacement { page, mask } => (page, mask),
            LookupFor::Index { image, first } => return self.index.handle_lookup(services, (image, first), blocks),
            LookupFor::Fetch { .. } => unreachable!("the log's lookups don't come here"),
        };
        pages.get_mut(page).expect("a page is open while it loads").end_loading(mask);
        let found = mask_of(indices(mask).zip(&blocks).filter(|(_, block)| block.is_some()).map(|(index, _)| index));
        if let LookupFor::Replacement { .. } = purpose {
            pages.fail(&mut services.io, page, mask & !found);
        } else {
            let worth_reading = self.worth_reading(pages, page, mask, found);
            self.queue.read(&mut services.io, pages, page, mask & !found, worth_reading);
        }
        pages.deliver(&mut services.io, page, found, &blocks.into_iter().flatten().collect::<Vec<_>>(), 0);
    }

    /// After a lookup: the blocks that may be read along with those that it didn't find.
    fn worth_reading(&mut self, pages: &Pages, page: PageId, wanted: Mask, found: Mask) -> Mask {
        let Some(content) = pages.maps().content(page) else { return Mask::MAX };
        self.hit_rates.note(page.image, (found & content).count_ones(), (wanted & content).count_ones());
        if self.hit_rates.is_mostly_pooled(page.image) { 0 } else { content & !found }
    }

    fn accept_or_hold(
        &mut self,
        services: &mut Services,
        pages: &mut Pages,
        page: PageId,
        mask: Mask,
        blocks: Vec<Block>,
    ) {
        if planted!(ServeBeforePiece) && self.piece_waits.contains_key(&page) {
            return self.accept(services, pages, page, mask, &blocks, Vec::new());
        }
        if let Some(wait) = self.wait_for_piece(services, pages, page) {
            return wait.hold(mask, blocks);
        }
        let listed = pages.maps().peek(page).filter(|_| pages.maps().has_piece(page));
        let entry = |map: &MapPage, index| *map.fingerprint(index).expect("a piece lists all of its page");
        let wrong = listed.map_or(Vec::new(), |map| mismatches(mask, &blocks, |index| entry(map, index)));
        self.accept(services, pages, page, mask, &blocks, wrong);
    }

    /// Takes in blocks from the array. In place of the `wrong` ones, it asks the pool for what their entries name.
    fn accept(
        &mut self,
        services: &mut Services,
        pages: &mut Pages,
        page: PageId,
        mask: Mask,
        blocks: &[Block],
        mut wrong: Vec<(u32, Fingerprint)>,
    ) {
        if planted!(MismatchIsServed) {
            wrong.clear();
        }
        let Services { io, members, directory, .. } = services;
        let bad = mask_of(wrong.iter().map(|(index, _)| *index));
        let good = mask & !bad;
        io.stats.image_blocks_mismatched += wrong.len() as u64;
        pages.get_mut(page).expect("a page is open while it loads").end_loading(good);
        let blocks = select(mask, blocks, good);
        pages.maps_mut().learn(page, Origin::Own, good, &blocks);
        directory.keep_loaded(io, members, &blocks);
        pages.deliver(io, page, good, &blocks, good);
        if bad != 0 {
            self.changed_images.insert(page.image);
            let entries = wrong.into_iter().map(|(_, entry)| entry).collect();
            self.look_up(services, pages, LookupFor::Replacement { page, mask: bad }, entries);
        }
    }
}

/// The blocks, one for each of the mask, that differ from their entries, with those entries.
fn mismatches(mask: Mask, blocks: &[Block], entry: impl Fn(u32) -> Fingerprint) -> Vec<(u32, Fingerprint)> {
    let entries = indices(mask).map(|index| (index, entry(index)));
    entries.zip(blocks).filter(|((_, entry), block)| *entry != block.fingerprint()).map(|(entry, _)| entry).collect()
}
