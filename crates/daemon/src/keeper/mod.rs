//! `blockpool etcd run`: keeps etcd at three members, on a site that `blockpool init` has set up.
//!
//! It runs on every host, as a service apart from the daemon. Each round it takes a census of etcd, saves the endpoints
//! for the daemon and the commands, and takes one step of its `plan`. While the host has a seat, it runs a `member`
//! behind two `ports`. Each change of seat is saved before anything depends on it, so it can be killed at any time.
//! If it loses etcd, its `scout` looks for it.

mod member;
mod place;
mod plan;
mod ports;
mod scout;

pub use scout::find_etcd;

use crate::process::tell_systemd;
use anyhow::{Context, Result, anyhow, bail};
use blockpool_cluster::etcd::{Census, EtcdError, EtcdMember, Quorum, VOTERS, member_name};
use blockpool_cluster::tls::Serial;
use blockpool_config::{Config, Managed, Seat};
use member::Member;
use place::{Place, is_of_this_machine};
use plan::Step;
use scout::Contact;
use sd_notify::NotifyState;
use std::path::Path;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

/// Between the rounds of a host that has a seat or wants one.
const SHORT_REST: Duration = Duration::from_millis(250);
/// Between those of all other hosts, which may be hundreds.
const LONG_REST: Duration = Duration::from_secs(5);
/// etcd has room for one learner, which catches up in seconds. Removing one is harmless, since its host asks again.
const LEARNER_TURN: Duration = Duration::from_secs(60);
/// A member that has run for this long has started well.
const SETTLED_AFTER: Duration = Duration::from_secs(30);
/// After so many failed starts in a row, a member is replaced, if the others have a quorum.
const MOST_FAILED_STARTS: u32 = 3;
/// A host whose learner has failed leaves the place to others for this long, times the number of its failures.
const STAND_BACK: Duration = Duration::from_secs(10);
const MOST_STAND_BACK: Duration = Duration::from_secs(120);
/// For a few small files on a busy array.
const MOVES_WITHIN: Duration = Duration::from_secs(30);

struct Keeper<'a> {
    config: &'a Config,
    name: &'a str,
    certificate: Serial,
    place: Place,
    quorum: Quorum,
    seat: Seat,
    member: Option<Member>,
    /// In a row, under this seat.
    failed_starts: u32,
    failed_learners: u32,
    may_apply_at: Instant,
    /// Another host's learner that is in the way, and since when.
    rival: Option<(u64, Instant)>,
    /// Which etcd's list of certificates was last read, and its length.
    certificates_read: Option<(u64, usize)>,
    contact: watch::Sender<Contact>,
    finds: mpsc::Receiver<Census>,
}

