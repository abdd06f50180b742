//! Inside the content store: its slots, their index, and the division of memory.

use crate::eviction::{Eviction, Policy, Residence, Residents, Slot, Standing};
use crate::{BLOCK_BYTES, Block, Fingerprint, Random, mix};
use hashbrown::HashTable;

/// Local copies may fill all memory that nothing else wants, and are sure of this part of what is left for clean blocks.
const COPY_SHARE: usize = 8;
/// Residents may take this many sixteenths of what is left for clean blocks. They are evicted only when dirty data has
/// left them with one more, so the two don't trade places at each write.
const RESIDENT_SIXTEENTHS: usize = 12;
/// Tables are made at full size, so that growing never stalls a host. Past 64 GiB they do grow.
const MAX_RESERVED_SLOTS: usize = 16 << 20;

struct Entry {
    /// `Block::ZERO` in a free slot.
    block: Block,
    key: u64,
    pins: u32,
    last_user: u16,
    /// A bit for each disk that has read it, chosen so that disks which were created in a row get different ones.
    readers: u32,
    /// `None` if the block is here only because it is pinned.
    role: Option<Role>,
    /// Other threads may hold the block, until they are told that it has gone.
    is_lent: bool,
}

impl Entry {
    /// The copies that there would be besides this one, if no disks shared it.
    fn spared_copies(&self) -> usize {
        self.pins.max(self.readers.count_ones()).saturating_sub(1) as usize
    }
}

pub(crate) struct Table {
    pub capacity_bytes: usize,
    pub log_overhead_bytes: usize,
    pub pool_overhead_bytes: usize,
    pub withheld_bytes: usize,
    pub pinned: usize,
    pub resident_uses: u64,
    minute: u16,
    /// The least that was left for clean blocks, in this minute and the last.
    least_limits: [usize; 2],
    pub evicted: Vec<Block>,
    /// The keys of primaries that were evicted after they had been given up.
    pub discarded: Vec<u64>,
    /// The slots that have lost a block which was lent.
    pub recalled: Vec<Slot>,
    spared_copies: usize,
    index: HashTable<Slot>,
    entries: Vec<Entry>,
    standings: Vec<Standing>,
    free: Vec<Slot>,
    /// By role. A block is queued while it has a role and no pin.
    queues: [Eviction; 2],
    /// These are queued here instead, by their residence. They keep their roles, and are counted by them.
    residents: [Residents; 2],
    resident_counts: [usize; 2],
}

fn reader_bit(reader: u64) -> u32 {
    1 << (reader as u32 % 31)
}

impl Table {
    pub fn new(capacity_bytes: usize) -> Table {
        let slots = (capacity_bytes / STORED_BLOCK_BYTES).min(MAX_RESERVED_SLOTS) + 1;
        Table {
            capacity_bytes,
            log_overhead_bytes: 0,
            pool_overhead_bytes: 0,
            withheld_bytes: 0,
            pinned: 0,
            minute: 0,
            resident_uses: 0,
            least_limits: [usize::MAX; 2],
            evicted: Vec::new(),
            discarded: Vec::new(),
            recalled: Vec::new(),
            spared_copies: 0,
            index: HashTable::with_capacity(slots),
            entries: Vec::with_capacity(slots),
            standings: Vec::with_capacity(slots),
            free: Vec::new(),
            queues: [Eviction::new(slots, Policy::PRIMARY), Eviction::new(slots, Policy::CACHED)],
            residents: [Residents::NONE; 2],
            resident_counts: [0; 2],
        }
    }

    pub fn block(&self, slot: Slot) -> &Block {
        &self.entries[slot as usize].block
    }

    pub fn find(&self, fingerprint: &Fingerprint) -> Option<Slot> {
        self.index.find(fingerprint.key(), |slot| self.block(*slot).fingerprint() == *fingerprint).copied()
    }

    pub fn find_key(&self, key: u64) -> Option<Slot> {
        self.index.find(key, |slot| self.entries[*slot as usize].key == key).copied()
    }

    /// The caller gives a new slot a pin or a role.
    pub fn find_or_add(&mut self, block: &Block) -> Slot {
        if let Some(slot) = self.find(&block.fingerprint()) {
            return slot;
        }
        let key = block.fingerprint().key();
        let entry = Entry { block: block.clone(), key, pins: 0, last_user: 0, readers: 0, role: None, is_lent: false };
        let slot = if let Some(slot) = self.free.pop() {
            self.entries[slot as usize] = entry;
            slot
        } else {
            self.entries.push(entry);
            self.standings.push(Standing::default());
            (self.entries.len() - 1) as Slot
        };
        self.index.insert_unique(key, slot, |slot| self.entries[*slot as usize].key);
        slot
    }

