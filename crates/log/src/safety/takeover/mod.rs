//! Steps 2 to 4 of a takeover (R7): seal and gather the log, fence the former owners, and flush the volume.
//!
//! Step 1, raising the epoch, is in `disk`. Step 5, copying the log to new peers, is in `owner/replication.rs`.

pub mod fence;
pub mod flush;
pub mod seal;

use crate::interface::client::DiskStatus;
use crate::interface::etcd::EtcdReply;
use crate::interface::ids::Epoch;
use crate::interface::io::{Caller, Io};
use crate::policy::backpressure::memory::Memory;
use crate::policy::members::hosts::Hosts;
use crate::safety::contents::bitmap::{self, SLOT_BLOCKS};
use crate::safety::contents::entries::Entries;
use crate::safety::contents::maps::DiskMaps;
use crate::safety::destage::session::Session;
use crate::safety::metadata::record::{Record, Revised};
use crate::safety::metadata::view::RecordView;
use blockpool_block::{ArrayOp, ArrayReply, ArrayResult, BlockAddr, Time, Volume};
use fence::Fencing;
use flush::VolumeFlush;
use seal::{Purpose, SealAnswer, Sealing};
use std::time::Duration;

/// A takeover that lasts longer than this reports whom it waits for. It also begins to read the record now and then,
/// since an operator may reopen the disk.
const STUCK: Duration = Duration::from_secs(2);

pub(crate) struct Takeover {
    epoch: Epoch,
    purpose: Purpose,
    stage: Stage,
    stage_began: Time,
    sealing: Sealing,
    fencing: Fencing,
    flush: VolumeFlush,
    /// From the writer, or else made from the durable bitmap.
    maps: Option<DiskMaps>,
    /// The tag of the read of that bitmap.
    bitmap_call: Option<u64>,
    read_record_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Seal,
    Fence,
    Flush,
    /// Where a takeover for [`Purpose::Quiesce`] ends.
    Quiesced,
}

/// What a takeover hands to the new owner.
pub(crate) struct Recovered {
    pub log: Entries,
    pub maps: DiskMaps,
    /// If the log is only a slice, where that ends.
    pub slice_end: Option<BlockAddr>,
}

