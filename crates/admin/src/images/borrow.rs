//! Gives an image that has no boot trace that of an image whose content it shares.
//!
//! Both indexes say where a block of the lender's boot lies in the borrower. The result is only a hint, like any trace.
//!
//! A search reads the borrower's whole index, which is too much to repeat for every clone. So a search that fails saves
//! a boot without steps, which names the lenders that it tried, and clones search again only when those have changed.

use crate::Operator;
use anyhow::Result;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, Fingerprint, Image, Map, mix};
use blockpool_cluster::etcd::Named;
use blockpool_pool::boot_trace::{self, Boot, Places, Step};
use blockpool_pool::index::{ENTRIES, Layout, Node, entry};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;

/// Lenders are compared by this many blocks of their boots.
const SAMPLE_BLOCKS: usize = 128;
/// With less of a lender's boot in the borrower, most of what its trace loads would go unused.
const LEAST_SHARE: f64 = 0.6;
const READS_IN_FLIGHT: usize = 64;
/// The reader of a boot that was borrowed, and not recorded.
pub(crate) const BORROWED: u64 = u64::MAX;

/// When to look for a lender.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Search {
    Always,
    IfLendersChanged,
}

/// An image that has a trace, with the keys of some blocks of that.
struct Lender {
    image: Image,
    trace: Vec<Step>,
    sample: Map<BlockAddr, u64>,
}

impl Operator {
    /// An image works without a trace, so a search that fails is only reported. A write that fails is an error.
    pub(crate) async fn try_to_borrow_trace(&self, image: &Image) -> Result<()> {
        let found = self.search_for_trace(image, Search::Always).await.unwrap_or_else(|error| {
            eprintln!("blockpool: {} starts without a boot trace: {error:#}", image.volume);
            None
        });
        let Some(boot) = found else { return Ok(()) };
        self.write_boot_trace(image.volume.id, &[boot]).await
    }

    pub(crate) async fn borrow_trace(&self, image: &Image, search: Search) -> Result<()> {
        let Some(boot) = self.search_for_trace(image, search).await? else { return Ok(()) };
        self.write_boot_trace(image.volume.id, &[boot]).await
    }

    /// The boot to save. None if the image has a trace, or has no index, or there is no new lender to try.
    async fn search_for_trace(&self, image: &Image, search: Search) -> Result<Option<Boot>> {
        if image.index.is_none() {
            return Ok(None);
        }
        let saved = self.read_boot_trace(image.volume.id).await?;
        if saved.iter().any(|boot| !boot.steps.is_empty()) {
            return Ok(None);
        }
        let lenders = self.traced_images().await?;
        // A trace counts as another each time that it has doubled, since its first reads say little of the whole boot.
        let tried =
            lenders.iter().fold(0, |all, (lender, trace)| all ^ mix(mix(lender.id.0) ^ u64::from(trace.len().ilog2())));
        if lenders.is_empty() || search == Search::IfLendersChanged && saved.iter().any(|boot| boot.reader == tried) {
            return Ok(None);
        }
        let mut steps = Vec::new();
        if let Some(Lender { image: lender, trace, .. }) = self.choose_lender(image, lenders).await? {
            let keys = self.keys_at(&lender, boot_trace::blocks_to_follow(&trace)).await?;
            let places = self.places_of(image, keys.values().copied()).await?;
            steps = boot_trace::translate(&trace, &keys, &places);
        }
        // The hosts may have saved a real boot meanwhile.
        if !self.trace_of(image).await?.is_empty() {
            return Ok(None);
        }
        let reader = if steps.is_empty() { tried } else { BORROWED };
        Ok(Some(Boot { reader, steps, is_complete: true }))
    }

    /// Borrows a trace if need be. Until a desktop has booted the image, the hosts also begin to load that trace: only
    /// so do they learn that the pool has most of the image, before its first desktops read it all from the array again.
    pub(crate) async fn prepare_for_clones(&self, image: &Image) {
        let prepare = async {
            if image.index.is_none() {
                return Ok(());
            }
            let mut saved = self.read_boot_trace(image.volume.id).await?;
            if saved.iter().all(|boot| boot.steps.is_empty()) {
                self.borrow_trace(image, Search::IfLendersChanged).await?;
                saved = self.read_boot_trace(image.volume.id).await?;
            }
            if matches!(saved[..], [Boot { reader: BORROWED, .. }]) {
                for cell in self.cells().await? {
                    self.start_warming(&cell, image).await?;
                }
            }
            anyhow::Ok(())
        };
        if let Err(error) = prepare.await {
            eprintln!("blockpool: the first boots of {} may be slow: {error:#}", image.volume);
        }
    }

    pub(crate) async fn trace_of(&self, image: &Image) -> Result<Vec<Step>> {
        Ok(boot_trace::merge(&self.read_boot_trace(image.volume.id).await?))
    }

