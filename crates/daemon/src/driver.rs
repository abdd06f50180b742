//! The loop that owns the host and every established socket. A request is read, served, mirrored and answered here,
//! without waking another thread.

use super::array_watch::ArrayWatch;
use super::background_io::BackgroundIo;
use super::bulk::{Bulk, Job};
use super::catalog::Opened;
use super::clients::Clients;
use super::clock::{self, Alarm};
use super::heap::Heap;
use super::mailbox::{Event, Mailbox};
use super::metrics::Snapshot;
use super::overrun::Overrun;
use super::process;
use blockpool_array::Outcome;
use blockpool_block::{ArrayResult, Incarnation, Map, Time};
use blockpool_cluster::links::{HostStatus, Lane, Links};
use blockpool_cluster::socket::{Buffers, Interest, Poller, Readiness};
use blockpool_host::{Host, Input, Output};
use blockpool_log::{AttachError, DrainError, Epoch, EtcdReply, QuiesceError, Revised};
use blockpool_nbd::Negotiated;
use std::io;
use std::time::Duration;
use tokio::sync::oneshot;

const MAILBOX_TOKEN: u64 = 0;
const ALARM_TOKEN: u64 = 1;
const FIRST_CLIENT_TOKEN: u64 = 2;
const FIRST_LINK_TOKEN: u64 = 1 << 63;

const TIDY_INTERVAL: Duration = Duration::from_secs(60);

enum Phase {
    Serving,
    /// With those who wait to hear that it has left.
    Leaving(Vec<oneshot::Sender<()>>),
    Left,
    Exiting,
}

pub struct Driver {
    host: Host,
    clients: Clients,
    links: Links,
    bulk: Bulk,
    background: BackgroundIo,
    array_watch: ArrayWatch,
    /// How many mounts of the array the host has been told of.
    mounts: u64,
    mailbox: Mailbox,
    poller: Poller,
    alarm: Alarm,
    buffers: Buffers,
    phase: Phase,
    is_suspended: bool,
    drains: Map<u64, oneshot::Sender<Result<(), DrainError>>>,
    quiesces: Map<u64, oneshot::Sender<Result<Epoch, QuiesceError>>>,
    attachment_changes: Map<u64, oneshot::Sender<Result<Box<Revised>, AttachError>>>,
    last_operator_tag: u64,
    next_tidy: Time,
    overrun: Overrun,
    about: About,
}

/// For the host's status.
struct About {
    name: String,
    id: Incarnation,
    memory_bytes: u64,
    started: Time,
    members: usize,
    cells: usize,
}

impl Driver {
    /// Its own buffers and the array's threads come out of `config.memory_bytes`.
    pub fn new(
        name: &str,
        config: blockpool_host::Config,
        mailbox: Mailbox,
        background: BackgroundIo,
    ) -> io::Result<Driver> {
        let (poller, alarm, now) = (Poller::new()?, Alarm::new()?, clock::now());
        poller.add(&mailbox, MAILBOX_TOKEN)?;
        poller.add(&alarm, ALARM_TOKEN)?;
        let (id, memory_bytes) = (config.me, config.memory_bytes);
        let buffer_bytes = (memory_bytes / 32).clamp(2 << 20, 128 << 20);
        let store_bytes = memory_bytes - buffer_bytes - background.array.memory_of_threads();
        Ok(Driver {
            host: Host::new(blockpool_host::Config { memory_bytes: store_bytes, ..config }, now),
            clients: Clients::new(poller.clone(), FIRST_CLIENT_TOKEN.., buffer_bytes),
            links: Links::new(id, poller.clone(), FIRST_LINK_TOKEN..),
            bulk: Bulk::start(id, mailbox.clone())?,
            array_watch: ArrayWatch::new(background.array.has_separate_volumes()),
            mounts: background.array.mounts(),
            background,
            mailbox,
            poller,
            alarm,
            buffers: Buffers::default(),
            phase: Phase::Serving,
            is_suspended: false,
            drains: Map::default(),
            quiesces: Map::default(),
            last_operator_tag: 0,
            attachment_changes: Map::default(),
            next_tidy: now + TIDY_INTERVAL,
            overrun: Overrun::new(memory_bytes),
            about: About {
                name: name.into(),
                id,
                memory_bytes: memory_bytes as u64,
                started: now,
                members: 0,
                cells: 1,
            },
        })
    }

