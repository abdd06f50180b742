//! Steps 2 to 4 of a takeover (R7). Step 1 is the disk's claim, and step 5 the owner's first segment.

pub mod seal;

use crate::context::Context;
use crate::interface::client::DiskStatus;
use crate::interface::etcd::{EtcdOp, EtcdReply};
use crate::interface::io::Caller;
use crate::interface::message::{SealCursor, SealReply, SealSource};
use crate::policy::backpressure::limits::{TICK, backoff};
use crate::policy::members::liveness::Liveness;
use crate::safety::contents::bitmap::{self, SLOT_BLOCKS};
use crate::safety::contents::maps::DiskMaps;
use crate::safety::metadata::record::{Epoch, Record, Revised};
use crate::safety::metadata::view::RecordView;
use crate::safety::owner::Owner;
use blockpool_block::{
    ArrayError, ArrayOp, ArrayReply, ArrayResult, BlockAddr, Incarnation, SessionId, Time, Volume, VolumeId,
};
use seal::Sealing;
use std::time::Duration;

/// A takeover that lasts longer says whom it waits for, and looks at the record this often for the operator's word.
const STUCK: Duration = Duration::from_secs(2);
/// A fence that fails waits for the holder, a power-off (R20) or the operator, none of which is quick.
const FENCE_RETRY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Serve,
    /// The disk is to be deleted (R22). The takeover gathers no log, and stops after the fences.
    Quiesce,
}

pub(crate) struct Takeover {
    pub epoch: Epoch,
    purpose: Purpose,
    stage: Stage,
    stage_began: Time,
    sealing: Sealing,
    /// From the writer, or else made from the durable bitmap.
    maps: Option<DiskMaps>,
    /// The stage's call, and when to make it again after a failure.
    call: Option<u64>,
    retry_at: Time,
    flush_backoff: Duration,
    bitmap_call: Option<u64>,
    read_record_at: Time,
    /// What was left to fence at the last failure. A session that has been opened since can't write this disk (R12).
    left_to_fence: Option<Vec<(Incarnation, SessionId)>>,
    /// Who could not be fenced at the last try, and those yet to be tried that are gone too.
    unfenced: Vec<Incarnation>,
}

enum Stage {
    Seal,
    ListSessions,
    Fence(Vec<(Incarnation, SessionId)>),
    Flush(Option<SessionId>),
    Flushed,
    Quiesced,
}

impl Takeover {
    /// `start` is 0, or the end of the slice that has just been destaged.
    pub fn new(cx: &Context, known: &Revised, start: BlockAddr, purpose: Purpose) -> Takeover {
        Takeover {
            epoch: known.record.epoch,
            purpose,
            stage: Stage::Seal,
            stage_began: cx.now,
            sealing: Sealing::new(cx, known, start, purpose),
            maps: None,
            call: None,
            retry_at: cx.now,
            flush_backoff: Duration::ZERO,
            bitmap_call: None,
            read_record_at: cx.now + STUCK,
            left_to_fence: None,
            unfenced: Vec::new(),
        }
    }

    pub fn purpose(&self) -> Purpose {
        self.purpose
    }

    /// Whether every holder that answers is sealed, and no write can reach the array any more.
    pub fn has_quiesced(&self) -> bool {
        if planted!(DeleteWithoutFence) {
            return !matches!(self.stage, Stage::Seal);
        }
        matches!(self.stage, Stage::Quiesced)
    }

