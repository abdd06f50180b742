//! Chooses which clean block goes next: S3-FIFO, over the store's slot numbers.
//!
//! A new block is on probation. Only one that is used again joins the main queue, so a scan evicts nothing but itself.
//! One queue is added to S3-FIFO's two: blocks that end their probation unproven while there is room stay on as guests.
//! A guest makes way for a proven block at once, but for another unproven one only when it has had its time.
//! A prefetched block that ends its probation without any use stays only as a spare, which makes way for everything.
//! A block that a guest is about to read is *awaited*: its probation begins only with that read, however long the guest stalls.
//! A block that has been given up stands apart from all of this: it counts as room, and stays only until that is needed.
//! So does a *resident*, which the pool has chosen to keep whatever its uses.

pub(crate) type Slot = u32;

const NONE: Slot = Slot::MAX;
const MAX_USES: u8 = 4;
/// A block's first use is the read that it came for, and says nothing about the future.
const USES_TO_STAY: u8 = 2;
const GUEST_MINUTES: u16 = 60;
const TURN_BLOCKS: usize = 64;
/// Awaited blocks may take one in this many of the blocks, or all of probation's room, for a minute or two.
const AWAITED_SHARE: usize = 2;
/// Whatever they take, probation keeps one part in this many of its room.
const LEAST_PROBATION_SHARE: usize = 4;
/// Every boot brings them back, so of those that were awaited, only one in this many skips probation then.
const AWAITED_READMIT_SHARE: usize = 16;

#[derive(Clone, Copy)]
pub(crate) struct Policy {
    /// Probation has one in this many of the blocks.
    pub probation_share: usize,
    /// One in this many of the blocks that come back after failing probation skips it.
    readmit_share: usize,
}

impl Policy {
    pub const PRIMARY: Policy = Policy { probation_share: 10, readmit_share: 1 };
    /// A guessed copy waits on probation for its first use. And the copies of every image come back at every boot:
    /// readmitted slowly, those of the popular images prevail, where otherwise all would push each other out.
    pub const CACHED: Policy = Policy { probation_share: 6, readmit_share: 4 };
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Rank {
    #[default]
    Probation,
    Spare,
    Guest,
    Main,
    Awaited,
    GivenUp,
    /// It is in none of an `Eviction`'s queues.
    Resident,
}

/// What depends on a resident. The first kind is the first to go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Residence {
    /// Another host keeps it for the pool, or nobody boots from it.
    #[default]
    Spare,
    /// Without it, a boot would have to read the array.
    Essential,
}

/// What eviction knows of one slot.
#[derive(Clone, Copy, Default)]
pub(crate) struct Standing {
    older: Slot,
    newer: Slot,
    uses: u8,
    /// It came before any read had asked for it, and has had no use since.
    is_prefetched: bool,
    rank: Rank,
    /// Only of a resident.
    pub residence: Residence,
    /// The minute at which it got its rank. For a resident, the review that last named it.
    since: u16,
}

impl Standing {
    pub fn awaited(minute: u16) -> Standing {
        Standing { rank: Rank::Awaited, is_prefetched: true, since: minute, ..Standing::default() }
    }

    pub fn is_awaited(&self) -> bool {
        self.rank == Rank::Awaited
    }

    /// It must not be queued.
    pub fn stop_awaiting(&mut self) {
        self.rank = Rank::Probation;
    }

    pub fn is_popular(&self) -> bool {
        self.uses >= if self.rank == Rank::Main { 1 } else { USES_TO_STAY }
    }

    pub fn is_given_up(&self) -> bool {
        self.rank == Rank::GivenUp
    }

    pub fn is_resident(&self) -> bool {
        self.rank == Rank::Resident
    }

    /// It goes on as a new block that has had the same uses.
    pub fn retire(&mut self) {
        (self.rank, self.is_prefetched) = (Rank::Probation, self.uses == 0);
    }

    pub fn count_use(&mut self) {
        self.uses = (self.uses + 1).min(MAX_USES);
        self.is_prefetched = false;
    }
}

struct Queue {
    oldest: Slot,
    newest: Slot,
    len: usize,
}

impl Queue {
    const EMPTY: Queue = Queue { oldest: NONE, newest: NONE, len: 0 };

    fn push(&mut self, slots: &mut [Standing], slot: Slot) {
        (slots[slot as usize].older, slots[slot as usize].newer) = (self.newest, NONE);
        match self.newest {
            NONE => self.oldest = slot,
            newest => slots[newest as usize].newer = slot,
        }
        self.newest = slot;
        self.len += 1;
    }

