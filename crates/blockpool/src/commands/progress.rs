//! The commands' part in telling an etcd that has gone back (R35).

use super::Operator;
use anyhow::{Context, Result};
use blockpool_array::Array;
use blockpool_array::notices::Notices;
use blockpool_cluster::etcd::{Etcd, EtcdError};
use futures::FutureExt;
use futures::future::join_all;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// All commands share one key.
const COMMANDS: &str = "commands";
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A command is refused once so many listings in a row have failed on an array that works.
const MOST_FAILURES: usize = 4;
/// Removing them seldom troubles fewer backups with a file that vanishes.
const MOST_NOTICES: usize = 12;

/// Posts a notice for each revision of the commands' key that a command sees, also if another has written it.
struct Poster {
    /// Its answers wait for no notice.
    etcd: Etcd,
    notices: Notices,
    /// The command hears no answer with a later revision of the key. None before etcd has been checked.
    noticed: watch::Sender<Option<u64>>,
    /// The latest revision that the array is known to have a notice of.
    posted: u64,
    /// The revisions of the commands' notices.
    standing: Vec<u64>,
}

impl Operator {
    /// Runs a command that acts on the array by what etcd says.
    pub async fn witnessed(mut self, command: impl AsyncFnOnce(Operator) -> Result<()>) -> Result<()> {
        let (etcd, array, notices) = (self.etcd.clone(), self.array.clone(), self.notices.clone());
        let (keyed, (noticed, receiver)) = (etcd.clone().with_progress_of(COMMANDS), watch::channel(None));
        self.etcd = keyed.clone().with_notices(receiver);
        let mut command = pin!(command(self));
        let mut listing = pin!(async {
            loop {
                match list(&array, &notices).await? {
                    Some(made) => return anyhow::Ok(made),
                    None => sleep(RETRY_PAUSE).await,
                }
            }
        });
        // An array that is only slow answers this before the many requests of a command.
        let (made, ended) = tokio::select! {
            biased;
            made = &mut listing => (made?, None),
            outcome = sleep(PATIENCE).then(|()| command.as_mut()) => {
                let is_moot = outcome.is_err() && !etcd.has_unmarked_changes();
                let patience = if is_moot { Duration::ZERO } else { PATIENCE };
                let Ok(Ok(made)) = timeout(patience, listing).await else { return outcome };
                (made, Some(outcome))
            }
        };
        // Without the check, writing the key could cover up what an earlier command has left.
        match (etcd.demand_progress(&made).await, ended) {
            (Err(EtcdError::Unreachable(_)), Some(outcome)) => outcome,
            (Err(error), _) => Err(error.into()),
            (Ok(()), ended) => {
                let mut poster = Poster::new(keyed, notices.clone(), noticed, &made);
                let outcome = match ended {
                    Some(outcome) => outcome,
                    None => tokio::select! {
                        outcome = command => outcome,
                        never = poster.follow() => match never {},
                    },
                };
                _ = timeout(PATIENCE, poster.finish()).await;
                outcome
            }
        }
    }
}

/// An array that is down is for the command itself to report.
pub(super) async fn check(etcd: &Etcd, array: &Array, notices: &Notices) -> Result<()> {
    let Ok(listed) = timeout(PATIENCE, list(array, notices)).await else { return Ok(()) };
    Ok(etcd.demand_progress(&listed?.unwrap_or_default()).await?)
}

/// None if the whole array fails.
async fn list(array: &Array, notices: &Notices) -> Result<Option<Vec<(String, u64)>>> {
    let mut failures = 0;
    loop {
        let listed = notices.progress().await;
        failures += 1;
        if listed.is_err() && array.probe().await.is_err() {
            return Ok(None);
        } else if listed.is_ok() || failures == MOST_FAILURES {
            return listed.map(Some).context("can't compare etcd with the array; mend the array, and run this again");
        }
        sleep(RETRY_PAUSE).await;
    }
}

impl Poster {
    fn new(etcd: Etcd, notices: Notices, noticed: watch::Sender<Option<u64>>, made: &[(String, u64)]) -> Poster {
        // An etcd that has a host's later revision has the commands' too.
        let posted = made.iter().map(|(_, revision)| *revision).max().unwrap_or(0);
        let standing = made.iter().filter(|(name, _)| name == COMMANDS).map(|(_, revision)| *revision).collect();
        noticed.send_replace(Some(posted));
        Poster { etcd, notices, noticed, posted, standing }
    }

    /// A command goes on if the array refuses a notice or is silent, since it may be the one that makes room.
    async fn follow(&mut self) -> Infallible {
        let (mut progress, noticed) = (self.etcd.progress(), self.noticed.clone());
        self.mark_earlier_changes().await;
        let mut tried = self.posted;
        loop {
            tried = progress.wait_for(|it| it.revision > tried).await.expect("it is held").revision;
            let mut post = pin!(self.post(tried));
            if timeout(PATIENCE, &mut post).await.is_err() {
                noticed.send_replace(Some(u64::MAX));
                post.await;
            }
            noticed.send_replace(Some(tried));
        }
    }

    /// Makes up for a notice that has failed, and for changes that were under way at the check.
    async fn finish(&mut self) {
        self.mark_earlier_changes().await;
        let revision = self.etcd.progress().borrow().revision;
        if revision > self.posted {
            self.post(revision).await;
        }
    }

    async fn mark_earlier_changes(&self) {
        if self.etcd.has_unmarked_changes() {
            _ = self.etcd.make_progress().await;
        }
    }

    async fn post(&mut self, revision: u64) {
        if self.notices.post_progress(COMMANDS, revision).await.is_ok() {
            if self.standing.len() >= MOST_NOTICES {
                join_all(self.standing.drain(..).map(|earlier| self.notices.retract_progress(COMMANDS, earlier))).await;
            }
            self.posted = revision;
            self.standing.push(revision);
        }
    }
}
