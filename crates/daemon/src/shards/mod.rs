//! Every established socket, in groups called shards (journal/every-core.md).
//!
//! The driver serves the shards itself for as long as it can, so a request wakes no second thread. Once it is full, it
//! lends the busiest to workers. They receive, decrypt, hash, encrypt and send, and leave it only the host's work.
//! To the host a worker is a longer wire: it judges each input when it gets it, by the clock and the attachments of
//! that moment (R9, A4).
//!
//! A connection whose requests are mostly hits moves to a *hit shard*, whose worker answers those by itself (S17). It
//! has that shard to itself while the host may start more threads, and moves back when it is idle.
//!
//! The bulk lane's shard always has a worker. In a storm it carries nine tenths of the bytes between hosts, and no
//! read waits for them.

mod balance;
mod readers;
mod shard;
mod sockets;
#[cfg(test)]
mod tests;
mod untold_hits;
mod worker;

use crate::array_watch::Probe;
use crate::clients::Clients;
use crate::clock;
use crate::mailbox::Mailbox;
use crate::metrics::ClientStats;
use crate::opened::Opened;
use crate::polling::{Awaited, Latency, Polling, PollingStats, SpareCores};
use crate::wire::Accepted;
use balance::{Load, Move};
use blockpool_block::{Attachments, Cell, DiskId, HostId, Incarnation, Map, Time, Token};
use blockpool_cluster::links::{Dial, Greeted, Lane, LinkStats, Links};
use blockpool_cluster::socket::{Buffers, Interest, Poller, Readiness};
use blockpool_disk::{ConnectionId, HangUp, Reply, RequestId};
use blockpool_figures::Traffic;
use blockpool_host::{Input, Message};
use blockpool_nbd::Negotiated;
use readers::{Change, Readers};
use shard::{Desk, Shard};
use sockets::{FIRST_LINK_TOKEN, Job, SharedSockets, Sockets};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::time::Duration;
use untold_hits::UntoldHits;
use worker::Limits;

/// With more, the driver's own work is the limit.
const MOST_SHARDS_OF_A_KIND: usize = 4;
/// For a worker's spares, buffers and deliveries.
const WORKER_BYTES: usize = 8 << 20;
/// Workers take at most one part in this many of the host's memory.
const WORKERS_SHARE: usize = 64;
/// The same for a hit shard's worker, with its stack. It is taken from the cache only while that runs.
const HIT_WORKER_BYTES: usize = 1 << 20;
const HIT_WORKERS_SHARE: usize = 32;
/// A guest's thread sleeps between its requests, so there may be more of them than cores.
const HIT_WORKERS_PER_CORE: usize = 4;
const MOST_HIT_WORKERS: usize = 64;
/// If a worker is this far behind, the pool's messages are dropped, as they are by a full link. Credit bounds the log's.
const MOST_UNTAKEN_JOBS: usize = 8192;
const BALANCE_INTERVAL: Duration = Duration::from_millis(10);

/// The budgets bound what clients' inputs hold.
const CLIENTS_LIMITS: Limits = Limits { deliveries: 256, spares: 256, may_poll: true, is_spared_jobs: false };
/// These don't poll, which would take a core for each guest (journal/polling.md). The driver sends its few replies
/// itself, which costs it no more than to wake them, and saves each write a wake-up.
const HITS_LIMITS: Limits = Limits { deliveries: 256, spares: 64, may_poll: false, is_spared_jobs: true };
/// A read may complete a message of 1 MiB, and bring 256 KiB more.
const LINKS_LIMITS: Limits = Limits { deliveries: 4, spares: 320, may_poll: false, is_spared_jobs: false };
/// The same with messages of 512 KiB.
const BULK_LIMITS: Limits = Limits { deliveries: 6, spares: 192, may_poll: false, is_spared_jobs: false };

/// Which shards there are, by number: the clients', then the links', then the bulk lane's, then the hit shards.
#[derive(Clone, Copy)]
pub struct Layout {
    /// Of each of the first two kinds. With none, clients and links share one shard, which is never lent.
    lendable: usize,
    /// Each is made when it is first needed.
    most_hit_shards: usize,
}

impl Layout {
    pub fn for_this_machine(memory_bytes: usize) -> Layout {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let workers = cores.min(memory_bytes / WORKERS_SHARE / WORKER_BYTES);
        let hit_workers = (HIT_WORKERS_PER_CORE * cores).min(memory_bytes / HIT_WORKERS_SHARE / HIT_WORKER_BYTES);
        Layout {
            lendable: (workers / 2).min(MOST_SHARDS_OF_A_KIND),
            most_hit_shards: hit_workers.min(MOST_HIT_WORKERS),
        }
    }

