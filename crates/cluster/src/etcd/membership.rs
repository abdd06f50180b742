//! Who is probably alive. Leases and watches are hints, so the list is read whole now and then.

use super::client::{Stamped, decode, get_all};
use super::endpoints::Patience;
use super::lease::{self, Lease};
use super::{Etcd, EtcdError, keys};
use blockpool_block::Member;
use etcd_client::{Client, EventType, KeyValue, WatchOptions, WatchResponse};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// Changes that come this close together are told as one. Each telling costs in proportion to the hosts.
const COALESCE: Duration = Duration::from_millis(30);
const COALESCE_PER_HOST: Duration = Duration::from_micros(300);
/// When etcd stalls, every lease expires at once. Others get this long to come back before they are told as gone.
const GRACE: Duration = Duration::from_secs(1);
const GRACE_PER_HOST: Duration = Duration::from_millis(8);
const RETRY_AFTER: Duration = Duration::from_millis(300);
const ONE_ROUND: Patience = Patience { time: Duration::from_secs(3), rounds: 1 };

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveHost {
    pub member: Member,
    pub name: String,
    pub address: SocketAddr,
}

/// A host's place among the members, and its view of them. Dropping it lets the membership expire.
pub struct Membership {
    etcd: Etcd,
    entry: watch::Sender<LiveHost>,
    members: watch::Receiver<Arc<Vec<LiveHost>>>,
    lease: Arc<AtomicI64>,
    tasks: JoinSet<()>,
}

impl Etcd {
    /// Joins in the background, and again after every expiry. The member must have been registered.
    pub fn join(&self, me: LiveHost) -> Membership {
        let entry = watch::Sender::new(me);
        let (steady_sender, steady_since) = watch::channel(None);
        let (told, members) = watch::channel(Arc::default());
        let id = Arc::<AtomicI64>::default();
        let lease = Lease { etcd: self.clone(), entry: entry.subscribe(), steady_since: steady_sender, id: id.clone() };
        let watcher = Watcher {
            etcd: self.clone(),
            entry: entry.clone(),
            steady_since,
            told,
            listed: BTreeMap::new(),
            revision: 0,
            list_at: Instant::now(),
        };
        let mut tasks = JoinSet::new();
        tasks.spawn(lease.keep());
        tasks.spawn(watcher.run());
        Membership { etcd: self.clone(), entry, members, lease: id, tasks }
    }

    pub async fn members(&self) -> Result<Vec<LiveHost>, EtcdError> {
        Ok(self.list(keys::MEMBERS).await?.iter().filter_map(|stored| self.decode_member(stored)).collect())
    }

    fn decode_member(&self, stored: &KeyValue) -> Option<LiveHost> {
        let stamped: Stamped<LiveHost> = decode(stored).inspect_err(|error| tracing::warn!("{error}")).ok()?;
        (!self.is_from_backup(&stamped)).then_some(stamped.inner)
    }
}

impl Membership {
    /// All members, in order of id. While etcd is unreachable, the last list stands.
    pub fn members(&self) -> watch::Receiver<Arc<Vec<LiveHost>>> {
        self.members.clone()
    }

    pub fn set_leaving(&self) {
        self.entry.send_modify(|entry| entry.member.leaving = true);
    }

    /// Ends the membership now, to spare the others the wait for its lease.
    pub async fn leave(mut self) {
        self.tasks.shutdown().await;
        lease::revoke(&self.etcd, self.lease.load(Ordering::SeqCst)).await;
    }
}

struct Watcher {
    etcd: Etcd,
    entry: watch::Sender<LiveHost>,
    steady_since: watch::Receiver<Option<Instant>>,
    told: watch::Sender<Arc<Vec<LiveHost>>>,
    /// What etcd has, by key.
    listed: BTreeMap<Vec<u8>, LiveHost>,
    /// As of which `listed` is true.
    revision: i64,
    list_at: Instant,
}

impl Watcher {
    async fn run(mut self) {
        loop {
            if let Err(error) = self.follow().await {
                tracing::debug!(%error, "can't follow the membership");
                sleep(RETRY_AFTER.mul_f64(0.5 + rand::random::<f64>())).await;
            }
        }
    }