    pub fn count_use(&mut self, slot: Slot, user: u64) {
        self.revive(slot, false);
        let user = mix(user) as u16 | 1;
        if std::mem::replace(&mut self.entries[slot as usize].last_user, user) != user {
            let standing = &mut self.standings[slot as usize];
            standing.count_use();
            self.resident_uses += u64::from(standing.is_resident() && standing.residence == Residence::Spare);
        }
    }

    pub fn insert(&mut self, block: &Block, role: Role, is_prefetched: bool) -> bool {
        let slot = self.find_or_add(block);
        self.revive(slot, is_prefetched);
        let Entry { role: before, key, .. } = self.entries[slot as usize];
        match before {
            None => self.standings[slot as usize] = self.queues[role as usize].welcome(key, is_prefetched),
            Some(Role::Cached) if role == Role::Primary => {}
            Some(_) => return false,
        }
        self.set_role(slot, role);
        self.make_way();
        role == Role::Primary
    }

    pub fn insert_awaited(&mut self, block: &Block) {
        let slot = self.find_or_add(block);
        self.revive(slot, true);
        if self.entries[slot as usize].role.is_none() {
            self.standings[slot as usize] = Standing::awaited(self.minute);
            self.set_role(slot, Role::Cached);
            self.make_way();
        }
    }

    pub fn stop_awaiting(&mut self, slot: Slot) {
        if self.standings[slot as usize].is_awaited() {
            self.dequeue(slot);
            self.standings[slot as usize].stop_awaiting();
            self.enqueue(slot);
        }
    }

    pub fn lend(&mut self, slot: Slot) -> Block {
        self.entries[slot as usize].is_lent = true;
        self.block(slot).clone()
    }

    pub fn count_reader(&mut self, slot: Slot, reader: u64) {
        self.change_sharing(slot, |entry| entry.readers |= reader_bit(reader));
        if let Entry { role: Some(role), key, .. } = self.entries[slot as usize]
            && self.standings[slot as usize].is_awaited()
        {
            self.dequeue(slot);
            self.queues[role as usize].end_wait(&mut self.standings[slot as usize], key);
            self.enqueue(slot);
        }
    }

    pub fn has_other_reader(&self, slot: Slot, reader: u64) -> bool {
        self.entries[slot as usize].readers & !reader_bit(reader) != 0
    }

    pub fn dedup_ratio(&self) -> f64 {
        1.0 + self.spared_copies as f64 / (self.index.len() - self.given_up()).max(1) as f64
    }

    fn change_sharing(&mut self, slot: Slot, change: impl FnOnce(&mut Entry)) {
        let entry = &mut self.entries[slot as usize];
        self.spared_copies -= entry.spared_copies();
        change(entry);
        self.spared_copies += entry.spared_copies();
    }

    pub fn demote(&mut self, key: u64) {
        if let Some(slot) = self.find_key(key).filter(|slot| self.entries[*slot as usize].role == Some(Role::Primary)) {
            self.set_role(slot, Role::Cached);
        }
    }

    pub fn give_up(&mut self, key: u64) -> Option<Role> {
        let slot = self.find_key(key)?;
        let Entry { role: Some(role), pins: 0, readers: 0, .. } = self.entries[slot as usize] else { return None };
        if self.standings[slot as usize].is_popular() || self.standings[slot as usize].is_resident() {
            return None;
        }
        self.queues[role as usize].give_up(&mut self.standings, slot, self.minute);
        Some(role)
    }

    pub fn make_resident(&mut self, slot: Slot, residence: Residence) {
        let (role, standing) = (self.entries[slot as usize].role, self.standings[slot as usize]);
        if role.is_none() {
            self.standings[slot as usize] = Standing::default();
        } else if self.residents[standing.residence as usize].is_reviewed(&standing) && standing.residence >= residence
        {
            return;
        }
        self.dequeue(slot);
        self.entries[slot as usize].role = role.or(Some(Role::Cached));
        self.standings[slot as usize].residence = residence;
        self.residents[residence as usize].name(&mut self.standings[slot as usize]);
        self.enqueue(slot);
    }

    pub fn review_residents(&mut self) {
        self.residents.iter_mut().for_each(|residents| residents.begin_review(&mut self.standings));
    }

    /// Returns whether there was one.
    pub fn retire_resident(&mut self) -> bool {
        self.residents.iter().find_map(Residents::last_former).map(|slot| self.retire(slot)).is_some()
    }

