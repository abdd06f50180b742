//! Joining the cluster, and leaving it.

use super::activity::Upto;
use super::addresses::Addresses;
use super::background_io::BackgroundIo;
use super::catalog::Catalog;
use super::compute::Compute;
use super::damaged_disks::DamagedDisks;
use super::driver::Driver;
use super::fence_agent::{self, FenceAgent};
use super::former_owners::FormerOwners;
use super::generation::Generation;
use super::handshakes::Handshakes;
use super::history::History;
use super::home_locks::HomeLocks;
use super::lingering::linger;
use super::listeners::Listeners;
use super::lock_holder::LockHolder;
use super::lost_indexes::{self, MendIndex};
use super::mailbox::{Event, Mailbox};
use super::metrics::{BackgroundStats, Stranded};
use super::migrations::Migrations;
use super::progress::LocalRecords;
use super::recovery::Presence;
use super::revocations::Revocations;
use super::sweeper::Sweeper;
use super::traces::Tracer;
use super::users::Users;
use super::vhost_sockets::VhostSockets;
use super::{copies, idle_users, image_list, managed, metrics, name, process, progress};
use anyhow::{Context, anyhow};
use blockpool_array::notices::{Daemon, Notices};
use blockpool_array::{Array, ArrayConfig, Error as ArrayFailure};
use blockpool_block::{CellMembers, ClusterId, Incarnation, Member, VisitId};
use blockpool_cluster::etcd::{Etcd, EtcdError, HostEntry, LiveHost, Membership, Roster, Whereabouts};
use blockpool_cluster::tls::Credentials;
use blockpool_config::{Config, HostConfig};
use sd_notify::NotifyState;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{Notify, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const VISIT_TIMEOUT: Duration = Duration::from_secs(2);
/// Only between a host's upgrade and the site's. Until it hears of that, a host merely writes the earlier formats.
const FLOOR_INTERVAL: Duration = Duration::from_secs(2);
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);
/// Lets the operator who asked for an evacuation hear that it is done.
const LAST_WORDS: Duration = Duration::from_millis(50);
/// A writer that takes longer has a write or a mount that hangs, and goes on without the daemon.
const WRITERS_END_WITHIN: Duration = Duration::from_secs(10);

/// Ready once the driver has been told to exit. An error makes systemd start the daemon again.
pub type Ending = JoinHandle<anyhow::Result<()>>;

