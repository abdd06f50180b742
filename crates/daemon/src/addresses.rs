//! Where incarnations listen. Nothing is forgotten: a host that has dropped out of the membership may hold the last
//! copy of a log, and must stay reachable while etcd is down.

use blockpool_block::{HostId, Incarnation};
use blockpool_cluster::etcd::Etcd;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::timeout;

/// A host seldom changes its address, so a silent etcd doesn't hold up a dial to the one that it had.
const ASK_WITHIN: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Addresses {
    etcd: Etcd,
    known: Arc<Mutex<Known>>,
}

#[derive(Default)]
struct Known {
    runs: BTreeMap<Incarnation, SocketAddr>,
    /// Of each host's run that was heard of last.
    hosts: BTreeMap<HostId, SocketAddr>,
}

impl Addresses {
    pub fn new(etcd: Etcd) -> Addresses {
        Addresses { etcd, known: Arc::default() }
    }

    pub fn learn(&self, id: Incarnation, address: SocketAddr) {
        let mut known = self.known();
        known.runs.insert(id, address);
        known.hosts.insert(id.host, address);
    }

    /// For an incarnation that was never seen, the best guess. The hello shows whether it was right.
    pub async fn find(&self, id: Incarnation) -> io::Result<SocketAddr> {
        if let Some(address) = self.known().runs.get(&id) {
            return Ok(*address);
        }
        let patience = if self.known().hosts.contains_key(&id.host) { ASK_WITHIN } else { Duration::MAX };
        if let Ok(Ok(Some(entry))) = timeout(patience, self.etcd.host(id.host)).await {
            entry.predecessors().chain([entry.clone()]).for_each(|entry| self.learn(entry.id, entry.address));
        }
        let known = self.known();
        let unknown = || io::Error::new(io::ErrorKind::NotFound, "its address is not known");
        known.runs.get(&id).or(known.hosts.get(&id.host)).copied().ok_or_else(unknown)
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics under this lock")
    }
}