    /// After a broken connection this goes on from the last revision. If every host read the whole list instead, an
    /// etcd that was slow for a moment would be kept slow.
    async fn follow(&mut self) -> Result<(), EtcdError> {
        if Instant::now() >= self.list_at {
            self.list().await?;
        }
        let mut tell_at = self.tell();
        let options = WatchOptions::new().with_prefix().with_start_revision(self.revision + 1);
        let watch = |mut client: Client| {
            let options = options.clone();
            async move { Ok(client.watch(keys::MEMBERS, Some(options)).await?) }
        };
        let mut events = self.etcd.endpoints.call(ONE_ROUND, watch).await?;
        let mut turns = self.etcd.endpoints.turns();
        loop {
            tokio::select! {
                () = sleep_until(self.list_at) => return Ok(()),
                _ = turns.changed() => return Ok(()),
                () = sleep_until(tell_at.unwrap_or(self.list_at)), if tell_at.is_some() => tell_at = self.tell(),
                answer = events.message() => {
                    self.take(answer?)?;
                    let soon = Instant::now() + COALESCE + COALESCE_PER_HOST * self.listed.len() as u32;
                    tell_at = Some(tell_at.map_or(soon, |at| at.min(soon)));
                }
            }
        }
    }

    async fn list(&mut self) -> Result<(), EtcdError> {
        let outcome = self.etcd.read(vec![get_all(keys::MEMBERS)]).await?;
        self.listed.clear();
        outcome.all(0).iter().for_each(|stored| self.apply(EventType::Put, stored));
        (self.revision, self.list_at) = (outcome.revision, Instant::now() + relist_after(self.listed.len()));
        Ok(())
    }

    fn take(&mut self, answer: Option<WatchResponse>) -> Result<(), EtcdError> {
        let Some(answer) = answer.filter(|answer| !answer.canceled()) else {
            // The revision may have been compacted away.
            self.list_at = Instant::now();
            return Err(EtcdError::Unreachable("it ended the watch".into()));
        };
        for (event, stored) in answer.events().iter().filter_map(|event| Some((event.event_type(), event.kv()?))) {
            self.apply(event, stored);
            self.revision = self.revision.max(stored.mod_revision());
        }
        Ok(())
    }

    fn apply(&mut self, event: EventType, stored: &KeyValue) {
        match (event == EventType::Put).then(|| self.etcd.decode_member(stored)).flatten() {
            Some(live) => self.listed.insert(stored.key().to_vec(), live),
            None => self.listed.remove(stored.key()),
        };
    }

    /// Publishes the list. Returns when to do so again, if it holds hosts that etcd has dropped.
    fn tell(&mut self) -> Option<Instant> {
        let me = self.entry.borrow().member.id;
        let mut members: BTreeMap<_, _> =
            self.listed.values().map(|live| (live.member.id.host, live.clone())).collect();
        // An incarnation that was replaced will never be steady again, and need not wait for it.
        let replaced = members.get(&me.host).is_some_and(|live| live.member.id > me);
        let am_listed = members.get(&me.host).is_some_and(|live| live.member.id == me);
        let steady_since = *self.steady_since.borrow();
        if !am_listed && steady_since.is_some() {
            self.entry.send_modify(|_| {});
        }
        let (listed, grace) = (members.len(), GRACE + GRACE_PER_HOST * self.told.borrow().len() as u32);
        if !(replaced || am_listed && steady_since.is_some_and(|since| since.elapsed() >= grace)) {
            for live in self.told.borrow().iter() {
                members.entry(live.member.id.host).or_insert_with(|| live.clone());
            }
        }
        let again = (members.len() > listed).then(|| Instant::now() + grace / 4);
        let members = Arc::new(members.into_values().collect());
        if *self.told.borrow() != members {
            self.told.send_replace(members);
        }
        again
    }
}

/// Longer in a larger cluster, so that what etcd sends grows with the number of hosts and not with its square.
fn relist_after(hosts: usize) -> Duration {
    Duration::from_secs_f64((10.0 + hosts as f64 / 4.0) * (0.5 + rand::random::<f64>()))
}