    /// True once the log is gathered, no former owner's write can land, and the array is flushed.
    pub fn step(&mut self, cx: &mut Context, view: &mut RecordView) -> bool {
        if cx.now >= self.read_record_at {
            self.read_record_at = cx.now + STUCK / 2;
            view.read_again();
        }
        let record = view.record();
        let caller = Caller::Takeover(record.id);
        while self.call.is_none() && cx.now >= self.retry_at {
            match &mut self.stage {
                Stage::Seal if planted!(GiveUpSealing) && cx.now.since(self.stage_began) > STUCK => {
                    self.stage = Stage::ListSessions
                }
                Stage::Seal if !self.sealing.step(cx) => break,
                Stage::Seal => {
                    self.maps = self.sealing.take_maps();
                    (self.stage, self.stage_began) = (Stage::ListSessions, cx.now);
                }
                Stage::ListSessions => {
                    let needs_fence = |host: &Incarnation| *host != cx.me && Some(*host) != self.sealing.quiet_writer;
                    let skipped =
                        if planted!(FenceLastOwnerOnly) { record.former_owners.len().saturating_sub(1) } else { 0 };
                    let hosts: Vec<_> =
                        record.former_owners.iter().skip(skipped).copied().filter(needs_fence).collect();
                    if hosts.is_empty() || planted!(NoFence) {
                        self.stage = Stage::Fence(Vec::new());
                    } else {
                        self.call = Some(cx.io.etcd(caller, EtcdOp::ListSessions { hosts }));
                    }
                }
                Stage::Fence(sessions) => match sessions.last() {
                    Some(&(host, session)) => {
                        if planted!(ForgetBeforeFence) {
                            cx.io.etcd(Caller::Nobody, EtcdOp::ForgetSession { host, session });
                        }
                        let caller = Caller::Fence { disk: record.id, host: host.host };
                        self.call = Some(cx.io.array(caller, ArrayOp::Fence { session }));
                    }
                    None if cx.session.is_quiet(record.id) || planted!(OwnWritesOutstanding) => {
                        self.unfenced.clear();
                        self.stage = match self.purpose {
                            Purpose::Quiesce => Stage::Quiesced,
                            Purpose::Serve => {
                                self.load_maps(cx, record);
                                Stage::Flush(None)
                            }
                        };
                    }
                    None => break,
                },
                Stage::Flush(through) => {
                    *through = cx.session.usable();
                    let Some(session) = *through else { break };
                    self.call = Some(cx.io.array(caller, ArrayOp::Flush { session, volume: record.volume.clone() }));
                }
                Stage::Flushed => return self.maps.is_some(),
                Stage::Quiesced => break,
            }
        }
        false
    }

    /// Nobody else can write the bitmap any more, so it is read beside the flush and not after it.
    fn load_maps(&mut self, cx: &mut Context, record: &Record) {
        match (&self.maps, &record.origin) {
            (Some(_), _) => {}
            (None, None) => self.maps = Some(DiskMaps::default()),
            (None, Some(origin)) => {
                let start = u64::from(origin.bitmap_slot) * SLOT_BLOCKS;
                let op = ArrayOp::Read { volume: Volume::metadata(), range: start..start + SLOT_BLOCKS };
                self.bitmap_call = Some(cx.io.array(Caller::Takeover(record.id), op));
            }
        }
    }

    pub fn handle_sealed(
        &mut self,
        cx: &mut Context,
        view: &mut RecordView,
        from: (Incarnation, SealSource, SealCursor),
        reply: SealReply,
    ) {
        if matches!(self.stage, Stage::Seal) {
            self.sealing.handle_sealed(cx, view, from, reply);
        }
    }

    pub fn handle_etcd(&mut self, cx: &Context, tag: u64, reply: EtcdReply) {
        match (self.call.take_if(|call| *call == tag), reply) {
            (None, _) => {}
            (Some(_), EtcdReply::Sessions(mut sessions)) => {
                sessions.retain(|session| self.left_to_fence.as_ref().is_none_or(|left| left.contains(session)));
                // The last goes first. A fence costs a healthy host all its passes, so it waits for those that may fail.
                sessions.sort_by_key(|(host, _)| match cx.failure_detector.liveness(*host) {
                    Liveness::Listed | Liveness::LeaseExpired => 0,
                    Liveness::Unknown => 1,
                    Liveness::Suspect | Liveness::Dead => 2,
                });
                self.stage = Stage::Fence(sessions);
            }
            (Some(_), _) => self.retry_at = cx.now + TICK / 2,
        }
    }

