//! Keeps the images' part of the map of hits in step with the pool (S17). Each disk's owner keeps its own part.

use blockpool_block::{BlockAddr, BlockRange, ImageId, Map};
use blockpool_disk::ConnectionId;
use blockpool_hits::{HitReader, Publisher, Subscription};
use blockpool_pool::Pool;
use std::collections::VecDeque;

/// A boot reads nearly each block once, and seven times in each stretch of this length that it touches.
const AHEAD_BLOCKS: u64 = 128;
/// So many are published at once, which takes a few microseconds.
const STEP_BLOCKS: u64 = 32;
const MOST_STEPS: usize = 64;

pub struct ImageHits {
    publisher: Publisher,
    /// Nothing is published unless some front end has come to read it.
    has_readers: bool,
    /// Those of images' own exports.
    subscriptions: Map<ConnectionId, Subscription>,
    /// The neighbours of blocks that have been read: the first block of each step that is still to be taken.
    ahead: VecDeque<(ImageId, BlockAddr)>,
    /// The pool's count, when the images were last withdrawn.
    corrections: u64,
    /// The size of the whole map, as the host was last told.
    bytes: usize,
}

impl ImageHits {
    pub fn new(publisher: Publisher) -> ImageHits {
        let (subscriptions, ahead) = Default::default();
        ImageHits { publisher, has_readers: false, subscriptions, ahead, corrections: 0, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn note_reader(&mut self) {
        self.has_readers = true;
    }

    pub fn subscribe(&mut self, connection: ConnectionId, image: ImageId, reader: HitReader) {
        self.note_reader();
        let subscription = Subscription::from(reader);
        self.publisher.subscribe_to_image(&subscription, image);
        self.subscriptions.insert(connection, subscription);
    }

    pub fn unsubscribe(&mut self, connection: ConnectionId) {
        self.subscriptions.remove(&connection);
    }

    /// Takes what the pool has of these blocks now, for all of the image's readers.
    pub fn publish(&mut self, pool: &Pool, image: ImageId, range: BlockRange) {
        if self.has_readers && self.publish_now(pool, image, range.clone()) {
            let around = range.start - range.start % AHEAD_BLOCKS..range.end.next_multiple_of(AHEAD_BLOCKS);
            for step in around.step_by(STEP_BLOCKS as usize).map(|first| (image, first)) {
                if self.ahead.len() < MOST_STEPS && !self.ahead.contains(&step) {
                    self.ahead.push_back(step);
                }
            }
        }
    }

    /// Says whether more is left.
    pub fn publish_ahead(&mut self, pool: &Pool) -> bool {
        if let Some((image, first)) = self.ahead.pop_front() {
            self.publish_now(pool, image, first..first + STEP_BLOCKS);
        }
        !self.ahead.is_empty()
    }

    /// Says whether the pool had them all.
    fn publish_now(&self, pool: &Pool, image: ImageId, range: BlockRange) -> bool {
        let mut has_all = true;
        self.publisher.publish_image(image, range, |addr| {
            let block = pool.peek(image, addr);
            has_all &= block.is_some();
            block
        });
        has_all
    }

    pub fn follow_corrections(&mut self, pool: &Pool) {
        if std::mem::replace(&mut self.corrections, pool.corrections()) != self.corrections {
            self.publisher.withdraw_images();
        }
    }

    /// Call it at the end of each turn. Says whether the map has grown.
    pub fn follow_store(&mut self, pool: &Pool) -> bool {
        self.follow_corrections(pool);
        self.publisher.release_evicted();
        std::mem::replace(&mut self.bytes, self.publisher.bytes()) != self.bytes
    }
}
