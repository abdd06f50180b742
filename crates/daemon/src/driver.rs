//! The loop that owns the host. Unless it is full, a request is read, served, mirrored and answered here, without
//! waking another thread.

use super::activity::Activity;
use super::array_watch::ArrayWatch;
use super::background_io::BackgroundIo;
use super::clock::{self, Alarm};
use super::errands::Errands;
use super::heap::Heap;
use super::long_answers::LongAnswers;
use super::mailbox::{Event, Mailbox};
use super::metrics::Snapshot;
use super::overrun::Overrun;
use super::polling::SpareCores;
use super::process;
use super::shards::{Layout, Shards};
use blockpool_array::Outcome;
use blockpool_block::{ArrayResult, Cell, ClusterId, FolderError, FolderReply, Incarnation, Map, Time};
use blockpool_cluster::links::{HostStatus, Reads};
use blockpool_cluster::socket::{Poller, Readiness};
use blockpool_disk::{EtcdReply, HangUp};
use blockpool_host::{Host, Input, Output};
use std::io;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;

/// The shards have the lower ones.
const MAILBOX_TOKEN: u64 = u64::MAX;
const ALARM_TOKEN: u64 = u64::MAX - 1;
/// Clients' connections have lower numbers.
const FIRST_ERRAND: u64 = 1 << 62;

const TIDY_INTERVAL: Duration = Duration::from_secs(60);
/// How soon a command is cancelled once its asker has gone, and a handover is noticed.
const REVIEW_INTERVAL: Duration = Duration::from_millis(20);

enum Phase {
    Serving,
    /// It takes no new clients.
    Lingering,
    /// With those who wait to hear that it has left.
    Leaving(Vec<oneshot::Sender<()>>),
    Left,
    Exiting,
}

pub struct Driver {
    host: Host,
    shards: Shards,
    background: BackgroundIo,
    /// The host's requests that the array has yet to answer, by tag.
    at_array: Map<u64, AbortHandle>,
    long_answers: LongAnswers,
    array_watch: ArrayWatch,
    mailbox: Mailbox,
    alarm: Alarm,
    phase: Phase,
    errands: Errands,
    next_review: Time,
    next_tidy: Time,
    overrun: Overrun,
    /// What is taken from the cache: for an overrun, and for the workers that answer hits.
    withheld_bytes: (usize, usize),
    activity: Activity,
    about: About,
}

/// For the host's status.
struct About {
    name: String,
    id: Incarnation,
    cluster: ClusterId,
    memory_bytes: u64,
    started: Time,
    members: usize,
    cell: Cell,
}

fn buffer_bytes(memory_bytes: usize) -> usize {
    (memory_bytes / 32).clamp(2 << 20, 128 << 20)
}

/// What clients leave of `host.memory`. A small read that waits for the array takes more for its tasks than for its data.
pub fn block_bytes(memory_bytes: usize) -> usize {
    memory_bytes - buffer_bytes(memory_bytes) - (memory_bytes / 16).min(128 << 20)
}

impl Driver {
    /// Its own buffers, its workers and the array's threads come out of `config.memory_bytes`.
    pub fn new(
        name: &str,
        cluster: ClusterId,
        config: blockpool_host::Config,
        mailbox: Mailbox,
        background: BackgroundIo,
    ) -> io::Result<Driver> {
        let (poller, alarm, now) = (Poller::new()?, Alarm::new()?, clock::now());
        poller.add(&mailbox, MAILBOX_TOKEN)?;
        poller.add(&alarm, ALARM_TOKEN)?;
        let (id, memory_bytes) = (config.me, config.memory_bytes);
        let layout = Layout::for_this_machine(memory_bytes);
        let store_bytes = block_bytes(memory_bytes) - background.array.memory_of_threads() - layout.memory_bytes();
        let cores = SpareCores::default();
        tokio::spawn(cores.clone().watch());
        Ok(Driver {
            host: Host::new(blockpool_host::Config { memory_bytes: store_bytes, ..config }, now),
            shards: Shards::new(id, layout, buffer_bytes(memory_bytes), poller, cores, &mailbox)?,
            at_array: Map::default(),
            long_answers: LongAnswers::default(),
            array_watch: ArrayWatch::new(background.array.has_separate_volumes()),
            background,
            mailbox,
            alarm,
            phase: Phase::Serving,
            errands: Errands::new(FIRST_ERRAND..),
            next_review: now,
            next_tidy: now + TIDY_INTERVAL,
            activity: Activity::new(clock::now),
            overrun: Overrun::new(memory_bytes),
            withheld_bytes: (0, 0),
            about: About {
                name: name.into(),
                id,
                cluster,
                memory_bytes: memory_bytes as u64,
                started: now,
                members: 0,
                cell: Cell::default(),
            },
        })
    }