    pub fn memory_bytes(self) -> usize {
        self.lendable_shards().len() * WORKER_BYTES
    }

    fn lendable_shards(self) -> Range<usize> {
        0..2 * self.lendable
    }

    fn clients(self) -> Range<usize> {
        0..self.lendable.max(1)
    }

    fn links(self) -> Range<usize> {
        self.lendable..self.bulk()
    }

    fn bulk(self) -> usize {
        self.lendable_shards().end.max(1)
    }
}

pub struct Shards {
    me: Incarnation,
    driver: Mailbox,
    layout: Layout,
    shards: Vec<Shard>,
    desk: Desk,
    clients_so_far: u64,
    /// The shards that may have a migration's destination.
    with_incoming: BTreeSet<usize>,
    /// Dealt in the order of first use, and kept, so that a lane's messages stay in order.
    routes: Map<(HostId, Lane), usize>,
    routes_so_far: Map<Lane, usize>,
    dropped_messages: u64,
    /// When the loads were last measured, and the driver's CPU time by then, with what it has polled since.
    balanced: (Time, Duration),
    polling: Polling,
    latency: Latency,
    untold_hits: UntoldHits,
    readers: Readers,
    readers_reviewed: Time,
    /// The connections that are in hit shards. One that has been closed stays until it counts as idle.
    moved: Map<ConnectionId, usize>,
}

impl Shards {
    /// `poller` reports each shard by its number. Call all methods on the driver's thread.
    pub fn new(
        me: Incarnation,
        layout: Layout,
        buffer_bytes: usize,
        poller: Poller,
        cores: SpareCores,
        driver: &Mailbox,
    ) -> io::Result<Shards> {
        let mut shards = Shards {
            me,
            driver: driver.clone(),
            layout,
            shards: Vec::new(),
            polling: Polling::for_driver(cores.clone()),
            latency: Latency::default(),
            untold_hits: UntoldHits::default(),
            desk: Desk { poller, cores, buffers: Buffers::default(), inputs: Default::default() },
            clients_so_far: 0,
            with_incoming: BTreeSet::new(),
            routes: Map::default(),
            routes_so_far: Map::default(),
            dropped_messages: 0,
            balanced: (clock::now(), clock::thread_cpu_time()),
            readers: Readers::default(),
            readers_reviewed: clock::now(),
            moved: Map::default(),
        };
        let first = Poller::new()?;
        shards.add_shard(first.clone(), Clients::new(first, buffer_bytes))?;
        (0..layout.bulk()).try_for_each(|_| shards.add_sibling().map(drop))?;
        shards.shards[layout.bulk()].lend("bulk", BULK_LIMITS, &mut shards.desk)?;
        Ok(shards)
    }

    fn add_sibling(&mut self) -> io::Result<usize> {
        let poller = Poller::new()?;
        let clients = self.shards[0].look().clients.sibling(poller.clone());
        self.add_shard(poller, clients)
    }

    /// Gives its number.
    fn add_shard(&mut self, poller: Poller, clients: Clients) -> io::Result<usize> {
        let number = self.shards.len();
        let sharers = if number == self.layout.bulk() { 1 } else { self.layout.links().len() };
        let links = Links::new(self.me, poller.clone(), FIRST_LINK_TOKEN..).one_of(sharers);
        let sockets = Sockets { clients, links, driver: self.driver.clone() };
        self.shards.push(Shard::new(SharedSockets::new(poller, sockets), number as u64, &self.desk)?);
        Ok(number)
    }

    /// Waits on the driver's poller. Polling doesn't count as load.
    pub fn wait(&mut self, found: &mut Readiness, may_sleep: bool) -> io::Result<()> {
        let polled = self.polling.wait(&self.desk.poller, found, may_sleep)?;
        self.balanced.1 += polled;
        self.readers.note_polling(polled);
        Ok(())
    }

    pub fn bulk_token(&self) -> u64 {
        self.layout.bulk() as u64
    }

    /// Call it often, with all exports' traffic.
    pub fn review_polling(&mut self, now: Time, totals: impl FnOnce() -> Traffic) {
        self.latency.review(now, totals);
        self.desk.cores.set_needless(self.latency.is_long());
    }

