//! What an owner has committed: its log, which of that is dirty, and the maps for the blocks that are not in the log.

use super::dirty::Dirty;
use super::entries::{Entries, Entry};
use super::maps::DiskMaps;
use crate::interface::client::blocks_of;
use crate::interface::ids::Version;
use crate::safety::metadata::record::Record;
use blockpool_block::{Block, BlockAddr, Fingerprint, ImageId, Time};

/// Where the newest committed content of a block is.
pub(crate) enum Location<'a> {
    /// The clone has not changed it.
    Image(ImageId),
    Log(&'a Block),
    /// On the disk's volume, and perhaps in the pool under this fingerprint.
    Mapped(Fingerprint),
    Volume,
}

/// Every dirty block is in the log (R2). Every block in a clone's log is marked as diverged, and no block in the log is
/// in the fingerprint map (R11).
pub(crate) struct DiskContents {
    /// For a clone, its image and how many blocks that has.
    image: Option<(ImageId, u64)>,
    log: Entries,
    dirty: Dirty,
    maps: DiskMaps,
    committed: Version,
}

impl DiskContents {
    /// All that is in `log`, which the takeover has gathered, counts as dirty.
    pub fn new(now: Time, record: &Record, log: Entries, maps: DiskMaps) -> DiskContents {
        let image = record.origin.as_ref().map(|origin| &origin.image);
        let image = image.map(|image| (image.id, blocks_of(0, image.volume.size_bytes).end));
        let committed = Version { epoch: record.epoch, sequence: 0 };
        let recovered: Vec<_> = log.after(Version::default()).map(|(addr, version, _)| (addr, version)).collect();
        let mut contents = DiskContents { image, log, dirty: Dirty::default(), maps, committed };
        for (addr, version) in recovered {
            debug_assert!(version < committed, "a takeover gathers only the writes of earlier epochs");
            contents.mark_written(now, addr, version);
        }
        contents
    }

    pub fn log(&self) -> &Entries {
        &self.log
    }

    pub fn dirty(&self) -> &Dirty {
        &self.dirty
    }

    pub fn maps(&self) -> &DiskMaps {
        &self.maps
    }

    /// The version of the last write that this owner has committed.
    pub fn committed(&self) -> Version {
        self.committed
    }

    /// Whether the array has each write up to this one, or a later write of the same block.
    pub fn has_flushed(&self, through: Version) -> bool {
        self.dirty.oldest().is_none_or(|oldest| oldest > through)
    }

    /// Needs `&mut` only to note that a mapped block is in use.
    pub fn locate(&mut self, addr: BlockAddr) -> Location<'_> {
        if let Some(image) = self.image_of(addr) {
            Location::Image(image)
        } else if let Some((_, block)) = self.log.get(addr) {
            Location::Log(block)
        } else {
            self.maps.own.get(addr).map_or(Location::Volume, Location::Mapped)
        }
    }

    /// The image, if the block is still the image's.
    pub fn image_of(&self, addr: BlockAddr) -> Option<ImageId> {
        let (image, blocks) = self.image?;
        (addr < blocks && !self.maps.diverged.contains(addr)).then_some(image)
    }

    /// Returns the fingerprint that the map had for the block's old content.
    pub fn commit(&mut self, now: Time, entry: Entry) -> Option<Fingerprint> {
        debug_assert_eq!(entry.version.epoch, self.committed.epoch, "an owner commits only its own writes");
        let overwritten = self.mark_written(now, entry.addr, entry.version);
        self.committed = entry.version;
        self.log.insert(entry);
        overwritten
    }

    fn mark_written(&mut self, now: Time, addr: BlockAddr, version: Version) -> Option<Fingerprint> {
        self.dirty.written(now, addr, version);
        if self.image.is_some() {
            self.maps.diverged.insert(addr);
        }
        self.maps.own.remove(addr)
    }

    /// Maps a block that was read from the volume. It must not have been in the log at any time during that read (R11).
    pub fn learn(&mut self, addr: BlockAddr, fingerprint: Fingerprint) {
        self.maps.own.insert(addr, fingerprint);
    }

    pub fn shrink_map_to(&mut self, bytes: usize) {
        self.maps.own.shrink_to(bytes);
    }

    /// The array has flushed this version of the block, in a pass that held no write later than `pass_committed`. If the
    /// block has been written again since, it stays dirty.
    pub fn mark_flushed(&mut self, addr: BlockAddr, version: Version, pass_committed: Version) {
        debug_assert!(version <= pass_committed, "a pass holds only committed writes");
        let mut is_overwritten = self.log.get(addr).is_some_and(|(newest, _)| newest > version);
        if planted!(MarkPastOverwritten) {
            is_overwritten = false;
        }
        self.dirty.flushed(addr, is_overwritten.then(|| pass_committed.next()));
    }

    /// Raises the watermark over the log's oldest entry, unless that is dirty, and moves it to the map (R2). A block of
    /// zeros is mapped only if `maps_zeros`.
    pub fn drop_oldest_if_clean(&mut self, maps_zeros: bool) -> Option<Block> {
        let (version, _) = self.log.oldest().filter(|(_, addr)| !self.dirty.contains(*addr))?;
        let mut dropped = None;
        self.log.raise_watermark(version, |addr, block| {
            if maps_zeros || !block.is_zero() {
                self.maps.own.insert(addr, block.fingerprint());
            }
            dropped = Some(block.clone());
        });
        debug_assert!(self.dirty.blocks() <= self.log.size().entries, "every dirty block is in the log");
        dropped
    }

    pub fn into_parts(self) -> (Entries, DiskMaps) {
        (self.log, self.maps)
    }
}