    fn append(&mut self, slots: &mut [Standing], later: &Queue) {
        if later.len == 0 {
            return;
        }
        slots[later.oldest as usize].older = self.newest;
        match self.newest {
            NONE => self.oldest = later.oldest,
            newest => slots[newest as usize].newer = later.oldest,
        }
        (self.newest, self.len) = (later.newest, self.len + later.len);
    }

    fn remove(&mut self, slots: &mut [Standing], slot: Slot) {
        let Standing { older, newer, .. } = slots[slot as usize];
        match older {
            NONE => self.oldest = newer,
            older => slots[older as usize].newer = newer,
        }
        match newer {
            NONE => self.newest = older,
            newer => slots[newer as usize].older = older,
        }
        self.len -= 1;
    }
}

/// The residents of one kind, in the order in which the latest *review* has named them. The last to be named is the first to go.
pub(crate) struct Residents {
    reviewed: Queue,
    /// Those that only earlier reviews have named. They go before the others.
    former: Queue,
    /// Never 0.
    review: u16,
}

impl Residents {
    pub const NONE: Residents = Residents { reviewed: Queue::EMPTY, former: Queue::EMPTY, review: 1 };

    pub fn reviewed(&self) -> usize {
        self.reviewed.len
    }

    pub fn is_reviewed(&self, standing: &Standing) -> bool {
        standing.is_resident() && standing.since == self.review
    }

    /// The slot must not be queued.
    pub fn name(&self, standing: &mut Standing) {
        (standing.rank, standing.since) = (Rank::Resident, self.review);
    }

    pub fn begin_review(&mut self, slots: &mut [Standing]) {
        let later = std::mem::replace(&mut self.former, std::mem::replace(&mut self.reviewed, Queue::EMPTY));
        self.former.append(slots, &later);
        if self.review == u16::MAX {
            slots.iter_mut().filter(|standing| standing.is_resident()).for_each(|standing| standing.since = 0);
        }
        self.review = self.review.checked_add(1).unwrap_or(1);
    }

    pub fn push(&mut self, slots: &mut [Standing], slot: Slot) {
        self.queue_of(slots[slot as usize]).push(slots, slot);
    }

    pub fn remove(&mut self, slots: &mut [Standing], slot: Slot) {
        self.queue_of(slots[slot as usize]).remove(slots, slot);
    }

    pub fn last_former(&self) -> Option<Slot> {
        Some(self.former.newest).filter(|slot| *slot != NONE)
    }

    /// The slot to evict, which is still queued.
    pub fn choose(&self) -> Option<Slot> {
        self.last_former().or(Some(self.reviewed.newest).filter(|slot| *slot != NONE))
    }

    fn queue_of(&mut self, standing: Standing) -> &mut Queue {
        if self.is_reviewed(&standing) { &mut self.reviewed } else { &mut self.former }
    }
}

pub(crate) struct Eviction {
    /// By rank.
    queues: [Queue; 6],
    policy: Policy,
    /// The residents that count as this queue's proven blocks, although they are queued elsewhere.
    residents: usize,
    welcomed: usize,
    /// Part of the key of blocks that lately failed probation. A newer one overwrites an older.
    ghosts: Vec<u32>,
}

impl Eviction {
    pub fn new(capacity_blocks: usize, policy: Policy) -> Eviction {
        Eviction {
            queues: [Queue::EMPTY; 6],
            policy,
            residents: 0,
            welcomed: 0,
            ghosts: vec![0; capacity_blocks.max(1)],
        }
    }

    /// Without the blocks that have been given up.
    pub fn len(&self) -> usize {
        self.queues[..Rank::GivenUp as usize].iter().map(|queue| queue.len).sum()
    }

    pub fn count_residents(&mut self, residents: usize) {
        self.residents = residents;
    }

    /// Probation's part of so many blocks, times its policy's share. An eighth is always left for proven blocks.
    fn probation_basis(&self, blocks: usize) -> usize {
        (blocks + self.residents).min(blocks * self.policy.probation_share * 7 / 8)
    }

    pub fn probation_blocks(&self, blocks: usize) -> usize {
        self.probation_basis(blocks) / self.policy.probation_share
    }

    /// How many of so many blocks may be awaited.
    pub fn awaited_room(&self, blocks: usize) -> usize {
        self.probation_blocks(blocks).max(blocks / AWAITED_SHARE)
    }

    pub fn given_up(&self) -> usize {
        self.queues[Rank::GivenUp as usize].len
    }

