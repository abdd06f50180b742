//! A guest's memory, and the log that tells a migration which of its pages have been written.

use crate::invalid;
use crate::mapping::{Mapping, Mappings};
use crate::marks::LOG_PAGE_BYTES;
use crate::standby::Notes;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::SeqCst};
use vhost::vhost_user::message::{VhostUserLog, VhostUserMemoryRegion};
use vm_memory::{GuestAddress, GuestMemoryBackend, GuestMemoryRegion, GuestRegionMmap, MmapRegion};

pub const MAX_REGIONS: usize = 64;

/// A file that the front end has mapped privately. Neither process sees what the other stores there.
pub struct PrivateMapping {
    pub addresses: Range<u64>,
    pub inode: u64,
}

/// It may wait for the front end, so it gets a thread of its own.
pub type FindPrivateMappings = Arc<dyn Fn() -> Vec<PrivateMapping> + Send + Sync>;

/// QEMU passes every region that has a descriptor, and doesn't say whether it shares it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sharing {
    Unknown,
    BeingChecked,
    Shared,
    Private,
}

/// The front end's mapping that a region is part of.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Source {
    device: u64,
    inode: u64,
    user_address: u64,
}

struct Region {
    pages: GuestRegionMmap,
    /// Where the front end has it.
    user_address: u64,
    source: Source,
    sharing: Sharing,
    mapping: Mapping,
}

pub struct Log {
    mapping: Mapping,
    length: u64,
    pub standby: Notes,
}

impl Log {
    pub fn new(log: &VhostUserLog, file: &OwnedFd, standby: impl FnOnce() -> io::Result<Notes>) -> io::Result<Log> {
        let mapping = Mapping::new(file, log.mmap_offset, log.mmap_size)?;
        Ok(Log { mapping, length: log.mmap_size, standby: standby()? })
    }
}

#[derive(Default)]
pub struct Memory {
    /// The newest is first, and hides the others.
    regions: Vec<Region>,
    pub log: Option<Log>,
    /// The front end has asked for every write to be logged.
    pub is_logged: bool,
    is_truncated: AtomicBool,
}

impl Memory {
    pub fn add(&mut self, region: &VhostUserMemoryRegion, file: &OwnedFd) -> io::Result<()> {
        if self.regions.len() >= MAX_REGIONS {
            return Err(invalid("the guest's memory has too many regions"));
        }
        let mapping = Mapping::new(file, region.mmap_offset, region.memory_size)?;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the mapping has so many bytes from there on, and is dropped with the region.
        let pages =
            unsafe { MmapRegion::build_raw(mapping.as_ptr(), region.memory_size as usize, access, libc::MAP_SHARED) };
        let pages = GuestRegionMmap::new(pages.map_err(invalid)?, GuestAddress(region.guest_phys_addr));
        let pages = pages.ok_or_else(|| invalid("a region of the guest's memory has no end"))?;
        let (stat, user_address) = (rustix::fs::fstat(file)?, region.user_addr);
        let source = Source {
            device: stat.st_dev,
            inode: stat.st_ino,
            user_address: user_address.wrapping_sub(region.mmap_offset),
        };
        let sharing = self.regions.iter().find(|it| it.source == source).map_or(Sharing::Unknown, |it| it.sharing);
        self.regions.insert(0, Region { pages, user_address, source, sharing, mapping });
        Ok(())
    }

    pub fn remove(&mut self, region: &VhostUserMemoryRegion) {
        let place = (GuestAddress(region.guest_phys_addr), region.memory_size);
        self.regions.retain(|it| (it.pages.start_addr(), it.pages.len()) != place);
    }

    /// For a new table, whose regions have just been added.
    pub fn keep_newest(&mut self, count: usize) {
        self.regions.truncate(count);
    }

    /// No request may be taken until then.
    pub fn is_checked(&self) -> bool {
        self.regions.iter().all(|it| matches!(it.sharing, Sharing::Shared | Sharing::Private))
    }

    /// Says whether there are new regions. One check must end before the next begins.
    pub fn begin_check(&mut self) -> bool {
        let new = self.regions.iter_mut().filter(|it| it.sharing == Sharing::Unknown);
        new.map(|it| it.sharing = Sharing::BeingChecked).count() > 0
    }

    /// Says whether it has found a private region. Those are left out of the guest's memory.
    pub fn end_check(&mut self, private: &[PrivateMapping]) -> bool {
        let mut has_found = false;
        for region in self.regions.iter_mut().filter(|it| it.sharing == Sharing::BeingChecked) {
            let is_private =
                private.iter().any(|it| it.inode == region.source.inode && it.addresses.contains(&region.user_address));
            region.sharing = if is_private { Sharing::Private } else { Sharing::Shared };
            has_found |= is_private;
        }
        has_found
    }

    /// The log's bits for the lowest region.
    pub fn first_pages(&self) -> Range<u64> {
        let lowest = self.regions.iter().map(|it| (it.pages.start_addr().0, it.pages.len())).min();
        lowest.map_or(0..0, |(start, length)| start / LOG_PAGE_BYTES..start.saturating_add(length) / LOG_PAGE_BYTES)
    }

    /// For an address in the front end's process.
    pub fn guest_address(&self, user_address: u64) -> Option<GuestAddress> {
        self.regions.iter().find_map(|region| {
            let offset = user_address.checked_sub(region.user_address).filter(|it| *it < region.pages.len())?;
            Some(GuestAddress(region.pages.start_addr().0 + offset))
        })
    }

    /// Does nothing unless there is a log.
    pub fn tell_standby(&self, tell: impl FnOnce(&Notes) -> io::Result<()>) -> io::Result<()> {
        self.log.as_ref().map_or(Ok(()), |log| tell(&log.standby))
    }

    /// In the middle of a migration, QEMU starts the rings before it sends the log.
    pub fn may_be_written(&self) -> bool {
        !self.is_logged || self.log.is_some()
    }

    /// Call it after each write.
    pub fn mark(&self, GuestAddress(start): GuestAddress, length: u64) {
        let Some(log) = self.log.as_ref().filter(|_| self.is_logged) else { return };
        let end = start.saturating_add(length).div_ceil(LOG_PAGE_BYTES).min(log.length * 8);
        let mut page = start / LOG_PAGE_BYTES;
        while page < end {
            let count = (end - page).min(8 - page % 8);
            // SAFETY: the byte lies within the mapping, and the front end changes it only atomically.
            let byte = unsafe { AtomicU8::from_ptr(log.mapping.as_ptr().add((page / 8) as usize)) };
            byte.fetch_or(u8::MAX >> (8 - count) << (page % 8), SeqCst);
            page += count;
        }
    }

    pub fn mark_all(&self) {
        self.regions.iter().for_each(|Region { pages, .. }| self.mark(pages.start_addr(), pages.len()));
    }
}

impl GuestMemoryBackend for Memory {
    type R = GuestRegionMmap;

    fn iter(&self) -> impl Iterator<Item = &GuestRegionMmap> {
        self.regions.iter().filter(|region| region.sharing == Sharing::Shared).map(|region| &region.pages)
    }
}

impl Mappings for Memory {
    fn mapping_at(&self, address: usize) -> Option<&Mapping> {
        let regions = self.regions.iter().map(|region| &region.mapping);
        regions.chain(self.log.iter().map(|log| &log.mapping)).find(|mapping| mapping.contains(address))
    }

    fn is_truncated(&self) -> &AtomicBool {
        &self.is_truncated
    }
}