    /// The images that have an index and a trace that can be read.
    async fn traced_images(&self) -> Result<Vec<(Image, Vec<Step>)>> {
        let mut traced = Vec::new();
        // Layered disks have no volume, and they are nearly all of a large site's names.
        for name in self.etcd.names_among(&self.array.list().await?).await? {
            let Named::Image(image @ Image { index: Some(_), .. }) = name.named else { continue };
            let trace = self.trace_of(&image).await.unwrap_or_default();
            traced.extend((!trace.is_empty()).then_some((image, trace)));
        }
        Ok(traced)
    }

    async fn choose_lender(&self, borrower: &Image, traced: Vec<(Image, Vec<Step>)>) -> Result<Option<Lender>> {
        let mut lenders = Vec::new();
        for (image, trace) in traced {
            // An image whose index can't be read has nothing to lend.
            lenders.extend(self.as_lender(image, trace).await.ok().filter(|lender| !lender.sample.is_empty()));
        }
        if lenders.is_empty() {
            return Ok(None);
        }
        let places = self.places_of(borrower, lenders.iter().flat_map(|it| it.sample.values().copied())).await?;
        let share = |lender: &Lender| {
            lender.sample.values().filter(|key| places.has(**key)).count() as f64 / lender.sample.len() as f64
        };
        Ok(lenders.into_iter().filter(|it| share(it) >= LEAST_SHARE).max_by(|a, b| share(a).total_cmp(&share(b))))
    }

    async fn as_lender(&self, image: Image, trace: Vec<Step>) -> Result<Lender> {
        let sample = self.keys_at(&image, sample(&trace, SAMPLE_BLOCKS).into_iter().collect()).await?;
        Ok(Lender { image, trace, sample })
    }

    /// The keys of the blocks at these addresses, but for zeros and those of which the index says nothing.
    async fn keys_at(&self, image: &Image, addresses: BTreeSet<BlockAddr>) -> Result<Map<BlockAddr, u64>> {
        let mut keys = Map::default();
        let is_wanted = |node: Node| {
            let blocks = ENTRIES.pow(node.level + 1);
            addresses.range(node.number * blocks..(node.number + 1) * blocks).next().is_some()
        };
        let note = |addr, key| keys.extend(addresses.contains(&addr).then_some((addr, key)));
        self.walk_index(image, is_wanted, note).await?;
        Ok(keys)
    }

    async fn places_of(&self, image: &Image, keys: impl Iterator<Item = u64>) -> Result<Places> {
        let mut places = Places::of(keys);
        self.walk_index(image, |_| true, |addr, key| places.note(addr, key)).await?;
        Ok(places)
    }

    /// Visits, in order, the address and the key of each block that isn't zeros, in the wanted pieces that verify.
    async fn walk_index(
        &self,
        image: &Image,
        is_wanted: impl Fn(Node) -> bool,
        mut visit: impl FnMut(BlockAddr, u64),
    ) -> Result<()> {
        let layout = Layout::of(&image.volume);
        let mut wanted =
            Vec::from_iter(image.index.map(|digest| (layout.header(), digest)).filter(|it| is_wanted(it.0)));
        while !wanted.is_empty() {
            let level = std::mem::take(&mut wanted);
            let runs = level.chunk_by(|a, b| a.0.number + 1 == b.0.number).flat_map(|run| run.chunks(ENTRIES as usize));
            let reads: Vec<_> = runs.map(|run| self.read_index(layout, run)).collect();
            let mut reads = stream::iter(reads).buffered(READS_IN_FLIGHT);
            while let Some(blocks) = reads.try_next().await? {
                for (node, block) in blocks {
                    let numbers = match node.level {
                        0 => node.number * ENTRIES..(node.number + 1) * ENTRIES,
                        _ => layout.children(node),
                    };
                    let entries = numbers.map(|number| (number, entry(&block, number)));
                    let entries = entries.filter(|(_, entry)| *entry != Fingerprint::ZERO);
                    match node.level.checked_sub(1) {
                        None => entries.for_each(|(addr, entry)| visit(addr, entry.key())),
                        Some(level) => {
                            let children = entries.map(|(number, entry)| (Node { level, number }, entry));
                            wanted.extend(children.filter(|(child, _)| is_wanted(*child)));
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Those of these neighbouring blocks that have the expected fingerprints.
    async fn read_index(&self, layout: Layout, run: &[(Node, Fingerprint)]) -> Result<Vec<(Node, Block)>> {
        let offset = layout.addr(run[0].0) * BLOCK_BYTES as u64;
        let blocks = Block::split(&self.array.read(&layout.volume(), offset, run.len() * BLOCK_BYTES).await?);
        let sound = run.iter().zip(blocks).filter(|((node, expected), block)| layout.verifies(*node, *expected, block));
        Ok(sound.map(|((node, _), block)| (*node, block)).collect())
    }
}

/// At most this many of the trace's blocks, spread evenly over it.
pub(crate) fn sample(trace: &[Step], count: usize) -> Vec<BlockAddr> {
    let blocks: usize = trace.iter().map(|step| step.blocks() as usize).sum();
    trace.iter().flat_map(|step| step.range()).step_by(blocks.div_ceil(count).max(1)).collect()
}
