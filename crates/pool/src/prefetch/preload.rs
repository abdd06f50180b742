//! Loads this home's pages of the boot traces that the operator wants in the pool, in order, whenever the array has nothing better to do.

use crate::image::Images;
use crate::message::Need;
use crate::page::{Mask, PageId};
use crate::services::Services;
use blockpool_block::Image;
use std::collections::VecDeque;

/// The queues take at most one part in this many of the host's memory. What doesn't fit is not loaded.
const MEMORY_SHARE: usize = 128;
const ENTRY_BYTES: usize = size_of::<(u64, Mask)>();
/// The array sets the pace, but pages whose blocks are looked up in the pool need a limit of their own.
const MOST_PAGES_LOADING: usize = 32;

pub struct Preloader {
    /// Images take turns. No queue is empty.
    queues: VecDeque<(Image, VecDeque<(u64, Mask)>)>,
    queued: usize,
    limit: usize,
    loading: Vec<PageId>,
}

impl Preloader {
    pub fn new(memory_bytes: usize) -> Preloader {
        let limit = memory_bytes / MEMORY_SHARE / ENTRY_BYTES;
        Preloader { queues: VecDeque::new(), queued: 0, limit, loading: Vec::new() }
    }

    pub fn bytes(&self) -> usize {
        self.queued * ENTRY_BYTES
    }

    pub fn is_busy(&self) -> bool {
        !self.queues.is_empty()
    }

    pub fn add(&mut self, image: Image, mut pages: Vec<(u64, Mask)>) {
        pages.truncate(self.limit - self.queued);
        self.queued += pages.len();
        match self.queues.iter_mut().find(|(other, _)| *other == image) {
            Some((_, queue)) => queue.extend(pages),
            None if pages.is_empty() => {}
            None => self.queues.push_back((image, pages.into())),
        }
    }

    /// Call whenever a load may have ended.
    pub fn advance(&mut self, services: &mut Services, images: &mut Images) {
        if self.queues.is_empty() {
            return;
        }
        self.loading.retain(|page| images.is_loading(*page));
        while self.loading.len() < MOST_PAGES_LOADING && images.array_reads().has_room() {
            let Some((image, mut queue)) = self.queues.pop_front() else { break };
            let (number, mask) = queue.pop_front().expect("no queue is empty");
            let page = PageId { image: image.id, number };
            self.queued -= 1;
            images.preload(services, &image, page, mask, Need::Soon);
            self.loading.extend(images.is_loading(page).then_some(page));
            if !queue.is_empty() {
                self.queues.push_back((image, queue));
            }
        }
    }
}
