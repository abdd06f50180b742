//! The cluster at a glance.

mod host_row;
mod problems;
mod unlisted;
mod untraced;

pub use host_row::Totals;
pub use host_row::{HostRow, HostState};
pub use problems::{Problem, Severity};

use crate::Operator;
use crate::disks::list::{DiskRow, DiskState};
use crate::hosts::contacts::Survey;
use crate::hosts::power_off::PowerOffAdvice;
use anyhow::Result;
use blockpool_cluster::etcd::{Census, HostEntry, Named};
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

impl Operator {
    pub async fn status(&self) -> Result<Status> {
        // `--watch` may outlast a change of etcd's members.
        let managed_urls = self.managed.as_ref().map(Managed::endpoints).transpose()?;
        self.etcd.set_endpoints(managed_urls.unwrap_or_default());
        let census = if self.managed.is_some() { Some(self.etcd.census().await?) } else { None };
        self.etcd.set_endpoints(census.iter().flat_map(Census::endpoints).collect());
        let (replicas, names) = (self.agreed_replicas().await?, self.etcd.names().await?);
        let records =
            names.iter().filter_map(|it| if let Named::Disk(disk) = &it.named { Some(disk.clone()) } else { None });
        let (looked, silent, unlisted, untraced) = tokio::join!(
            self.look_at(records.collect()),
            self.etcd.silent_endpoints(),
            self.unlisted_manifests(&names),
            self.untraced_images(&names)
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
        problems.extend(unlisted.into_iter().chain(untraced));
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
            // A daemon that has given up all of its disks ends its membership itself, a moment before its end.
            Some(Ok(status)) if status.leaving && status.host.disks.is_empty() => HostState::Leaving,
            Some(Ok(_)) if !survey.is_member(entry.id) => HostState::Lapsed,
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
