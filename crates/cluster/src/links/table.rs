//! One host's links, and the messages that wait for them.

use super::hello::{Greeted, Lane};
use super::link::{Link, Queue, RouteId};
use super::loan::Loan;
use crate::socket::{Buffers, Interest, Poller, Socket};
use blockpool_block::{Incarnation, Map};
use blockpool_host::{Input, MAX_MESSAGE_BYTES, Message};
use std::collections::VecDeque;
use std::io;
use std::ops::RangeFrom;
use std::time::Duration;

/// Queued messages share their blocks with the store, and a link that stalls is soon dropped with its queue. The
/// log's limit is generous because its blocks are pinned anyway, and losing its messages stalls a desktop.
const LOG_QUEUE_BYTES: usize = 128 << 20;
const POOL_QUEUE_BYTES: usize = 8 << 20;
const ALL_POOL_QUEUES_BYTES: usize = 32 << 20;

const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LAST_BACKOFF: Duration = Duration::from_millis(250);

/// Less than this is quicker to send or to read than to lend.
const LEAST_LENT_BYTES: usize = 16 << 10;
/// A lent link's answers wait for its return, so it takes no more than this along.
const MOST_LENT_BYTES: usize = 512 << 10;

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

/// The way to one incarnation on one lane. When both ends dial at once, both links stay, so that nothing is lost.
#[derive(Default)]
struct Route {
    dialled: Option<u64>,
    answered: Option<u64>,
    dialling: bool,
    failures_in_a_row: u32,
    queue: Queue,
}

pub struct Links {
    me: Incarnation,
    poller: Poller,
    tokens: RangeFrom<u64>,
    /// Without those that are lent.
    links: Map<u64, Link>,
    lends: bool,
    loans: VecDeque<Loan>,
    lent_links: usize,
    routes: Map<RouteId, Route>,
    unflushed: Vec<RouteId>,
    queued_pool_bytes: usize,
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
            lends: false,
            loans: VecDeque::new(),
            lent_links: 0,
            routes: Map::default(),
            unflushed: Vec::new(),
            queued_pool_bytes: 0,
            batch: Vec::new(),
            dials: VecDeque::new(),
            inputs: VecDeque::new(),
            stats: LinkStats::default(),
        }
    }

    /// Queues the message for [`flush`](Links::flush), or drops it if the queue is full.
    pub fn send(&mut self, to: Incarnation, message: Message) {
        let lane = Lane::of(&message);
        let bytes = postcard::experimental::serialized_size(&message).expect("measuring can't fail");
        // A home that answers a hundred hosts at once has a full queue for a moment, though no link is blocked.
        if self.queued_pool_bytes > ALL_POOL_QUEUES_BYTES {
            self.flush();
        }
        let route = self.routes.entry((to, lane)).or_default();
        let full = match lane {
            Lane::Log => route.queue.bytes() > LOG_QUEUE_BYTES,
            Lane::Pool | Lane::Bulk => {
                route.queue.bytes() > POOL_QUEUE_BYTES || self.queued_pool_bytes > ALL_POOL_QUEUES_BYTES
            }
        };
        if (full && !route.queue.is_empty()) || bytes > MAX_MESSAGE_BYTES {
            self.stats.dropped_messages += 1;
            return;
        }
        if route.queue.is_empty() {
            self.unflushed.push((to, lane));
        }
        route.queue.push(message, bytes);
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

    /// While this is on, long reads and writes on the log's lane come out of [`poll_loan`](Links::poll_loan).
    pub fn set_lending(&mut self, lends: bool) {
        self.lends = lends;
    }

    pub fn poll_loan(&mut self) -> Option<Loan> {
        self.loans.pop_front()
    }

    pub fn take_back(&mut self, Loan { token, mut link, unsent, mut inputs, outcome }: Loan) {
        self.lent_links -= 1;
        let id = link.route();
        let route = self.routes.entry(id).or_default();
        self.stats.sent_messages -= unsent.len() as u64;
        self.stats.sent_log_bytes -= unsent.bytes() as u64;
        route.queue.put_back(unsent);
        self.unflushed.push(id);
        let was_replaced = ![route.dialled, route.answered].contains(&Some(token));
        if was_replaced {
            return;
        }
        self.inputs.append(&mut inputs);
        let outcome = outcome.and_then(|()| link.watch());
        self.links.insert(token, link);
        if let Err(error) = outcome {
            self.close(token, &error);
        }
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
        let (route, mut outcome) = (link.route(), Ok(()));
        let is_long_read = ready == Interest::READ && link.last_read_bytes() >= LEAST_LENT_BYTES;
        if self.lends && route.1 == Lane::Log && is_long_read {
            return self.lend(token, Queue::default());
        }
        if ready.read {
            outcome = link.receive(buffers, &mut self.inputs);
        }
        if ready.write {
            outcome = outcome.and_then(|()| link.flush()).and_then(|()| link.watch());
            self.unflushed.push(route);
        }
        if let Err(error) = outcome {
            self.close(token, &error);
        }
    }

    /// Forgets the backoff towards incarnations that nothing is being sent to. Call it now and then.
    pub fn forget_idle_routes(&mut self) {
        self.routes.retain(|_, route| route.dialling || route.has_link() || !route.queue.is_empty());
    }

    pub fn stats(&self) -> LinkStats {
        LinkStats { open: self.links.len() + self.lent_links, ..self.stats }
    }

    fn adopt(
        &mut self,
        Greeted { peer, lane, stream }: Greeted,
        place: fn(&mut Route) -> &mut Option<u64>,
        buffers: &mut Buffers,
    ) -> io::Result<()> {
        let token = self.tokens.next().expect("tokens never run out");
        let socket = Socket::new(stream.try_into()?, &self.poller, token)?;
        self.links.insert(token, Link::new((peer, lane), socket));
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
        // A lent link is flushed when it comes back.
        let Some(link) = self.links.get_mut(&token) else { return };
        let (messages_before, bytes_before) = (route.queue.len(), route.queue.bytes());
        if self.lends && lane == Lane::Log && bytes_before >= LEAST_LENT_BYTES && !link.is_blocked() {
            let messages = route.queue.take_front(MOST_LENT_BYTES);
            return self.lend(token, messages);
        }
        let outcome = link.transmit(&mut route.queue, &mut self.batch).and_then(|()| link.watch());
        let sent_bytes = bytes_before - route.queue.bytes();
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

    fn lend(&mut self, token: u64, messages: Queue) {
        let link = self.links.remove(&token).expect("the caller has just looked at it");
        self.lent_links += 1;
        self.stats.sent_messages += messages.len() as u64;
        self.stats.sent_log_bytes += messages.bytes() as u64;
        self.loans.push_back(Loan::new(token, link, messages));
    }

    fn close(&mut self, token: u64, error: &io::Error) {
        let Some(link) = self.links.remove(&token) else { return };
        let route = self.routes.entry(link.route()).or_default();
        for place in [&mut route.dialled, &mut route.answered] {
            place.take_if(|open| *open == token);
        }
        self.fail(link.route(), error);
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
        let dropped = std::mem::take(&mut route.queue);
        self.stats.dropped_messages += dropped.len() as u64;
        if lane != Lane::Log {
            self.queued_pool_bytes -= dropped.bytes();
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