impl Takeover {
    /// `start` is 0, or the end of the slice that has just been destaged.
    pub fn new(now: Time, memory: &Memory, known: &Revised, start: BlockAddr, purpose: Purpose) -> Takeover {
        Takeover {
            epoch: known.record.epoch,
            purpose,
            stage: Stage::Seal,
            stage_began: now,
            sealing: Sealing::new(now, memory, known, start, purpose),
            fencing: Fencing::default(),
            flush: VolumeFlush::default(),
            maps: None,
            bitmap_call: None,
            read_record_at: now + STUCK,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn purpose(&self) -> Purpose {
        self.purpose
    }

    /// Whether every replica that answers is sealed, and no write can reach the array any more.
    pub fn has_quiesced(&self) -> bool {
        if planted!(DeleteWithoutFence) {
            return self.stage != Stage::Seal;
        }
        self.stage == Stage::Quiesced
    }

    /// True once the log is gathered, no former owner's write can land, and the volume is flushed.
    pub fn step(
        &mut self,
        io: &mut Io,
        memory: &mut Memory,
        hosts: &mut Hosts,
        session: &Session,
        view: &mut RecordView,
    ) -> bool {
        let now = io.now();
        if now >= self.read_record_at {
            self.read_record_at = now + STUCK / 2;
            view.read_again();
        }
        let record = view.record();
        if planted!(GiveUpSealing) && self.stage == Stage::Seal && now.since(self.stage_began) > STUCK {
            self.stage = Stage::Fence;
        }
        if self.stage == Stage::Seal && self.sealing.step(io, memory, hosts) {
            self.maps = self.sealing.take_maps();
            (self.stage, self.stage_began) = (Stage::Fence, now);
        }
        if self.stage == Stage::Fence && self.fencing.step(io, session, record, self.sealing.quiet_writer()) {
            self.stage = match self.purpose {
                Purpose::Quiesce => Stage::Quiesced,
                Purpose::Serve => {
                    self.load_maps(io, record);
                    Stage::Flush
                }
            };
        }
        let is_flushed = self.stage == Stage::Flush && self.flush.step(io, session, record);
        is_flushed && self.maps.is_some()
    }

    /// Nobody else can write the bitmap any more, so it is read beside the flush and not after it.
    fn load_maps(&mut self, io: &mut Io, record: &Record) {
        match (&self.maps, &record.origin) {
            (Some(_), _) => {}
            (None, None) => self.maps = Some(DiskMaps::default()),
            (None, Some(origin)) => {
                let start = u64::from(origin.bitmap_slot) * SLOT_BLOCKS;
                let op = ArrayOp::Read { volume: Volume::metadata(), range: start..start + SLOT_BLOCKS };
                self.bitmap_call = Some(io.array(Caller::Takeover(record.id), op));
            }
        }
    }

    /// Returns by how many bytes the gathered log has grown.
    pub fn handle_sealed(
        &mut self,
        io: &mut Io,
        memory: &mut Memory,
        view: &mut RecordView,
        answer: SealAnswer,
    ) -> usize {
        let bytes_before = self.sealing.size().bytes();
        if self.stage == Stage::Seal {
            self.sealing.handle_answer(io, memory, view, answer);
        }
        self.sealing.size().bytes().saturating_sub(bytes_before)
    }

    pub fn handle_etcd(&mut self, now: Time, hosts: &Hosts, tag: u64, reply: EtcdReply) {
        self.fencing.handle_etcd(now, hosts, tag, reply);
    }

    pub fn handle_array(
        &mut self,
        io: &mut Io,
        hosts: &Hosts,
        session: &mut Session,
        record: &Record,
        tag: u64,
        result: ArrayResult,
    ) {
        if self.bitmap_call.take_if(|call| *call == tag).is_some() {
            self.maps = Some(maps_from_slot(record, result));
        } else if self.stage == Stage::Fence {
            self.fencing.handle_array(io, hosts, record, tag, result);
        } else {
            self.flush.handle_array(io.now(), session, tag, result);
        }
    }

    /// Call once `step` has returned true.
    pub fn finish(self, io: &mut Io, record: &Record) -> Recovered {
        debug_assert!(self.purpose == Purpose::Serve, "a quiesced disk is never served at that epoch (R22)");
        let (handover, blocks) = (self.sealing.quiet_writer().is_some(), self.sealing.size().entries);
        tracing::info!(disk = %record.volume, epoch = self.epoch.0, handover, blocks, "gathered the log");
        if handover {
            io.stats_mut().handovers += 1;
        } else {
            io.stats_mut().takeovers += 1;
        }
        let (log, slice_end) = self.sealing.into_log();
        Recovered { log, maps: self.maps.expect("`step` waits for the maps"), slice_end }
    }

    pub fn report(&self, now: Time, status: &mut DiskStatus) {
        status.dirty_bytes = self.sealing.size().bytes() as u64;
        if now.since(self.stage_began) >= STUCK {
            status.waits_to_fence = self.fencing.waits_for().to_vec();
            if self.stage == Stage::Seal {
                status.waits_to_seal = self.sealing.waits_for();
            }
        }
    }
}

/// A bitmap that can't be read counts as covering everything (R11).
fn maps_from_slot(record: &Record, read: ArrayResult) -> DiskMaps {
    let slot: Vec<u8> = match read {
        Ok(ArrayReply::Blocks(blocks)) => blocks.iter().map(|block| &block[..]).collect::<Vec<_>>().concat(),
        _ => Vec::new(),
    };
    let mut maps = DiskMaps::default();
    if let Some(diverged) = bitmap::decode(record.id, &slot, record.blocks()) {
        maps.diverged = diverged;
        return maps;
    }
    if planted!(DamagedBitmapIsEmpty) {
        return maps;
    }
    tracing::warn!(disk = %record.volume, "no usable diverged bitmap: the clone no longer shares its image's map");
    maps.diverged.insert_range(0..record.blocks());
    maps
}
