//! The daemon's side of `blockpool recover` (R27): it answers requests that reach it through the array.
//!
//! The daemon keeps its memory until the array passes to another cluster. Until then the command may still refuse,
//! and the old etcd may come back.

use super::mailbox::Event;
use super::saving::Saver;
use blockpool_array::Error;
use blockpool_array::notices::{Answer, LOOK_EVERY, Notices, Request};
use blockpool_cluster::etcd::{Etcd, Roster};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

/// The command is waiting for this host.
const LOOK_WHILE_ASKED: Duration = Duration::from_millis(250);
/// An array that is full or silent is no reason not to start.
const SIGN_IN_WITHIN: Duration = Duration::from_secs(2);

pub struct Responder {
    notices: Notices,
    etcd: Etcd,
    saver: Saver,
    is_suspended: bool,
    /// For each request to stop, how much is left to save. They last no longer than the suspension.
    saves: HashMap<Request, watch::Receiver<u64>>,
    /// The last answer to each request that stands.
    answered: HashMap<Request, Answer>,
}

impl Responder {
    /// Call before serving any client, so that `recover` knows to wait for this host. Abort the result before signing out.
    pub async fn start(
        notices: Notices,
        etcd: Etcd,
        saver: Saver,
        members: watch::Receiver<Arc<Roster>>,
    ) -> AbortHandle {
        _ = timeout(SIGN_IN_WITHIN, notices.sign_in(&saver.host)).await;
        let signing_in = tokio::spawn(stay_signed_in(notices.clone(), saver.host.clone(), members));
        let (is_suspended, saves, answered) = Default::default();
        tokio::spawn(Responder { notices, etcd, saver, is_suspended, saves, answered }.run());
        signing_in.abort_handle()
    }

    async fn run(mut self) {
        let mut is_asked = false;
        loop {
            if let Ok(requests) = self.notices.requests().await {
                is_asked = self.respond(&requests).await;
            }
            sleep(if is_asked { LOOK_WHILE_ASKED } else { LOOK_EVERY }).await;
        }
    }

    /// Says whether any request needed an answer.
    async fn respond(&mut self, requests: &[Request]) -> bool {
        if requests.contains(&Request::End) {
            self.suspend(true);
            if !self.has_saved_again().await.unwrap_or(false) {
                return true;
            }
            self.end().await;
            return false;
        }
        self.answered.retain(|request, _| requests.contains(request));
        self.saves.retain(|request, _| requests.contains(request));
        // A request that an interrupted command has left behind must not stop this host at etcd's next outage.
        let is_open = |request: &Request| match self.answered.get(request) {
            Some(answer) => matches!(request, Request::Stop(_)) && *answer != Answer::HasEtcd,
            None => true,
        };
        let open: Vec<Request> = requests.iter().copied().filter(is_open).collect();
        // Giving up on etcd takes seconds, and a request that is withdrawn meanwhile must not keep clients out that long.
        let has_etcd = !open.is_empty()
            && tokio::select! {
                cluster = self.etcd.cluster() => cluster.is_ok(),
                () = self.until_any_is_withdrawn(&open) => return true,
            };
        // The command relies on an earlier answer until it is taken back. So the host takes clients only at the look after
        // that, which would also show it a request to end.
        let binds = |request: &Request| !has_etcd || self.answered.contains_key(request);
        self.suspend(open.iter().any(|request| matches!(request, Request::Stop(_)) && binds(request)));
        for request in &open {
            if request.is_of_older_command() {
                tracing::warn!("refusing `blockpool recover` of an older version; upgrade the machine that runs it");
            }
            // No other answer stops an older command, whatever its options.
            let answer = match has_etcd || request.is_of_older_command() {
                true => Some(Answer::HasEtcd),
                false => self.bytes_at_risk(*request).await.map(Answer::Holds),
            };
            if let Some(answer) = answer {
                self.answer(*request, answer).await;
            }
        }
        !open.is_empty()
    }

    async fn until_any_is_withdrawn(&self, requests: &[Request]) {
        let all_stand = |now: Vec<Request>| requests.iter().all(|request| now.contains(request));
        loop {
            sleep(LOOK_WHILE_ASKED).await;
            if !self.notices.requests().await.map_or(true, all_stand) {
                return;
            }
        }
    }

