//! A guest's memory, and the log that tells a migration which of its pages have been written.

use crate::invalid;
use crate::mapping::{Mapping, Mappings};
use crate::standby::Notes;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::SeqCst};
use vhost::vhost_user::message::{VhostUserLog, VhostUserMemoryRegion};
use vm_memory::{GuestAddress, GuestMemoryBackend, GuestMemoryRegion, GuestRegionMmap, MmapRegion};

pub const MAX_REGIONS: usize = 64;
/// Each bit of the log stands for so much.
const LOG_PAGE_BYTES: u64 = 4096;

struct Region {
    pages: GuestRegionMmap,
    /// Where the front end has it.
    user_address: u64,
    is_removed: bool,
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
        if self.regions.len() >= 2 * MAX_REGIONS {
            return Err(invalid("the guest's memory has too many regions"));
        }
        let mapping = Mapping::new(file, region.mmap_offset, region.memory_size)?;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the mapping has so many bytes from there on, and is dropped with the region.
        let pages =
            unsafe { MmapRegion::build_raw(mapping.as_ptr(), region.memory_size as usize, access, libc::MAP_SHARED) };
        let pages = GuestRegionMmap::new(pages.map_err(invalid)?, GuestAddress(region.guest_phys_addr));
        let pages = pages.ok_or_else(|| invalid("a region of the guest's memory has no end"))?;
        self.regions.insert(0, Region { pages, user_address: region.user_addr, is_removed: false, mapping });
        Ok(())
    }

    /// It stays until [`Memory::drop_removed`]. QEMU changes a region by removing it and adding others, while the guest runs.
    pub fn remove(&mut self, region: &VhostUserMemoryRegion) {
        let place = (GuestAddress(region.guest_phys_addr), region.memory_size);
        let same = self.regions.iter_mut().filter(|it| (it.pages.start_addr(), it.pages.len()) == place);
        same.for_each(|it| it.is_removed = true);
    }

    pub fn drop_removed(&mut self) {
        self.regions.retain(|region| !region.is_removed);
    }

    pub fn clear(&mut self) {
        self.regions.clear();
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
        self.iter().for_each(|region| self.mark(region.start_addr(), region.len()));
    }
}

impl GuestMemoryBackend for Memory {
    type R = GuestRegionMmap;

    fn iter(&self) -> impl Iterator<Item = &GuestRegionMmap> {
        self.regions.iter().map(|region| &region.pages)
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
