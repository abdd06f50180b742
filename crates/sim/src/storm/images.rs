//! The lab's images, with real indexes and borrowed boot traces.

use crate::site::blocks;
use crate::site::volumes::{Base, Role, Volumes};
use blockpool_block::{BLOCK_BYTES, BOOT_TRACE_BYTES, Block, Image, ImageId, Map, Set, Volume};
use blockpool_pool::boot_trace::{self, Boot, Header, Places, SLOTS, slot_start};
use blockpool_pool::index::{self, Builder, ENTRIES, Layout, Node, PAGE_BYTES};
use blockpool_workload::content::{self, IMAGE_BYTES, REGION_BYTES};
use blockpool_workload::plan::image_name;
use std::collections::BTreeSet;

/// An image as etcd records it, and what it holds.
pub struct GoldenImage {
    pub record: Image,
    pub content: content::Image,
    /// The pages that its index describes.
    pages: Set<u64>,
}

impl GoldenImage {
    /// As in the lab, the index describes only the pages of these logical regions. With None there is no index.
    pub fn import(volumes: &mut Volumes, content: content::Image, regions: Option<&BTreeSet<u64>>) -> GoldenImage {
        let volume = volumes.create(&image_name(content.index), IMAGE_BYTES, Role::Image(content), content_of(content));
        volumes.add(&Volume::boot_trace(volume.id), Role::Trace, None);
        let starts = regions.into_iter().flatten().map(|region| content.place(region * REGION_BYTES));
        let pages = starts.flat_map(|start| start / PAGE_BYTES..(start + REGION_BYTES).div_ceil(PAGE_BYTES)).collect();
        let mut image = GoldenImage { record: Image::new(ImageId(content.index.into()), volume), content, pages };
        if regions.is_some() {
            image.make_index(volumes);
        }
        image
    }

    /// Only the upper levels are kept. Pieces are made again when they are read.
    fn make_index(&mut self, volumes: &mut Volumes) {
        let (layout, content, pages) = (Layout::of(&self.record.volume), self.content, self.pages.clone());
        let piece = move |page: u64| {
            let fingerprint = |addr| blocks::block(content.pattern(addr)).fingerprint();
            pages.contains(&page).then(|| index::listing((page * ENTRIES..(page + 1) * ENTRIES).map(fingerprint)))
        };
        let first_piece = layout.addr(Node { level: 0, number: 0 });
        let (mut builder, mut upper) = (Builder::new(layout), Map::default());
        for page in 0..layout.pages() {
            builder.add(page, piece(page));
            upper.extend(builder.take_blocks().into_iter().filter(|(addr, _)| *addr < first_piece));
        }
        self.record.index = Some(builder.finish());
        upper.extend(builder.take_blocks());
        let block = move |addr: u64| {
            let block = addr.checked_sub(first_piece).map_or_else(|| upper.get(&addr).cloned(), &piece);
            block.unwrap_or(Block::ZERO)
        };
        volumes.add(&layout.volume(), Role::Index, Some(Box::new(block)));
    }

    /// Gives the image the lender's boot trace, translated by the code that `image import` uses.
    pub fn borrow_trace(&self, volumes: &mut Volumes, lender: &GoldenImage) {
        let trace = boot_trace::merge(&lender.saved_boots(volumes));
        if trace.is_empty() || self.record.index.is_none() {
            return;
        }
        let addresses = boot_trace::blocks_to_follow(&trace).into_iter();
        let keys: Map<_, _> = addresses.filter_map(|addr| Some((addr, lender.key_at(addr)?))).collect();
        let mut places = Places::of(keys.values().copied());
        for addr in BTreeSet::from_iter(&self.pages).into_iter().flat_map(|page| page * ENTRIES..(page + 1) * ENTRIES) {
            self.key_at(addr).into_iter().for_each(|key| places.note(addr, key));
        }
        let boot = Boot { reader: 0, steps: boot_trace::translate(&trace, &keys, &places), is_complete: true };
        let slot = boot_trace::encode(self.record.volume.id, 0, &[boot]);
        volumes.write(&Volume::boot_trace(self.record.volume.id), slot_start(0), Block::split(&slot));
    }

    /// None where the index says nothing.
    fn key_at(&self, addr: u64) -> Option<u64> {
        self.pages.contains(&(addr / ENTRIES)).then(|| blocks::block(self.content.pattern(addr)).fingerprint().key())
    }

    fn saved_boots(&self, volumes: &Volumes) -> Vec<Boot> {
        let id = self.record.volume.id;
        let save = |slot: u64| {
            let range = slot_start(slot)..slot_start(slot) + BOOT_TRACE_BYTES / SLOTS / BLOCK_BYTES as u64;
            let bytes: Vec<u8> = volumes.read(&Volume::boot_trace(id), range).iter().flat_map(|it| **it).collect();
            Some((Header::parse(id, &bytes).ok()?.generation, boot_trace::decode(id, &bytes).ok()?))
        };
        (0..SLOTS).filter_map(save).max_by_key(|(generation, _)| *generation).unwrap_or_default().1
    }
}

pub fn content_of(image: content::Image) -> Option<Base> {
    Some(Box::new(move |addr| blocks::block(image.pattern(addr))))
}
