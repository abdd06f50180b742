//! One split virtqueue, whose whole state is in the guest's memory.
//!
//! Requests end in any order, so the two indexes alone would not tell the next daemon which are open. So when a request
//! ends, the oldest open one takes its place in the available ring. The entries between the two indexes are then exactly
//! the open requests, also after a crash, and on the host to which the guest has migrated meanwhile. No driver reads
//! those entries back, or writes to them.

use crate::memory::Memory;
use std::collections::VecDeque;
use std::error::Error;
use std::sync::atomic::Ordering::{Acquire, Release};
use virtio_queue::{DescriptorChain, Queue, QueueOwnedT, QueueT};
use vm_memory::{AtomicAccess, Bytes, GuestAddress, GuestMemoryBackend};

/// QEMU allows no more.
const MAX_SIZE: u16 = 1024;
/// Both rings begin with their flags and their index.
const INDEX_OFFSET: u64 = 2;
const ENTRIES_OFFSET: u64 = 4;

/// Why a ring can't go on until it is started again.
pub type Flaw = Box<dyn Error + Send + Sync>;

/// As the front end gives it, with its own addresses.
#[derive(Clone, Copy, Default)]
pub struct Layout {
    pub size: u32,
    pub descriptors: u64,
    pub available: u64,
    pub used: u64,
}

pub struct Ring {
    /// Among its device's.
    number: usize,
    queue: Queue,
    /// The heads of the requests that have been taken and have not ended, as the available ring has them.
    open: VecDeque<u16>,
    has_news: bool,
}

impl Ring {
    /// Goes on where the last device has stopped, however that has ended.
    pub fn resume(memory: &Memory, number: usize, layout: Layout, has_event_index: bool) -> Result<Ring, Flaw> {
        let mut queue = Queue::new(MAX_SIZE)?;
        queue.try_set_size(layout.size.try_into()?)?;
        let size = usize::from(queue.size());
        let find = |address, bytes| {
            let found = memory.guest_address(address).filter(|it| memory.check_range(*it, bytes));
            found.ok_or("a ring lies outside the guest's memory")
        };
        queue.try_set_desc_table_address(find(layout.descriptors, 16 * size)?)?;
        queue.try_set_avail_ring_address(find(layout.available, 6 + 2 * size)?)?;
        queue.try_set_used_ring_address(find(layout.used, 6 + 8 * size)?)?;
        queue.set_event_idx(has_event_index);
        queue.set_ready(true);
        queue.set_next_used(queue.used_idx(memory, Acquire)?.0);
        let mut ring = Ring { number, queue, open: VecDeque::new(), has_news: false };
        ring.complete_interrupted_end(memory)?;
        ring.queue.set_next_avail(ring.queue.next_used());
        Ok(ring)
    }

    /// If the oldest open request is there twice, only the last step of [`Ring::end`] is missing.
    fn complete_interrupted_end(&mut self, memory: &Memory) -> Result<(), Flaw> {
        let count = self.queue.avail_idx(memory, Acquire)?.0.wrapping_sub(self.queue.next_used());
        let head_at = |place| memory.load::<u16>(self.available_entry(place), Acquire);
        let heads = (0..count.min(self.queue.size())).map(head_at).collect::<Result<Vec<_>, _>>()?;
        if heads.split_first().is_some_and(|(oldest, later)| later.contains(oldest)) {
            self.advance_used_index(memory)?;
        }
        Ok(())
    }

    pub fn take<'a>(&mut self, memory: &'a Memory) -> Result<Option<DescriptorChain<&'a Memory>>, Flaw> {
        let Some(chain) = self.queue.iter(memory)?.next() else { return Ok(None) };
        if chain.head_index() >= self.queue.size() || self.open.contains(&chain.head_index()) {
            return Err("a request is outside its ring, or is there twice".into());
        }
        self.open.push_back(chain.head_index());
        Ok(Some(chain))
    }

    /// The process may die between any two of these stores, or between one and its mark. A migration may then miss the
    /// change to the available ring, which leaves the request open. QEMU itself marks the used ring when it stops it.
    pub fn end(&mut self, memory: &Memory, head: u16, written_bytes: u32) -> Result<(), Flaw> {
        let place = self.open.iter().position(|it| *it == head).expect("only an open request ends");
        let oldest = self.open[0];
        self.open.swap_remove_front(place);
        let entry = self.queue.used_ring() + ENTRIES_OFFSET + 8 * self.slot(0);
        store(memory, GuestAddress(entry), u32::from(head).to_le())?;
        store(memory, GuestAddress(entry + 4), written_bytes.to_le())?;
        if place > 0 {
            store(memory, self.available_entry(place as u16), oldest.to_le())?;
        }
        self.advance_used_index(memory)
    }

    fn advance_used_index(&mut self, memory: &Memory) -> Result<(), Flaw> {
        let entry = GuestAddress(self.queue.used_ring() + ENTRIES_OFFSET + 8 * self.slot(0));
        let [head, written_bytes] = memory.read_obj::<[u32; 2]>(entry)?.map(u32::from_le);
        let head = u16::try_from(head).ok().filter(|it| *it < self.queue.size());
        let head = head.ok_or("a request that has ended is outside its ring")?;
        memory.tell_standby(|it| it.set_used_index(self.number, self.used_index().wrapping_add(1)))?;
        self.has_news = true;
        self.queue.add_used(memory, head, written_bytes)?;
        memory.mark(GuestAddress(self.queue.used_ring() + INDEX_OFFSET), 1);
        Ok(())
    }

    /// Whether the guest wants an interrupt for the requests that have ended since the last call.
    pub fn needs_interrupt(&mut self, memory: &Memory) -> Result<bool, Flaw> {
        Ok(std::mem::take(&mut self.has_news) && self.queue.needs_notification(memory)?)
    }

    /// Asks for a kick with the next request. Says whether one is there already.
    pub fn await_kick(&mut self, memory: &Memory) -> Result<bool, Flaw> {
        let has_more = self.queue.enable_notification(memory)?;
        memory.mark(GuestAddress(self.queue.used_ring()), 6 + 8 * u64::from(self.queue.size()));
        Ok(has_more)
    }

    /// How many requests have yet to be taken.
    pub fn waiting(&mut self, memory: &Memory) -> Result<u16, Flaw> {
        Ok(self.queue.avail_idx(memory, Acquire)?.0.wrapping_sub(self.queue.next_avail()))
    }

    /// How many requests have ever ended, as the guest counts them.
    pub fn used_index(&self) -> u16 {
        self.queue.next_used()
    }

    /// In either ring, for the open request that has so many before it.
    fn slot(&self, place: u16) -> u64 {
        (self.queue.next_used().wrapping_add(place) % self.queue.size()).into()
    }

    fn available_entry(&self, place: u16) -> GuestAddress {
        GuestAddress(self.queue.avail_ring() + ENTRIES_OFFSET + 2 * self.slot(place))
    }
}

fn store(memory: &Memory, address: GuestAddress, value: impl AtomicAccess) -> Result<(), Flaw> {
    memory.store(value, address, Release)?;
    memory.mark(address, 1);
    Ok(())
}
