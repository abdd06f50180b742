//! How busy each disk and each host is, from two readings of the hosts' counters.

use crate::Operator;
use crate::hosts::contacts::Survey;
use anyhow::Result;
use blockpool_block::Map;
use blockpool_cluster::links::{HostStatus, Reads, Tally, Traffic};
use blockpool_disk::DiskStatus;
use serde::Serialize;
use std::time::Duration;

/// Every host's counters, at about one moment.
pub struct Sample(Survey);

#[derive(Debug, Default, Serialize)]
pub struct Top {
    /// The hosts that have not answered both times.
    pub missing_hosts: Vec<String>,
    pub hosts: Vec<HostLoad>,
    /// One for each host on which a disk or an image has clients.
    pub disks: Vec<DiskLoad>,
}

#[derive(Debug, Serialize)]
pub struct HostLoad {
    pub name: String,
    #[serde(flatten)]
    pub load: Load,
    /// None if it had no reads.
    pub hit_percent: Option<f64>,
    /// The same for the last five minutes.
    pub recent_hit_percent: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct DiskLoad {
    pub name: String,
    pub host: String,
    #[serde(flatten)]
    pub load: Load,
    pub throttled: bool,
}

#[derive(Debug, Serialize)]
pub struct Load {
    pub read: Rate,
    pub write: Rate,
    pub flush: Rate,
    pub errors: u64,
    pub dirty_bytes: u64,
    /// The age of the oldest request that has no answer yet.
    pub waiting_seconds: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Rate {
    pub requests_per_second: f64,
    pub bytes_per_second: f64,
    /// None if there were no requests.
    pub mean_seconds: Option<f64>,
}

impl Operator {
    /// It reads nothing of any disk from etcd or the array.
    pub async fn sample(&self) -> Result<Sample> {
        self.contacts.survey().await.map(Sample)
    }
}

impl Sample {
    pub fn since(&self, Sample(earlier): &Sample) -> Top {
        let mut top = Top::default();
        for host in self.0.hosts.values().filter(|host| !host.retired) {
            match (earlier.statuses.get(&host.id), self.0.statuses.get(&host.id)) {
                (Some(Ok(then)), Some(Ok(now))) if then.uptime < now.uptime => top.add_host(then, now),
                _ => top.missing_hosts.push(host.name.clone()),
            }
        }
        top.missing_hosts.sort();
        top
    }
}

impl Top {
    fn add_host(&mut self, then: &HostStatus, now: &HostStatus) {
        let disks = Map::from_iter(now.host.disks.iter().map(|disk| (disk.id, disk)));
        let (span, mut sum) = (now.uptime - then.uptime, Traffic::default());
        for (name, export) in &now.traffic {
            // Counters that have gone down have been started afresh.
            let before = then.traffic.get(name).filter(|it| it.traffic.requests() <= export.traffic.requests());
            let traffic = export.traffic.zip(before.map(|it| it.traffic).unwrap_or_default(), u64::saturating_sub);
            sum = sum.zip(traffic, u64::saturating_add);
            if traffic.requests() > 0 || now.clients.contains_key(name) {
                let disk = export.disk.and_then(|id| disks.get(&id).copied());
                self.disks.push(DiskLoad {
                    name: name.clone(),
                    host: now.name.clone(),
                    load: Load::of(traffic, span, disk.map_or(0, DiskStatus::dirty_bytes), now.longest_waits.get(name)),
                    throttled: disk.is_some_and(|disk| disk.throttled.is_some()),
                });
            }
        }
        self.hosts.push(HostLoad {
            name: now.name.clone(),
            load: Load::of(
                sum,
                span,
                now.host.disks.iter().map(DiskStatus::dirty_bytes).sum(),
                now.longest_waits.values().max(),
            ),
            hit_percent: Reads::of(&now.host).since(Reads::of(&then.host)).hit_percent(),
            recent_hit_percent: now.recent_reads.hit_percent(),
        });
    }
}

impl Load {
    fn of(traffic: Traffic, span: Duration, dirty_bytes: u64, waiting: Option<&Duration>) -> Load {
        let [read, write, flush] =
            [traffic.read, traffic.write, traffic.flush].map(|Tally { requests, bytes, micros }| Rate {
                requests_per_second: requests as f64 / span.as_secs_f64(),
                bytes_per_second: bytes as f64 / span.as_secs_f64(),
                mean_seconds: (requests > 0).then(|| Duration::from_micros(micros).as_secs_f64() / requests as f64),
            });
        let waiting_seconds = waiting.map_or(0.0, Duration::as_secs_f64);
        Load { read, write, flush, errors: traffic.errors, dirty_bytes, waiting_seconds }
    }
}
