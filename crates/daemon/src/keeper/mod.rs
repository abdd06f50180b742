//! `blockpool etcd run`: keeps etcd at three members, on a site that `blockpool init` has set up.
//!
//! It runs on every host, as a service apart from the daemon. Each round it takes a census of etcd, saves the endpoints
//! for the daemon and the commands, and takes one step of its `plan`. While the host has a seat, it runs a `member`
//! behind two `ports`. Each change of seat is saved before anything depends on it, so it can be killed at any time.

mod member;
mod plan;
mod ports;

use crate::process::tell_systemd;
use anyhow::{Result, anyhow, bail};
use blockpool_cluster::etcd::{Census, EtcdError, EtcdMember, Quorum, VOTERS, member_name};
use blockpool_cluster::tls::Credentials;
use blockpool_config::{Managed, Seat};
use member::Member;
use plan::Step;
use sd_notify::NotifyState;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep, timeout};

/// Between the rounds of a host that has a seat or wants one.
const SHORT_REST: Duration = Duration::from_millis(250);
/// Between those of all other hosts, which may be hundreds.
const LONG_REST: Duration = Duration::from_secs(5);
/// etcd has room for one learner, which catches up in seconds. Removing one is harmless, since its host asks again.
const LEARNER_TURN: Duration = Duration::from_secs(60);

struct Keeper<'a> {
    name: &'a str,
    managed: &'a Managed,
    credentials: Credentials,
    quorum: Quorum,
    seat: Seat,
    member: Option<Member>,
    /// Another host's learner that is in the way, and since when.
    rival: Option<(u64, Instant)>,
}

pub async fn run(name: &str, managed: &Managed, credentials: Credentials) -> Result<()> {
    let _lock = managed.lock_seat()?;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    credentials.gate.revoke(managed.revoked()?);
    let quorum = Quorum::new(managed.endpoints()?, &credentials);
    let mut keeper = Keeper { name, managed, credentials, quorum, seat: managed.seat()?, member: None, rival: None };
    tell_systemd(NotifyState::Ready);
    tokio::select! {
        () = keeper.keep() => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    keeper.stop_member().await;
    Ok(())
}

impl Keeper<'_> {
    async fn keep(&mut self) {
        let mut last_failure = None;
        loop {
            let failure = self.round().await.err().map(|error| format!("{error:#}"));
            if let Some(text) = &failure {
                if failure != last_failure {
                    tracing::warn!("{text}");
                }
                sleep(if self.is_spare() { LONG_REST } else { SHORT_REST }).await;
            }
            last_failure = failure;
        }
    }

    async fn round(&mut self) -> Result<()> {
        self.run_member().await?;
        let census = match self.quorum.census(self.name, plan::cluster_id(&self.seat)).await {
            Err(EtcdError::Revoked) if self.seat != Seat::None => return self.take(Seat::None).await,
            census => census?,
        };
        if plan::is_outdated(&self.seat, &census) {
            self.quorum.ask_another();
            bail!(
                "etcd's member at {} takes itself for the only one, so its data may be old; see docs/recovery.md",
                census.endpoints().join(", ")
            );
        }
        self.save(&census)?;
        match plan::next_step(&self.seat, &census, &self.managed.peer_url()) {
            Step::Take(seat) => self.take(seat).await?,
            Step::Apply => self.apply(census.cluster_id).await?,
            Step::Promote(id) => self.quorum.promote(id).await.map_err(not_yet)?,
            Step::Remove(id) => self.quorum.remove(id).await?,
            Step::WaitFor(learner) => self.wait_for(learner).await?,
            Step::Rest if self.is_spare() => sleep(LONG_REST).await,
            Step::Rest => timeout(SHORT_REST, self.quorum.until_revocation(&census)).await.unwrap_or(Ok(()))?,
        }
        Ok(())
    }

    /// etcd had all its members when this host last heard, and it is none of them.
    fn is_spare(&self) -> bool {
        let own = Managed::client_url_at(self.managed.address);
        self.managed.endpoints().is_ok_and(|urls| urls.len() >= VOTERS && !urls.contains(&own))
    }

    async fn run_member(&mut self) -> Result<()> {
        if self.member.as_mut().is_some_and(Member::has_ended) {
            self.stop_member().await;
        }
        if self.member.is_some() {
            return Ok(());
        }
        // A member that has lost its log must not vote. It is replaced by a new one, which first catches up.
        if matches!(self.seat, Seat::Voting { .. }) && !member::has_log(self.managed) {
            self.take(Seat::None).await?;
        }
        self.member = Member::start(&member_name(self.name), self.managed, &self.credentials, &self.seat)?;
        Ok(())
    }

    async fn stop_member(&mut self) {
        if let Some(member) = self.member.take() {
            member.stop().await;
        }
    }

    fn save(&self, census: &Census) -> Result<()> {
        self.credentials.gate.revoke(census.revoked.iter().cloned());
        let (revoked, endpoints) = (self.credentials.gate.revoked(), census.endpoints());
        if self.managed.revoked().ok().as_ref() != Some(&revoked) {
            self.managed.set_revoked(&revoked)?;
        }
        if !endpoints.is_empty() && self.managed.endpoints().ok().as_ref() != Some(&endpoints) {
            self.managed.set_endpoints(&endpoints)?;
        }
        self.quorum.set_endpoints(endpoints);
        Ok(())
    }

    async fn take(&mut self, seat: Seat) -> Result<()> {
        tracing::info!(?seat, "this host's place in etcd has changed");
        self.managed.set_seat(&seat)?;
        self.seat = seat;
        if self.seat == Seat::None {
            self.stop_member().await;
        }
        Ok(())
    }

    async fn apply(&mut self, cluster_id: u64) -> Result<()> {
        member::set_data_aside(self.managed)?;
        let (member_id, members) = self.quorum.add_learner(&self.managed.peer_url()).await.map_err(not_yet)?;
        // etcd finds itself in this list by name, and the others by address.
        let name =
            |member: &EtcdMember| if member.id == member_id { member_name(self.name) } else { member.id.to_string() };
        let peers = Vec::from_iter(members.iter().map(|member| format!("{}={}", name(member), member.peer_url)));
        self.take(Seat::Learning { cluster_id, member_id, peers: peers.join(",") }).await
    }

    async fn wait_for(&mut self, learner: u64) -> Result<()> {
        self.rival.take_if(|(id, _)| *id != learner);
        if self.rival.get_or_insert((learner, Instant::now())).1.elapsed() >= LEARNER_TURN {
            self.quorum.remove(learner).await?;
        }
        sleep(SHORT_REST).await;
        Ok(())
    }
}

/// etcd turns a new member away until the others have been up for 5 s, and a learner until it has caught up.
fn not_yet(error: EtcdError) -> anyhow::Error {
    match error {
        EtcdError::Unreachable(why) => anyhow!("waiting for a place in etcd ({why})"),
        other => other.into(),
    }
}