/// Returns once the host is a member and accepts clients. The listeners that speak TLS run on `tls_thread`.
pub async fn start(
    config: &Config,
    host: &HostConfig,
    tls_thread: &Handle,
    mend_index: MendIndex,
) -> anyhow::Result<(Driver, Ending)> {
    // All that a bad configuration can break comes first, so that a daemon that can't serve changes nothing in etcd.
    let credentials = config.credentials()?;
    let (dial_tls, port_tls) = (credentials.client()?, credentials.cluster_server()?);
    let (certificate, gate) = (credentials.serial()?, credentials.gate.clone());
    let beyond_loopback = host.nbd_listen.is_some_and(|address| !address.ip().is_loopback());
    let nbd_tls = beyond_loopback.then(|| credentials.nbd_server()).transpose()?;
    let agent = fence_agent::configured(config.array.fence())?;
    let listeners = Listeners::bind(host)?;
    process::prepare();
    process::ignore_hangups();

    let (etcd, cluster) = find_cluster(config, &credentials).await?;
    managed::start_chores(config, &etcd);
    let users = Users::beside(&host.nbd_socket).context("can't keep notes beside host.nbd_socket")?;
    users.suspect_relayed_readers(until_etcd_answers(async || etcd.old_contents().await).await?);
    let asker = copies::Asker::new(&host.name, &etcd, &credentials);
    // Hosts that start together ask each other about the array, and must not wait for answers.
    let array = name::hanging_up(&listeners.port, find_array(&etcd, cluster, config, host, &asker)).await?.0?;
    let (notices, managed) = (Notices::new(array.clone(), cluster), config.etcd.managed.clone());
    let tracer = Tracer { notices, cluster, host: host.clone(), managed, turn: Arc::default() };
    tracer.check_recovery().await?;
    let revocations =
        Revocations { etcd: etcd.clone(), notices: Notices::new(array.clone(), cluster), gate: gate.clone() };
    let (store, (), ()) = tokio::join!(store_settings(&array), close_to_others(&array), revocations.read_array());
    // If only the array knew that this host is revoked, etcd now refuses to register it.
    until_etcd_answers(async || revocations.merge_with_etcd().await).await?;
    let generation = Generation { etcd: etcd.clone(), notices: revocations.notices.clone() };
    until_etcd_answers(async || generation.check_and_raise(VISIT_TIMEOUT).await).await?;
    let is_free = async |last: &HostEntry| name::check_is_free(last, host, &listeners.port, &credentials).await;
    until_etcd_answers(async || name::check_may_set_replicas(&etcd, config.replicas, &host.name, &is_free).await)
        .await?;
    let whereabouts = Whereabouts {
        address: host.advertised(),
        is_forwarded: name::is_forwarded(host.listen, host.advertised()),
        nbd_socket: Some(std::path::absolute(&host.nbd_socket)?.to_string_lossy().into_owned()),
    };
    // A reopen takes a host that has registered again to have done this.
    let records_path = LocalRecords::path(&host.nbd_socket);
    let kept = LocalRecords::read(&records_path, cluster);
    until_etcd_answers(async || progress::pass_on(&etcd, &kept).await).await?;
    let register = async || etcd.register_if(&host.name, host.domain(), &whereabouts, config.replicas, &is_free).await;
    let me = until_etcd_answers(register).await?;
    until_etcd_answers(async || etcd.record_certificate(&certificate, &host.name).await).await?;
    // A command that revokes after this finds the host registered, and tells it.
    until_etcd_answers(async || revocations.merge_with_etcd().await).await?;
    let floor = until_etcd_answers(async || etcd.floor().await).await?.map_or(0, |(_, floor)| floor);
    let Whereabouts { address, is_forwarded, .. } = whereabouts;
    let daemon = Daemon { name: host.name.clone(), run: me.run, address, is_forwarded };
    let membership = join(&etcd, me, host).await?;
    asker.follow(membership.members());
    let presence =
        Presence::begin(array.clone(), cluster, etcd.clone(), daemon, certificate, membership.members()).await;

    let (mailbox, addresses, evacuation) = (Mailbox::new()?, Addresses::new(etcd.clone()), Arc::<Notify>::default());
    mailbox.post(Event::Floor(floor));
    tokio::spawn(follow_floor(floor, etcd.clone(), mailbox.clone()));
    tokio::spawn(follow_members(membership.members(), addresses.clone(), mailbox.clone()));
    let fence_agent = agent.map(|agent| Arc::new(FenceAgent::new(agent, etcd.clone(), array.clone())));
    let (stranded_sender, stranded) = watch::channel(Stranded::new());
    let sweeper = Sweeper {
        stranded: stranded_sender,
        me,
        etcd: etcd.clone(),
        array: array.clone(),
        fence_agent: fence_agent.clone(),
        mailbox: mailbox.clone(),
    };
    tokio::spawn(lost_indexes::watch(config.clone(), me, mailbox.clone(), mend_index));
    tokio::spawn(sweeper.run(membership.members()));
    tokio::spawn(progress::tell_etcd(me, etcd.clone(), mailbox.clone()));
    let damaged_disks = DamagedDisks::beside(&host.nbd_socket, mailbox.clone());
    tokio::spawn(damaged_disks.clone().keep(etcd.clone()));
    tokio::spawn(copies::follow_visits(etcd.clone(), array.clone()));
    tokio::spawn(tracer.clone().run());
    tokio::spawn(image_list::follow(me, etcd.clone(), membership.members(), mailbox.clone()));
    let catalog =
        Catalog::new(etcd.clone(), mailbox.clone(), me.host, matches!(config.array, ArrayConfig::Files { .. }));
    let lock_holder = LockHolder::beside(&host.nbd_socket)?;
    let home_locks = HomeLocks::new(array.clone(), lock_holder.clone());
    tokio::spawn(idle_users::look_after(users.clone(), home_locks.clone(), etcd.clone(), me.host));
    let history = History::beside(&host.nbd_socket, mailbox.clone());
    tokio::spawn(history.clone().keep());
    let (vhost_sockets, vhost_callers) = VhostSockets::beside(&host.nbd_socket, etcd.clone(), me.host)?;
    let handshakes = Handshakes {
        history: history.clone(),
        mailbox: mailbox.clone(),
        catalog,
        array: array.clone(),
        home_locks,
        users,
        vhost_sockets,
        migrations: Arc::new(Migrations {
            etcd: etcd.clone(),
            mailbox: mailbox.clone(),
            credentials: credentials.clone(),
        }),
        process: None,
        is_simple_client: false,
        machine: None,
        socket: None,
        heard: Default::default(),
        evacuation: evacuation.clone(),
        background: Handle::current(),
        gate: gate.clone(),
    };
    let mut nbd = JoinSet::new();
    nbd.spawn(handshakes.clone().serve_nbd_unix(listeners.nbd_unix));
    nbd.spawn(handshakes.clone().serve_vhost(vhost_callers));
    let nbd_thread = if beyond_loopback { tls_thread } else { &Handle::current() };
    listeners.nbd_tcp.map(|listener| nbd.spawn_on(handshakes.clone().serve_nbd_tcp(listener, nbd_tls), nbd_thread));
    let serve_metrics =
        |listener| metrics::serve(listener, mailbox.clone(), FormerOwners::new(array.clone()), stranded);
    listeners.metrics.map(serve_metrics).map(tokio::spawn);
    tls_thread.spawn(handshakes.serve_port(listeners.port, port_tls, credentials.knock()?, me));

    let signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
    let departure = Departure {
        etcd: etcd.clone(),
        array: array.clone(),
        mailbox: mailbox.clone(),
        membership,
        presence,
        tracer,
        history,
        lock_holder,
        damaged_disks,
        own_revocation: tokio::spawn(revocations.follow()),
        nbd,
        nbd_socket: host.nbd_socket.clone(),
    };
    let ending = tokio::spawn(departure.when_asked(signals, evacuation));

    let background = BackgroundIo {
        me,
        runtime: Handle::current(),
        mailbox: mailbox.clone(),
        fence_agent,
        array,
        etcd,
        records: LocalRecords::start(records_path, cluster)?,
        compute: Compute::start()?,
        addresses,
        tls: dial_tls,
        gate,
        missing_volumes: Arc::default(),
        stats: BackgroundStats::default(),
    };
    let (replicas, memory_bytes, sharing) = (config.replicas, usize::try_from(host.memory)?, host.sharing);
    let time_of_day = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    let settings = blockpool_host::Config {
        me,
        replicas,
        memory_bytes,
        sharing,
        prewarm: host.prewarm,
        seed: rand::random(),
        time_of_day,
        log_interval: config.redo.interval,
        reopen_skip: cluster.0 as u16,
        clock_may_stop: host.clock_may_stop.unwrap_or_else(super::clock::may_stop),
        store,
    };
    let driver = Driver::new(&host.name, cluster, settings, mailbox, background)?;
    tracing::info!(name = host.name, host = me.host.0, run = me.run, socket = %host.nbd_socket.display(), "serving");
    process::tell_systemd(NotifyState::Ready);
    Ok((driver, ending))
}