    pub fn polling_stats(&self) -> PollingStats {
        self.desk.cores.stats()
    }

    /// For a shard that the driver's poller has reported. Pass what it finds to [`handle_ready`](Shards::handle_ready).
    pub fn poll(&mut self, shard: usize, found: &mut Readiness) -> io::Result<()> {
        self.shards[shard].poll(found, &mut self.desk)
    }

    pub fn handle_ready(&mut self, shard: usize, token: u64, ready: Interest) {
        if token < FIRST_LINK_TOKEN {
            self.polling.expect(Awaited::Request);
        }
        self.shards[shard].handle_ready(token, ready, &mut self.desk);
    }

    /// Hits that nothing has to follow are left for [`poll_hits`](Shards::poll_hits).
    pub fn poll_input(&mut self) -> Option<Input> {
        loop {
            if let Some(hits) = self.untold_hits.take_before(self.desk.inputs.front()?) {
                return Some(Input::Hits(hits));
            }
            match self.desk.inputs.pop_front().inspect(|input| self.readers.note(input))? {
                Input::Hits(hits) => self.untold_hits.add(hits),
                input @ Input::Request { .. } => {
                    self.polling.expect(Awaited::Answer);
                    return Some(input);
                }
                input => return Some(input),
            }
        }
    }

    /// A few at a time.
    pub fn poll_hits(&mut self) -> Option<Input> {
        self.untold_hits.take_some().map(Input::Hits)
    }

    pub fn has_untold_hits(&self) -> bool {
        !self.untold_hits.is_empty()
    }

    /// Says whether that gave the host more to do. Links go first: their answers take longest.
    pub fn flush(&mut self) -> bool {
        let (others, from_bulk) = self.shards.split_at_mut(self.layout.bulk());
        others.iter_mut().rev().chain(from_bulk.iter_mut().rev()).for_each(|shard| shard.flush(&mut self.desk));
        !self.desk.inputs.is_empty()
    }

    /// Lets the workers that requests wait for begin, while the driver goes on with its turn.
    pub fn feed_workers(&mut self) {
        for shard in self.layout.lendable_shards().chain(self.hit_shards()) {
            if self.shards[shard].is_lent() {
                self.shards[shard].flush(&mut self.desk);
            }
        }
    }

    /// Lends or recalls at most one shard, and moves connections. Call it on each turn, before [`flush`](Shards::flush).
    pub fn balance(&mut self, now: Time) -> io::Result<()> {
        let interval = now.since(self.balanced.0);
        if interval < BALANCE_INTERVAL {
            return Ok(());
        }
        let (_, cpu_before) = std::mem::replace(&mut self.balanced, (now, clock::thread_cpu_time()));
        let loads = self.layout.lendable_shards().zip(&self.shards).map(|(shard, it)| Load {
            shard,
            is_lent: it.is_lent(),
            share: it.take_busy_time().div_duration_f64(interval),
        });
        let driver = self.balanced.1.saturating_sub(cpu_before).div_duration_f64(interval);
        balance::choose(driver, &Vec::from_iter(loads)).map_or(Ok(()), |it| self.make(it))?;
        self.review_readers(now, driver)
    }

    fn make(&mut self, change: Move) -> io::Result<()> {
        match change {
            Move::Recall(shard) => self.shards[shard].recall(&mut self.desk)?,
            Move::Lend(shard) => {
                let has_clients = self.layout.clients().contains(&shard);
                let (name, limits) = if has_clients { ("clients", CLIENTS_LIMITS) } else { ("links", LINKS_LIMITS) };
                if let Err(error) = self.shards[shard].lend(name, limits, &mut self.desk) {
                    tracing::debug!(%error, "can't start a worker, so the driver goes on without it");
                }
            }
        }
        Ok(())
    }

    fn give(&mut self, shard: usize, job: Job) {
        self.shards[shard].give(job, &mut self.desk);
    }
}

/// The links.
impl Shards {
    pub fn send(&mut self, to: Incarnation, message: Message) {
        let lane = Lane::of(&message);
        let shard = self.route(to, lane);
        if lane != Lane::Log && self.shards[shard].untaken_jobs() > MOST_UNTAKEN_JOBS {
            self.dropped_messages += 1;
        } else {
            self.give(shard, Job::Send(to, message));
        }
    }