    /// Until [`Event::Exit`].
    pub fn run(&mut self, mut heap: Heap) -> io::Result<()> {
        let mut found = Readiness::default();
        while !matches!(self.phase, Phase::Exiting) {
            self.settle();
            heap.keep_ahead(clock::now());
            let may_sleep = self.keep_time()?;
            self.poller.wait(&mut found, may_sleep)?;
            for (token, ready) in found.iter() {
                self.handle_ready(token, ready);
                self.exchange_with_host();
            }
        }
        Ok(())
    }

    fn handle_ready(&mut self, token: u64, ready: Interest) {
        match token {
            MAILBOX_TOKEN => self.mailbox.take_all().into_iter().for_each(|event| self.handle_event(event)),
            ALARM_TOKEN => self.alarm.acknowledge(),
            FIRST_LINK_TOKEN.. => self.links.handle_ready(token, ready, &mut self.buffers),
            _ => self.clients.handle_ready(token, ready, &mut self.buffers),
        }
    }

    /// Writes what the turn produced, with one system call for each socket. Links go first: their answers take longest.
    fn settle(&mut self) {
        loop {
            self.exchange_with_host();
            self.links.flush();
            while let Some(dial) = self.links.poll_dial() {
                self.background.dial(dial);
            }
            if !self.clients.flush() && !self.links.has_input() {
                self.bulk.flush();
                return;
            }
        }
    }

    /// Gives the host its timeout if that is due, and otherwise sets the alarm. Says whether the loop may sleep.
    fn keep_time(&mut self) -> io::Result<bool> {
        let now = clock::now();
        if self.next_tidy <= now {
            self.next_tidy = now + TIDY_INTERVAL;
            self.links.forget_idle_routes();
            self.bulk.post(Job::Tidy);
            self.drains.retain(|_, operator| !operator.is_closed());
            self.attachment_changes.retain(|_, operator| !operator.is_closed());
        }
        if let Some(bytes) = self.overrun.check(now) {
            self.host.withhold_memory(bytes);
        }
        if let Some(is_reachable) = self.array_watch.poll_reachable(now) {
            self.host.handle(now, Input::ArrayReachable(is_reachable));
            self.settle();
        }
        if self.host.poll_timeout().is_some_and(|due| due <= now) {
            self.clients.close_stalled(now);
            if matches!(self.phase, Phase::Leaving(_)) {
                self.clients.close_departed(now);
            }
            let probes = self.array_watch.poll_probes(now, || self.clients.volumes());
            probes.into_iter().for_each(|probe| self.background.probe(probe));
            if let Some(session) = self.background.array.session_of_dead_writer() {
                self.host.handle(now, Input::SessionEnded(session));
            }
            self.host.handle(now, Input::Timeout);
            self.settle();
        }
        let deadline = self.host.poll_timeout().into_iter().fold(self.next_tidy, Time::min);
        if deadline <= now {
            return Ok(false);
        }
        self.alarm.ring_by(deadline).map(|()| true)
    }

