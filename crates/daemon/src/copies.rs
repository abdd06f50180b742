//! Keeps a host from taking a copy of the array for the array (R19).

use blockpool_array::Array;
use blockpool_array::notices::Notices;
use blockpool_block::VisitId;
use blockpool_cluster::etcd::{Etcd, LiveHost};
use blockpool_cluster::links::HostClient;
use blockpool_cluster::tls::Credentials;
use blockpool_config::Managed;
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

/// One answer is enough. So many are asked that a rack which is off doesn't silence them all.
const ASKED_AT_ONCE: usize = 16;
/// A host must get its array back also while etcd or all other hosts are silent.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const READ_LATEST_VISIT_EVERY: Duration = Duration::from_secs(10);
/// Each costs the array about four ops.
const LEAVE_TRACE_EVERY: Duration = Duration::from_secs(60);
/// An array that is full or silent is no reason not to start, or not to end.
const TRACE_WITHIN: Duration = Duration::from_secs(2);

/// From now on a directory that is new to this host is used only if the running hosts have the same one.
pub fn compare_with_others(array: &Array, name: &str, etcd: &Etcd, credentials: &Credentials) {
    let (asker, runtime) = ((name.to_owned(), etcd.clone(), credentials.clone()), Handle::current());
    array.compare_new_mounts(move |visit| {
        let ((name, etcd, credentials), (sender, answer)) = (asker.clone(), std::sync::mpsc::channel());
        let ask = async move { sender.send(do_others_see(visit, &name, &etcd, &credentials).await) };
        runtime.spawn(async { timeout(ANSWER_WITHIN, ask).await });
        answer.recv_timeout(ANSWER_WITHIN).ok().flatten()
    });
}

async fn do_others_see(visit: VisitId, name: &str, etcd: &Etcd, credentials: &Credentials) -> Option<bool> {
    let mut others = etcd.members().await.ok()?;
    others.retain(|other| other.name != name);
    others.shuffle(&mut rand::rng());
    let ask = |other: LiveHost| async move {
        HostClient::connect(other.address, credentials).await.ok()?.sees_visit(visit).await.ok()
    };
    let (mut answers, mut have_all_answered) =
        (FuturesUnordered::from_iter(others.into_iter().take(ASKED_AT_ONCE).map(ask)), true);
    while let Some(answer) = answers.next().await {
        match answer {
            Some(Some(sees)) => return Some(sees),
            Some(None) => {}
            None => have_all_answered = false,
        }
    }
    have_all_answered.then_some(true)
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

/// Leaves a notice on the array, and its name on the host's own disk. With that `blockpool recover` knows an older copy
/// even without etcd.
#[derive(Clone)]
pub struct Tracer {
    pub notices: Notices,
    pub name: String,
    pub managed: Option<Managed>,
    pub turn: std::sync::Arc<tokio::sync::Mutex<()>>,
}

impl Tracer {
    pub async fn run(self) {
        loop {
            self.leave_trace().await;
            sleep(LEAVE_TRACE_EVERY).await;
        }
    }

    pub async fn leave_last_trace(&self) {
        _ = timeout(TRACE_WITHIN, self.leave_trace()).await;
    }

    async fn leave_trace(&self) {
        let Some(managed) = self.managed.clone() else { return };
        let _turn = self.turn.lock().await;
        let leave = async {
            let trace = self.notices.leave_trace(&self.name).await?;
            tokio::task::spawn_blocking(move || managed.set_trace(trace)).await??;
            anyhow::Ok(self.notices.remove_earlier_traces(&self.name, trace).await?)
        };
        if let Err(error) = leave.await {
            tracing::debug!(%error, "can't leave a trace on the array");
        }
    }
}
