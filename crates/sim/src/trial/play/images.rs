//! Guests that read images, and the volumes that only the pool uses: images, indexes and boot traces.

use super::world::World;
use crate::trial::model::content::{image as origin, original};
use crate::trial::model::image::{STARTS, STRETCH_BLOCKS, block_at};
use crate::trial::model::plan::Fault;
use crate::trial::model::subject::ImageRead;
use crate::trial::model::verdict::{Checked, Verdict};
use blockpool_block::{
    ArrayError, ArrayOp, ArrayReply, ArrayResult, BLOCK_BYTES, Block, BlockAddr, BlockRange, Image, Volume,
};
use blockpool_disk::{ConnectionId, Reply, Request, RequestId};
use blockpool_host::{Export, Input, Message};
use blockpool_pool::index::{ENTRIES, Layout};
use std::time::Duration;

/// Longer than any trial.
pub const HANG: Duration = Duration::from_secs(100_000);

impl World {
    /// Each read has a connection of its own.
    pub fn keep_reading_images(&mut self) -> Checked {
        let Some(number) = self.dice.any(0..self.images.len()).filter(|_| !self.is_calm()) else { return Ok(()) };
        self.soon(0.5, 2000.0, World::keep_reading_images);
        let (host, connection) = (self.any_host(), ConnectionId(self.serial()));
        let (host, stored) = (self.nodes[host].id, &self.images[number]);
        if !self.is_running(host) {
            return Ok(());
        }
        let start = self.dice.one_of(&STARTS) + self.dice.within(0..STRETCH_BLOCKS);
        let range = start..start + self.dice.one_of(&[1, 1, 2, 5, 20]);
        // A clone may know its image from before `image index`.
        let lacks_index = stored.volume == stored.content && self.dice.percent(15);
        let image = Image { index: stored.record.index.filter(|_| !lacks_index), ..stored.record.clone() };
        // These guests read too little to follow a boot trace.
        if image.index.is_some() && self.dice.percent(30) {
            let preload = blockpool_pool::Message::Preload { image: image.clone(), pages: vec![(start / ENTRIES, !0)] };
            self.give(host, Input::Message { from: host, message: Message::Pool(preload) });
        }
        if connection.0.is_multiple_of(4) {
            let images = self.images[..=number].iter().map(|image| image.record.clone()).collect();
            self.give(host, Input::Images(images));
        }
        let (offset, length) = (start * BLOCK_BYTES as u64, (range.end - start) as u32 * BLOCK_BYTES as u32);
        let hits = self.connect_to_host(host, connection, Export::Image(image));
        let (id, at) = (RequestId { connection, cookie: 0 }, self.now + self.dice.millis(0.02, 100.0));
        self.request_at(at, host, hits, id, Request::Read { offset, length });
        self.trace(|| format!("{connection:?} reads {range:?} of image {number} on {host:?}"));
        self.image_reads.insert(connection, ImageRead { host, image: number, range, asked_at: self.now });
        Ok(())
    }

    pub fn check_image_reply(&mut self, connection: ConnectionId, read: ImageRead, reply: Reply) -> Checked {
        self.give(read.host, Input::Disconnect { connection });
        let (image, detail) = (&self.images[read.image], || format!("{connection:?}, {read:?}, gets {reply:?}"));
        match &reply {
            Reply::Blocks(blocks) => {
                let is_right = blocks.iter().cloned().eq(read.range.clone().map(|addr| block_at(&image.content, addr)));
                self.count("read of an image");
                Verdict::NeverHad.unless(is_right, detail)
            }
            Reply::Failed if read.range.clone().any(|addr| image.has_rotted(addr)) => Ok(self.count("rot noticed")),
            Reply::Failed => Verdict::NeededMissing.unless(self.has_array_failed_around(read.asked_at), detail),
            Reply::Written | Reply::Revoked | Reply::Survey(_) | Reply::Surveys(_) => {
                Verdict::FalseReport.because(detail())
            }
        }
    }

    /// A host has a task for each read that the array has yet to answer.
    pub fn mend_indexes(&mut self) {
        self.images.iter_mut().for_each(|image| image.trouble_percent = 0);
        std::mem::take(&mut self.hung_answers).into_iter().for_each(|(host, answer)| self.give(host, answer));
    }

    /// The answer and how long it takes, unless the op is for a home volume or a session.
    pub fn apply_for_pool(&mut self, op: &ArrayOp) -> Option<(ArrayResult, Duration)> {
        match op {
            ArrayOp::SaveTrace { image, start, blocks } => {
                self.save_trace(&Volume::boot_trace(*image), *start, blocks.clone());
                Some(self.answer_for_trace(ArrayReply::Done))
            }
            ArrayOp::Read { volume, range } => {
                assert!(!range.is_empty() && range.end <= volume.size_bytes.div_ceil(BLOCK_BYTES as u64), "{op:?}");
                self.read_for_pool(volume, range)
            }
            _ => None,
        }
    }

    fn read_for_pool(&mut self, volume: &Volume, range: &BlockRange) -> Option<(ArrayResult, Duration)> {
        let read = |blocks: &_| ArrayReply::Blocks(range.clone().map(|addr| block_at(blocks, addr)).collect());
        if volume.is_boot_trace() {
            let reply = read(self.traces.entry(volume.id).or_default());
            return Some(self.answer_for_trace(reply));
        }
        if let Some(image) = self.images.iter().find(|it| Layout::of(&it.record.volume).volume().id == volume.id) {
            let took = match self.dice.percent(image.trouble_percent) {
                true => Duration::from_secs(self.dice.one_of(&[2, 8, HANG.as_secs()])),
                false => self.dice.millis(1.0, 125.0),
            };
            return Some((failed_if(self.dice.percent(image.trouble_percent), read(image.index(self.now))), took));
        }
        let reply = match self.images.iter().find(|it| it.record.volume.id == volume.id) {
            Some(image) => read(&image.volume),
            None if volume.id == origin().volume.id => ArrayReply::Blocks(range.clone().map(original).collect()),
            None => return None,
        };
        let fails = self.has(Fault::ArrayFlaky) && self.dice.percent(25);
        if fails {
            self.array_failed_at = Some(self.now);
        }
        Some((failed_if(fails, reply), self.array_delay()))
    }

    /// Nothing may depend on traces, so they are the least reliable part of the array.
    fn save_trace(&mut self, volume: &Volume, start: BlockAddr, mut blocks: Vec<Block>) {
        assert!(start + blocks.len() as u64 <= volume.size_bytes / BLOCK_BYTES as u64);
        if self.dice.percent(10) {
            let place = self.dice.index(blocks.len());
            let mut bytes = *blocks[place];
            bytes[self.dice.index(200)] ^= 1;
            blocks[place] = Block::new(&bytes);
        }
        self.traces.entry(volume.id).or_default().extend((start..).zip(blocks));
    }

    fn answer_for_trace(&mut self, reply: ArrayReply) -> (ArrayResult, Duration) {
        let longest = if self.dice.percent(5) { 10_000.0 } else { 10.0 };
        (failed_if(self.dice.percent(5), reply), self.dice.millis(1.0, longest))
    }
}

fn failed_if(fails: bool, reply: ArrayReply) -> ArrayResult {
    if fails { Err(ArrayError::Failed("injected".into())) } else { Ok(reply) }
}
