//! Who is probably alive in a host's cell. Leases and watches are hints, so the cell is read whole now and then.

use super::cells::Merger;
use super::client::decode;
use super::endpoints::ONE_ROUND;
use super::lease::{self, Lease, LiveHost};
use super::{Etcd, EtcdError, keys};
use blockpool_block::{Cell, HostId, Incarnation};
use etcd_client::{Client, EventType, KeyValue, WatchOptions, WatchResponse};
use std::collections::BTreeMap;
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

/// The members of one cell, in order of id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    pub cell: Cell,
    pub hosts: Vec<LiveHost>,
}

/// A host's place among the members, and its view of them. Dropping it lets the membership expire.
pub struct Membership {
    etcd: Etcd,
    entry: watch::Sender<LiveHost>,
    members: watch::Receiver<Arc<Roster>>,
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
            cell: None,
            merger: Merger::default(),
            listed: BTreeMap::new(),
            revision: 0,
            list_at: Instant::now(),
        };
        let mut tasks = JoinSet::new();
        tasks.spawn(lease.keep());
        tasks.spawn(watcher.run());
        Membership { etcd: self.clone(), entry, members, lease: id, tasks }
    }

    /// Of all cells.
    pub async fn members(&self) -> Result<Vec<LiveHost>, EtcdError> {
        Ok(self.list(keys::MEMBERS).await?.iter().filter_map(decode_member).collect())
    }

    pub async fn is_member(&self, host: Incarnation) -> Result<bool, EtcdError> {
        Ok(self.member(host.host).await?.is_some_and(|live| live.member.id == host))
    }

    /// The incarnation of this host that is a member, if any.
    pub async fn member(&self, host: HostId) -> Result<Option<LiveHost>, EtcdError> {
        Ok(self.value(&keys::member(host)).await?.as_ref().and_then(decode_member))
    }
}

fn decode_member(stored: &KeyValue) -> Option<LiveHost> {
    decode(stored).inspect_err(|error| tracing::warn!("{error}")).ok()
}

impl Membership {
    /// Those of this host's cell. While etcd is unreachable, the last list stands.
    pub fn members(&self) -> watch::Receiver<Arc<Roster>> {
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
    told: watch::Sender<Arc<Roster>>,
    /// None until the first listing.
    cell: Option<Cell>,
    merger: Merger,
    /// What etcd has of the cell, by key.
    listed: BTreeMap<Vec<u8>, LiveHost>,
    /// As of which `listed` is true.
    revision: i64,
    list_at: Instant,
}

impl Watcher {
    async fn run(mut self) {
        // The first count of the members must include this one, which may be the one that makes the cells split.
        if self.steady_since.wait_for(Option::is_some).await.is_err() {
            return;
        }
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
        let (cell, from) = (self.cell.unwrap_or_default(), self.revision + 1);
        let watch = |mut client: Client| async move {
            let options = || WatchOptions::new().with_start_revision(from);
            let mut events = client.watch(keys::members_of(cell), Some(options().with_prefix())).await?;
            events.watch(keys::SPLITS, Some(options())).await?;
            Ok(events)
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
        let me = self.entry.borrow().member.id;
        let listing = self.etcd.list_cell(me.host, self.cell).await?;
        self.cell = Some(listing.cell);
        self.listed.clear();
        listing.members.iter().for_each(|stored| self.apply(EventType::Put, stored));
        (self.revision, self.list_at) = (listing.revision, Instant::now() + relist_after(self.listed.len()));
        let steady_since = *self.steady_since.borrow();
        self.merger.review(&self.etcd, &listing, steady_since).await
    }

    fn take(&mut self, answer: Option<WatchResponse>) -> Result<(), EtcdError> {
        let Some(answer) = answer.filter(|answer| !answer.canceled()) else {
            // The revision may have been compacted away.
            self.list_at = Instant::now();
            return Err(EtcdError::Unreachable("it ended the watch".into()));
        };
        for (event, stored) in answer.events().iter().filter_map(|event| Some((event.event_type(), event.kv()?))) {
            if stored.key() == keys::SPLITS.as_bytes() {
                self.list_at = Instant::now();
            } else {
                self.apply(event, stored);
                self.revision = self.revision.max(stored.mod_revision());
            }
        }
        Ok(())
    }

    fn apply(&mut self, event: EventType, stored: &KeyValue) {
        match (event == EventType::Put).then(|| decode_member(stored)).flatten() {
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
        let replaced = members.get(&me.host).is_some_and(|live| live.member.id != me);
        let am_listed = members.get(&me.host).is_some_and(|live| live.member.id == me);
        let steady_since = *self.steady_since.borrow();
        if !am_listed && steady_since.is_some() {
            self.entry.send_modify(|_| {});
        }
        let (cell, told) = (self.cell.unwrap_or_default(), self.told.borrow().clone());
        let (listed, grace) = (members.len(), GRACE + GRACE_PER_HOST * (told.hosts.len() * told.cell.count()) as u32);
        if !(replaced || am_listed && steady_since.is_some_and(|since| since.elapsed() >= grace)) {
            for live in told.hosts.iter().filter(|live| cell.contains(live.member.id.host)) {
                members.entry(live.member.id.host).or_insert_with(|| live.clone());
            }
        }
        let again = (members.len() > listed).then(|| Instant::now() + grace / 4);
        let roster = Roster { cell, hosts: members.into_values().collect() };
        if *told != roster {
            self.told.send_replace(Arc::new(roster));
        }
        again
    }
}

/// Longer in a larger cell, so that what etcd sends each host stays about the same.
fn relist_after(hosts: usize) -> Duration {
    Duration::from_secs_f64((10.0 + hosts as f64 / 4.0) * (0.5 + rand::random::<f64>()))
}
