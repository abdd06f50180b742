//! The cluster at a glance.

mod problems;
mod unlisted;

pub use problems::{Problem, Severity};

use crate::Operator;
use crate::disks::list::{DiskRow, DiskState};
use crate::hosts::contacts::Survey;
use crate::hosts::power_off::PowerOffAdvice;
use anyhow::Result;
use blockpool_cluster::etcd::{Census, HostEntry, Named};
use blockpool_cluster::links::{ArrayHealth, HostStatus, Reads};
use blockpool_config::Managed;
use blockpool_disk::Role;
use problems::EtcdHealth;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// That of the worst problem.
    pub health: Severity,
    pub replicas: usize,
    pub images: usize,
    pub disks: BTreeMap<&'static str, usize>,
    /// At most this much of adopted volumes has no fingerprints yet. A disk that can't tell counts in full.
    pub unchecked_bytes: u64,
    pub totals: Totals,
    pub hosts: Vec<HostRow>,
    /// The worst first.
    pub problems: Vec<Problem>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum HostState {
    Up,
    Leaving,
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
    fn of(status: &HostStatus) -> Totals {
        let (pool, log) = (&status.host.pool, &status.host.log);
        let can_drain = status.array == ArrayHealth { room: status.array.room, ..ArrayHealth::default() }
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
    fn of_cluster(hosts: &[HostRow], disks: &[DiskRow]) -> Totals {
        let unlogged = Totals {
            unlogged_bytes: disks.iter().map(|disk| disk.unlogged_bytes).sum(),
            oldest_unlogged_seconds: disks
                .iter()
                .try_fold(0.0, |most, disk| Some(disk.oldest_unlogged_seconds?.max(most))),
            drain_estimate_seconds: disks.iter().all(|disk| disk.wait.is_none()).then_some(0.0),
            ..Totals::default()
        };
        let answering = hosts.iter().filter(|host| matches!(host.state, HostState::Up | HostState::Leaving));
        answering.map(|host| &host.totals).fold(unlogged, Totals::add)
    }

    fn add(self, other: &Totals) -> Totals {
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

impl Operator {
    pub async fn status(&self) -> Result<Status> {
        // `--watch` may outlast a change of etcd's members.
        let managed_urls = self.managed.as_ref().map(Managed::endpoints).transpose()?;
        self.etcd.set_endpoints(managed_urls.unwrap_or_default());
        let census = if self.managed.is_some() { Some(self.etcd.census().await?) } else { None };
        self.etcd.set_endpoints(census.iter().flat_map(Census::endpoints).collect());
        let (replicas, names) = (self.agreed_replicas().await?, self.etcd.names().await?);
        let (looked, silent, unlisted) = tokio::join!(
            self.look_at(self.etcd.disks().await?),
            self.etcd.silent_endpoints(),
            self.unlisted_manifests()
        );
        let ((disks, survey), etcd) = (looked?, EtcdHealth { is_full: self.etcd.is_full().await?, silent, census });
        let mut hosts: Vec<HostRow> =
            survey.hosts.values().filter(|entry| !entry.retired).map(|entry| host_row(entry, &survey)).collect();
        hosts.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        let advice = PowerOffAdvice { survey: &survey, disks: &disks };
        let mut problems = problems::find(replicas, &etcd, &hosts, &disks, &names, &survey, &advice);
        if self.folder.is_some() {
            problems.splice(..0, problems::of_missing_digests(&disks, &names));
        }
        problems.extend(unlisted);
        problems.sort_by_key(|problem| std::cmp::Reverse(problem.severity));
        Ok(Status {
            health: problems.first().map_or(Severity::Ok, |worst| worst.severity),
            replicas,
            images: names.iter().filter(|name| matches!(name.named, Named::Image(_))).count(),
            disks: count_by_state(&disks),
            unchecked_bytes: disks.iter().map(|disk| disk.unchecked_bytes.unwrap_or(disk.size_bytes)).sum(),
            totals: Totals::of_cluster(&hosts, &disks),
            hosts,
            problems,
        })
    }
}

fn host_row(entry: &HostEntry, survey: &Survey) -> HostRow {
    let answer = survey.statuses.get(&entry.id);
    let status = answer.and_then(|answer| answer.as_deref().ok());
    let logs = status.into_iter().flat_map(|status| &status.host.disks).flat_map(|disk| &disk.logs);
    HostRow {
        name: entry.name.clone(),
        domain: entry.domain.clone(),
        state: match answer {
            Some(Ok(status)) if status.leaving => HostState::Leaving,
            Some(Ok(_)) => HostState::Up,
            Some(Err(_)) => HostState::Silent,
            None => HostState::Down,
        },
        version: status.map(|status| status.version.clone()),
        disks: logs.filter(|log| log.role == Role::Owner).count(),
        totals: status.map(Totals::of).unwrap_or_default(),
    }
}

fn count_by_state(disks: &[DiskRow]) -> BTreeMap<&'static str, usize> {
    let states = [DiskState::Clean, DiskState::Dirty, DiskState::Recovering, DiskState::Waiting];
    states.map(|state| (state.word(), disks.iter().filter(|disk| disk.state == state).count())).into()
}
