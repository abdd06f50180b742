//! Names the unfenced former owners of a host's disks (R23), for its metrics and its log.

use blockpool_block::HostId;
use blockpool_cluster::etcd::Etcd;
use blockpool_log::DiskStatus;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::timeout;

/// A scrape must be answered while etcd is down too.
const LOOK_UP_WITHIN: Duration = Duration::from_millis(300);

/// By name, each with the least time that the ring of a disk which waits for it has left. None if none is being written.
pub type Unfenced = BTreeMap<String, Option<Duration>>;

#[derive(Clone)]
pub struct FormerOwners {
    etcd: Etcd,
    names: Arc<Mutex<BTreeMap<HostId, String>>>,
}

impl FormerOwners {
    pub fn new(etcd: Etcd) -> FormerOwners {
        FormerOwners { etcd, names: Arc::default() }
    }

    pub async fn unfenced(&self, disks: &[DiskStatus]) -> Unfenced {
        let mut by_id: BTreeMap<HostId, Option<Duration>> = BTreeMap::new();
        for disk in disks {
            for former in disk.unfenced.iter().chain(&disk.waits_to_fence) {
                let least = by_id.entry(former.host).or_default();
                *least = least.iter().copied().chain(disk.ring_lasts).min();
            }
        }
        let mut names = self.names.lock().await;
        if by_id.keys().any(|host| !names.contains_key(host))
            && let Ok(Ok(hosts)) = timeout(LOOK_UP_WITHIN, self.etcd.hosts()).await
        {
            names.extend(hosts.into_iter().map(|entry| (entry.id.host, entry.name)));
        }
        let name = |host: HostId| names.get(&host).cloned().unwrap_or_else(|| format!("host number {}", host.0));
        by_id.into_iter().map(|(host, ring_lasts)| (name(host), ring_lasts)).collect()
    }
}
