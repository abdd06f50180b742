//! What operators are told.

use super::command::Trouble;
use super::head::Head;
use blockpool_block::{DiskId, Incarnation, Token};
use blockpool_store::{Epoch, Position};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A disk that a host has anything to do with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskStatus {
    pub id: DiskId,
    /// The newest that the host knows.
    pub head: Option<Head>,
    pub logs: Vec<LogStatus>,
    /// How far the host has logged as that head's owner. Only its own daemon is told.
    #[serde(skip)]
    pub logged: Option<Position>,
    /// The token of each connection on this host.
    pub connections: Vec<Option<Token>>,
    /// Incoming connections whose writes wait, with the longest wait (A5).
    pub waiting_for_handover: Vec<(Token, Duration)>,
    /// The host serves it with fewer than N peers that answer.
    pub short_of_copies: bool,
    pub throttled: Option<Throttled>,
    pub trouble: Option<Trouble>,
    /// That is a trouble of serving or logging, and not only of upkeep.
    pub is_held_up: bool,
    /// A client on this host has lately asked for a block that is damaged or unreadable (D1).
    pub has_failed_reads: bool,
    /// As its owner: at most this much of its adopted volume has no fingerprints yet (D13).
    #[serde(default)]
    pub unchecked_bytes: u64,
}

impl DiskStatus {
    /// The log that this host answers for. A peer's copy would count an owner's writes again, unless the peer has tried
    /// to take its place.
    pub fn unlogged(&self) -> Option<&LogStatus> {
        self.logs.iter().find(|log| log.role != Role::Rescued && (log.role != Role::Peer || self.trouble.is_some()))
    }

    /// What the host has yet to log as its owner.
    pub fn dirty_bytes(&self) -> u64 {
        self.logs.iter().filter(|log| log.role == Role::Owner).map(|log| log.unlogged_bytes).sum()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogStatus {
    pub epoch: Epoch,
    pub role: Role,
    /// The most that the loss of every host would cost now, in a reopen or an export. A trim counts as one block.
    pub unlogged_bytes: u64,
    pub oldest_unlogged: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The host is taking the disk over.
    Candidate,
    Owner,
    Peer,
    Sealed,
    Rescued,
}

/// Why a disk's writes are waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Throttled {
    /// Buffers are filling, and this is one of the heavier writers.
    HeavyWriter,
    BuffersFull,
    PeerFull,
    NoPeers,
}

/// Counts since the start, and sizes now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    pub blocks_from_log: u64,
    /// A disk's own blocks. The pool counts those of images, and all that come from other hosts.
    pub blocks_from_array: u64,
    #[serde(default)]
    pub blocks_from_local: u64,
    pub reads_forwarded: u64,
    pub blocks_written: u64,
    pub blocks_mirrored_whole: u64,
    pub blocks_mirrored_by_fingerprint: u64,
    pub blocks_logged: u64,
    pub batches: u64,
    /// Every change of a head is one.
    pub takeovers: u64,
    /// Those in which a disk kept its owner, and left a peer.
    #[serde(default)]
    pub peers_replaced: u64,
    pub rescues: u64,
    pub files_deleted: u64,
    pub sessions_opened: u64,
    pub etcd_ops: u64,
    /// Peers and spares that answer far more slowly than the others do. Disks move away from them.
    pub slow_peers: Vec<Incarnation>,
    /// In the logs that this host has numbered, before deduplication.
    pub dirty_bytes: u64,
    pub dirty_limit_bytes: u64,
    /// Held for other hosts, before deduplication.
    pub mirrored_bytes: u64,
    /// Brought here by takeovers, before deduplication.
    pub inherited_bytes: u64,
    /// What the blocks of all logs really take.
    pub pinned_bytes: u64,
    /// At the recent pace.
    pub drain_estimate: Duration,
    /// A write that stays unlogged for longer is late.
    pub unlogged_limit: Duration,
    pub paced_ops_per_second: f64,
    /// Procedures that are under way or wait.
    pub tasks: u64,
}
