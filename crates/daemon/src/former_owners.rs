//! Names the hosts for whose fence this host's write-back waits (S13), for its metrics.

use blockpool_array::Array;
use blockpool_block::SessionId;
use blockpool_disk::{DiskStatus, Trouble};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::timeout;

/// A scrape must be answered while the array hangs too.
const LOOK_UP_WITHIN: Duration = Duration::from_millis(300);

/// How many disks wait for each host, by its name.
pub type Unfenced = BTreeMap<String, usize>;

#[derive(Clone)]
pub struct FormerOwners {
    array: Array,
    names: Arc<Mutex<BTreeMap<SessionId, String>>>,
}

impl FormerOwners {
    pub fn new(array: Array) -> FormerOwners {
        FormerOwners { array, names: Arc::default() }
    }

    pub async fn unfenced(&self, disks: &[DiskStatus]) -> Unfenced {
        let awaited =
            |disk: &DiskStatus| if let Some(Trouble::Unfenced(session)) = disk.trouble { Some(session) } else { None };
        let sessions = Vec::from_iter(disks.iter().filter_map(awaited));
        let names = timeout(LOOK_UP_WITHIN, self.look_up(sessions.clone())).await.unwrap_or_default();
        let mut unfenced = Unfenced::new();
        for session in sessions {
            *unfenced.entry(names.get(&session).map_or("unknown", String::as_str).into()).or_default() += 1;
        }
        unfenced
    }

    /// The task keeps the lock until the array answers, so an array that hangs blocks one thread, and not one for each scrape.
    async fn look_up(&self, sessions: Vec<SessionId>) -> BTreeMap<SessionId, String> {
        let (array, mut names) = (self.array.clone(), self.names.clone().lock_owned().await);
        let task = tokio::spawn(async move {
            names.retain(|session, _| sessions.contains(session));
            for session in sessions {
                if !names.contains_key(&session) {
                    names.extend(array.holder_of(session).await.ok().flatten().map(|name| (session, name)));
                }
            }
            names.clone()
        });
        task.await.unwrap_or_default()
    }
}