    pub fn handle_dialled(&mut self, dial: Dial, outcome: io::Result<Box<Greeted>>) {
        let shard = self.route(dial.peer, dial.lane);
        self.give(shard, Job::Dialled(dial, outcome));
    }

    pub fn handle_answered(&mut self, greeted: Box<Greeted>) {
        let shard = self.route(greeted.peer, greeted.lane);
        self.give(shard, Job::Answered(greeted));
    }

    pub fn tidy_links(&mut self, cell: Cell) {
        (self.layout.links().start..=self.layout.bulk()).for_each(|shard| self.give(shard, Job::TidyLinks(cell)));
    }

    pub fn link_stats(&self) -> LinkStats {
        let with_links = self.shards[self.layout.links().start..=self.layout.bulk()].iter();
        with_links.fold(LinkStats { dropped_messages: self.dropped_messages, ..LinkStats::default() }, |sum, shard| {
            sum + shard.look().links.stats()
        })
    }

    fn route(&mut self, peer: Incarnation, lane: Lane) -> usize {
        if lane == Lane::Bulk {
            return self.layout.bulk();
        }
        *self.routes.entry((peer.host, lane)).or_insert_with(|| {
            let (shards, count) = (self.layout.links(), self.routes_so_far.entry(lane).or_default());
            *count += 1;
            shards.start + *count % shards.len()
        })
    }
}

/// The clients.
impl Shards {
    /// It goes to the shard that has the fewest.
    pub fn add_client(&mut self, stream: Accepted, client: Negotiated<Opened>) -> io::Result<()> {
        let all = Vec::from_iter(self.with_clients().map(|shard| self.shards[shard].look()));
        let surplus = Clients::surplus(&Vec::from_iter(all.iter().map(|sockets| &sockets.clients)));
        let shard = self.layout.clients().min_by_key(|shard| all[*shard].clients.len()).expect("clients have a shard");
        self.clients_so_far += 1;
        let id = ConnectionId(self.clients_so_far * self.layout.clients().len() as u64 + shard as u64);
        drop(all);
        if let Some(id) = surplus {
            let shard = self.shard_of(id);
            self.shards[shard].change(&mut self.desk, |sockets, _| sockets.clients.close_surplus(id));
        }
        self.with_incoming.insert(shard);
        self.shards[shard].change(&mut self.desk, |sockets, buffers| sockets.clients.add(id, stream, client, buffers))
    }

    pub fn reply(&mut self, id: RequestId, reply: Reply) {
        self.polling.expect(Awaited::Request);
        self.give(self.shard_of(id.connection), Job::Reply(id, reply));
    }

    pub fn close(&mut self, connection: ConnectionId, why: HangUp) {
        self.give(self.shard_of(connection), Job::Close(connection, why));
    }

    /// They are closed when this returns.
    pub fn hang_up_on(&mut self, token: Token) {
        for shard in self.with_clients() {
            self.shards[shard].change(&mut self.desk, |sockets, _| sockets.clients.hang_up_on(token));
        }
    }

    pub fn close_all(&mut self) {
        self.with_clients().for_each(|shard| self.give(shard, Job::CloseAll));
    }

    /// Call before the host gets a command, so that it first hears what clients did before that was given.
    pub fn catch_up_with_clients(&mut self) -> io::Result<()> {
        self.with_clients().try_for_each(|shard| self.shards[shard].catch_up(&mut self.desk))
    }

    /// Leaves inputs for all hits so far.
    pub fn report_hits(&mut self) {
        for shard in self.with_clients() {
            self.shards[shard].change(&mut self.desk, |sockets, _| sockets.clients.report_hits());
        }
    }

    /// Looks for stalled clients, and for handovers. Call it often.
    pub fn review_clients(&mut self, attachments_of: impl Fn(DiskId) -> Option<Attachments>) {
        self.with_incoming.retain(|shard| {
            let clients = &mut self.shards[*shard].look().clients;
            clients.note_handovers(&attachments_of);
            clients.has_incoming()
        });
        self.with_clients().for_each(|shard| self.give(shard, Job::Review));
    }

    pub fn has_client(&self, token: Token) -> bool {
        self.ask_clients(|clients| clients.has_client(token)).any(|has| has)
    }

    pub fn has_guests(&self) -> bool {
        self.ask_clients(Clients::has_guests).any(|has| has)
    }

    pub fn probes(&self) -> Vec<Probe> {
        self.ask_clients(Clients::probes).flatten().collect()
    }

