//! Looking addresses up, for a read or for a pass over the whole map.
//!
//! A lookup is a plain function of the pages at hand, which notes those that it lacks. They are read side by side,
//! and it runs again until it lacks none.

use super::cache::PageCache;
use super::page::{Child, Digest, Layer, Page};
use crate::error::{Error, Result};
use crate::extent::{Content, Extent, overlap, overlapping};
use crate::file::FileId;
use crate::files::{Files, Freshness, side_by_side};
use crate::io::{Io, Purpose};
use blockpool_block::{BlockAddr, BlockRange};
use futures::future::{OptionFuture, select};
use std::collections::BTreeMap;
use std::sync::Arc;

/// One step of a scan takes in at most this many leaves of each layer (D5).
const LEAVES_IN_A_STEP: usize = 8;

#[derive(Clone)]
pub(crate) enum Source {
    Layer(Arc<Layer>),
    /// What some batches since the last checkpoint have written.
    Batches(Arc<[Extent]>),
}

#[derive(Clone)]
pub(crate) struct Map {
    /// Oldest first.
    pub sources: Vec<Source>,
    pub cache: PageCache,
}

impl Map {
    pub fn of_layers(layers: &[Arc<Layer>], cache: &PageCache) -> Map {
        Map { sources: layers.iter().cloned().map(Source::Layer).collect(), cache: cache.clone() }
    }

    /// Puts a batch on top. Those of similar length are merged, so that a lookup has few to search.
    pub fn push_batch(&mut self, mut extents: Arc<[Extent]>) {
        while let Some(Source::Batches(below)) = self.sources.last()
            && below.len() <= 2 * extents.len()
        {
            extents = overlay(below, &extents).into();
            self.sources.pop();
        }
        self.sources.push(Source::Batches(extents));
    }

    /// The sources that are in no layer yet.
    pub fn batches(&self) -> impl Iterator<Item = &Arc<[Extent]>> {
        self.sources
            .iter()
            .filter_map(|source| if let Source::Batches(extents) = source { Some(extents) } else { None })
    }

    /// Extents that cover the range exactly. None if that needs I/O.
    pub fn locate_cached(&self, range: BlockRange) -> Option<Vec<Extent>> {
        let mut hand = Hand::new(&self.cache);
        let extents = resolve(&self.sources, range, &mut hand);
        hand.lacking.is_empty().then_some(extents)
    }

    pub async fn locate(&self, files: Files<'_, impl Io>, range: BlockRange) -> Vec<Extent> {
        let settle = async || {
            Hand::new(&self.cache)
                .settle(files, Keep::InCache, |hand| resolve(&self.sources, range.clone(), hand))
                .await
        };
        if files.purpose != Purpose::GuestRead {
            return settle().await;
        }
        if let Some(extents) = self.locate_cached(range.clone()) {
            return extents;
        }
        let [own, shared] = self.cache.turns_to_look_up(files.folder.disk());
        let (_turn, _) = select(own.lock(), shared.lock()).await.factor_first();
        settle().await
    }

    /// Like `locate`, for as much of the range as one step of a scan takes in.
    pub async fn locate_first(&self, files: Files<'_, impl Io>, BlockRange { start, end }: BlockRange) -> Vec<Extent> {
        let step_end = |hand: &mut Hand| self.sources.iter().map(|it| step_end(it, start, hand)).fold(end, u64::min);
        let end = Hand::new(&self.cache).settle(files, Keep::InCache, step_end).await;
        self.locate(files, start..end).await
    }

    /// Whether some entry within the range is in memory.
    pub fn has_in_memory(&self, range: &BlockRange) -> bool {
        fn below(child: &Child, range: &BlockRange, cache: &PageCache) -> bool {
            !overlapping(child.runs.ranges(), range, Clone::clone).is_empty()
                && cache.peek(&child.digest).is_some_and(|page| match &*page {
                    Page::Leaf(_) => true,
                    Page::Branch(children) => {
                        overlapping(children, range, |it| it.runs.span()).iter().any(|it| below(it, range, cache))
                    }
                })
        }
        self.sources.iter().any(|source| match source {
            Source::Layer(layer) => below(&layer.root, range, &self.cache),
            Source::Batches(extents) => !overlapping(extents, range, |it| it.range.clone()).is_empty(),
        })
    }

