//! The daemon's side of `blockpool recover` (R27): it signs in on the array, answers calls there, and finds out when the
//! array has passed to another cluster. Until then the command may still refuse, so nothing else changes.

use blockpool_array::notices::{Answer, Call, Daemon, LOOK_EVERY, Notices};
use blockpool_array::{Array, Error};
use blockpool_block::{ClusterId, Incarnation};
use blockpool_cluster::etcd::{Etcd, LiveHost, Roster, host_id};
use blockpool_cluster::tls::Serial;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// The command is waiting for this host.
const LOOK_WHILE_CALLED: Duration = Duration::from_millis(250);
/// So many quick looks follow an answer. They outlast the command's wait for silent hosts.
const QUICK_LOOKS: u32 = 60;
/// An array that is full or silent is no reason not to start, or not to end.
const SIGN_WITHIN: Duration = Duration::from_secs(2);

/// This daemon's entry among the array's notices.
pub struct Presence {
    signer: Signer,
    has_ended: watch::Receiver<bool>,
    tasks: JoinSet<()>,
}

#[derive(Clone)]
struct Signer {
    notices: Notices,
    me: Daemon,
    certificate: Serial,
}

type Sightings = HashMap<Incarnation, Sighting>;

enum Sighting {
    Missed,
    SignedIn,
}

struct Listener {
    signer: Signer,
    array: Array,
    etcd: Etcd,
    answered: HashSet<Call>,
    quick_looks: u32,
    has_ended: watch::Sender<bool>,
}

impl Presence {
    /// Call before serving any client, so that `recover` knows of this host.
    pub async fn begin(
        array: Array,
        cluster: ClusterId,
        etcd: Etcd,
        me: Daemon,
        certificate: Serial,
        members: watch::Receiver<Arc<Roster>>,
    ) -> Presence {
        let signer = Signer { notices: Notices::new(array.clone(), cluster), me, certificate };
        let has_arrived = matches!(timeout(SIGN_WITHIN, signer.arrive()).await, Ok(Ok(())));
        let ((ends, has_ended), mut tasks) = (watch::channel(false), JoinSet::new());
        let (answered, quick_looks) = Default::default();
        tasks.spawn(keep_replicas(signer.notices.clone(), etcd.clone()));
        tasks.spawn(Listener { signer: signer.clone(), array, etcd, answered, quick_looks, has_ended: ends }.run());
        tasks.spawn(signer.clone().stay(has_arrived, members));
        Presence { signer, has_ended, tasks }
    }

    /// Returns once the array has passed to another cluster. Only a new daemon can join that.
    pub async fn until_cluster_ends(&mut self) {
        self.has_ended.wait_for(|has_ended| *has_ended).await.expect("the listener runs while this lives");
    }

    /// Only once nothing depends on this daemon.
    pub async fn end(mut self) {
        self.tasks.shutdown().await;
        let Signer { notices, me, .. } = &self.signer;
        _ = timeout(SIGN_WITHIN, notices.sign_out_if(|it| (&it.name, it.run) == (&me.name, me.run))).await;
    }
}

/// `blockpool init --recover` takes N from the array.
async fn keep_replicas(notices: Notices, etcd: Etcd) {
    loop {
        if let Ok(Some(replicas)) = etcd.replicas().await
            && notices.keep_replicas(replicas).await.is_ok()
        {
            return;
        }
        sleep(LOOK_EVERY).await;
    }
}

impl Signer {
    async fn arrive(&self) -> Result<(), Error> {
        let Signer { notices, me, certificate } = self;
        tokio::try_join!(notices.sign_in(me), notices.keep_host_number(host_id(&me.name), &me.name))?;
        notices.sign_out_if(|daemon| self.supersedes(daemon)).await?;
        notices.keep_certificate(certificate, &me.name).await?;
        // One that was known to be off, or had no entry, has no run.
        notices.drop_retired_if(|it| it.name == me.name && (it.address == me.address || it.run == 0)).await
    }

    /// Any other daemon with this one's name and address has ended (see `name`).
    fn supersedes(&self, other: &Daemon) -> bool {
        (&other.name, other.address) == (&self.me.name, self.me.address) && *other != self.me
    }

