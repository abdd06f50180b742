//! The daemon's side of `blockpool recover` (R27): it signs in on the array, answers calls there, and finds out when the
//! array has passed to another cluster. Until then the command may still refuse, so nothing else changes.

use blockpool_array::notices::{Answer, Call, Daemon, LOOK_EVERY, Notices};
use blockpool_array::{Array, Error};
use blockpool_block::ClusterId;
use blockpool_cluster::etcd::{Etcd, host_id};
use std::collections::HashSet;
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
    pub async fn begin(array: Array, cluster: ClusterId, etcd: Etcd, me: Daemon) -> Presence {
        let signer = Signer { notices: Notices::new(array.clone(), cluster), me };
        let has_arrived = matches!(timeout(SIGN_WITHIN, signer.arrive()).await, Ok(Ok(())));
        let ((ends, has_ended), mut tasks) = (watch::channel(false), JoinSet::new());
        let (answered, quick_looks) = Default::default();
        tasks.spawn(Listener { signer: signer.clone(), array, etcd, answered, quick_looks, has_ended: ends }.run());
        tasks.spawn(signer.clone().stay(has_arrived));
        Presence { signer, has_ended, tasks }
    }

    /// Returns once the array has passed to another cluster. Only a new daemon can join that.
    pub async fn until_cluster_ends(&mut self) {
        self.has_ended.wait_for(|has_ended| *has_ended).await.expect("the listener runs while this lives");
    }

    /// Only once nothing depends on this daemon.
    pub async fn end(mut self) {
        self.tasks.shutdown().await;
        let Signer { notices, me } = &self.signer;
        _ = timeout(SIGN_WITHIN, notices.sign_out_if(|daemon| daemon == me)).await;
    }
}

impl Signer {
    /// A daemon that has this one's name and address has ended (see `name`).
    async fn arrive(&self) -> Result<(), Error> {
        let Signer { notices, me } = self;
        let is_predecessor = |it: &Daemon| (&it.name, it.address) == (&me.name, me.address) && it != me;
        let keep_number = notices.keep_host_number(host_id(&me.name), &me.name);
        tokio::try_join!(notices.sign_in(me), keep_number, notices.sign_out_if(is_predecessor)).map(drop)
    }

    /// `blockpool forget` signs out a host that may only have been paused or cut off.
    async fn stay(self, mut has_arrived: bool) {
        loop {
            sleep(LOOK_EVERY).await;
            if !has_arrived || !self.notices.signed_in().await.is_ok_and(|daemons| daemons.contains(&self.me)) {
                has_arrived = self.arrive().await.is_ok();
            }
        }
    }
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
        let Signer { notices, me } = &self.signer;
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