    /// Until [`Event::Exit`].
    pub fn run(&mut self, mut heap: Heap) -> io::Result<()> {
        let (mut found, mut in_shard) = (Readiness::default(), Readiness::default());
        while !matches!(self.phase, Phase::Exiting) {
            self.shards.balance(clock::now())?;
            self.settle();
            heap.keep_ahead(clock::now());
            let has_chores = self.do_chore();
            let may_sleep = self.keep_time()? && !has_chores;
            self.shards.wait(&mut found, may_sleep)?;
            // These bring work by the megabyte, so replies and acknowledgements are sent before it begins.
            let slow = [MAILBOX_TOKEN, self.shards.bulk_token()];
            let tokens = || found.iter().map(|(token, _)| token);
            tokens().filter(|token| !slow.contains(token)).try_for_each(|token| self.attend(token, &mut in_shard))?;
            for token in tokens().filter(|token| slow.contains(token)) {
                self.settle();
                self.attend(token, &mut in_shard)?;
            }
        }
        Ok(())
    }

    fn attend(&mut self, token: u64, in_shard: &mut Readiness) -> io::Result<()> {
        match token {
            MAILBOX_TOKEN => self.mailbox.take_all().into_iter().for_each(|event| self.handle_event(event)),
            ALARM_TOKEN => self.alarm.acknowledge(),
            shard => self.serve(shard as usize, in_shard)?,
        }
        self.exchange_with_host();
        self.shards.feed_workers();
        Ok(())
    }

    fn serve(&mut self, shard: usize, found: &mut Readiness) -> io::Result<()> {
        self.shards.poll(shard, found)?;
        for (token, ready) in found.iter() {
            self.shards.handle_ready(shard, token, ready);
            self.exchange_with_host();
        }
        Ok(())
    }

    /// Writes what the turn produced.
    fn settle(&mut self) {
        self.exchange_with_host();
        while self.shards.flush() {
            self.exchange_with_host();
        }
    }

    /// Does a little of what can wait, while the turn's replies travel. Says whether more is left.
    fn do_chore(&mut self) -> bool {
        if !self.long_answers.is_empty() {
            for (tag, outcome) in self.long_answers.take_some() {
                self.tell_host(Input::Array { tag, result: outcome.into() });
            }
            self.settle();
        }
        if let Some(hits) = self.shards.poll_hits() {
            self.tell_host(hits);
            self.settle();
        }
        self.host.publish_ahead() || self.shards.has_untold_hits() || !self.long_answers.is_empty()
    }