    /// `blockpool forget` signs out a host that may only have been paused or cut off.
    async fn stay(self, mut has_arrived: bool, members: watch::Receiver<Arc<Roster>>) {
        let (mut others, mut turns) = (HashMap::new(), 0);
        loop {
            sleep(LOOK_EVERY).await;
            turns += 1;
            if has_arrived && !needs_look(&members.borrow(), &self.me.name, &others, turns) {
                continue;
            }
            let Ok(daemons) = self.notices.signed_in().await else { continue };
            turns = 0;
            if !has_arrived || !daemons.contains(&self.me) || daemons.iter().any(|daemon| self.supersedes(daemon)) {
                has_arrived = self.arrive().await.is_ok();
            }
            let roster = members.borrow().clone();
            others = self.sign_others_in(&roster, &daemons, &others).await;
        }
    }

    /// A member that can't write to the array is a peer all the same, so the others sign it in. They do that only once,
    /// since without etcd they would never hear that it has left. And not at the first look, when it may have just left.
    async fn sign_others_in(&self, roster: &Roster, daemons: &[Daemon], before: &Sightings) -> Sightings {
        let mut now = HashMap::new();
        for live in staying_others(roster, &self.me.name) {
            let (id, name) = (live.member.id, live.name.clone());
            // Only that daemon knows whether it is forwarded, and this answer makes a reopen more careful (R28).
            let daemon = Daemon { name, run: id.run, address: live.address, is_forwarded: true };
            let is_signed_in = match before.get(&id) {
                _ if daemons.iter().any(|it| (&it.name, it.run) == (&daemon.name, id.run)) => true,
                Some(Sighting::SignedIn) => true,
                Some(Sighting::Missed) => self.notices.sign_in(&daemon).await.is_ok(),
                None => false,
            };
            now.insert(id, if is_signed_in { Sighting::SignedIn } else { Sighting::Missed });
        }
        now
    }
}

fn staying_others<'a>(roster: &'a Roster, me: &'a str) -> impl Iterator<Item = &'a LiveHost> {
    roster.hosts.iter().filter(move |live| !live.member.leaving && live.name != me)
}

/// A look lists the daemons of all cells. So while this cell's are all signed in, it is made that much less often.
fn needs_look(roster: &Roster, me: &str, others: &Sightings, turns_since_last: usize) -> bool {
    turns_since_last >= roster.cell.count()
        || staying_others(roster, me).any(|live| !matches!(others.get(&live.member.id), Some(Sighting::SignedIn)))
}

impl Listener {
    async fn run(mut self) {
        loop {
            if let Err(error) = self.look().await {
                tracing::debug!(%error, "can't listen for `blockpool recover`");
            }
            self.quick_looks = self.quick_looks.saturating_sub(1);
            sleep(if self.quick_looks > 0 { LOOK_WHILE_CALLED } else { LOOK_EVERY }).await;
        }
    }

    async fn look(&mut self) -> Result<(), Error> {
        let Signer { notices, me, .. } = &self.signer;
        let calls = HashSet::from_iter(notices.calls().await?);
        if !calls.is_empty() && notices.has_ended().await? {
            // Heads decide what this daemon may do to a disk, so it can't harm the next cluster by leaving.
            self.array.follow_marker().await?;
            self.has_ended.send_replace(true);
        }
        if !calls.is_subset(&self.answered) {
            let answer = Answer { host: me.name.clone(), run: me.run, has_etcd: self.etcd.cluster().await.is_ok() };
            for call in &calls - &self.answered {
                notices.answer(call, &answer).await?;
            }
            self.quick_looks = QUICK_LOOKS;
        }
        self.answered = calls;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::{Cell, HostId, Member};

    #[test]
    fn a_host_of_a_large_site_lists_its_daemons_rarely_unless_one_of_its_cell_is_missing() {
        let id = Incarnation { host: HostId(1), run: 1 };
        let member = Member { id, domain: "rack".into(), memory_bytes: 0, leaving: false, unshared: false };
        let (address, release) = (([192, 0, 2, 1], 1).into(), Default::default());
        let hosts = vec![LiveHost { member, name: "other".into(), address, visit: None, release }];
        let first_look = |splits, sighting: Option<Sighting>| {
            let roster = Roster { cell: Cell::of(id.host, splits), hosts: hosts.clone() };
            let others = Sightings::from_iter(sighting.map(|it| (id, it)));
            (1..).find(|turns| needs_look(&roster, "me", &others, *turns)).unwrap()
        };
        assert_eq!([0, 3].map(|splits| first_look(splits, Some(Sighting::SignedIn))), [1, 8]);
        assert_eq!([None, Some(Sighting::Missed)].map(|sighting| first_look(3, sighting)), [1, 1]);
    }
}
