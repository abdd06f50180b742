//! Gives evicted primaries to hosts that have room, so that one busy host can use the memory of all.

use crate::io::Io;
use crate::members::Members;
use crate::message::Message;
use blockpool_block::{Block, Incarnation};
use std::collections::{BTreeMap, VecDeque};

const BATCH_BLOCKS: usize = 64;
const REMEMBERED_BATCHES: usize = 256;

#[derive(Default)]
pub struct Spill {
    /// Evicted, and waiting to be sent together.
    batch: Vec<Block>,
    /// The latest batches that came here. If a repeated one were taken twice, full hosts would multiply its blocks.
    accepted: VecDeque<(Incarnation, u64)>,
    /// The hosts that last said they had room, and for how many blocks.
    room: BTreeMap<Incarnation, u32>,
}

impl Spill {
    pub fn is_idle(&self) -> bool {
        self.batch.is_empty()
    }

    pub fn note_room(&mut self, members: &Members, host: Incarnation, room: u32) {
        let is_candidate = || host != members.me() && members.directory().hosts().contains(&host);
        if room > 0 && is_candidate() {
            self.room.insert(host, room);
        } else {
            self.room.remove(&host);
        }
    }

    pub fn forget_former_members(&mut self, members: &Members) {
        self.room.retain(|host, _| members.directory().hosts().contains(host));
    }

    /// The block is dropped if no host has room.
    pub fn add(&mut self, io: &mut Io, members: &Members, block: Block) {
        if !self.room.is_empty() {
            self.batch.push(block);
        }
        if self.batch.len() >= BATCH_BLOCKS {
            self.flush(io, members);
        }
    }

    /// Sends the batch to the roomier of two hosts drawn at random, so that full hosts don't all pick the same one.
    pub fn flush(&mut self, io: &mut Io, members: &Members) {
        if self.batch.is_empty() {
            return;
        }
        let blocks = std::mem::take(&mut self.batch);
        let drawn = [(); 2].map(|()| self.room.iter().nth(io.random_below(self.room.len())));
        let Some((&host, &room)) = drawn.into_iter().flatten().max_by_key(|(_, room)| **room) else { return };
        if !members.answers(host) {
            return self.note_room(members, host, 0);
        }
        self.note_room(members, host, room.saturating_sub(blocks.len() as u32));
        io.stats.blocks_passed += blocks.len() as u64;
        let id = io.next_id();
        io.send(host, Message::Spill { id, blocks });
    }

    /// Whether a batch from another host is new here.
    pub fn accept(&mut self, giver: Incarnation, id: u64) -> bool {
        let is_new = !self.accepted.contains(&(giver, id));
        if is_new {
            self.accepted.truncate(REMEMBERED_BATCHES);
            self.accepted.push_front((giver, id));
        }
        is_new
    }
}