    pub fn count_by_export(&self) -> BTreeMap<String, usize> {
        merge(self.ask_clients(Clients::count_by_export), |a, b| a + b)
    }

    pub fn longest_waits(&self, now: Time) -> BTreeMap<String, Duration> {
        merge(self.ask_clients(|clients| clients.longest_waits(now)), Duration::max)
    }

    pub fn client_stats(&self) -> ClientStats {
        let all = self.ask_clients(Clients::stats).reduce(ClientStats::with_sibling).expect("clients have a shard");
        ClientStats { hit_threads: self.hit_workers(), ..all }
    }

    fn ask_clients<T>(&self, question: impl Fn(&Clients) -> T) -> impl Iterator<Item = T> {
        self.with_clients().map(move |shard| question(&self.shards[shard].look().clients))
    }

    fn with_clients(&self) -> impl Iterator<Item = usize> + use<> {
        self.layout.clients().chain(self.hit_shards())
    }

    fn shard_of(&self, connection: ConnectionId) -> usize {
        self.moved.get(&connection).copied().unwrap_or_else(|| self.first_shard_of(connection))
    }

    fn first_shard_of(&self, connection: ConnectionId) -> usize {
        (connection.0 % self.layout.clients().len() as u64) as usize
    }
}

/// The hit shards.
impl Shards {
    /// What their workers take now.
    pub fn hit_workers_bytes(&self) -> usize {
        self.hit_workers() * HIT_WORKER_BYTES
    }

    fn hit_workers(&self) -> usize {
        self.shards[self.hit_shards()].iter().filter(|shard| shard.is_lent()).count()
    }

    fn hit_shards(&self) -> Range<usize> {
        self.layout.bulk() + 1..self.shards.len()
    }

    fn review_readers(&mut self, now: Time, driver_load: f64) -> io::Result<()> {
        if now.since(self.readers_reviewed) < readers::REVIEW_INTERVAL {
            return Ok(());
        }
        self.readers_reviewed = now;
        self.readers.review(driver_load).into_iter().for_each(|change| self.move_reader(change));
        let used = BTreeSet::from_iter(self.moved.values().copied());
        let mut unused = self.hit_shards().filter(|shard| !used.contains(shard));
        unused.try_for_each(|shard| self.shards[shard].recall_gently(&mut self.desk))
    }

    fn readers_in(&self, shard: usize) -> usize {
        self.moved.values().filter(|it| **it == shard).count()
    }

    fn move_reader(&mut self, change: Change) {
        match change {
            Change::GiveThread(id) => match self.choose_hit_shard() {
                Ok(shard) => {
                    self.move_connection(id, shard);
                    self.moved.insert(id, shard);
                }
                Err(error) => tracing::debug!(%error, "can't start a worker, so a client goes on without it"),
            },
            Change::TakeBack(id) => {
                self.move_connection(id, self.first_shard_of(id));
                self.moved.remove(&id);
            }
        }
    }

    /// An empty one if there is or may be one, and otherwise the one with the fewest connections.
    fn choose_hit_shard(&mut self) -> io::Result<usize> {
        let is_at_limit = self.hit_shards().len() >= self.layout.most_hit_shards;
        let shard = match self.hit_shards().map(|shard| (self.readers_in(shard), shard)).min() {
            Some((readers, shard)) if readers == 0 || is_at_limit => shard,
            None if is_at_limit => return Err(io::Error::other("the host has too little memory")),
            _ => self.add_sibling()?,
        };
        if self.shards[shard].is_being_recalled() {
            self.shards[shard].recall(&mut self.desk)?;
        }
        if !self.shards[shard].is_lent() {
            self.shards[shard].lend("hits", HITS_LIMITS, &mut self.desk)?;
        }
        Ok(shard)
    }

    fn move_connection(&mut self, id: ConnectionId, to: usize) {
        let from = self.shard_of(id);
        if let Some(moving) = self.shards[from].take_out(id, &mut self.desk) {
            self.with_incoming.insert(to);
            self.shards[to].change(&mut self.desk, |sockets, _| sockets.clients.take_in(moving));
        }
    }
}

fn merge<T: Copy>(maps: impl Iterator<Item = BTreeMap<String, T>>, join: fn(T, T) -> T) -> BTreeMap<String, T> {
    let mut all = BTreeMap::new();
    maps.flatten().for_each(|(key, value)| _ = all.entry(key).and_modify(|it| *it = join(*it, value)).or_insert(value));
    all
}
