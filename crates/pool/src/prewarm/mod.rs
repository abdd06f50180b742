//! Loads images while guests leave this host `quiet`. Nothing here can change what a read returns: blocks are fetched and
//! checked as they are along a boot trace.
//!
//! The `boots` come first, and each host keeps them all. Then the homes load the rest of the images' `content`.

mod boots;
mod common;
mod content;
mod guests;
mod loan;
mod order;
mod pace;
mod quiet;
mod round;

use crate::image::Images;
use crate::message::{ImageList, Message};
use crate::services::Services;
use blockpool_block::{ImageId, Store, Time};
use boots::Boots;
use content::Content;
use quiet::{AFTER_DISKS_REQUEST, AFTER_HIT, AFTER_MISS};

pub struct Prewarmer {
    boots: Boots,
    content: Content,
    loads_content: bool,
}

impl Prewarmer {
    pub fn new(store: Store, loads_content: bool) -> Prewarmer {
        Prewarmer { boots: Boots::new(store.clone()), content: Content::new(store), loads_content }
    }

    pub fn bytes(&self) -> usize {
        self.boots.bytes()
    }

    pub fn lacks_room_for_boots(&self) -> bool {
        self.boots.lacks_room()
    }

    pub fn is_pulling_boots(&self) -> bool {
        !self.boots.is_done()
    }

    /// How many images this host has done all that it can for. It is 0 during a round.
    pub fn finished_images(&self) -> usize {
        if self.boots.is_done() { self.content.finished_images() } else { 0 }
    }

    /// When [`Prewarmer::advance`] has work, if no input comes before.
    pub fn due(&self) -> Option<Time> {
        self.boots.due().into_iter().chain(self.content.due().filter(|_| self.boots.is_done())).min()
    }

    pub fn handle_message(&mut self, now: Time, message: Message) {
        match message {
            Message::Images(list) => self.handle_images(now, &list),
            Message::NewBoot { image, version } => self.boots.handle_new_boot(now, &image, version),
            Message::Boot(pages) => self.boots.handle_boot(now, pages),
            _ => debug_assert!(false, "the pool passes on only messages about prewarming"),
        }
    }

    fn handle_images(&mut self, now: Time, list: &ImageList) {
        self.boots.handle_images(now, list);
        if self.loads_content {
            self.content.handle_images(now, list);
        }
    }

    /// A guest has begun to read this image here.
    pub fn note_guest(&mut self, now: Time, guest: u64, image: ImageId) {
        self.boots.note_guest(now, guest, image);
    }

    /// A guest here has read an image.
    pub fn note_read(&mut self, now: Time, is_miss: bool, is_on_trace: bool) {
        if is_on_trace {
            self.boots.quiet.await_boot(now);
        }
        match is_miss {
            true => self.boots.quiet.put_off(now, AFTER_MISS),
            false => self.boots.quiet.slow_down(now, AFTER_HIT),
        }
    }

    /// A guest on another host needs this one to get an image's blocks.
    pub fn note_miss_elsewhere(&mut self, now: Time, is_miss_here: bool) {
        match is_miss_here {
            true => self.boots.quiet.put_off(now, AFTER_MISS),
            false => self.boots.quiet.slow_down(now, AFTER_MISS),
        }
    }

    /// The pool has had to get about so many blocks again that it had evicted.
    pub fn note_rereads(&mut self, now: Time, blocks: usize) {
        self.boots.note_rereads(now, blocks);
    }

    /// This host is loading its part of a boot for the operator, and that goes first.
    pub fn note_preloading(&mut self, now: Time) {
        self.boots.quiet.hold(now + AFTER_MISS);
    }

    /// A disk here needs the array.
    pub fn stand_aside(&mut self, now: Time) {
        self.boots.quiet.put_off(now, AFTER_DISKS_REQUEST);
        self.content.stand_aside(now);
    }

    /// This host may have become the home of other pages.
    pub fn handle_new_placement(&mut self, now: Time) {
        self.boots.handle_new_placement(now);
        self.content.handle_new_placement(now);
    }

    /// Call after each input.
    pub fn advance(&mut self, services: &mut Services, images: &mut Images) {
        self.boots.advance(services, images);
        if self.boots.is_done() {
            self.content.advance(services, images, self.boots.lent_blocks(services.io.now()));
        }
    }
}
