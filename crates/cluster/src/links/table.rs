//! One host's links, and the messages that wait for them.

use super::frame::{self, Splitter};
use super::hello::{Greeted, Lane};
use crate::socket::{Buffers, Established, Interest, Poller, Socket};
use blockpool_block::{Cell, Incarnation, Map};
use blockpool_host::{Input, MAX_MESSAGE_BYTES, Message, Release};
use std::collections::VecDeque;
use std::io;
use std::ops::RangeFrom;
use std::time::Duration;

/// How much is encrypted for one system call, and so about the most that a blocked link holds in its own memory.
const BATCH_BYTES: usize = 96 << 10;

/// Queued messages share their blocks with the store, and a link that stalls is soon dropped with its queue. The
/// log's limit is generous because its blocks are pinned anyway, and losing its messages stalls a desktop.
const LOG_QUEUE_BYTES: usize = 128 << 20;
const POOL_QUEUE_BYTES: usize = 8 << 20;
const ALL_POOL_QUEUES_BYTES: usize = 32 << 20;

const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LAST_BACKOFF: Duration = Duration::from_millis(250);

type RouteId = (Incarnation, Lane);

/// Asks the caller to wait, [`dial`](super::dial), and pass on the outcome.
#[derive(Clone, Copy, Debug)]
pub struct Dial {
    pub peer: Incarnation,
    pub lane: Lane,
    pub after: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LinkStats {
    pub open: usize,
    pub sent_messages: u64,
    pub sent_log_bytes: u64,
    pub sent_pool_bytes: u64,
    pub dropped_messages: u64,
    pub failures: u64,
}

impl std::ops::Add for LinkStats {
    type Output = LinkStats;

    fn add(self, other: LinkStats) -> LinkStats {
        LinkStats {
            open: self.open + other.open,
            sent_messages: self.sent_messages + other.sent_messages,
            sent_log_bytes: self.sent_log_bytes + other.sent_log_bytes,
            sent_pool_bytes: self.sent_pool_bytes + other.sent_pool_bytes,
            dropped_messages: self.dropped_messages + other.dropped_messages,
            failures: self.failures + other.failures,
        }
    }
}

struct Link {
    route: RouteId,
    /// That of the other end.
    release: Release,
    socket: Socket,
    splitter: Splitter,
    /// Since the last [`Links::tidy`].
    is_used: bool,
    /// As of then.
    leads_to_other_cell: bool,
}

/// The way to one incarnation on one lane. When both ends dial at once, both links stay, so that nothing is lost.
#[derive(Default)]
struct Route {
    dialled: Option<u64>,
    answered: Option<u64>,
    dialling: bool,
    failures_in_a_row: u32,
    /// Each with its encoded size.
    queue: VecDeque<(Message, usize)>,
    queued_bytes: usize,
}

pub struct Links {
    me: Incarnation,
    poller: Poller,
    tokens: RangeFrom<u64>,
    links: Map<u64, Link>,
    routes: Map<RouteId, Route>,
    unflushed: Vec<RouteId>,
    queued_pool_bytes: usize,
    most_pool_bytes: usize,
    batch: Vec<u8>,
    dials: VecDeque<Dial>,
    inputs: VecDeque<Input>,
    stats: LinkStats,
}

impl Links {
    /// Its sockets are watched by `poller`, under these tokens.
    pub fn new(me: Incarnation, poller: Poller, tokens: RangeFrom<u64>) -> Links {
        Links {
            me,
            poller,
            tokens,
            links: Map::default(),
            routes: Map::default(),
            unflushed: Vec::new(),
            queued_pool_bytes: 0,
            most_pool_bytes: ALL_POOL_QUEUES_BYTES,
            batch: Vec::new(),
            dials: VecDeque::new(),
            inputs: VecDeque::new(),
            stats: LinkStats::default(),
        }
    }

    /// For links that share a lane, and so its memory, among this many tables.
    pub fn one_of(self, tables: usize) -> Links {
        Links { most_pool_bytes: ALL_POOL_QUEUES_BYTES / tables, ..self }
    }

