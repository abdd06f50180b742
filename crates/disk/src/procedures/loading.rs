//! Brings a disk's own blocks to this host: from the pool, or else from the array (D1).

use super::array::Array;
use super::boots;
use crate::interface::cause::Cause;
use crate::interface::output::Output;
use crate::policy::forecast::{Forecast, OP_BLOCKS};
use crate::runtime::signal::Finally;
use crate::state::adopted::Stay;
use crate::state::disk::Disk;
use crate::state::loads::{Blocks, Load, Loads};
use blockpool_block::{Block, BlockAddr, BlockRange, Fingerprint};
use blockpool_store::{Content, Extent, Purpose, View};
use futures::FutureExt;
use futures::channel::oneshot;
use std::cell::RefCell;

/// Each of its extents is one block, and they are in order.
pub(crate) struct Loading<'a> {
    disk: &'a Disk,
    view: &'a View,
    stay: Stay,
    lacking: Vec<Extent>,
    loaded: Loaded,
}

#[derive(Default)]
pub(crate) struct Loaded {
    /// Without those that can't be read now.
    pub blocks: Vec<(BlockAddr, Block)>,
    pub unchecked: Unchecked,
}

/// Blocks that were read from an adopted volume, and have no fingerprints to show that they are still the view's.
#[derive(Default)]
pub(crate) struct Unchecked(Vec<(Stay, BlockAddr, Fingerprint)>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reason {
    GuestWaits,
    Guess,
}

impl Unchecked {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn extend(&mut self, more: Unchecked) {
        self.0.extend(more.0);
    }

    /// Lets the cache serve those that write-back can't have touched. `newest` must have been the disk's view at some
    /// moment after they were read.
    pub fn remember(&self, disk: &Disk, newest: &View) {
        for &(stay, addr, fingerprint) in &self.0 {
            if newest.locate_cached(addr..addr + 1).is_some_and(|found| found[0].content == Content::Adopted) {
                disk.adopted.borrow_mut().insert(stay, addr, fingerprint);
            }
        }
    }
}

/// The stored blocks among the extents, one by one.
pub(crate) fn own_blocks(extents: Vec<Extent>) -> impl Iterator<Item = Extent> {
    let own = extents.into_iter().filter(|it| matches!(it.content, Content::Block { .. } | Content::Adopted));
    own.flat_map(|Extent { range, content }| range.map(move |addr| Extent { range: addr..addr + 1, content }))
}

impl<'a> Loading<'a> {
    pub fn new(disk: &'a Disk, view: &'a View, lacking: Vec<Extent>) -> Loading<'a> {
        Loading { disk, view, stay: disk.state().stay, lacking, loaded: Loaded::default() }
    }

    pub async fn run(mut self, reason: Reason) -> Loaded {
        self.take_from_memory();
        if self.lacking.is_empty() {
            return self.loaded;
        }
        self.forecast(|forecast| forecast.note_miss(self.disk.io.now()));
        let before = self.loaded.blocks.len();
        self.take_from_pool().await;
        let before = self.note_wait(reason, Cause::OtherHosts, before);
        if self.lacking.is_empty() {
            return self.loaded;
        }
        boots::load_from_pack(self.disk, self.lacking.iter().filter_map(|it| it.content.fingerprint())).await;
        self.take_from_memory();
        if reason == Reason::GuestWaits && self.lacks_write_of_this_epoch() {
            self.disk.missed_own_write_at.set(Some(self.disk.io.now()));
        }
        if reason == Reason::GuestWaits || self.disk.loads.borrow().has_room_for_guesses() {
            self.take_from_array(reason).await;
        }
        self.note_wait(reason, Cause::Array, before);
        self.loaded
    }

    fn lacks_write_of_this_epoch(&self) -> bool {
        let Some(epoch) = self.disk.state().serving().map(|owner| owner.head.epoch) else { return false };
        self.lacking.iter().any(|it| it.content.fingerprint().is_some() && !it.content.may_be_from_before(epoch))
    }

    /// Gives the cause the blocks that have come since it had `before`. Returns how many it has now.
    fn note_wait(&self, reason: Reason, cause: Cause, before: usize) -> usize {
        let loaded = self.loaded.blocks.len();
        if reason == Reason::GuestWaits && loaded > before {
            self.disk.note_wait(cause, loaded - before);
        }
        loaded
    }

    fn forecast<T>(&self, ask: impl FnOnce(&mut Forecast) -> T) -> Option<T> {
        self.disk.state().owner.as_mut().map(|owner| ask(&mut owner.forecast))
    }

    fn fingerprint_of(&self, extent: &Extent) -> Option<Fingerprint> {
        extent.content.fingerprint().or_else(|| self.disk.adopted.borrow().at(self.stay, extent.range.start))
    }

    fn in_memory(&self, extent: &Extent) -> Option<Block> {
        self.disk.memory.store.peek(&self.fingerprint_of(extent)?)
    }

    /// Keeps the extent among the lacking unless this is its block.
    fn offer(&mut self, extent: Extent, block: Option<Block>) {
        let wanted = self.fingerprint_of(&extent);
        match block.filter(|block| wanted.is_none_or(|wanted| wanted == block.fingerprint())) {
            Some(block) => {
                self.note_if_unchecked(&extent, &block);
                self.loaded.blocks.push((extent.range.start, block));
            }
            None => self.lacking.push(extent),
        }
    }

    fn note_if_unchecked(&mut self, extent: &Extent, block: &Block) {
        if extent.content == Content::Adopted {
            self.loaded.unchecked.0.push((self.stay, extent.range.start, block.fingerprint()));
        }
    }

    fn take_from_memory(&mut self) {
        for extent in std::mem::take(&mut self.lacking) {
            let block = self.in_memory(&extent);
            self.offer(extent, block);
        }
    }

    /// Parts those that another read has sent for from the rest.
    fn leave_to(&self, loads: &RefCell<Loads>, extents: Vec<Extent>) -> (Vec<(Extent, Load)>, Vec<Extent>) {
        let (mut awaited, mut own) = (Vec::new(), Vec::with_capacity(extents.len()));
        for extent in extents {
            match loads.borrow().of(self.stay, extent.range.start) {
                Some(load) => awaited.push((extent, load.clone())),
                None => own.push(extent),
            }
        }
        (awaited, own)
    }

    /// Lets other reads wait for these extents too.
    async fn share(&self, loads: &RefCell<Loads>, extents: &[Extent], get: impl Future<Output = Blocks>) -> Blocks {
        let runs = extents.chunk_by(|one, next| one.range.end == next.range.start);
        let ranges: Vec<BlockRange> = runs.map(|run| run[0].range.start..run[run.len() - 1].range.end).collect();
        let (answer, load) = oneshot::channel();
        loads.borrow_mut().begin(self.stay, &ranges, &load.shared());
        let _end = Finally(|| loads.borrow_mut().end(self.stay, &ranges));
        let blocks = get.await;
        answer.send(blocks.clone()).ok();
        blocks
    }

    fn offer_all(&mut self, extents: Vec<Extent>, blocks: &[(BlockAddr, Block)]) {
        extents.into_iter().for_each(|extent| self.offer(extent.clone(), block_of(blocks, &extent)));
    }

    /// What other reads have sent for is left to them, unless they are cancelled.
    async fn take_from_pool(&mut self) {
        let known = self.lacking.extract_if(.., |it| it.content.fingerprint().is_some()).collect();
        let (awaited, own) = self.leave_to(&self.disk.fetches, known);
        if !own.is_empty() {
            let blocks = self.share(&self.disk.fetches, &own, self.fetch(&own)).await;
            self.offer_all(own, &blocks);
        }
        let mut left = Vec::new();
        for (extent, load) in awaited {
            match load.await {
                Ok(blocks) => self.offer(extent.clone(), block_of(&blocks, &extent)),
                Err(oneshot::Canceled) => left.push(extent),
            }
        }
        if !left.is_empty() {
            let blocks = self.fetch(&left).await;
            self.offer_all(left, &blocks);
        }
        self.lacking.sort_by_key(|extent| extent.range.start);
    }

    /// Each extent must have a fingerprint.
    async fn fetch(&self, extents: &[Extent]) -> Blocks {
        let fingerprints = extents.iter().filter_map(|it| it.content.fingerprint()).collect();
        let fetched = self.disk.io.pool(|tag| Output::Fetch { tag, fingerprints }).await;
        extents.iter().zip(fetched).filter_map(|(extent, block)| Some((extent.range.start, block?))).collect()
    }

    /// What other reads have sent for is left to them, unless they end without it.
    async fn take_from_array(&mut self, reason: Reason) {
        let lacking = std::mem::take(&mut self.lacking);
        let (awaited, own) = self.leave_to(&self.disk.loads, lacking);
        if !own.is_empty() {
            let riders = if reason == Reason::GuestWaits { self.riders(&own) } else { Vec::new() };
            self.read_for_all(own, riders).await;
        }
        let failed = std::mem::take(&mut self.lacking);
        for (extent, load) in awaited {
            let block = load.await.ok().and_then(|blocks| block_of(&blocks, &extent));
            self.offer(extent, block);
        }
        let left = std::mem::replace(&mut self.lacking, failed);
        if !left.is_empty() {
            let blocks = self.read(&left).await;
            self.offer_all(left, &blocks);
        }
    }

    async fn read_for_all(&mut self, wanted: Vec<Extent>, riders: Vec<Extent>) {
        let mut all = [&wanted[..], &riders].concat();
        all.sort_by_key(|extent| extent.range.start);
        let blocks = self.share(&self.disk.loads, &all, self.read(&all)).await;
        self.offer_all(wanted, &blocks);
        for rider in riders {
            block_of(&blocks, &rider).inspect(|block| self.note_if_unchecked(&rider, block));
        }
    }

    async fn read(&self, extents: &[Extent]) -> Blocks {
        let read = self.view.read(&Array::of(self.disk), extents, Purpose::GuestRead).await;
        let blocks: Blocks = read.into_iter().filter_map(|(addr, block)| Some((addr, block.ok()?))).collect();
        self.disk.io.stats().blocks_from_array += blocks.len() as u64;
        self.disk.io.output(Output::Keep(blocks.iter().map(|(_, block)| block.clone()).collect()));
        blocks
    }

    /// Those after the wanted blocks have the first claim to the room, since guests mostly go forward.
    fn riders(&self, wanted: &[Extent]) -> Vec<Extent> {
        if !self.disk.loads.borrow().has_room_for_guesses() || self.forecast(Forecast::wants_riders) != Some(true) {
            return Vec::new();
        }
        let (start, end) = (wanted[0].range.start, wanted[wanted.len() - 1].range.end);
        let near = |range| own_blocks(self.view.locate_cached(range).unwrap_or_default());
        let before = Vec::from_iter(near(start.saturating_sub(OP_BLOCKS)..start));
        let after = near(end..self.view.description().blocks().min(end + OP_BLOCKS));
        let is_loading = |extent: &Extent| self.disk.loads.borrow().of(self.stay, extent.range.start).is_some();
        let lacking =
            after.chain(before.into_iter().rev()).filter(|it| !is_loading(it) && self.in_memory(it).is_none());
        let riders = blockpool_store::within_same_ops(wanted, lacking);
        self.forecast(|forecast| forecast.note_riders(riders.iter().map(|rider| rider.range.start)));
        riders
    }
}

fn block_of(blocks: &[(BlockAddr, Block)], extent: &Extent) -> Option<Block> {
    let place = blocks.binary_search_by_key(&extent.range.start, |(addr, _)| *addr).ok()?;
    Some(blocks[place].1.clone())
}
