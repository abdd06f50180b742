//! Leaves on the array how far this host has taken etcd, and makes sure that etcd has what the others have left (R35).

use blockpool_array::Error as ArrayFailure;
use blockpool_array::notices::Notices;
use blockpool_cluster::etcd::{Etcd, EtcdError, Progress};
use blockpool_log::{EtcdOp, EtcdReply};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// How long a change waits for its notice. A guest's write may be waiting too, and must go on while the array is down.
const POST_WITHIN: Duration = Duration::from_millis(500);
/// After this long, all but takeovers go on without the check.
const SILENT_AFTER: Duration = Duration::from_secs(2);
/// The log wants an answer within a few seconds, and asks again.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Silence is counted in these, so that a pause of this daemon is not held against the array.
const TICK: Duration = Duration::from_millis(100);
/// Two etcds may run side by side, and no connection need break for that.
const CHECK_EVERY: Duration = Duration::from_secs(10);
/// A mount that has been replaced may never answer. This doubles, since each request that is given up keeps a thread.
const FIRST_PATIENCE: Duration = Duration::from_secs(4);
const MOST_PATIENCE: Duration = Duration::from_secs(32);
/// Removing them seldom troubles fewer backups with a file that vanishes.
const MOST_NOTICES: usize = 24;
/// More than each round adds, and few enough for all hosts to do at once.
const OTHERS_RETRACTED: usize = 2;

#[derive(Clone)]
pub struct Witness {
    pub etcd: Etcd,
    state: Arc<watch::Sender<State>>,
    /// Counts the requests for a check.
    asked: Arc<watch::Sender<u64>>,
}

#[derive(Clone, Copy, Default)]
struct State {
    /// The count of breaks when the last check began that etcd has passed. 0 before the first.
    breaks: u64,
    /// The revision that had been posted before that check, unless the array refused it.
    revision: u64,
    /// The count of requests when that check began.
    asked: u64,
    /// For how long the array has owed an answer, or only failed.
    silence: Duration,
    /// Counts the checks that have ended for want of etcd.
    failures: u64,
    is_refuted: bool,
}

struct Rounds {
    witness: Witness,
    host: String,
    notices: Notices,
    posted: u64,
    patience: Duration,
    has_warned: bool,
}

impl Witness {
    /// Of the host's key and its notices.
    pub fn name_of(host: &str) -> String {
        format!("host.{host}")
    }

    /// An array that is silent is no reason not to start.
    pub async fn start(host: &str, etcd: Etcd, notices: Notices) -> Result<Witness, EtcdError> {
        let witness = Witness { etcd, state: Arc::default(), asked: Arc::default() };
        let (host, patience) = (Witness::name_of(host), FIRST_PATIENCE);
        tokio::spawn(Rounds { witness: witness.clone(), host, notices, posted: 0, patience, has_warned: false }.run());
        _ = timeout(POST_WITHIN, witness.until(|state| state.breaks > 0, None)).await;
        if witness.state.borrow().is_refuted { Err(EtcdError::Restored) } else { Ok(witness) }
    }

    /// The log hears nothing from an etcd that may have gone back, and of no change that the array doesn't know of.
    pub async fn execute(&self, op: EtcdOp) -> EtcdReply {
        let is_change = matches!(op, EtcdOp::Swap { .. } | EtcdOp::RecordSession { .. });
        let needs_array = match &op {
            EtcdOp::IsMember { .. } => return self.etcd.execute(op).await,
            EtcdOp::CheckProgress => {
                let has_passed = self.is_checked(false, self.ask_for_check()).await;
                return if has_passed { EtcdReply::Done } else { EtcdReply::Unknown };
            }
            EtcdOp::Swap { record, .. } if record.is_recovering() => true,
            // It would cover up what this host's last daemon has left on the array.
            _ => is_change && self.state.borrow().breaks == 0,
        };
        if !self.is_checked(needs_array, 0).await {
            return EtcdReply::Unknown;
        }
        let reply = self.etcd.execute(op).await;
        if matches!(reply, EtcdReply::Unknown) {
            return reply;
        }
        if is_change {
            let revision = self.etcd.progress().borrow().revision;
            _ = timeout(POST_WITHIN, self.until(|state| state.revision >= revision, Some(POST_WITHIN))).await;
        }
        // This very answer may have been the first after a break.
        if self.is_checked(needs_array, 0).await { reply } else { EtcdReply::Unknown }
    }

    fn ask_for_check(&self) -> u64 {
        self.asked.send_modify(|asked| *asked += 1);
        *self.asked.borrow()
    }