    pub fn handle_array(&mut self, cx: &mut Context, record: &Record, tag: u64, result: ArrayResult) {
        if self.bitmap_call.take_if(|call| *call == tag).is_some() {
            self.maps = Some(maps_from_slot(record, result));
            return;
        }
        if self.call.take_if(|call| *call == tag).is_none() {
            return;
        }
        match (&mut self.stage, result) {
            (Stage::Fence(sessions), Ok(_)) => {
                if let Some((host, session)) = sessions.pop() {
                    cx.io.etcd(Caller::Nobody, EtcdOp::ForgetSession { host, session });
                }
            }
            // It stays recorded, for the disks that it can still change.
            (Stage::Fence(sessions), Err(ArrayError::StillWriting { volumes: Some(volumes) }))
                if !is_changed_by_writes_to(record, &volumes) =>
            {
                sessions.pop();
            }
            // The operator's word that a host is off removes its sessions, so they are listed again.
            (Stage::Fence(sessions), Err(error)) => {
                if self.unfenced.is_empty() {
                    tracing::warn!(disk = %record.volume, %error, "can't fence a former owner");
                }
                let (hosts, failed) = (sessions.iter().map(|(host, _)| *host), sessions.last().map(|(host, _)| *host));
                self.unfenced = hosts
                    .filter(|host| Some(*host) == failed || !cx.failure_detector.liveness(*host).seems_alive())
                    .collect();
                self.unfenced.dedup();
                self.left_to_fence = Some(std::mem::take(sessions));
                (self.stage, self.retry_at) = (Stage::ListSessions, cx.now + FENCE_RETRY);
            }
            (Stage::Flush(_), Ok(_)) => self.stage = Stage::Flushed,
            // A new session restarts every pass of this host, so a volume that is missing or broken must not cost one
            // at each try. Nothing has been written to it yet.
            (Stage::Flush(Some(session)), Err(error)) => {
                if error == ArrayError::Fenced {
                    cx.session.give_up(*session);
                }
                self.flush_backoff = backoff(self.flush_backoff);
                self.retry_at = cx.now + self.flush_backoff;
            }
            _ => {}
        }
    }

    pub fn finish(self, cx: &mut Context, record: &Record) -> Owner {
        let handover = self.sealing.quiet_writer.is_some();
        let blocks = self.sealing.entries.size().entries;
        tracing::info!(disk = %record.volume, epoch = self.epoch.0, handover, blocks, "gathered the log");
        *if handover { &mut cx.stats.handovers } else { &mut cx.stats.takeovers } += 1;
        Owner::new(
            cx,
            record,
            self.sealing.entries,
            self.maps.expect("`step` waits for the maps"),
            self.sealing.slice_end,
        )
    }

    pub fn report(&self, cx: &Context, status: &mut DiskStatus) {
        status.dirty_bytes = self.sealing.entries.size().bytes() as u64;
        if cx.now.since(self.stage_began) >= STUCK {
            status.waits_to_fence = self.unfenced.clone();
            if matches!(self.stage, Stage::Seal) {
                status.waits_to_seal = self.sealing.waits_for();
            }
        }
    }
}

/// A clone's bitmap is in the metadata volume.
fn is_changed_by_writes_to(record: &Record, volumes: &[VolumeId]) -> bool {
    if planted!(IgnoreUnfinishedWrites) {
        return false;
    }
    volumes.contains(&record.volume.id) || record.origin.is_some() && volumes.contains(&Volume::metadata().id)
}

fn maps_from_slot(record: &Record, read: ArrayResult) -> DiskMaps {
    let slot: Vec<u8> = match read {
        Ok(ArrayReply::Blocks(blocks)) => blocks.iter().map(|block| &block[..]).collect::<Vec<_>>().concat(),
        _ => Vec::new(),
    };
    let mut maps = DiskMaps::default();
    if let Some(diverged) = bitmap::decode(record.id, &slot, record.blocks()) {
        maps.diverged = diverged;
    } else if !planted!(DamagedBitmapIsEmpty) {
        tracing::warn!(disk = %record.volume, "no usable diverged bitmap: the clone no longer shares its image's map");
        maps.diverged.insert_range(0..record.blocks());
    }
    maps
}
