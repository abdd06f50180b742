//! Keeps a host from taking a copy of the array for the array (R19).

use blockpool_array::{Array, Others, Quorum, Sighting};
use blockpool_block::{Incarnation, Sight, VisitId};
use blockpool_cluster::etcd::{Etcd, HostEntry, LiveHost, Roster};
use blockpool_cluster::links::HostClient;
use blockpool_cluster::tls::Credentials;
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// One answer is enough. So many are asked that a rack which is off doesn't silence them all.
const ASKED_AT_ONCE: usize = 16;
/// A host must read its array also while other hosts are silent.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const READ_LATEST_VISIT_EVERY: Duration = Duration::from_secs(10);

/// Asks the other hosts whether they see a trial file.
#[derive(Clone)]
pub struct Asker {
    name: String,
    etcd: Etcd,
    credentials: Credentials,
    roster: Arc<OnceLock<watch::Receiver<Arc<Roster>>>>,
    /// The hosts that had a part in the last [`Sighting::Agreed`].
    agreed_with: Arc<Mutex<HashSet<Incarnation>>>,
    runtime: Handle,
}

impl Asker {
    pub fn new(name: &str, etcd: &Etcd, credentials: &Credentials) -> Asker {
        Asker {
            name: name.into(),
            etcd: etcd.clone(),
            credentials: credentials.clone(),
            roster: Arc::default(),
            agreed_with: Arc::default(),
            runtime: Handle::current(),
        }
    }

    /// From now on it needs no etcd.
    pub fn follow(&self, roster: watch::Receiver<Arc<Roster>>) {
        _ = self.roster.set(roster);
    }

    /// From now on a directory that is new to this host is used only if the running hosts have the same one.
    pub fn compare_new_mounts(&self, array: &Array) {
        array.compare_new_mounts(self.clone());
    }

    async fn ask(&self, visit: VisitId, quorum: Quorum) -> Sighting {
        let (deadline, roster) = (Instant::now() + ANSWER_WITHIN, self.roster.get());
        let mut others = match roster.map(|roster| roster.borrow().hosts.clone()) {
            Some(hosts) => hosts,
            None => match timeout_at(deadline, self.etcd.members()).await {
                Ok(Ok(hosts)) => hosts,
                _ => return Sighting::Silence,
            },
        };
        others.retain(|other| other.name != self.name);
        others.shuffle(&mut rand::rng());
        others.sort_by_cached_key(|other| !self.is_newcomer(other));
        let mut parties: HashSet<_> = others.iter().map(|other| other.member.id).collect();
        let ask = |other: LiveHost| {
            let id = other.member.id;
            let call = async move {
                HostClient::connect(other.address, &self.credentials).await.ok()?.sees_visit(visit).await.ok()
            };
            async move { (id, timeout_at(deadline, call).await) }
        };
        // A start leaves a visit, which absent hosts will follow.
        let needs_all = quorum == Quorum::EveryHost && roster.is_some();
        let asked = if needs_all { others.len() } else { ASKED_AT_ONCE };
        let mut answers = FuturesUnordered::from_iter(others.into_iter().take(asked).map(ask));
        let mut sights = Vec::new();
        while let Some((id, answer)) = answers.next().await {
            match answer.ok().flatten() {
                Some(Sight::Missing) => return Sighting::Denied,
                // A start leaves a visit, which settles any dispute.
                Some(Sight::Confirmed) if roster.is_none() => return Sighting::Confirmed,
                // Its mount may come back with the array, so it stays a newcomer.
                Some(Sight::Unknown) => _ = parties.remove(&id),
                sight => sights.push(sight),
            }
        }
        if sights.contains(&Some(Sight::Confirmed)) {
            Sighting::Confirmed
        } else if sights.contains(&None) || needs_all && !self.are_all_hosts(&parties).await {
            Sighting::Silence
        } else if sights.contains(&Some(Sight::Seen)) || needs_all {
            *self.agreed_with() = parties;
            Sighting::Agreed
        } else {
            Sighting::NobodyKnows
        }
    }

    /// Whether every other host is among them, off or forgotten.
    async fn are_all_hosts(&self, witnesses: &HashSet<Incarnation>) -> bool {
        let is_excused = |host: &HostEntry| host.name == self.name || host.retired || host.powered_off;
        let Ok(Ok(hosts)) = timeout(ANSWER_WITHIN, self.etcd.hosts()).await else { return false };
        hosts.iter().all(|host| is_excused(host) || witnesses.contains(&host.id))
    }

    fn agreed_with(&self) -> MutexGuard<'_, HashSet<Incarnation>> {
        self.agreed_with.lock().expect("not poisoned")
    }

    fn is_newcomer(&self, host: &LiveHost) -> bool {
        host.name != self.name && !self.agreed_with().contains(&host.member.id)
    }
}

impl Others for Asker {
    fn look_for(&self, trial: VisitId, quorum: Quorum) -> Sighting {
        let (asker, (sender, answer)) = (self.clone(), std::sync::mpsc::channel());
        self.runtime.spawn(async move { sender.send(asker.ask(trial, quorum).await) });
        answer.recv_timeout(3 * ANSWER_WITHIN).unwrap_or(Sighting::Silence)
    }

    fn has_newcomer(&self) -> bool {
        self.roster.get().is_some_and(|roster| roster.borrow().hosts.iter().any(|host| self.is_newcomer(host)))
    }

    fn visits(&self) -> Vec<VisitId> {
        let roster = self.roster.get().map(|roster| roster.borrow().clone()).unwrap_or_default();
        roster.hosts.iter().filter_map(|host| host.visit).collect()
    }
}

/// A daemon may have started on a copy while this one was silent. Commands follow that one, so this one then stops
/// using its directory.
pub async fn follow_visits(etcd: Etcd, array: Array) {
    loop {
        sleep(READ_LATEST_VISIT_EVERY).await;
        if let Ok(Some(latest)) = etcd.latest_visit().await {
            array.require_visit(latest).await;
        }
    }
}