    pub fn scan(&self, range: BlockRange) -> Scan<'_> {
        Scan { sources: &self.sources, rest: range, hand: Hand::new(&self.cache) }
    }
}

/// A pass over a range of any length, in bounded memory. It puts nothing into the cache.
pub(crate) struct Scan<'a> {
    sources: &'a [Source],
    rest: BlockRange,
    hand: Hand<'a>,
}

impl Scan<'_> {
    /// The extents that cover the next part of the range, unwritten and unreadable ones included.
    pub async fn next(&mut self, files: Files<'_, impl Io>) -> Option<Vec<Extent>> {
        let (sources, BlockRange { start, end }) = (self.sources, self.rest.clone());
        if start >= end {
            return None;
        }
        self.hand.held.retain(|_, held| held.end > start);
        let step_end = |hand: &mut Hand| sources.iter().map(|source| step_end(source, start, hand)).fold(end, u64::min);
        let end = self.hand.settle(files, Keep::InHand, step_end).await;
        self.rest.start = end;
        Some(self.hand.settle(files, Keep::InHand, |hand| resolve(sources, start..end, hand)).await)
    }

    /// Only the written extents. It fails where a page does, since nothing may be built on a part of the map (D1).
    pub async fn next_written(&mut self, files: Files<'_, impl Io>) -> Result<Option<Vec<Extent>>> {
        let Some(mut extents) = self.next(files).await else { return Ok(None) };
        if extents.iter().any(|extent| extent.content == Content::Unreadable) {
            return Err(self.failure());
        }
        extents.retain(|extent| extent.content != Content::Unwritten);
        Ok(Some(extents))
    }

    /// Why the last step has had an unreadable extent.
    pub fn failure(&self) -> Error {
        self.hand.failure.clone().unwrap_or_else(|| Error::Damaged("a part of the adopted volume".into()))
    }
}

/// A page, by what names it.
#[derive(Clone, Copy)]
struct Node<'a> {
    file: FileId,
    height: u8,
    child: &'a Child,
}

impl<'a> Node<'a> {
    fn root(layer: &'a Layer) -> Node<'a> {
        Node { file: layer.file, height: layer.height, child: &layer.root }
    }

    fn below<'b>(self, child: &'b Child) -> Node<'b> {
        Node { file: self.file, height: self.height - 1, child }
    }

    fn fits(self, page: &Page) -> bool {
        page.span() == self.child.runs.span() && matches!(page, Page::Leaf(_)) == (self.height == 0)
    }

    async fn read(self, files: Files<'_, impl Io>, copy: FileId, freshness: Freshness) -> Result<Arc<Page>> {
        let Child { offset, bytes, digest, .. } = *self.child;
        let bytes = files.read(copy, offset..offset.saturating_add(bytes.into()), freshness).await?;
        let is_intact = blake3::hash(&bytes) == digest || planted!(PageUnchecked);
        let page = is_intact.then(|| Page::decode(&bytes, self.height)).flatten();
        page.map(Arc::new).ok_or_else(|| Error::Damaged(copy.name()))
    }

    async fn read_either(self, files: Files<'_, impl Io>) -> Result<Arc<Page>> {
        let [first, second] = self.file.map_copies();
        let mut result = self.read(files, first, Freshness::Any).await;
        for copy in [second, first] {
            if result.is_err() && !planted!(OneMap) {
                result = self.read(files, copy, Freshness::Current).await;
            }
        }
        result
    }
}

/// Where a page stays after it was read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Keep {
    InHand,
    InCache,
}

/// The pages of one lookup. It holds those that it has read, so that eviction can't make it go round in circles.
struct Hand<'a> {
    cache: &'a PageCache,
    held: BTreeMap<Digest, Held>,
    lacking: Vec<(FileId, u8, Child)>,
    failure: Option<Error>,
}