    /// Waits for a check that has begun after the last break, and after so many requests.
    async fn is_checked(&self, needs_array: bool, asked: u64) -> bool {
        let breaks = self.etcd.progress().borrow().breaks;
        let has_passed = |state: &State| state.breaks >= breaks && state.asked >= asked;
        let (failures, most_silence) = (self.state.borrow().failures, (!needs_array).then_some(SILENT_AFTER));
        let ended = self.until(|state| has_passed(state) || state.failures > failures, most_silence);
        let Ok(state) = timeout(ANSWER_WITHIN, ended).await else { return false };
        !state.is_refuted && (has_passed(&state) || state.failures == failures)
    }

    /// Also returns once etcd is refuted, or the array has been silent for so long.
    async fn until(&self, is_reached: impl Fn(&State) -> bool, most_silence: Option<Duration>) -> State {
        let is_silent = |state: &State| most_silence.is_some_and(|most| state.silence >= most);
        let mut states = self.state.subscribe();
        *states.wait_for(|state| is_reached(state) || state.is_refuted || is_silent(state)).await.expect("it is held")
    }
}

impl Rounds {
    async fn run(mut self) {
        let (mut progress, mut asked) = (self.witness.etcd.progress(), self.witness.asked.subscribe());
        loop {
            progress.mark_unchanged();
            asked.mark_unchanged();
            match self.round().await {
                Ok(true) => {
                    let has_posted = self.posted >= self.witness.state.borrow().revision;
                    tokio::select! {
                        () = sleep(if has_posted { CHECK_EVERY } else { SILENT_AFTER }) => {}
                        _ = progress.changed() => {}
                        _ = asked.changed() => {}
                    }
                    continue;
                }
                Err(EtcdError::Restored) => self.witness.state.send_modify(|state| state.is_refuted = true),
                Err(_) => self.witness.state.send_modify(|state| state.failures += 1),
                Ok(false) => self.witness.state.send_modify(|state| state.silence += RETRY_PAUSE),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Posts before it looks, so that of two hosts with different etcds at least one sees the other. False if the array
    /// doesn't answer.
    async fn round(&mut self) -> Result<bool, EtcdError> {
        let (etcd, notices, host) = (self.witness.etcd.clone(), self.notices.clone(), self.host.clone());
        let Progress { revision, breaks: breaks_before, .. } = *etcd.progress().borrow();
        let asked = *self.witness.asked.borrow();
        let exchanged = match revision > self.posted {
            true => self.ask(notices.exchange_progress(&host, revision)).await.ok(),
            false => None,
        };
        let is_new = exchanged.is_some();
        if is_new {
            self.posted = revision;
        }
        // While etcd is down, this spares the array.
        let state = *self.witness.state.borrow();
        if state.silence.is_zero() && (state.is_refuted || state.breaks < etcd.progress().borrow().breaks) {
            etcd.cluster().await?;
        }
        let breaks = etcd.progress().borrow().breaks;
        let listed = match exchanged.filter(|_| breaks == breaks_before) {
            Some(made) => Ok(made),
            None => self.ask(notices.progress()).await,
        };
        let had_warned = std::mem::replace(&mut self.has_warned, listed.is_err());
        let mut made = match listed {
            Ok(made) => made,
            Err(_) if had_warned => return Ok(false),
            Err(error) => {
                tracing::warn!(%error, "can't compare etcd with the array, so takeovers may have to wait");
                return Ok(false);
            }
        };
        etcd.demand_progress(&made).await?;
        self.witness.state.send_modify(|state| *state = State { breaks, revision, asked, is_refuted: false, ..*state });

        // The array has gone back, or been emptied of these.
        if made.iter().all(|(_, made)| *made < self.posted) {
            self.posted = 0;
        }
        // An etcd that has this host's revision has the earlier ones too.
        let is_crowded = is_new && made.len() > MOST_NOTICES;
        made.retain(|(_, made)| is_crowded && *made < self.posted);
        let (own, others): (Vec<_>, Vec<_>) = made.into_iter().partition(|(name, _)| *name == host);
        tokio::spawn(async move {
            for (name, revision) in own.iter().chain(others.iter().take(OTHERS_RETRACTED)) {
                _ = notices.retract_progress(name, *revision).await;
            }
        });
        Ok(true)
    }

    async fn ask<T>(&mut self, request: impl Future<Output = Result<T, ArrayFailure>>) -> Result<T, ArrayFailure> {
        let mut answer = pin!(timeout(self.patience, request));
        let answer = loop {
            match timeout(TICK, &mut answer).await {
                Ok(answer) => break answer,
                Err(_) => self.witness.state.send_modify(|state| state.silence += TICK),
            }
        };
        let Ok(result) = answer else {
            self.patience = MOST_PATIENCE.min(2 * self.patience);
            return Err(ArrayFailure::Unreachable("no answer".into()));
        };
        if result.is_ok() {
            self.patience = FIRST_PATIENCE;
            self.witness.state.send_modify(|state| state.silence = Duration::ZERO);
        }
        result
    }
}