    async fn answer(&mut self, request: Request, answer: Answer) {
        if self.answered.get(&request) == Some(&answer) {
            return;
        }
        if let Err(error) = self.notices.answer(request, &self.saver.host, answer).await {
            return tracing::warn!(%error, "can't answer `blockpool recover`");
        }
        if let Some(earlier) = self.answered.insert(request, answer) {
            _ = self.notices.retract(request, &self.saver.host, earlier).await;
        }
    }

    /// For a request to stop, the answer is 0 only once all that is not logged has been saved.
    async fn bytes_at_risk(&mut self, request: Request) -> Option<u64> {
        let held_bytes = self.saver.held_bytes().await?;
        let Request::Stop(stop) = request else { return Some(held_bytes) };
        Some(*self.saves.entry(request).or_insert_with(|| self.saver.start(stop, held_bytes)).borrow())
    }

    /// A host that went back to work just before it was told to end has new writes. The command waits for as long as
    /// its answer that it has etcd stands. True once nothing is left to save, or the command has gone on without it.
    async fn has_saved_again(&mut self) -> Result<bool, Error> {
        let is_taken_back = |request: &Request| self.answered.get(request) == Some(&Answer::HasEtcd);
        if !self.answered.keys().any(is_taken_back) {
            return Ok(true);
        }
        let stops = self.notices.ended_stops().await?.into_iter().map(Request::Stop);
        let stops = Vec::from_iter(stops.filter(is_taken_back));
        if stops.is_empty() || self.saver.array.read_marker().await?.is_some_and(|now| now != self.saver.cluster) {
            return Ok(true);
        }
        for stop in stops {
            let Some(bytes) = self.bytes_at_risk(stop).await else { return Ok(false) };
            self.notices.answer(stop, &self.saver.host, Answer::Holds(bytes)).await?;
            if bytes > 0 {
                return Ok(false);
            }
            self.notices.retract(stop, &self.saver.host, Answer::HasEtcd).await?;
            self.answered.insert(stop, Answer::Holds(0));
        }
        Ok(true)
    }

    /// Ends the process with a failure, so that systemd starts a daemon that can join the new cluster. If the old etcd
    /// answers, that daemon would only find it again, so this one stays and keeps its memory.
    async fn end(&mut self) {
        let what = "`blockpool recover` has given the array to a new cluster";
        if self.etcd.cluster().await.is_err() {
            // The command may have died before it flushed the request. Without it, the next run would miss this host.
            _ = self.notices.post(Request::End).await;
            // A restart of the array may have taken both requests, and made this one fail or its flush come too late.
            if !self.notices.requests().await.is_ok_and(|now| now.contains(&Request::End)) {
                return;
            }
            tracing::error!("{what}, so this daemon ends; start it again to join that");
            std::process::exit(1);
        }
        tracing::error!("{what}, but this daemon has the old etcd; see docs/recovery.md");
    }

    fn suspend(&mut self, suspend: bool) {
        self.saves.retain(|_, _| suspend);
        if std::mem::replace(&mut self.is_suspended, suspend) != suspend {
            match suspend {
                true => tracing::warn!("closing all clients and logging all writes, for `blockpool recover`"),
                false => tracing::warn!("`blockpool recover` has not gone on, so this host takes clients again"),
            }
            self.saver.mailbox.post(Event::Suspend(suspend));
        }
    }
}

/// `blockpool forget` signs out a host that may only have been paused or cut off, and that then joins again.
///
/// A member that can't write to the array is a peer all the same, so the others sign it in. They do that only once, since
/// without etcd they would never hear that it has left. And not at the first look, when it may have left just now.
async fn stay_signed_in(notices: Notices, host: String, members: watch::Receiver<Arc<Roster>>) {
    let (mut seen_to, mut missed) = (HashSet::new(), HashSet::new());
    loop {
        sleep(LOOK_EVERY).await;
        let Ok(signed_in) = notices.signed_in().await else {
            _ = notices.sign_in(&host).await;
            continue;
        };
        let sign_in = async |name: &String| signed_in.contains(name) || notices.sign_in(name).await.is_ok();
        sign_in(&host).await;
        let roster = members.borrow().clone();
        seen_to.retain(|id| roster.hosts.iter().any(|live| live.member.id == *id));
        for live in roster.hosts.iter().filter(|live| !live.member.leaving && live.name != host) {
            let id = live.member.id;
            let is_due = !seen_to.contains(&id) && (signed_in.contains(&live.name) || !missed.insert(id));
            if is_due && sign_in(&live.name).await {
                missed.remove(&id);
                seen_to.insert(id);
            }
        }
    }
}