    /// Returns whether there was one.
    pub fn retire_spare_resident(&mut self) -> bool {
        self.residents[Residence::Spare as usize].choose().map(|slot| self.retire(slot)).is_some()
    }

    fn retire(&mut self, slot: Slot) {
        self.dequeue(slot);
        self.standings[slot as usize].retire();
        self.enqueue(slot);
    }

    pub fn resident_blocks(&self) -> usize {
        self.resident_counts.iter().sum()
    }

    pub fn reviewed_residents(&self) -> usize {
        self.residents.iter().map(Residents::reviewed).sum()
    }

    pub fn resident_limit_blocks(&self) -> usize {
        self.clean_limit() * RESIDENT_SIXTEENTHS / 16
    }

    /// A block that was given up, and is wanted after all, starts again as a new one.
    fn revive(&mut self, slot: Slot, is_prefetched: bool) {
        let Entry { role: Some(role), key, .. } = self.entries[slot as usize] else { return };
        if self.standings[slot as usize].is_given_up() {
            self.dequeue(slot);
            self.entries[slot as usize].last_user = 0;
            self.standings[slot as usize] = self.queues[role as usize].welcome(key, is_prefetched);
            self.enqueue(slot);
        }
    }

    /// Only loads, which the processor overlaps. Cloning a block would make it wait for each in turn.
    pub fn warm<'a>(&self, fingerprints: impl Iterator<Item = &'a Fingerprint>) {
        for slot in fingerprints.filter_map(|fingerprint| self.find(fingerprint)) {
            std::hint::black_box(self.standings[slot as usize]);
        }
    }

    pub fn is_pinned(&self, fingerprint: &Fingerprint) -> bool {
        self.find(fingerprint).is_some_and(|slot| self.entries[slot as usize].pins > 0)
    }

    pub fn pin(&mut self, slot: Slot) {
        self.dequeue(slot);
        self.change_sharing(slot, |entry| entry.pins += 1);
        if self.entries[slot as usize].pins == 1 {
            self.pinned += 1;
            self.make_way();
        }
    }

    pub fn unpin(&mut self, slot: Slot) {
        self.change_sharing(slot, |entry| entry.pins -= 1);
        let entry = &self.entries[slot as usize];
        if entry.pins > 0 {
            return;
        }
        self.pinned -= 1;
        if entry.role.is_some() {
            self.enqueue(slot);
            self.make_way();
        } else {
            self.release(slot);
        }
    }

    pub fn primary_keys(&self, start: usize, count: usize) -> Option<Vec<u64>> {
        let entries = self.entries.get(start..).filter(|rest| !rest.is_empty())?.iter().take(count);
        Some(entries.filter(|entry| entry.role == Some(Role::Primary)).map(|entry| entry.key).collect())
    }

    /// Without the residents, and the blocks that have been given up.
    fn clean(&self, role: Role) -> usize {
        self.queues[role as usize].len()
    }

    pub fn clean_or_given_up(&self, role: Role) -> usize {
        self.clean(role) + self.queues[role as usize].given_up() + self.resident_counts[role as usize]
    }

    fn all_clean(&self) -> usize {
        self.clean(Role::Primary) + self.clean(Role::Cached) + self.resident_blocks()
    }

    fn given_up(&self) -> usize {
        self.queues.iter().map(Eviction::given_up).sum()
    }

    pub fn estimate_popular(&self, samples: usize, random: &mut Random) -> usize {
        let slots = self.entries.len();
        let is_popular =
            |slot: usize| self.entries[slot].role == Some(Role::Primary) && self.standings[slot].is_popular();
        (0..samples).filter(|_| slots > 0 && is_popular(random.below(slots as u64) as usize)).count() * slots / samples
    }

    pub fn used_bytes(&self) -> usize {
        self.index.len() * STORED_BLOCK_BYTES + self.log_overhead_bytes + self.pool_overhead_bytes
    }

    pub fn room_blocks(&self) -> usize {
        self.room_within(self.clean_limit())
    }

    pub fn lasting_room_blocks(&self) -> usize {
        self.room_within(self.least_limits.into_iter().fold(self.clean_limit(), usize::min))
    }

    fn room_within(&self, limit: usize) -> usize {
        (limit - limit / COPY_SHARE).saturating_sub(self.clean(Role::Primary) + self.resident_blocks())
    }

    pub fn set_minute(&mut self, minute: u16) {
        match minute.wrapping_sub(std::mem::replace(&mut self.minute, minute)) {
            0 => {}
            1 => self.least_limits = [self.clean_limit(), self.least_limits[0]],
            _ => self.least_limits = [self.clean_limit(); 2],
        }
    }

    pub fn copy_probation_blocks(&self) -> usize {
        self.queues[Role::Cached as usize].probation_blocks(self.copy_limit())
    }

    pub fn awaited_room_blocks(&self) -> usize {
        self.queues[Role::Cached as usize].awaited_room(self.copy_limit())
    }

    /// Evicts until everything fits, or only pinned blocks are left.
    pub fn make_way(&mut self) {
        let (limit, residents) = (self.clean_limit(), self.resident_blocks());
        self.least_limits[0] = self.least_limits[0].min(limit);
        // What is fetched ahead needs as much room beside residents as beside the copies whose place they have taken.
        self.queues[Role::Cached as usize].count_residents(residents);
        for role in [Role::Cached, Role::Primary] {
            while self.all_clean() + self.given_up() > limit
                && let Some(slot) = self.queues[role as usize].oldest_given_up()
            {
                if role == Role::Primary {
                    self.discarded.push(self.entries[slot as usize].key);
                }
                self.dequeue(slot);
                self.release(slot);
            }
        }
        while self.all_clean() > limit {
            let role = if self.clean(Role::Cached) > limit / COPY_SHARE { Role::Cached } else { Role::Primary };
            let slot = if role == Role::Primary && self.resident_blocks() > limit * (RESIDENT_SIXTEENTHS + 1) / 16 {
                self.residents.iter().find_map(Residents::choose).expect("there are residents")
            } else {
                let key_of = |slot| self.entries[slot as usize].key;
                self.queues[role as usize].choose(&mut self.standings, self.minute, key_of)
            };
            let is_primary = self.entries[slot as usize].role == Some(Role::Primary);
            self.dequeue(slot);
            let block = self.release(slot);
            if is_primary {
                self.evicted.push(block);
            }
        }
        let primary_limit = (limit - limit / COPY_SHARE).saturating_sub(self.resident_blocks());
        for (role, limit) in [(Role::Primary, primary_limit), (Role::Cached, self.copy_limit())] {
            self.queues[role as usize].use_room(&mut self.standings, self.minute, limit);
        }
    }

    fn copy_limit(&self) -> usize {
        self.clean_limit() / COPY_SHARE + self.room_blocks()
    }

    fn clean_limit(&self) -> usize {
        let taken_bytes = self.log_overhead_bytes + self.pool_overhead_bytes + self.withheld_bytes;
        let for_blocks = self.capacity_bytes.saturating_sub(taken_bytes);
        (for_blocks / STORED_BLOCK_BYTES).saturating_sub(self.pinned)
    }

    fn set_role(&mut self, slot: Slot, role: Role) {
        self.dequeue(slot);
        self.entries[slot as usize].role = Some(role);
        self.enqueue(slot);
    }

    fn enqueue(&mut self, slot: Slot) {
        if let Entry { role: Some(role), pins: 0, .. } = self.entries[slot as usize] {
            if self.standings[slot as usize].is_resident() {
                self.resident_counts[role as usize] += 1;
                self.residents[self.standings[slot as usize].residence as usize].push(&mut self.standings, slot);
            } else {
                self.queues[role as usize].push(&mut self.standings, slot);
            }
        }
    }

    fn dequeue(&mut self, slot: Slot) {
        if let Entry { role: Some(role), pins: 0, .. } = self.entries[slot as usize] {
            if self.standings[slot as usize].is_resident() {
                self.resident_counts[role as usize] -= 1;
                self.residents[self.standings[slot as usize].residence as usize].remove(&mut self.standings, slot);
            } else {
                self.queues[role as usize].remove(&mut self.standings, slot);
            }
        }
    }

    fn release(&mut self, slot: Slot) -> Block {
        let entry = &mut self.entries[slot as usize];
        self.index.find_entry(entry.key, |other| *other == slot).expect("a used slot is indexed").remove();
        self.free.push(slot);
        self.recalled.extend(entry.is_lent.then_some(slot));
        self.spared_copies -= entry.spared_copies();
        entry.role = None;
        std::mem::replace(&mut entry.block, Block::ZERO)
    }
}

/// Why a clean block is in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The pool's one copy that the directory lists, as far as this host knows.
    Primary,
    /// A disposable copy of a block whose primary is elsewhere.
    Cached,
}

/// What one stored block takes: its bytes, its fingerprint, the allocator's header, and its place in every table.
pub const STORED_BLOCK_BYTES: usize = BLOCK_BYTES + 128;
