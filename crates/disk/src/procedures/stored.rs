//! Reads the blocks that a log lacks: from memory, the pool, the array or the image (D1).

use super::array::Array;
use super::loading::{Loading, Reason, Unchecked, own_blocks};
use super::{boots, image_copy};
use crate::interface::cause::Cause;
use crate::interface::output::Output;
use crate::state::adopted::Stay;
use crate::state::disk::Disk;
use blockpool_block::{Block, BlockAddr, BlockRange, Fill, Survey};
use blockpool_store::{Content, Extent, Purpose, View};
use futures::future::{OptionFuture, join, join_all};

/// A read that is being put together.
pub(crate) struct Gathering {
    start: BlockAddr,
    blocks: Vec<Option<Block>>,
    pub unchecked: Unchecked,
}

impl Gathering {
    /// `blocks` are those that the log has.
    pub fn new(start: BlockAddr, blocks: Vec<Option<Block>>) -> Gathering {
        Gathering { start, blocks, unchecked: Unchecked::default() }
    }

    pub fn range(&self) -> BlockRange {
        self.start..self.start + self.blocks.len() as u64
    }

    pub fn is_whole(&self) -> bool {
        self.blocks.iter().all(Option::is_some)
    }

    pub fn get(&self, addr: BlockAddr) -> Option<Block> {
        self.blocks[(addr - self.start) as usize].clone()
    }

    /// How many of its blocks it has.
    pub fn count(&self) -> u64 {
        self.blocks.iter().flatten().count() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.iter().all(Option::is_none)
    }

    pub fn finish(self) -> Option<Vec<Block>> {
        if planted!(FailedBlockIsZeros) {
            return Some(self.blocks.into_iter().map(|block| block.unwrap_or(Block::ZERO)).collect());
        }
        self.blocks.into_iter().collect()
    }

    fn lacks_any(&self, range: &BlockRange) -> bool {
        range.clone().any(|addr| self.blocks[(addr - self.start) as usize].is_none())
    }

    fn lacking_runs(&self, range: BlockRange) -> Vec<BlockRange> {
        let lacking = Vec::from_iter(range.filter(|addr| self.lacks_any(&(*addr..addr + 1))));
        lacking.chunk_by(|one, next| one + 1 == *next).map(|run| run[0]..run[run.len() - 1] + 1).collect()
    }

    fn fill(&mut self, found: impl IntoIterator<Item = (BlockAddr, Option<Block>)>) {
        for (addr, block) in found {
            let slot = &mut self.blocks[(addr - self.start) as usize];
            *slot = slot.take().or(block);
        }
    }

    /// Takes what this host's memory has, and returns the extents that are still needed.
    pub fn fill_from_memory(&mut self, disk: &Disk, stay: Stay, view: &View, mut extents: Vec<Extent>) -> Vec<Extent> {
        let image_end = view.description().origin_blocks();
        extents.retain_mut(|Extent { range, content }| {
            let cached = |(addr, fingerprint)| (addr, disk.memory.store.get(&fingerprint, disk.id().0));
            match content {
                Content::Block { fingerprint, .. } if self.lacks_any(range) => {
                    self.fill([cached((range.start, *fingerprint))]);
                }
                Content::Adopted => self.fill(disk.adopted.borrow().within(stay, range).map(cached)),
                _ => {}
            }
            let zeros = zeros_in(range, content, image_end);
            range.end = zeros.start;
            self.fill(zeros.map(|addr| (addr, Some(Block::ZERO))));
            self.lacks_any(range)
        });
        extents
    }

