//! A home's work: getting a page's blocks from wherever they are, without asking another home.
//!
//! A block whose fingerprint is known is looked up in the pool first, and read from the array only if it isn't there.
//! Fingerprints become known from the page's piece of the index, or without one by reading the blocks. A host does the
//! same for itself when a page's home fails it.
//!
//! How much a miss waits for before it reads the array depends on the image's `hit_rates`:
//!
//! | the pool has its blocks | a guest's miss waits for | guesses |
//! |---|---|---|
//! | mostly | the piece and the lookup | don't go to the array |
//! | partly | the lookup, if the piece is here | do the same as misses |
//! | rarely | the same, but only while reads queue at the array | do the same as misses |
//!
//! A prefetch along a trace always waits for both. What is read while the piece is on its way is held back, since no
//! block is served before it has been checked against the piece (R13).

use super::array_queue::ArrayQueue;
use super::array_reads::{ArrayRead, ArrayReads};
use super::hit_rates::{HitRates, Pooled};
use super::index_reader::{IndexReader, Progress};
use super::map::{MapPage, Origin};
use super::open_page::OpenPage;
use super::pages::Pages;
use super::piece_wait::PieceWait;
use crate::directory::{Finished, LookupFor};
use crate::index::entry;
use crate::message::Need;
use crate::page::{Mask, PageId, bit, indices, mask_of, select};
use crate::services::Services;
use blockpool_block::{ArrayReply, ArrayResult, Block, Fingerprint, ImageId, Map, Store};
use std::collections::BTreeSet;

pub struct Home {
    queue: ArrayQueue,
    index: IndexReader,
    piece_waits: Map<PageId, PieceWait>,
    hit_rates: HitRates,
    /// Pages of which guessed blocks will not be loaded after all. Those who asked are told when the call ends.
    refused_guesses: Vec<PageId>,
    /// Those whose volumes have given a block that doesn't match the index, for the operator to hear of.
    changed_images: BTreeSet<ImageId>,
}

impl Home {
    pub fn new(store: Store) -> Home {
        let (queue, piece_waits, hit_rates, refused_guesses, changed_images) = Default::default();
        Home { queue, index: IndexReader::new(store), piece_waits, hit_rates, refused_guesses, changed_images }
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
        if need != Need::Guess {
            open.add_needed(mask);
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
        self.refused_guesses.drain(..).for_each(|page| pages.abandon(&mut services.io, page));
        self.queue.reads_mut().set_index_reads(self.index.open_reads());
        self.queue.work_off_backlog(&mut services.io, pages);
    }

    fn end_piece_wait(&mut self, services: &mut Services, pages: &mut Pages, page: PageId, piece: Option<Block>) {
        let Some(mut wait) = self.piece_waits.remove(&page) else { return };
        let postponed = wait.take_postponed(Mask::MAX);
        if let Some(piece) = &piece {
            pages.maps_mut().learn_piece(page, piece);
        } else if let Some(open) = pages.get(page) {
            self.hit_rates.note(page.image, 0, (postponed & open.needed()).count_ones());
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
        let is_unlikely = matches!(self.hit_rates.of(page.image), Pooled::Rarely | Pooled::Partly);
        if let Some(open) = pages.get(page).filter(|_| has_content && is_unlikely) {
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

    /// Looks up the blocks that the pool may have, and reads the others.
    fn find(&mut self, services: &mut Services, pages: &mut Pages, page: PageId, mask: Mask) {
        let hurried = pages.get(page).expect("only an open page is loaded").hurried();
        let is_hasty = self.hit_rates.of(page.image) == Pooled::Rarely && self.array_reads().is_array_idle();
        let unlikely = if is_hasty { pages.maps().never_seen(page) & hurried } else { 0 };
        let likely = pages.maps().known(page) & mask & !unlikely;
        let fingerprints = pages.maps().fingerprints(page, likely);
        pages.get_mut(page).expect("it was just there").begin_loading(likely);
        self.read(services, pages, page, mask & !likely, 0);
        if likely != 0 {
            self.look_up(services, pages, LookupFor::Page { page, mask: likely }, fingerprints);
        }
    }

    /// Reads blocks from the array. Those that were just `found` in the pool are not worth reading along with them.
    fn read(&mut self, services: &mut Services, pages: &mut Pages, page: PageId, mask: Mask, found: Mask) {
        if self.hit_rates.of(page.image) != Pooled::Mostly {
            let worth_reading = pages.maps().content(page).map_or(Mask::MAX, |content| content & !found);
            return self.queue.read(&mut services.io, pages, page, mask, worth_reading);
        }
        // No desktop has read these guessed blocks under any other image, or the pool would have them.
        let needed = pages.get(page).map_or(0, OpenPage::needed);
        self.queue.read(&mut services.io, pages, page, mask & needed, 0);
        if mask & !needed != 0 {
            self.refused_guesses.push(page);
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
            LookupFor::HitRate { image, weight } => {
                return self.hit_rates.note(image, if blocks.iter().all(Option::is_some) { weight } else { 0 }, weight);
            }
            LookupFor::Fetch { .. } => unreachable!("the log's lookups don't come here"),
        };
        pages.get_mut(page).expect("a page is open while it loads").end_loading(mask);
        let found = mask_of(indices(mask).zip(&blocks).filter(|(_, block)| block.is_some()).map(|(index, _)| index));
        if let LookupFor::Replacement { .. } = purpose {
            pages.fail(&mut services.io, page, mask & !found);
        } else {
            let counted = pages.maps().content(page).unwrap_or(0) & pages.get(page).map_or(0, OpenPage::needed);
            self.hit_rates.note(page.image, (found & counted).count_ones(), (mask & counted).count_ones());
            self.read(services, pages, page, mask & !found, found);
        }
        pages.deliver(&mut services.io, page, found, &blocks.into_iter().flatten().collect::<Vec<_>>(), 0);
    }

    /// Where misses don't ask the pool, a lookup that nothing waits for keeps the hit rate up to date.
    fn sample_hit_rate(&mut self, services: &mut Services, pages: &mut Pages, page: PageId, mask: Mask) {
        let needed = pages.get(page).map_or(0, OpenPage::needed) & mask & pages.maps().never_seen(page);
        if let Some(first) = indices(needed).next().filter(|_| self.hit_rates.of(page.image) != Pooled::Mostly) {
            let purpose = LookupFor::HitRate { image: page.image, weight: needed.count_ones() };
            self.look_up(services, pages, purpose, pages.maps().fingerprints(page, bit(first)));
        }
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
        self.sample_hit_rate(services, pages, page, mask);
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
