//! What clients and operators ask of a disk, and what they are told.

use super::ids::{Epoch, SegmentId, Version};
use crate::safety::redo::Damage;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, DiskId, Fingerprint, Incarnation, Refusal};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::time::Duration;

/// Chosen by the driver, and never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// `cookie` is the driver's own, and only comes back in the reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestId {
    pub connection: ConnectionId,
    pub cookie: u64,
}

/// Offsets and lengths are in bytes, with any alignment. The driver has checked that they are not empty and lie
/// inside the export.
#[derive(Clone, Debug)]
pub enum Request {
    Read {
        offset: u64,
        length: u32,
    },
    /// A write of whole blocks, which may have been hashed on another thread.
    WriteBlocks {
        offset: u64,
        blocks: Vec<Block>,
    },
    Write {
        offset: u64,
        data: Bytes,
    },
    /// Trim and write-zeroes.
    Zero {
        offset: u64,
        length: u32,
    },
    /// Answered with `Written`. Every acknowledged write is committed (R1), so that is at once unless the disk has
    /// durable flush. Then it waits until all that was acknowledged before it is logged.
    Flush,
}

impl Request {
    /// A write of these bytes, as blocks if they are whole ones.
    pub fn write(offset: u64, data: Cow<[u8]>) -> Request {
        if offset.is_multiple_of(BLOCK_BYTES as u64) && data.len().is_multiple_of(BLOCK_BYTES) {
            Request::WriteBlocks { offset, blocks: Block::split(&data) }
        } else {
            Request::Write { offset, data: data.into_owned().into() }
        }
    }
}

#[derive(Clone, Debug)]
pub enum Reply {
    /// The whole blocks that the read touches. Its bytes begin `offset % BLOCK_BYTES` into the first.
    Blocks(Vec<Block>),
    Written,
    /// The array could not be read.
    Failed,
    /// The connection's token is gone, or it has none and has sent a write (A4).
    Revoked,
}

/// Why a disk's attachments are not as a command has asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AttachError {
    #[error(transparent)]
    Refused(Refusal),
    /// The token may have been added and removed, so another try needs a new one.
    #[error("its attachments have changed meanwhile")]
    Overtaken,
    #[error("the disk has been deleted")]
    Deleted,
    /// The change may have been made, or be on its way to etcd. The host goes on with it only if the request is repeated.
    #[error("the disk can't be served yet")]
    NotYet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DrainError {
    #[error("another host owns the disk")]
    OwnedBy(Incarnation),
    #[error("the disk has been deleted")]
    Deleted,
}

/// Why a disk that is to be deleted doesn't stand still (R22).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuiesceError {
    /// Sealing or fencing goes on, for as long as the request is repeated.
    NotYet,
    /// The disk is attached, has been taken over, or is deleted already.
    Interrupted,
}

/// Where the newest content of a disk's first block is, as far as one host knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FirstBlock {
    Dirty(Vec<u8>),
    /// At this block of the redo log's volume, unless that has been reused since.
    Logged {
        addr: BlockAddr,
        fingerprint: Fingerprint,
    },
    OnTheArray,
    /// The host isn't serving the disk.
    Unknown,
}

/// A disk as its owner sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskStatus {
    pub id: DiskId,
    pub epoch: Epoch,
    /// Otherwise it is being recovered.
    pub serving: bool,
    /// Its connections on this host, but for the revoked.
    pub clients: usize,
    /// Not yet applied to the volume. A trim counts as one block.
    pub dirty_bytes: u64,
    pub oldest_dirty: Duration,
    /// The part of that which is not logged either, and would be lost if every host were lost now. A takeover knows
    /// only what it has gathered so far.
    pub unlogged_bytes: u64,
    pub oldest_unlogged: Duration,
    /// An owner's logged mark, or the one that a takeover requires of the chain. Either may be beyond the record's.
    #[serde(default)]
    pub logged: Version,
    /// The age of the oldest logged write for which the two notes don't both vouch (R32).
    #[serde(default)]
    pub oldest_unvouched: Option<Duration>,
    /// Why a takeover can't use the redo log, or an owner can't apply all of it.
    pub redo_damage: Option<Damage>,
    /// The damage is bad blocks, and other writes have yet to reach the volume. A new redo log would lose those too (R32).
    pub applies_sound_blocks: bool,
    /// It has dirty data, and fewer than N peers that answer.
    pub short_of_copies: bool,
    /// The one segment whose peers have acknowledged the whole log. None while peers are being replaced.
    pub whole_segment: Option<SegmentId>,
    /// A takeover has been stuck for a while on sealing one of these (R8).
    pub waits_to_seal: Vec<Incarnation>,
    /// A takeover has been stuck for a while on fencing these (R12).
    pub waits_to_fence: Vec<Incarnation>,
    /// The disk is served, but nothing of it is applied until these former owners are fenced (R23).
    pub unfenced: Vec<Incarnation>,
    /// How long it can go on so before its writer is slowed. None unless it is being written.
    pub ring_lasts: Option<Duration>,
    pub throttled: Option<Throttled>,
}

