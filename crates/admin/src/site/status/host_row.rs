//! What `status` says of one host.

use crate::disks::list::DiskRow;
use blockpool_cluster::links::{ArrayHealth, HostStatus, Reads};
use blockpool_disk::Role;
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum HostState {
    Up,
    Leaving,
    /// It answers, but is no member, since it can't reach etcd.
    Lapsed,
    /// A member that this command can't reach.
    Silent,
    Down,
}

#[derive(Clone, Debug, Serialize)]
pub struct HostRow {
    pub name: String,
    pub domain: String,
    pub state: HostState,
    pub version: Option<String>,
    /// Those that it serves as their owner.
    pub disks: usize,
    #[serde(flatten)]
    pub totals: Totals,
}

/// Of one host or of all. Reads are counted in blocks, since each host started.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Totals {
    pub clients: usize,
    pub memory_bytes: u64,
    /// Distinct content: each block counts on one host only.
    pub cached_bytes: u64,
    pub reads_local: u64,
    pub reads_remote: u64,
    pub reads_array: u64,
    /// Those of the last five minutes.
    pub recent_reads: Reads,
    pub dirty_bytes: u64,
    pub mirrored_bytes: u64,
    pub oldest_dirty_seconds: f64,
    /// What the loss of every host would cost now. None if the hosts that could tell don't answer.
    pub unlogged_bytes: Option<u64>,
    pub oldest_unlogged_seconds: Option<f64>,
    /// None while a drain would wait: for a fence, a lost host, a repair or the array.
    pub drain_estimate_seconds: Option<f64>,
}

impl Totals {
    pub(crate) fn of(status: &HostStatus) -> Totals {
        let (pool, log) = (&status.host.pool, &status.host.log);
        let ArrayHealth { array, volumes, folders, room: _, inodes: _ } = &status.array;
        let can_drain = array.is_none()
            && volumes.is_empty()
            && folders.is_empty()
            && status.host.disks.iter().all(|disk| disk.trouble.is_none());
        let owned = || status.host.disks.iter().flat_map(|disk| &disk.logs).filter(|log| log.role == Role::Owner);
        let dirty_bytes = owned().map(|log| log.unlogged_bytes).sum();
        let oldest_dirty_seconds = owned().map(|log| log.oldest_unlogged).max().unwrap_or_default().as_secs_f64();
        let reads = Reads::of(&status.host);
        Totals {
            clients: status.clients.values().sum(),
            memory_bytes: status.memory_bytes,
            cached_bytes: pool.kept_bytes,
            reads_local: reads.local,
            reads_remote: reads.remote,
            reads_array: reads.array,
            recent_reads: status.recent_reads,
            dirty_bytes,
            mirrored_bytes: log.mirrored_bytes,
            oldest_dirty_seconds,
            unlogged_bytes: Some(dirty_bytes),
            oldest_unlogged_seconds: Some(oldest_dirty_seconds),
            drain_estimate_seconds: can_drain.then_some(log.drain_estimate.as_secs_f64()),
        }
    }

    /// What is unlogged is added up by disk, since several hosts may report one log, and a silent host reports none.
    pub(crate) fn of_cluster(hosts: &[HostRow], disks: &[DiskRow]) -> Totals {
        let unlogged = Totals {
            unlogged_bytes: disks.iter().map(|disk| disk.unlogged_bytes).sum(),
            oldest_unlogged_seconds: disks
                .iter()
                .try_fold(0.0, |most, disk| Some(disk.oldest_unlogged_seconds?.max(most))),
            drain_estimate_seconds: disks.iter().all(|disk| disk.wait.is_none()).then_some(0.0),
            ..Totals::default()
        };
        let answering = hosts.iter().filter(|host| !matches!(host.state, HostState::Silent | HostState::Down));
        answering.map(|host| &host.totals).fold(unlogged, Totals::add)
    }

    pub(crate) fn add(self, other: &Totals) -> Totals {
        Totals {
            clients: self.clients + other.clients,
            memory_bytes: self.memory_bytes + other.memory_bytes,
            cached_bytes: self.cached_bytes + other.cached_bytes,
            reads_local: self.reads_local + other.reads_local,
            reads_remote: self.reads_remote + other.reads_remote,
            reads_array: self.reads_array + other.reads_array,
            recent_reads: self.recent_reads.plus(other.recent_reads),
            dirty_bytes: self.dirty_bytes + other.dirty_bytes,
            mirrored_bytes: self.mirrored_bytes + other.mirrored_bytes,
            oldest_dirty_seconds: self.oldest_dirty_seconds.max(other.oldest_dirty_seconds),
            // Hosts drain side by side.
            drain_estimate_seconds: self
                .drain_estimate_seconds
                .zip(other.drain_estimate_seconds)
                .map(|(a, b)| a.max(b)),
            ..self
        }
    }

    pub fn forget_reads(&mut self, earlier: &Totals) {
        self.reads_local = self.reads_local.saturating_sub(earlier.reads_local);
        self.reads_remote = self.reads_remote.saturating_sub(earlier.reads_remote);
        self.reads_array = self.reads_array.saturating_sub(earlier.reads_array);
    }

    pub fn reads(&self) -> Reads {
        Reads { local: self.reads_local, remote: self.reads_remote, array: self.reads_array }
    }
}