    /// Gives the host its timeout if that is due, and otherwise sets the alarm. Says whether the loop may sleep.
    fn keep_time(&mut self) -> io::Result<bool> {
        let now = clock::now();
        if self.next_tidy <= now {
            self.next_tidy = now + TIDY_INTERVAL;
            self.shards.tidy_links(self.about.cell);
        }
        let in_use = self.shards.hit_workers_bytes() + self.overrun.bytes_for(self.host.disk_client_count());
        let withheld = (self.overrun.check(now).unwrap_or(self.withheld_bytes.0), in_use);
        if std::mem::replace(&mut self.withheld_bytes, withheld) != withheld {
            self.host.withhold_memory(withheld.0 + withheld.1);
        }
        if self.host.poll_timeout().is_some_and(|due| due <= now) {
            if self.next_review <= now {
                self.next_review = now + REVIEW_INTERVAL;
                self.review(now);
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

    /// Looks for what no event tells of.
    fn review(&mut self, now: Time) {
        self.errands.end_abandoned().for_each(|input| self.host.handle(now, input));
        self.shards.review_clients(|disk| self.host.known_head(disk).map(|head| head.attachments));
        self.activity.review(|| Reads::of(&self.host.status()), || self.host.oldest_unlogged());
        self.shards.review_polling(now, || self.activity.total_traffic());
        self.array_watch.handle_mounts(self.background.array.mounts());
        let probes = self.array_watch.poll_probes(now, || self.shards.probes());
        probes.into_iter().for_each(|probe| self.background.probe(probe));
        if let Some(session) = self.background.array.session_of_dead_writer() {
            self.host.handle(now, Input::SessionEnded(session));
        }
    }

    fn exchange_with_host(&mut self) {
        loop {
            let mut now = None;
            while let Some(input) = self.shards.poll_input() {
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
            Output::Reply { id, reply } if id.connection.0 >= FIRST_ERRAND => {
                let disconnect = self.errands.handle_reply(id.connection, reply);
                self.tell_host(disconnect);
            }
            Output::Close { connection, .. } if connection.0 >= FIRST_ERRAND => self.errands.handle_close(connection),
            Output::Reply { id, reply } => self.shards.reply(id, reply),
            Output::Close { connection, why } => self.shards.close(connection, why),
            Output::Send { to, message } => self.shards.send(to, message),
            Output::Array { tag, op } => {
                self.array_watch.handle_request(clock::now(), tag, &op);
                self.at_array.insert(tag, self.background.array(tag, op));
            }
            Output::Etcd { tag, op } => self.background.etcd(tag, op),
            Output::Folder { tag, op } => {
                self.array_watch.handle_folder_request(clock::now(), tag, &op);
                self.at_array.insert(tag, self.background.folder(tag, op));
            }
            Output::CancelRead { tag } => {
                self.array_watch.handle_cancel(tag);
                self.at_array.remove(&tag).inspect(AbortHandle::abort);
            }
            Output::KeepRecord { tag, disk, position } => self.background.keep_record(tag, disk, position),
            Output::Compute { tag, work } => self.background.compute(tag, work),
            Output::Finished { tag, result } => self.errands.handle_finished(tag, *result),
            Output::Awaited { disk, cause, blocks } => self.activity.note_wait(disk, cause, blocks),
            Output::Left => {
                if let Phase::Leaving(waiting) = &mut self.phase {
                    waiting.drain(..).for_each(|waiter| waiter.send(()).unwrap_or(()));
                    self.phase = Phase::Left;
                    self.shards.close_all();
                }
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Client(stream, mut client) if matches!(self.phase, Phase::Serving) => {
                self.activity.admit(&mut client.export);
                if let Err(error) = self.shards.add_client(stream, *client) {
                    tracing::warn!(%error, "turning a client away");
                }
            }
            Event::Client(_, client) => {
                tracing::info!(export = &*client.export.name, why = %HangUp::Leaving, "turning a client away");
            }
            Event::Dial(dial) => self.background.dial(dial),
            Event::Dialled(dial, outcome) => self.shards.handle_dialled(dial, outcome),
            Event::Answered(greeted) => self.shards.handle_answered(greeted),
            Event::Members(members) => {
                (self.about.members, self.about.cell) = (members.list.len(), members.cell);
                self.tell_host(Input::Members(members));
            }
            Event::Array { tag, outcome } => {
                self.at_array.remove(&tag);
                let error = if let Outcome::Failed(error) = &outcome { Some(error) } else { None };
                self.array_watch.handle_answer(clock::now(), tag, error);
                let Some(outcome) = self.long_answers.put_off(tag, outcome) else { return };
                let result = ArrayResult::from(outcome);
                self.background.stats.array_errors += u64::from(result.is_err());
                self.tell_host(Input::Array { tag, result });
            }
            Event::Etcd { tag, reply } => {
                self.background.stats.etcd_failures += u64::from(matches!(reply, EtcdReply::Unknown));
                self.tell_host(Input::Etcd { tag, reply });
            }
            Event::Folder { tag, result } => {
                self.at_array.remove(&tag);
                self.array_watch.handle_folder_answer(clock::now(), tag, &result);
                self.background.stats.array_errors += u64::from(!matches!(result, Ok(_) | Err(FolderError::Missing)));
                if let Ok(FolderReply::Bytes(bytes)) = &result {
                    self.background.stats.array_ops += blockpool_figures::ops_of(bytes.len() as u64) - 1;
                }
                self.tell_host(Input::Folder { tag, result: result.map(blockpool_array::uncounted) });
            }
            Event::Computed { tag } => self.tell_host(Input::Computed { tag }),
            Event::Probed(probe, result) => self.array_watch.handle_probed(clock::now(), &probe, &result),
            Event::Snapshot(asker) => {
                self.catch_up_with_hits();
                _ = asker.send(self.snapshot());
            }
            Event::Command(disk, command, asker) => {
                self.catch_up_with_clients();
                let input = self.errands.begin_command(disk, command, asker);
                self.tell_host(input);
            }
            Event::KnownHead(disk, asker) => drop(asker.send(self.host.known_head(disk))),
            Event::FirstBlock(disk, head, asker) => {
                self.errands.read_first_block(disk, *head, asker).into_iter().for_each(|input| self.tell_host(input));
            }
            Event::HangUp(token, operator) => {
                self.shards.hang_up_on(token);
                _ = operator.send(());
            }
            Event::Floor(level) => self.tell_host(Input::Floor(level)),
            Event::Images(images) => self.tell_host(Input::Images(images)),
            Event::Boots(disk, operator) => {
                self.catch_up_with_hits();
                _ = operator.send(self.host.boots_of(disk));
            }
            Event::HasClient(token, operator) => drop(operator.send(self.shards.has_client(token))),
            Event::Warm(image, operator) => {
                self.tell_host(Input::Warm(image));
                _ = operator.send(());
            }
            Event::ImageChecked(image, operator) => {
                self.tell_host(Input::ImageChecked(image));
                _ = operator.send(());
            }
            Event::Holds(blocks, operator) => drop(operator.send(self.host.holds(&blocks))),
            Event::Attaching { token, began } => self.activity.note_attach(token, began),
            Event::Records(upto, asker) => {
                self.catch_up_with_hits();
                let (reads, array_ops) = (Reads::of(&self.host.status()), self.background.stats().array_ops);
                _ = asker.send(self.activity.take_records(upto, reads, array_ops));
            }
            Event::RecentUsage(disk, asker) => drop(asker.send(self.activity.recent_usage(disk))),
            Event::Linger(asker) => {
                if let Phase::Serving = self.phase {
                    self.phase = Phase::Lingering;
                    self.tell_host(Input::Linger);
                }
                _ = asker.send(self.shards.has_guests());
            }
            Event::Leave(waiter) => self.leave(waiter),
            Event::Exit => self.phase = Phase::Exiting,
        }
    }

    fn catch_up_with_clients(&mut self) {
        self.shards.catch_up_with_clients().expect("polling the driver's own descriptors can't fail");
        self.exchange_with_host();
    }

    fn catch_up_with_hits(&mut self) {
        self.shards.report_hits();
        self.exchange_with_host();
        while let Some(hits) = self.shards.poll_hits() {
            self.tell_host(hits);
        }
        self.exchange_with_host();
    }

    fn tell_host(&mut self, input: Input) {
        self.host.handle(clock::now(), input);
    }

    fn leave(&mut self, waiter: oneshot::Sender<()>) {
        match &mut self.phase {
            Phase::Serving | Phase::Lingering => {
                self.phase = Phase::Leaving(vec![waiter]);
                self.catch_up_with_clients();
                self.activity.note_leaving();
                self.tell_host(Input::Leave);
            }
            Phase::Leaving(waiting) => waiting.push(waiter),
            Phase::Left | Phase::Exiting => waiter.send(()).unwrap_or(()),
        }
    }

    fn snapshot(&self) -> Snapshot {
        let (usage, host) = (process::usage(), self.host.status());
        let status = HostStatus {
            name: self.about.name.clone(),
            id: self.about.id,
            cluster: self.about.cluster,
            version: env!("CARGO_PKG_VERSION").into(),
            uptime: clock::now().since(self.about.started),
            leaving: !matches!(self.phase, Phase::Serving),
            members: self.about.members,
            cells: self.about.cell.count(),
            memory_bytes: self.about.memory_bytes,
            rss_bytes: usage.rss_bytes,
            clients: self.shards.count_by_export(),
            longest_waits: self.shards.longest_waits(clock::now()),
            array: self
                .array_watch
                .health(clock::now())
                .with_lost_writes(&self.background.array.volumes_awaiting_reboot()),
            sessions: self.background.array.own_sessions(),
            idle_tokens: Vec::new(),
            traffic: self.activity.traffic(),
            recent_reads: self.activity.recent_reads(Reads::of(&host)),
            host,
        };
        Snapshot {
            status,
            usage,
            clients: self.shards.client_stats(),
            polling: self.shards.polling_stats(),
            links: self.shards.link_stats(),
            background: self.background.stats(),
        }
    }
}