async fn until_etcd_answers<T, E: Into<anyhow::Error>>(attempt: impl AsyncFn() -> Result<T, E>) -> anyhow::Result<T> {
    loop {
        match attempt().await.map_err(Into::into) {
            Err(error) if matches!(error.downcast_ref(), Some(EtcdError::Unreachable(_) | EtcdError::Full)) => {
                tracing::warn!("waiting to start: {error}")
            }
            outcome => return outcome,
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Connects anew for each try, since the operator may empty etcd on the way to `blockpool recover`.
async fn find_cluster(config: &Config, credentials: &Credentials) -> anyhow::Result<(Etcd, ClusterId)> {
    loop {
        let urls = config.etcd.urls()?;
        let look = async {
            let etcd = Etcd::connect(&urls, credentials).await?;
            Ok::<_, EtcdError>(etcd.cluster().await?.map(|cluster| (etcd, cluster)))
        };
        match look.await {
            Ok(Some(found)) => return Ok(found),
            Ok(None) => tracing::warn!("waiting to start: {}", EtcdError::Empty),
            Err(error @ EtcdError::Revoked) => return Err(error.into()),
            Err(error) if error.is_transient() => tracing::warn!("waiting to start: {error}"),
            Err(error) => return Err(error.into()),
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// A host joins only where it has found the array's marker (R19). The mount may come after the daemon.
///
/// One that has joined before doesn't wait for an array that is silent, since that is when other hosts' writes most
/// need its memory. It still does nothing on the array until it has found the marker again.
async fn find_array(
    etcd: &Etcd,
    cluster: ClusterId,
    config: &Config,
    host: &HostConfig,
    asker: &copies::Asker,
) -> anyhow::Result<Array> {
    let daemon = blockpool_array::Host {
        name: host.name.clone(),
        address: host.advertised().to_string(),
        memory_bytes: host.memory,
        run_directory: host.nbd_socket.with_file_name(""),
        writer_arguments: vec!["writer".into()],
    };
    let array = Array::for_host(&config.array, cluster, daemon);
    asker.compare_new_mounts(&array);
    let seen = wait_for_array(etcd, &array, host).await?;
    if until_etcd_answers(async || etcd.host_named(&host.name).await).await?.is_none() {
        name::check_number_is_own(&Notices::new(array.clone(), cluster), &host.name).await?;
    }
    // An array that is full or silent takes no visit, which is no reason to stay away.
    let visitor = array.clone();
    let mut leaving = Box::pin(async move { visitor.leave_visit().await });
    let (checked, visit) =
        tokio::join!(timeout(VISIT_TIMEOUT, array.check_mount()), timeout(VISIT_TIMEOUT, &mut leaving));
    if let Ok(Err(flaw @ ArrayFailure::NoMarker(_))) = checked {
        return Err(flaw.into());
    }
    let Ok(visit) = visit else {
        // Silent hosts delay it too. This may then be a copy, which only the visit would show them.
        let etcd = etcd.clone();
        tokio::spawn(async move {
            let Ok(Some(visit)) = leaving.await else { return };
            while etcd.record_visit(seen, visit).await.is_err_and(|error| error.is_transient()) {
                sleep(RETRY_PAUSE).await;
            }
        });
        return Ok(array);
    };
    let Ok(Some(visit)) = visit else { return Ok(array) };
    until_etcd_answers(async || etcd.record_visit(seen, visit).await).await?;
    // Of hosts that start at once on different copies, one has recorded its visit, and the others find it missing.
    wait_for_array(etcd, &array, host).await?;
    let keeper = array.clone();
    tokio::spawn(async move { keeper.prepare().await });
    Ok(array)
}

/// Gives the latest visit, which the array is known to have unless it is silent.
async fn wait_for_array(etcd: &Etcd, array: &Array, host: &HostConfig) -> anyhow::Result<Option<VisitId>> {
    let has_joined_before =
        async || anyhow::Ok(until_etcd_answers(async || etcd.host_named(&host.name).await).await?.is_some());
    loop {
        let latest_visit = until_etcd_answers(async || etcd.latest_visit().await).await?;
        array.expect_visit(latest_visit);
        // A slow array would never finish a probe that is begun again.
        let mut probe = std::pin::pin!(array.probe());
        let answer = loop {
            match timeout(PROBE_TIMEOUT, &mut probe).await {
                Ok(answer) => break answer,
                Err(_) if has_joined_before().await? => return Ok(latest_visit),
                Err(_) => tracing::warn!("waiting to start: can't reach the array: no answer in {PROBE_TIMEOUT:?}"),
            }
        };
        match answer {
            Ok(()) => return Ok(latest_visit),
            Err(ArrayFailure::Unreachable(_)) if has_joined_before().await? => return Ok(latest_visit),
            Err(error) => tracing::warn!("waiting to start: {error}"),
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// It goes on in the background if the array is silent or fails.
async fn close_to_others(array: &Array) {
    let array = array.clone();
    let close = tokio::spawn(async move {
        while let Err(error) = array.close_to_others().await {
            tracing::warn!(%error, "can't close the disks' folders to other users yet");
            sleep(REMINDER_INTERVAL).await;
        }
    });
    _ = timeout(PROBE_TIMEOUT, close).await;
}

/// The array cuts a longer write up by itself, but sends the pieces one after another (R31). So an array that is silent
/// now, or is mounted anew later, costs only speed.
async fn store_settings(array: &Array) -> blockpool_store::Settings {
    let usual = blockpool_store::Settings::default();
    let Ok(Ok(Some(bytes))) = timeout(PROBE_TIMEOUT, array.write_bytes()).await else { return usual };
    blockpool_store::Settings { write_bytes: usual.write_bytes.min(bytes.try_into().unwrap_or(u32::MAX)), ..usual }
}

async fn join(etcd: &Etcd, me: Incarnation, host: &HostConfig) -> anyhow::Result<Membership> {
    let member = Member {
        id: me,
        domain: host.domain().into(),
        memory_bytes: host.memory,
        leaving: false,
        unshared: !host.sharing,
    };
    let visit = until_etcd_answers(async || etcd.latest_visit().await).await?;
    let (name, address) = (host.name.clone(), host.advertised());
    let membership = etcd.join(LiveHost { member, name, address, visit, release: blockpool_host::Release::OWN });
    membership.members().wait_for(|roster| roster.hosts.iter().any(|live| live.member.id == me)).await?;
    Ok(membership)
}

/// The floor never falls, and can't rise beyond this host's level.
async fn follow_floor(mut floor: u32, etcd: Etcd, mailbox: Mailbox) {
    while floor < blockpool_host::Release::OWN.level {
        sleep(FLOOR_INTERVAL).await;
        if let Ok(Some((_, now))) = etcd.floor().await
            && now > floor
        {
            floor = now;
            mailbox.post(Event::Floor(floor));
        }
    }
}

async fn follow_members(mut members: watch::Receiver<Arc<Roster>>, addresses: Addresses, mailbox: Mailbox) {
    loop {
        let roster = members.borrow_and_update().clone();
        roster.hosts.iter().for_each(|live| addresses.learn(live.member.id, live.address));
        let list = roster.hosts.iter().map(LiveHost::as_member).collect();
        mailbox.post(Event::Members(CellMembers { cell: roster.cell, list }));
        if members.changed().await.is_err() {
            return;
        }
    }
}

/// The power may go as soon as the daemon has, and an unmarked session would then need a fence (R12).
async fn end_sessions(array: &Array) {
    let ended = async {
        while !array.finish_sessions() {
            sleep(LAST_WORDS).await;
        }
    };
    if timeout(WRITERS_END_WITHIN, ended).await.is_err() {
        tracing::warn!("the writer process still waits for the array; if this host is powered off now, fence it");
    }
}

struct Departure {
    etcd: Etcd,
    array: Array,
    mailbox: Mailbox,
    membership: Membership,
    presence: Presence,
    tracer: Tracer,
    history: History,
    lock_holder: LockHolder,
    damaged_disks: DamagedDisks,
    own_revocation: JoinHandle<()>,
    nbd: JoinSet<()>,
    nbd_socket: PathBuf,
}

impl Departure {
    /// A second signal doesn't hurry it: what is still here may be the last copy of an acknowledged write.
    async fn when_asked(
        mut self,
        [mut terminate, mut interrupt]: [Signal; 2],
        evacuation: Arc<Notify>,
    ) -> anyhow::Result<()> {
        let outcome = tokio::select! {
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
            () = evacuation.notified() => Ok(()),
            _ = &mut self.own_revocation => Err(EtcdError::Revoked.into()),
            () = self.presence.until_cluster_ends() => {
                Err(anyhow!("the array has passed to a new cluster; start this daemon again to join that"))
            }
        };
        tracing::info!("leaving: putting all that this host holds on the array");
        process::tell_systemd(NotifyState::Stopping);
        self.membership.set_leaving();
        let _ = std::fs::remove_file(&self.nbd_socket);
        self.nbd.shutdown().await;
        self.lock_holder.leave_locks();
        let mark = timeout(VISIT_TIMEOUT, progress::mark_old_folders(&self.array, &self.mailbox));
        _ = tokio::join!(timeout(VISIT_TIMEOUT, self.damaged_disks.note()), self.leave(outcome.is_ok()), mark);
        _ = tokio::join!(
            self.membership.leave(),
            self.presence.end(),
            self.tracer.leave_last_trace(),
            timeout(PROBE_TIMEOUT, self.history.save(Upto::EndOfPeriod)),
            end_sessions(&self.array),
            sleep(LAST_WORDS)
        );
        tracing::info!("left");
        self.mailbox.post(Event::Exit);
        outcome
    }

    async fn leave(&self, may_linger: bool) {
        let mut left = std::pin::pin!(async {
            if may_linger {
                linger(&self.mailbox, &self.etcd, &self.array).await;
            }
            self.mailbox.ask(Event::Leave).await
        });
        while timeout(REMINDER_INTERVAL, &mut left).await.is_err() {
            self.say_what_remains().await;
        }
    }

    async fn say_what_remains(&self) {
        let Some(snapshot) = self.mailbox.ask(Event::Snapshot).await else { return };
        let clients: usize = snapshot.status.clients.values().sum();
        let blockpool_host::Status { log, disks, .. } = snapshot.status.host;
        tracing::warn!(
            clients,
            disks = disks.len(),
            log.dirty_bytes,
            log.mirrored_bytes,
            "still leaving; see `blockpool status`"
        );
    }
}
