//! Keeps the images' part of the map of hits in step with the pool (S17). Each disk's owner keeps its own part.

use blockpool_block::{BlockRange, ImageId, Map};
use blockpool_disk::ConnectionId;
use blockpool_hits::{HitReader, Publisher, Subscription};
use blockpool_pool::Pool;

pub struct ImageHits {
    publisher: Publisher,
    /// Nothing is published unless some front end has come to read it.
    has_readers: bool,
    /// Those of images' own exports.
    subscriptions: Map<ConnectionId, Subscription>,
    /// The pool's count, when the images were last withdrawn.
    corrections: u64,
    /// The size of the whole map, as the host was last told.
    bytes: usize,
}

impl ImageHits {
    pub fn new(publisher: Publisher) -> ImageHits {
        ImageHits { publisher, has_readers: false, subscriptions: Map::default(), corrections: 0, bytes: 0 }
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
    pub fn publish(&self, pool: &Pool, image: ImageId, range: BlockRange) {
        if self.has_readers {
            self.publisher.publish_image(image, range, |addr| pool.peek(image, addr));
        }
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