struct Held {
    page: Result<Arc<Page>>,
    end: BlockAddr,
}

impl<'a> Hand<'a> {
    fn new(cache: &'a PageCache) -> Hand<'a> {
        Hand { cache, held: BTreeMap::new(), lacking: Vec::new(), failure: None }
    }

    /// None if the page has failed, or has yet to be read.
    fn get(&mut self, node: Node) -> Option<Arc<Page>> {
        let held = self.held.get(&node.child.digest).map(|held| held.page.clone());
        match held.or_else(|| self.cache.get(&node.child.digest).map(Ok)) {
            Some(Ok(page)) if node.fits(&page) => return Some(page),
            Some(Ok(_)) => self.failure = Some(Error::Damaged(node.file.name())),
            Some(Err(error)) => self.failure = Some(error),
            None => self.lacking.push((node.file, node.height, node.child.clone())),
        }
        None
    }

    async fn settle<T>(&mut self, files: Files<'_, impl Io>, keep: Keep, lookup: impl Fn(&mut Hand) -> T) -> T {
        loop {
            let answer = lookup(self);
            let lacking = std::mem::take(&mut self.lacking);
            if lacking.is_empty() {
                return answer;
            }
            let nodes = lacking.iter().map(|(file, height, child)| Node { file: *file, height: *height, child });
            let pages = side_by_side(nodes.map(|node| load(files, self.cache, keep, node))).await;
            for ((_, _, child), page) in lacking.iter().zip(pages) {
                self.held.insert(child.digest, Held { page, end: child.runs.span().end });
            }
        }
    }
}

async fn load(files: Files<'_, impl Io>, cache: &PageCache, keep: Keep, node: Node<'_>) -> Result<Arc<Page>> {
    if keep == Keep::InHand {
        return node.read_either(files).await;
    }
    // Other purposes are paced, and a guest must not wait behind those.
    let turn = (files.purpose == Purpose::GuestRead).then(|| cache.turn_to_load(node.child.digest));
    let _turn = OptionFuture::from(turn.as_ref().map(|turn| turn.lock())).await;
    if let Some(page) = cache.get(&node.child.digest) {
        return Ok(page);
    }
    let page = node.read_either(files).await?;
    cache.insert(node.child.digest, page.clone());
    Ok(page)
}

/// Each source, from the newest, is asked only for the holes that those above it have left.
fn resolve(sources: &[Source], range: BlockRange, hand: &mut Hand) -> Vec<Extent> {
    let mut found = Vec::new();
    let mut holes: Vec<BlockRange> = std::iter::once(range).filter(|range| !range.is_empty()).collect();
    for source in sources.iter().rev() {
        let before = found.len();
        match source {
            _ if holes.is_empty() => break,
            Source::Batches(extents) => fill_from(extents, &holes, &mut found),
            Source::Layer(layer) => fill(Node::root(layer), &holes, hand, &mut found),
        }
        if found.len() > before {
            holes = subtract(&holes, &found[before..]);
        }
    }
    found.extend(holes.into_iter().map(|range| Extent { range, content: Content::Unwritten }));
    found.sort_by_key(|extent| extent.range.start);
    found
}

fn fill(node: Node, holes: &[BlockRange], hand: &mut Hand, found: &mut Vec<Extent>) {
    let runs = &node.child.runs;
    let holes = overlapping(holes, &runs.span(), Clone::clone);
    let in_hole = |hole| overlapping(runs.ranges(), hole, Clone::clone).iter().map(move |run| overlap(run, hole));
    let mut claimed = holes.iter().flat_map(in_hole).peekable();
    if claimed.peek().is_none() {
        return;
    }
    let span = holes[0].start..holes[holes.len() - 1].end;
    match hand.get(node).as_deref() {
        Some(Page::Leaf(leaf)) => fill_from(&leaf.extents(&span), holes, found),
        Some(Page::Branch(children)) => {
            for child in overlapping(children, &span, |child| child.runs.span()) {
                fill(node.below(child), holes, hand, found);
            }
        }
        None if planted!(OlderLayerExposed) => {}
        // A page that fails keeps its addresses, so that no older layer shows through (D1).
        None => found.extend(claimed.map(|range| Extent { range, content: Content::Unreadable })),
    }
}

fn fill_from(extents: &[Extent], holes: &[BlockRange], found: &mut Vec<Extent>) {
    for hole in holes {
        let inside = overlapping(extents, hole, |extent| extent.range.clone());
        found.extend(inside.iter().map(|it| Extent { range: overlap(&it.range, hole), content: it.content }));
    }
}

fn overlay(below: &[Extent], above: &[Extent]) -> Vec<Extent> {
    let (mut merged, mut end) = (Vec::with_capacity(below.len() + above.len()), 0);
    for extent in above {
        fill_from(below, Some(end..extent.range.start).filter(|gap| !gap.is_empty()).as_slice(), &mut merged);
        merged.push(extent.clone());
        end = extent.range.end;
    }
    fill_from(below, Some(end..BlockAddr::MAX).as_slice(), &mut merged);
    merged
}

/// The fillings are in order, and each lies within a hole.
fn subtract(holes: &[BlockRange], fillings: &[Extent]) -> Vec<BlockRange> {
    let (mut left, mut fillings) = (Vec::new(), fillings.iter().peekable());
    for hole in holes {
        let mut start = hole.start;
        while let Some(filling) = fillings.next_if(|filling| filling.range.end <= hole.end) {
            left.extend((start < filling.range.start).then_some(start..filling.range.start));
            start = filling.range.end;
        }
        left.extend((start < hole.end).then_some(start..hole.end));
    }
    left
}

/// How far a step from `start` may go, for this source's sake. It is beyond `start`.
fn step_end(source: &Source, start: BlockAddr, hand: &mut Hand) -> BlockAddr {
    fn within(node: Node, start: BlockAddr, hand: &mut Hand) -> BlockAddr {
        let (end, page) = (node.child.runs.span().end, hand.get(node));
        let Some(Page::Branch(children)) = page.as_deref() else { return end };
        match overlapping(children, &(start..end), |child| child.runs.span()) {
            leaves if node.height == 1 => leaves.get(LEAVES_IN_A_STEP).map_or(end, |leaf| leaf.runs.span().start),
            branches => within(node.below(&branches[0]), start, hand),
        }
    }
    match source {
        Source::Layer(layer) if layer.height > 0 && layer.root.runs.span().end > start => {
            within(Node::root(layer), start, hand)
        }
        _ => BlockAddr::MAX,
    }
}

/// Reads every page from both of the layer's files, and gives those in which one fails.
pub(crate) async fn damaged_copies(files: Files<'_, impl Io>, layer: &Layer) -> Vec<FileId> {
    let (mut damaged, mut unread) = (Vec::new(), vec![(layer.height, vec![layer.root.clone()])]);
    while let Some((height, children)) = unread.pop() {
        let nodes = children.iter().map(|child| Node { file: layer.file, height, child });
        for (failed, below) in side_by_side(nodes.map(|node| read_both(files, node))).await {
            damaged.extend(failed);
            unread.extend(below.map(|children| (height - 1, children)));
        }
        damaged.sort();
        damaged.dedup();
    }
    damaged
}

/// Gives the copies that fail, and a branch's children.
async fn read_both(files: Files<'_, impl Io>, node: Node<'_>) -> (Vec<FileId>, Option<Vec<Child>>) {
    let (mut failed, mut below) = (Vec::new(), None);
    for copy in node.file.map_copies() {
        let page = node.read(files, copy, Freshness::Current).await.ok();
        match page.as_deref().filter(|page| page.runs() == node.child.runs) {
            Some(Page::Branch(children)) => below = Some(children.to_vec()),
            Some(Page::Leaf(_)) => {}
            None => failed.push(copy),
        }
    }
    (failed, below)
}