    fn exchange_with_host(&mut self) {
        loop {
            let mut now = None;
            while let Some(input) = self.links.poll_input().or_else(|| self.clients.poll_input()) {
                // All of these were received before the first is handled, as R9 needs.
                self.host.handle(*now.get_or_insert_with(clock::now), input);
            }
            while let Some(output) = self.host.poll_output() {
                self.carry_out(output);
            }
            if now.is_none() {
                return;
            }
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Reply { id, reply } => self.clients.handle_reply(id, reply),
            Output::Close { connection } => self.clients.close(connection),
            Output::Send { to, message } if Lane::of(&message) == Lane::Bulk => self.bulk.send(to, message),
            Output::Send { to, message } => self.links.send(to, message),
            Output::Array { tag, op } => {
                self.array_watch.handle_request(clock::now(), tag, &op);
                self.background.array(tag, op);
            }
            Output::Etcd { tag, op } => self.background.etcd(tag, op),
            Output::Drained { tag, result } => {
                if let Some(operator) = self.drains.remove(&tag) {
                    let _ = operator.send(result);
                }
            }
            Output::Quiesced { tag, result } => {
                if let Some(operator) = self.quiesces.remove(&tag) {
                    let _ = operator.send(result);
                }
            }
            Output::AttachmentsChanged { tag, result } => {
                if let Some(operator) = self.attachment_changes.remove(&tag) {
                    let _ = operator.send(result);
                }
            }
            Output::SaveLogs(holdings) => self.background.save_logs(*holdings),
            Output::PostLogs(holdings) => self.background.post_logs(*holdings),
            Output::Parted => self.background.part(),
            Output::Left => {
                if let Phase::Leaving(waiting) = &mut self.phase {
                    waiting.drain(..).for_each(|waiter| waiter.send(()).unwrap_or(()));
                    self.phase = Phase::Left;
                    self.clients.close_all();
                }
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Client(stream, client) if matches!(self.phase, Phase::Serving) && !self.is_suspended => {
                let Negotiated { export: Opened { export, access, via, .. }, info, style } = *client;
                let client = Negotiated { export, info, style };
                if let Err(error) = self.clients.add(stream, client, access, via, &mut self.buffers) {
                    tracing::warn!(%error, "turning a client away");
                }
            }
            Event::Client(..) => {}
            Event::Dial(dial) => self.background.dial(dial),
            Event::Dialled(dial, outcome) if dial.lane == Lane::Bulk => self.bulk.post(Job::Dialled(dial, outcome)),
            Event::Answered(greeted) if greeted.lane == Lane::Bulk => self.bulk.post(Job::Answered(greeted)),
            Event::Delivery(mut delivery) => {
                delivery.inputs.drain(..).for_each(|input| self.tell_host(input));
                blockpool_block::stock_spares();
            }
            Event::Dialled(dial, outcome) => {
                self.links.handle_dialled(dial, outcome.map(|greeted| *greeted), &mut self.buffers);
            }
            Event::Answered(greeted) => self.links.handle_answered(*greeted, &mut self.buffers),
            Event::Members(members) => {
                (self.about.members, self.about.cells) = (members.list.len(), members.cell.count());
                self.tell_host(Input::Members(members));
            }
            Event::Array { tag, outcome } => {
                self.report_remount();
                let error = if let Outcome::Failed(error) = &outcome { Some(error) } else { None };
                self.array_watch.handle_answer(clock::now(), tag, error);
                let result = ArrayResult::from(outcome);
                self.background.stats.array_errors += u64::from(result.is_err());
                self.tell_host(Input::Array { tag, result });
            }
            Event::Etcd { tag, reply } => {
                self.background.stats.etcd_failures += u64::from(matches!(reply, EtcdReply::Unknown));
                if let EtcdReply::Record(disk) = &reply {
                    self.clients.note_attachments(&disk.record.attachments);
                }
                self.tell_host(Input::Etcd { tag, reply });
            }
            Event::Probed(probe, result) => {
                self.report_remount();
                self.array_watch.handle_probed(clock::now(), &probe, result.err().as_ref());
            }
            Event::Snapshot(asker) => drop(asker.send(self.snapshot())),
            Event::Drain(disk, operator) => {
                self.last_operator_tag += 1;
                self.drains.insert(self.last_operator_tag, operator);
                self.tell_host(Input::Drain { tag: self.last_operator_tag, disk });
            }
            Event::Abandoned(disk) if !self.is_suspended => self.tell_host(Input::Abandoned(disk)),
            Event::Abandoned(_) => {}
            Event::Quiesce(disk, operator) => {
                self.last_operator_tag += 1;
                self.quiesces.insert(self.last_operator_tag, operator);
                self.tell_host(Input::Quiesce { tag: self.last_operator_tag, disk });
            }
            Event::FirstBlock(disk, operator) => drop(operator.send(self.host.first_block(disk))),
            Event::ChangeAttachments(disk, change, operator) => {
                self.last_operator_tag += 1;
                self.attachment_changes.insert(self.last_operator_tag, operator);
                self.tell_host(Input::ChangeAttachments { tag: self.last_operator_tag, disk, change });
            }
            Event::HasClient(token, operator) => drop(operator.send(self.clients.has_client(token))),
            Event::Warm(image, operator) => {
                self.tell_host(Input::Warm(image));
                _ = operator.send(());
            }
            Event::ImageChecked(image, operator) => {
                self.tell_host(Input::ImageChecked(image));
                _ = operator.send(());
            }
            Event::Holds(blocks, operator) => drop(operator.send(self.host.holds(&blocks))),
            Event::CloseClients => self.clients.close_all(),
            Event::Leave(waiter) => self.leave(waiter),
            Event::Suspend(is_suspended) => self.suspend(is_suspended),
            Event::SaveLogs(asker) if self.is_suspended => drop(asker.send(self.host.save_logs())),
            Event::SaveLogs(_) => {}
            Event::LogsSaved(is_saved) => self.tell_host(Input::LogsSaved(is_saved)),
            Event::Parted => self.carry_out(Output::Left),
            Event::Exit => self.phase = Phase::Exiting,
        }
    }

    /// The count of mounts rises before any request goes to a new one, so the host hears of that before any result (R25).
    fn report_remount(&mut self) {
        let mounts = self.background.array.mounts();
        if std::mem::replace(&mut self.mounts, mounts) != mounts {
            self.tell_host(Input::Remounted);
        }
    }

    fn tell_host(&mut self, input: Input) {
        self.host.handle(clock::now(), input);
    }

    fn leave(&mut self, waiter: oneshot::Sender<()>) {
        match &mut self.phase {
            Phase::Serving => {
                self.phase = Phase::Leaving(vec![waiter]);
                self.exchange_with_host();
                self.tell_host(Input::Leave);
            }
            Phase::Leaving(waiting) => waiting.push(waiter),
            Phase::Left | Phase::Exiting => waiter.send(()).unwrap_or(()),
        }
    }

    fn suspend(&mut self, is_suspended: bool) {
        self.is_suspended = is_suspended;
        if is_suspended {
            self.clients.close_all();
            self.exchange_with_host();
        }
        self.tell_host(Input::LogNow(is_suspended));
    }

    fn snapshot(&self) -> Snapshot {
        let usage = process::usage();
        let status = HostStatus {
            name: self.about.name.clone(),
            id: self.about.id,
            version: env!("CARGO_PKG_VERSION").into(),
            uptime: clock::now().since(self.about.started),
            leaving: !matches!(self.phase, Phase::Serving),
            members: self.about.members,
            cells: self.about.cells,
            memory_bytes: self.about.memory_bytes,
            rss_bytes: usage.rss_bytes,
            clients: self.clients.count_by_export(),
            array: self
                .array_watch
                .health(clock::now())
                .with_lost_writes(&self.background.array.volumes_awaiting_reboot()),
            host: self.host.status(),
        };
        Snapshot {
            status,
            usage,
            clients: self.clients.stats(),
            links: self.links.stats() + self.bulk.stats(),
            background: self.background.stats,
        }
    }
}