impl DiskStatus {
    /// Of a disk that is not yet served, and has nothing else to report.
    pub fn new(id: DiskId, epoch: Epoch) -> DiskStatus {
        DiskStatus {
            id,
            epoch,
            serving: false,
            clients: 0,
            dirty_bytes: 0,
            oldest_dirty: Duration::ZERO,
            unlogged_bytes: 0,
            oldest_unlogged: Duration::ZERO,
            logged: Version::default(),
            oldest_unvouched: None,
            redo_damage: None,
            applies_sound_blocks: false,
            short_of_copies: false,
            whole_segment: None,
            waits_to_seal: Vec::new(),
            waits_to_fence: Vec::new(),
            unfenced: Vec::new(),
            ring_lasts: None,
            throttled: None,
        }
    }
}

/// A log that a host holds for a disk that it doesn't serve.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldLog {
    pub disk: DiskId,
    /// None for the log that the host wrote as the disk's owner.
    pub segment: Option<SegmentId>,
    pub unlogged_bytes: u64,
    pub oldest_unlogged: Duration,
}

/// Why a disk's writes are waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Throttled {
    /// Buffers are filling, and this is one of the heavier writers.
    HeavyWriter,
    BuffersFull,
    PeerFull,
    NoPeers,
    /// Its writes have been so scattered that this host has no memory for a longer list of them (R30).
    BlockMapFull,
    /// They could not be logged until etcd has recorded a new session (R12).
    NoEtcd,
}

/// Counts since the start, and sizes now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    pub blocks_from_log: u64,
    /// A disk's own blocks. The pool counts those of images.
    pub blocks_from_array: u64,
    pub blocks_from_ring: u64,
    pub reads_forwarded: u64,
    pub blocks_written: u64,
    pub blocks_mirrored_whole: u64,
    pub blocks_mirrored_by_fingerprint: u64,
    pub blocks_logged: u64,
    /// Written to their volumes without going through the ring (R24).
    pub blocks_written_directly: u64,
    /// Applied to their volumes.
    pub blocks_destaged: u64,
    pub takeovers: u64,
    /// Takeovers that did without a fence (R23).
    pub rings_opened: u64,
    pub handovers: u64,
    pub peers_replaced: u64,
    /// Peers and spares that answer far more slowly than the others do. Disks move away from them.
    pub slow_peers: Vec<Incarnation>,
    pub sessions_opened: u64,
    pub etcd_ops: u64,
    /// Not yet flushed on their volumes, before deduplication.
    pub dirty_bytes: u64,
    /// Not yet flushed in a redo log either: what the loss of every host would cost now. That includes logs whose owner
    /// has fallen silent, so a sum over hosts errs high while a disk is being recovered.
    pub unlogged_bytes: u64,
    pub oldest_unlogged: Duration,
    /// Held for other hosts, before deduplication.
    pub mirrored_bytes: u64,
    /// What dirty and mirrored blocks really take.
    pub pinned_bytes: u64,
    /// What the entries of all logs and backlogs take.
    pub entry_bytes: u64,
    /// For what is not logged.
    pub dirty_limit_bytes: u64,
    pub oldest_dirty: Duration,
    /// At the recent pace.
    pub drain_estimate: Duration,
    pub destage_ops_per_second: f64,
}

/// The blocks that a range of bytes touches.
pub fn blocks_of(offset: u64, length: u64) -> BlockRange {
    offset / BLOCK_BYTES as u64..(offset + length).div_ceil(BLOCK_BYTES as u64)
}