    pub fn oldest_given_up(&self) -> Option<Slot> {
        Some(self.queues[Rank::GivenUp as usize].oldest).filter(|slot| *slot != NONE)
    }

    pub fn give_up(&mut self, slots: &mut [Standing], slot: Slot, minute: u16) {
        self.move_to(slots, slot, Rank::GivenUp, minute);
    }

    /// The standing of a block that has just come into the store.
    pub fn welcome(&mut self, key: u64, is_prefetched: bool) -> Standing {
        Standing { rank: self.first_rank(key, self.policy.readmit_share), is_prefetched, ..Standing::default() }
    }

    /// An awaited block has been read. It must not be queued.
    pub fn end_wait(&mut self, standing: &mut Standing, key: u64) {
        standing.rank = self.first_rank(key, AWAITED_READMIT_SHARE);
    }

    fn first_rank(&mut self, key: u64, readmit_share: usize) -> Rank {
        // In runs, so that blocks which come together stay together.
        self.welcomed += 1;
        let has_turn = (self.welcomed / TURN_BLOCKS).is_multiple_of(readmit_share);
        let (ghost, tag) = self.ghost(key);
        if *ghost == tag && has_turn { Rank::Main } else { Rank::Probation }
    }

    pub fn push(&mut self, slots: &mut [Standing], slot: Slot) {
        self.queues[slots[slot as usize].rank as usize].push(slots, slot);
    }

    pub fn remove(&mut self, slots: &mut [Standing], slot: Slot) {
        self.queues[slots[slot as usize].rank as usize].remove(slots, slot);
    }

    /// Ends probations without evicting, while fewer than `limit` blocks are queued. Two a call keep up with inserts.
    pub fn use_room(&mut self, slots: &mut [Standing], minute: u16, limit: usize) {
        for _ in 0..2 {
            let Queue { oldest, len, .. } = self.queues[Rank::Probation as usize];
            let has_room = self.len() - self.queues[Rank::Spare as usize].len < limit;
            if len * self.policy.probation_share > self.probation_basis(limit) && has_room {
                let rank = if slots[oldest as usize].is_prefetched { Rank::Spare } else { Rank::Guest };
                self.move_to(slots, oldest, rank, minute);
            }
        }
    }

    /// The slot to evict, which is still queued. There must be one.
    pub fn choose(&mut self, slots: &mut [Standing], minute: u16, key_of: impl Fn(Slot) -> u64) -> Slot {
        loop {
            let [probation, spares, guests, main, awaited, _] = &self.queues;
            match slots.get(spares.oldest as usize) {
                Some(spare) if spare.is_prefetched => return spares.oldest,
                Some(_) => {
                    self.move_to(slots, spares.oldest, Rank::Guest, minute);
                    continue;
                }
                None => {}
            }
            let is_overdue = |standing: &Standing| minute.wrapping_sub(standing.since) > 1;
            if awaited.len > self.awaited_room(self.len()) || slots.get(awaited.oldest as usize).is_some_and(is_overdue)
            {
                return awaited.oldest;
            }
            let unproven = (probation.len + awaited.len).min(probation.len * LEAST_PROBATION_SHARE);
            let is_due = guests.len + main.len == 0
                || probation.len > 0 && unproven * self.policy.probation_share >= self.probation_basis(self.len());
            let slot = if is_due {
                probation.oldest
            } else if guests.len > 0 {
                guests.oldest
            } else {
                main.oldest
            };
            let uses = slots[slot as usize].uses;
            let has_had_its_time = |guest: &Standing| minute.wrapping_sub(guest.since) > GUEST_MINUTES;
            if slots[slot as usize].is_popular() {
                slots[slot as usize].uses -= 1;
                self.move_to(slots, slot, Rank::Main, minute);
            } else if is_due
                && !slots[slot as usize].is_prefetched
                && slots.get(guests.oldest as usize).is_some_and(has_had_its_time)
            {
                self.move_to(slots, slot, Rank::Guest, minute);
            } else {
                if uses > 0 {
                    let (ghost, tag) = self.ghost(key_of(slot));
                    *ghost = tag;
                }
                return slot;
            }
        }
    }

    fn move_to(&mut self, slots: &mut [Standing], slot: Slot, rank: Rank, minute: u16) {
        self.remove(slots, slot);
        (slots[slot as usize].rank, slots[slot as usize].since) = (rank, minute);
        self.push(slots, slot);
    }

    fn ghost(&mut self, key: u64) -> (&mut u32, u32) {
        let index = (key >> 32) as usize % self.ghosts.len();
        (&mut self.ghosts[index], key as u32 | 1)
    }
}