    /// Leaves out the blocks that can't be read now.
    pub async fn fill_from(&mut self, disk: &Disk, view: &View) {
        if self.is_whole() {
            return;
        }
        let began = disk.io.now();
        let extents = view.locate(&Array::of(disk), self.range(), Purpose::GuestRead).await;
        if disk.io.now() > began {
            disk.note_wait(Cause::Array, 0);
        }
        boots::note_read(disk, &mut disk.state().boot, &extents);
        let (stay, before) = (disk.state().stay, self.count());
        let needed = self.fill_from_memory(disk, stay, view, extents).into_iter();
        disk.io.stats().blocks_from_local += self.count() - before;
        let (unwritten, own): (Vec<_>, Vec<_>) = needed.partition(|extent| extent.content == Content::Unwritten);
        // The image's version of a block that the log has may be only on the array, which may be down.
        let unwritten = Vec::from_iter(unwritten.into_iter().flat_map(|extent| self.lacking_runs(extent.range)));
        let own = Vec::from_iter(own_blocks(own).filter(|it| self.lacks_any(&it.range)));
        // A read that waits only for its image should not carry the room for this.
        let own = OptionFuture::from(
            (!own.is_empty()).then(|| Box::pin(Loading::new(disk, view, own).run(Reason::GuestWaits))),
        );
        let images = view.description().origin.iter().flat_map(|image| unwritten.iter().map(move |it| (image, it)));
        let from_image = join_all(images.map(|(image, range)| async move {
            let read = |tag| Output::ReadImage { tag, disk: disk.id(), image: image.clone(), range: range.clone() };
            range.clone().zip(disk.io.pool(read).await)
        }));
        let (from_image, own) = join(from_image, own).await;
        let own = own.unwrap_or_default();
        self.fill(from_image.into_iter().flatten());
        for range in &unwritten {
            if self.lacks_any(range) {
                let copied = Box::pin(image_copy::read(disk, view, range.clone())).await;
                disk.note_wait(Cause::Array, copied.len());
                self.fill(copied.into_iter().map(|(addr, block)| (addr, Some(block))));
            }
        }
        self.fill(own.blocks.into_iter().map(|(addr, block)| (addr, Some(block))));
        self.unchecked.extend(own.unchecked);
    }
}

/// Whether the owner knows the block's content without asking the pool or the array.
pub(crate) fn is_at_hand(disk: &Disk, addr: BlockAddr) -> bool {
    let (state, mut gathering) = (disk.state(), Gathering::new(addr, vec![None]));
    let Some(view) = state.serving().and_then(|owner| owner.view()) else { return false };
    let extents = view.locate_cached(gathering.range());
    extents.is_some_and(|extents| gathering.fill_from_memory(disk, state.stay, view, extents).is_empty())
}

/// Completes the log's survey of the range from the map and the image. What can't be read now counts as data.
pub(crate) async fn survey(disk: &Disk, view: &View, range: BlockRange, mut survey: Survey) -> Survey {
    if range.end > view.description().blocks() {
        return Survey::default();
    }
    let origin = view.description().origin.as_ref();
    if let Some(rest) = survey.undecided(range.start) {
        let image_end = view.description().origin_blocks();
        let extents = view.locate_first(&Array::of(disk), rest, Purpose::GuestRead).await;
        let parts = extents.into_iter().flat_map(|Extent { range, content }| {
            let zeros = zeros_in(&range, &content, image_end);
            let before = if content == Content::Unwritten { Fill::Below } else { Fill::Data };
            [(range.start..zeros.start, before), (zeros, Fill::Zeros)]
        });
        let in_map = parts.filter(|(part, _)| !part.is_empty()).map(|(part, fill)| (part.end, fill)).collect();
        survey = survey.over(range.start, &in_map);
    }
    let Some((rest, image)) = survey.undecided(range.start).zip(origin) else { return survey };
    survey
        .over(range.start, &disk.io.survey(|tag| Output::SurveyImage { tag, image: image.clone(), range: rest }).await)
}

/// The end of an extent that the map alone shows to be zeros.
fn zeros_in(range: &BlockRange, content: &Content, image_end: BlockAddr) -> BlockRange {
    match content {
        Content::Zeros | Content::KeptZeros => range.clone(),
        Content::Unwritten => image_end.clamp(range.start, range.end)..range.end,
        Content::Block { .. } | Content::Adopted | Content::Unreadable => range.end..range.end,
    }
}