pub async fn run(config: &Config, config_file: &Path, managed: &Managed) -> Result<()> {
    let _lock = managed.lock_seat()?;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let credentials = config.credentials()?;
    credentials.gate.revoke(managed.revoked()?);
    credentials.gate.consult(Config::register_by_file(config_file.into()));
    // A host that has lost the list finds nobody, until its scout does.
    let endpoints = managed.endpoints().unwrap_or_else(|_| vec![Managed::client_url_at(managed.address)]);
    let ((contact, last_contact), (found, finds)) = (watch::channel(Contact::Lost), mpsc::channel(1));
    let mut keeper = Keeper {
        config,
        name: &config.host()?.name,
        certificate: credentials.serial()?,
        place: Place::load(managed, &credentials)?,
        quorum: Quorum::new(endpoints, &credentials),
        seat: managed.seat()?,
        member: None,
        failed_starts: 0,
        failed_learners: 0,
        may_apply_at: Instant::now(),
        rival: None,
        certificates_read: None,
        contact,
        finds,
    };
    tell_systemd(NotifyState::Ready);
    tokio::select! {
        () = keeper.keep() => {}
        () = scout::run(&config.array, config_file, &credentials, last_contact, found) => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    keeper.stop_member().await;
    Ok(())
}

impl Keeper<'_> {
    async fn keep(&mut self) {
        let mut last_failure = None;
        while !self.needs_restart() {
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
        if let Ok(found) = self.finds.try_recv() {
            self.follow(&found).await?;
        }
        self.run_member().await?;
        let stepped = self.step().await;
        if !self.is_member_broken() {
            return stepped;
        }
        // It could not be replaced, so its data may be needed for a quorum.
        sleep(LONG_REST).await;
        self.failed_starts -= 1;
        stepped.context("this host's member of etcd keeps ending; see docs/recovery.md")
    }

    async fn step(&mut self) -> Result<()> {
        let census = match self.census().await {
            Err(error @ EtcdError::Revoked) => {
                self.place.credentials.gate.revoke([self.certificate.clone()]);
                if self.seat != Seat::None && !self.needs_restart() {
                    self.take(Seat::None).await?;
                }
                bail!(error)
            }
            census => census?,
        };
        if plan::is_outdated(&self.seat, &census) {
            self.quorum.ask_another();
            bail!(
                "etcd's member at {} takes itself for the only one, so its data may be old; see docs/recovery.md",
                census.endpoints().join(", ")
            );
        }
        self.save(&census).await?;
        if self.is_member_broken() {
            return self.resign(&census).await;
        }
        // An address that this machine has given up may be another's by now.
        let has_place = self.seat != Seat::None || !self.place.is_gone();
        match plan::next_step(&self.seat, &census, has_place.then(|| self.managed().peer_url()).as_deref()) {
            Step::Take(seat) => self.take(seat).await?,
            Step::Apply if Instant::now() < self.may_apply_at => sleep(SHORT_REST).await,
            Step::Apply => self.apply(&census).await?,
            Step::Promote(id) => self.quorum.promote(id).await.map_err(not_yet)?,
            Step::Remove(id) => self.quorum.remove(id).await?,
            Step::WaitFor(learner) => self.wait_for(learner).await?,
            Step::Rest if self.is_spare() => sleep(LONG_REST).await,
            Step::Rest => timeout(SHORT_REST, self.quorum.until_revocation(&census)).await.unwrap_or(Ok(()))?,
        }
        Ok(())
    }

    /// The certificate that it started with is revoked, and the host has been given another since.
    fn needs_restart(&self) -> bool {
        let on_disk = || self.config.credentials().and_then(|credentials| credentials.serial());
        self.place.credentials.gate.revoked().contains(&self.certificate)
            && on_disk().is_ok_and(|serial| serial != self.certificate)
    }

    fn managed(&self) -> &Managed {
        &self.place.managed
    }

    async fn census(&self) -> Result<Census, EtcdError> {
        // `blockpool join` may have written newer ones.
        self.quorum.set_endpoints(self.managed().endpoints().unwrap_or_default());
        let census = self.quorum.census(Some(self.name), plan::cluster_id(&self.seat)).await;
        self.contact.send_replace(census.as_ref().map_or(Contact::Lost, |census| Contact::With(census.cluster)));
        let (mut census, advertised) = (census?, self.config.host.as_ref().map(|host| host.advertised()));
        // Another machine may have registered under this name.
        census.host.take_if(|it| !it.retired && Some(it.address) != advertised && !is_of_this_machine(it.address.ip()));
        Ok(census)
    }

    /// Goes over to the etcd that holds the cluster of the array's marker. A seat in any other is worth nothing.
    async fn follow(&mut self, found: &Census) -> Result<()> {
        if plan::cluster_id(&self.seat).is_some_and(|own| own != found.cluster_id) {
            self.take(Seat::None).await?;
        }
        if matches!(self.seat, Seat::Founding { .. }) || plan::is_outdated(&self.seat, found) {
            return Ok(());
        }
        self.save_endpoints(found)
    }

    /// etcd had all its members when this host last heard, and it is none of them.
    fn is_spare(&self) -> bool {
        let own = Managed::client_url_at(self.managed().address);
        self.managed().endpoints().is_ok_and(|urls| urls.len() >= VOTERS && !urls.contains(&own))
    }

    async fn run_member(&mut self) -> Result<()> {
        if self.member.as_mut().is_some_and(Member::has_ended) {
            let had_settled = self.member.as_ref().is_some_and(|member| member.started.elapsed() >= SETTLED_AFTER);
            self.failed_starts = if had_settled { 0 } else { self.failed_starts + 1 };
            tracing::warn!("this host's member of etcd has ended");
            self.stop_member().await;
        }
        if self.member.is_some() || self.is_member_broken() {
            return Ok(());
        }
        // A member that has lost its log must not vote. It is replaced by a new one, which first catches up.
        if matches!(self.seat, Seat::Voting { .. }) && !member::has_log(self.managed()) {
            self.take(Seat::None).await?;
        }
        let started = Member::start(&member_name(self.name), self.managed(), &self.place.credentials, &self.seat);
        // Such a failure says nothing against a voter's data. A learner only makes way.
        let is_learner = matches!(self.seat, Seat::Learning { .. });
        self.member = started.inspect_err(|_| self.failed_starts += u32::from(is_learner))?;
        Ok(())
    }

    /// It then stays stopped for the next census, which thus shows whether the others have a quorum without it.
    fn is_member_broken(&self) -> bool {
        self.failed_starts >= MOST_FAILED_STARTS
    }

    async fn resign(&mut self, census: &Census) -> Result<()> {
        tracing::warn!("this host's member of etcd keeps ending, and is replaced");
        // This comes first, since a host whose disk is full can't save its seat.
        if let Some(member) = census.members.iter().find(|member| Some(member.id) == plan::member_id(&self.seat)) {
            self.quorum.remove(member.id).await?;
            if member.is_learner {
                member::discard_data(self.managed());
            }
        }
        self.take(Seat::None).await
    }

    async fn stop_member(&mut self) {
        if let Some(member) = self.member.take() {
            member.stop().await;
        }
    }

    async fn save(&mut self, census: &Census) -> Result<()> {
        let gate = &self.place.credentials.gate;
        gate.revoke(census.revoked.iter().cloned());
        let revoked = gate.revoked();
        if self.managed().revoked().ok().as_ref() != Some(&revoked) {
            self.managed().set_revoked(&revoked)?;
        }
        let certificates = Some((census.cluster_id, census.certificates));
        if self.certificates_read != certificates {
            let issued = self.quorum.issued().await?;
            gate.note_issued(issued.iter().map(|holding| holding.serial.clone()));
            self.managed().add_issued(&issued)?;
            self.certificates_read = certificates;
        }
        self.save_endpoints(census)
    }

    fn save_endpoints(&self, census: &Census) -> Result<()> {
        let endpoints = census.endpoints();
        if !endpoints.is_empty() && self.managed().endpoints().ok().as_ref() != Some(&endpoints) {
            self.managed().set_endpoints(&endpoints)?;
        }
        self.quorum.set_endpoints(endpoints);
        Ok(())
    }

    async fn take(&mut self, seat: Seat) -> Result<()> {
        tracing::info!(?seat, "this host's place in etcd has changed");
        self.managed().set_seat(&seat)?;
        match (&self.seat, &seat) {
            (Seat::Learning { .. }, Seat::None) => self.stand_back(),
            (_, Seat::Voting { .. }) => self.failed_learners = 0,
            _ => {}
        }
        (self.seat, self.failed_starts) = (seat, 0);
        if self.seat == Seat::None {
            self.stop_member().await;
        }
        Ok(())
    }

    fn stand_back(&mut self) {
        self.failed_learners += 1;
        self.may_apply_at = Instant::now() + (STAND_BACK * self.failed_learners).min(MOST_STAND_BACK);
    }

    async fn apply(&mut self, census: &Census) -> Result<()> {
        if self.place.is_gone() {
            let moved = timeout(MOVES_WITHIN, self.place.follow_daemon(self.config, census)).await;
            moved.context("the array doesn't answer").flatten().inspect_err(|_| self.stand_back())?;
        }
        member::set_data_aside(self.managed())?;
        let (member_id, members) = self.quorum.add_learner(&self.managed().peer_url()).await.map_err(not_yet)?;
        // etcd finds itself in this list by name, and the others by address.
        let name =
            |member: &EtcdMember| if member.id == member_id { member_name(self.name) } else { member.id.to_string() };
        let peers = Vec::from_iter(members.iter().map(|member| format!("{}={}", name(member), member.peer_url)));
        let seat = Seat::Learning { cluster_id: census.cluster_id, member_id, peers: peers.join(",") };
        self.take(seat).await.inspect_err(|_| self.stand_back())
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