    /// Queues the message for [`flush`](Links::flush), or drops it if the queue is full.
    pub fn send(&mut self, to: Incarnation, message: Message) {
        let lane = Lane::of(&message);
        let bytes = postcard::experimental::serialized_size(&message).expect("measuring can't fail");
        // A home that answers a hundred hosts at once has a full queue for a moment, though no link is blocked.
        if self.queued_pool_bytes > self.most_pool_bytes {
            self.flush();
        }
        let route = self.routes.entry((to, lane)).or_default();
        let full = match lane {
            Lane::Log => route.queued_bytes > LOG_QUEUE_BYTES,
            Lane::Pool | Lane::Bulk => {
                route.queued_bytes > POOL_QUEUE_BYTES || self.queued_pool_bytes > self.most_pool_bytes
            }
        };
        if (full && !route.queue.is_empty()) || bytes > MAX_MESSAGE_BYTES {
            self.stats.dropped_messages += 1;
            return;
        }
        if route.queue.is_empty() {
            self.unflushed.push((to, lane));
        }
        route.queue.push_back((message, bytes));
        route.queued_bytes += bytes;
        if lane != Lane::Log {
            self.queued_pool_bytes += bytes;
        }
    }

    /// Writes what was sent since the last call, many messages at a time.
    pub fn flush(&mut self) {
        while let Some(route) = self.unflushed.pop() {
            self.flush_route(route);
        }
    }

    /// `Message` and `LinkDown`, for the host.
    pub fn poll_input(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    pub fn has_input(&self) -> bool {
        !self.inputs.is_empty()
    }

    pub fn poll_dial(&mut self) -> Option<Dial> {
        self.dials.pop_front()
    }

    pub fn handle_dialled(&mut self, dial: Dial, outcome: io::Result<Greeted>, buffers: &mut Buffers) {
        let id = (dial.peer, dial.lane);
        self.routes.entry(id).or_default().dialling = false;
        if let Err(error) = outcome.and_then(|greeted| self.adopt(greeted, |route| &mut route.dialled, buffers)) {
            self.fail(id, &error);
        }
    }

    pub fn handle_answered(&mut self, greeted: Greeted, buffers: &mut Buffers) {
        let id = (greeted.peer, greeted.lane);
        if let Err(error) = self.adopt(greeted, |route| &mut route.answered, buffers) {
            self.fail(id, &error);
        }
    }

    pub fn handle_ready(&mut self, token: u64, ready: Interest, buffers: &mut Buffers) {
        let Some(link) = self.links.get_mut(&token) else { return };
        let (route, mut outcome) = (link.route, Ok(()));
        if ready.read {
            outcome = link.receive(buffers, &mut self.inputs);
        }
        if ready.write {
            outcome = outcome.and_then(|()| link.socket.flush()).and_then(|_| link.watch());
            self.unflushed.push(route);
        }
        if let Err(error) = outcome {
            self.close(token, &error);
        }
    }

    /// Call it now and then. It forgets the backoff towards incarnations that nothing is being sent to, and closes the
    /// links to other cells that have been idle since the last call. Those would otherwise add up as disks move.
    pub fn tidy(&mut self, cell: Cell) {
        let mut idle = Vec::new();
        for (token, link) in &mut self.links {
            link.leads_to_other_cell = !cell.contains(link.route.0.host);
            idle.extend(link.is_needless().then_some(*token));
            link.is_used = false;
        }
        idle.into_iter()
            .for_each(|token| self.close(token, &io::Error::other("it is idle, and leads to another cell")));
        self.routes.retain(|_, route| route.dialling || route.has_link() || !route.queue.is_empty());
    }

    pub fn stats(&self) -> LinkStats {
        LinkStats { open: self.links.len(), ..self.stats }
    }

    fn adopt(
        &mut self,
        Greeted { peer, lane, release, stream, pass }: Greeted,
        place: fn(&mut Route) -> &mut Option<u64>,
        buffers: &mut Buffers,
    ) -> io::Result<()> {
        let token = self.tokens.next().expect("tokens never run out");
        let socket = Socket::new(Established::try_from(stream)?.with_pass(pass), &self.poller, token)?;
        self.links.insert(
            token,
            Link {
                route: (peer, lane),
                release,
                socket,
                splitter: Splitter::default(),
                is_used: true,
                leads_to_other_cell: false,
            },
        );
        let route = self.routes.entry((peer, lane)).or_default();
        route.failures_in_a_row = 0;
        if let Some(abandoned) = place(route).replace(token) {
            self.links.remove(&abandoned);
        }
        // TLS may have read past the hello.
        self.handle_ready(token, Interest { read: true, write: true }, buffers);
        Ok(())
    }

    fn flush_route(&mut self, id @ (peer, lane): RouteId) {
        let Some(route) = self.routes.get_mut(&id).filter(|route| !route.queue.is_empty()) else { return };
        // Both ends prefer the same link, so that replies carry TCP's acknowledgements.
        let token = if self.me < peer { route.dialled.or(route.answered) } else { route.answered.or(route.dialled) };
        let Some(token) = token else {
            if !std::mem::replace(&mut route.dialling, true) {
                self.dials.push_back(Dial { peer, lane, after: route.backoff() });
            }
            return;
        };
        let link = self.links.get_mut(&token).expect("a route names only open links");
        let (messages_before, bytes_before) = (route.queue.len(), route.queued_bytes);
        let outcome = link.transmit(route, &mut self.batch);
        let sent_bytes = bytes_before - route.queued_bytes;
        self.stats.sent_messages += (messages_before - route.queue.len()) as u64;
        match lane {
            Lane::Log => self.stats.sent_log_bytes += sent_bytes as u64,
            Lane::Pool | Lane::Bulk => {
                self.stats.sent_pool_bytes += sent_bytes as u64;
                self.queued_pool_bytes -= sent_bytes;
            }
        }
        if let Err(error) = outcome {
            self.close(token, &error);
        }
    }

    fn close(&mut self, token: u64, error: &io::Error) {
        let Some(link) = self.links.remove(&token) else { return };
        let route = self.routes.entry(link.route).or_default();
        for place in [&mut route.dialled, &mut route.answered] {
            place.take_if(|open| *open == token);
        }
        if link.is_needless() {
            // The host still hears of it, since the other end may have died.
            self.inputs.extend((!route.has_link()).then_some(Input::LinkDown { peer: link.route.0 }));
            return self.unflushed.push(link.route);
        }
        self.fail(link.route, error);
    }

    fn fail(&mut self, id @ (peer, lane): RouteId, error: &io::Error) {
        let route = self.routes.entry(id).or_default();
        if route.has_link() {
            return self.unflushed.push(id);
        }
        if route.failures_in_a_row == 0 {
            tracing::info!(host = peer.host.0, run = peer.run, ?lane, %error, "link down");
        }
        route.failures_in_a_row = route.failures_in_a_row.saturating_add(1);
        self.stats.failures += 1;
        self.stats.dropped_messages += std::mem::take(&mut route.queue).len() as u64;
        let dropped_bytes = std::mem::take(&mut route.queued_bytes);
        if lane != Lane::Log {
            self.queued_pool_bytes -= dropped_bytes;
        }
        self.inputs.push_back(Input::LinkDown { peer });
    }
}

impl Route {
    fn has_link(&self) -> bool {
        self.dialled.or(self.answered).is_some()
    }

