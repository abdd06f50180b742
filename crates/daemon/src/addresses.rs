//! Where incarnations listen. Nothing is forgotten: a host that has dropped out of the membership may hold the last
//! copy of a log, and must stay reachable while etcd is down.

use blockpool_block::{HostId, Incarnation};
use blockpool_cluster::etcd::Etcd;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Clone)]
pub struct Addresses {
    etcd: Etcd,
    known: Arc<Mutex<BTreeMap<Incarnation, SocketAddr>>>,
}

impl Addresses {
    pub fn new(etcd: Etcd) -> Addresses {
        Addresses { etcd, known: Arc::default() }
    }

    pub fn learn(&self, id: Incarnation, address: SocketAddr) {
        self.known().insert(id, address);
    }

    /// For an incarnation that was never seen, the best guess. The hello shows whether it was right.
    pub async fn find(&self, id: Incarnation) -> io::Result<SocketAddr> {
        if let Some(address) = self.first_since(id) {
            return Ok(address);
        }
        if let Ok(Some(entry)) = self.etcd.host(id.host).await {
            self.learn(entry.id, entry.address);
        }
        let unknown = || io::Error::new(io::ErrorKind::NotFound, "its address is not known");
        self.first_since(id).or_else(|| self.latest(id.host)).ok_or_else(unknown)
    }

    fn first_since(&self, id: Incarnation) -> Option<SocketAddr> {
        self.known().range(id..=Incarnation { run: u32::MAX, ..id }).next().map(|(_, address)| *address)
    }

    fn latest(&self, host: HostId) -> Option<SocketAddr> {
        let runs = Incarnation { host, run: 0 }..=Incarnation { host, run: u32::MAX };
        self.known().range(runs).next_back().map(|(_, address)| *address)
    }

    fn known(&self) -> MutexGuard<'_, BTreeMap<Incarnation, SocketAddr>> {
        self.known.lock().expect("nothing panics under this lock")
    }
}