    fn backoff(&self) -> Duration {
        match self.failures_in_a_row {
            0 | 1 => Duration::ZERO,
            failures => LAST_BACKOFF.min(FIRST_BACKOFF * (1 << (failures - 2).min(8))),
        }
    }
}

impl Link {
    /// Either end may close such a link, and that is no failure.
    fn is_needless(&self) -> bool {
        self.leads_to_other_cell && !self.is_used
    }

    fn receive(&mut self, buffers: &mut Buffers, inputs: &mut VecDeque<Input>) -> io::Result<()> {
        let from = self.route.0;
        let mut decode = |body: &[u8]| {
            self.is_used = true;
            let message = Message::decode(body).map_err(io::Error::other)?;
            inputs.push_back(Input::Message { from, message });
            Ok(())
        };
        self.socket.receive(buffers, usize::MAX, |bytes| self.splitter.feed(bytes, MAX_MESSAGE_BYTES, &mut decode))
    }

    fn transmit(&mut self, route: &mut Route, batch: &mut Vec<u8>) -> io::Result<()> {
        self.is_used = true;
        while !route.queue.is_empty() && !self.socket.is_holding_back() {
            batch.clear();
            while batch.len() < BATCH_BYTES
                && let Some((message, bytes)) = route.queue.pop_front()
            {
                route.queued_bytes -= bytes;
                if message.is_known_to(self.release) {
                    frame::append(batch, |out| message.encode(out));
                }
            }
            let taken = self.socket.send(&[io::IoSlice::new(batch)])?;
            assert_eq!(taken, batch.len(), "TLS takes all while it holds nothing back");
        }
        if route.queue.is_empty() {
            route.queue.shrink_to(16);
        }
        self.watch()
    }

    fn watch(&mut self) -> io::Result<()> {
        self.socket.watch(Interest { read: true, write: self.socket.is_holding_back() })
    }
}
