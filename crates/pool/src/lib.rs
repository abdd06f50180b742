//! The deduplicated read cache that hosts share. No I/O: events go in by `handle_*`, actions come out by `poll_*`.
//!
//! A read of an image starts in `asking`, which asks a page's `home` for what this host lacks. The home has the
//! blocks, finds them by `search` through the `directory`, or reads the array; `waiting` hands them out. A disk's own
//! blocks come in by `keeping`, and are found again by `search`.
//!
//! The rest is only for speed: read-`ahead` at the home and its `neighbours`, `extras` from it, `prefetch` along a boot `order`, which spreads by `hearsay`, and `deputies` for hot pages.

// In a release build every `planted!` is plain `false`.
#[macro_use(planted)]
extern crate blockpool_block;

mod ahead;
mod asking;
mod credit;
mod deputies;
mod directory;
mod extras;
mod hearsay;
mod home;
mod keeping;
mod laggards;
mod maps;
mod message;
mod neighbours;
mod order;
mod page;
mod peers;
mod placement;
mod prefetch;
mod search;
mod stats;
pub mod testbed;
mod waiting;

pub use deputies::Hot;
pub use extras::{AskExtras, Extras};
pub use hearsay::{AskOrder, Hearsay};
pub use message::{Answer, Ask, Change, Message, Route};
pub use page::PageId;
pub use stats::Stats;

use blockpool_block::{ArrayOp, Block, ImageId, Incarnation, Map, Random, Store, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Timeouts are counted in ticks and not read off the clock, so a host that was itself paused blames no other.
const TICK: Duration = Duration::from_millis(100);
/// The most of the memory that each may take: maps, the directory, and boot orders.
const MAP_SHARE: usize = 16;
const DIRECTORY_SHARE: usize = 16;
const ORDER_SHARE: usize = 128;

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Incarnation,
    /// Off, each host caches for itself alone: the `per-host` rival.
    pub sharing: bool,
    pub seed: u64,
}

#[derive(Debug)]
pub enum Output {
    Send {
        to: Incarnation,
        message: Message,
    },
    Array {
        tag: u64,
        op: ArrayOp,
    },
    /// Answers `read_image` or `fetch`, block for block. `None` is a miss of a fetch, or an array error of a read.
    Found {
        tag: u64,
        blocks: Vec<Option<Block>>,
    },
}

pub struct Pool {
    config: Config,
    store: Store,
    maps: maps::Maps,
    orders: order::Orders,
    readers: Map<(ImageId, u64), prefetch::Reader>,
    ahead: ahead::Ahead,
    clustering: neighbours::Clustering,
    deputies: deputies::Deputies,
    directory: directory::Directory,
    peers: peers::Peers,
    keeping: keeping::Keeping,
    searches: search::Searches,
    reads: Map<u64, asking::Read>,
    open_pages: Map<PageId, waiting::OpenPage>,
    /// By tag, and so the oldest first.
    array_reads: BTreeMap<u64, (PageId, page::Mask, Time)>,
    /// How long the array's latest answer took, and when it came.
    last_array_read: (Duration, Time),
    /// How many of the open pages' waiters are other hosts.
    waiting_hosts: usize,
    overhead_bytes: usize,

    outputs: VecDeque<Output>,
    to_self: VecDeque<Message>,
    now: Time,
    next_tick: Option<Time>,
    last_id: u64,
    random: Random,
    stats: Stats,
}

impl Pool {
    pub fn new(config: Config, store: Store) -> Pool {
        Pool {
            maps: maps::Maps::new(store.capacity_bytes() / MAP_SHARE),
            directory: directory::Directory::new(store.capacity_bytes() / DIRECTORY_SHARE),
            orders: order::Orders::new(store.capacity_bytes() / ORDER_SHARE),
            readers: Map::default(),
            ahead: ahead::Ahead::default(),
            clustering: neighbours::Clustering::default(),
            deputies: deputies::Deputies::default(),
            peers: peers::Peers::new(config.me),
            keeping: keeping::Keeping::default(),
            searches: search::Searches::default(),
            reads: Map::default(),
            open_pages: Map::default(),
            array_reads: BTreeMap::new(),
            last_array_read: Default::default(),
            waiting_hosts: 0,
            overhead_bytes: 0,
            outputs: VecDeque::new(),
            to_self: VecDeque::new(),
            now: Time::default(),
            next_tick: None,
            last_id: 0,
            random: Random::new(config.seed),
            stats: Stats::default(),
            config,
            store,
        }
    }

    pub fn handle_message(&mut self, now: Time, from: Incarnation, message: Message) {
        self.set_time(now);
        let is_request = matches!(
            message,
            Message::Ask(_)
                | Message::AskExtras(_)
                | Message::AskOrder(_)
                | Message::Locate { .. }
                | Message::Fetch { .. }
        );
        self.stats.requests_served += u64::from(is_request && from != self.config.me);
        match message {
            Message::Ask(ask) => self.handle_ask(from, &ask),
            Message::Answer(answer) => self.handle_answer(from, answer),
            Message::Refuse { page, mask } => self.handle_refuse(from, page, mask),
            Message::Hot(hot) => self.deputies.note_hot(now, hot),
            Message::Neighbour { image, page } => self.handle_neighbour(&image, page),
            Message::AskExtras(ask) => self.handle_ask_extras(from, &ask),
            Message::Extras(extras) => self.handle_extras(from, &extras),
            Message::AskOrder(ask) => {
                self.steps_after(&ask).into_iter().for_each(|it| self.send(from, Message::Hearsay(it)))
            }
            Message::Hearsay(hearsay) => self.handle_hearsay(hearsay),
            Message::Locate { request, keys } => self.handle_locate(from, request, &keys),
            Message::Located { request, holders } => self.handle_located(from, request, &holders),
            Message::Fetch { request, fingerprints, listed } => self.handle_fetch(from, request, &fingerprints, listed),
            Message::Fetched { request, blocks } => self.handle_fetched(from, request, blocks),
            Message::Update { changes, room } => self.handle_update(from, changes, room),
            Message::Updated { duplicates, room } => self.handle_updated(from, &duplicates, room),
            Message::Overwritten { keys } => self.handle_overwritten(&keys),
            Message::Pass { id, blocks } => self.handle_pass(from, id, &blocks),
            Message::Ping { asked_at } => self.send(from, Message::Pong { asked_at, array_wait: self.array_wait() }),
            Message::Pong { asked_at, array_wait } => self.handle_pong(from, asked_at, array_wait),
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.set_time(now);
        if self.next_tick.take_if(|tick| *tick <= now).is_some() {
            self.tick_probes();
            self.tick_searches();
            self.tick_asks();
            self.tick_extras();
            self.tick_keeping();
        }
    }

    /// Ask after `poll_output` has given `None`. An idle pool needs no timer.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_tick
    }

    /// Call it also after the log has used the store, whose pins may have evicted kept blocks.
    pub fn poll_output(&mut self) -> Option<Output> {
        while self.outputs.is_empty() {
            self.charge_overhead();
            self.collect_evicted();
            let Some(message) = self.to_self.pop_front() else { break };
            self.handle_message(self.now, self.config.me, message);
        }
        if self.next_tick.is_none() && !self.is_idle() {
            self.next_tick = Some(self.now + TICK);
        }
        self.outputs.pop_front()
    }

    fn is_idle(&self) -> bool {
        self.open_pages.is_empty() && self.searches.is_idle() && self.keeping.is_idle() && !self.peers.is_probing()
    }

    fn send(&mut self, to: Incarnation, message: Message) {
        if to == self.config.me {
            self.to_self.push_back(message);
        } else {
            self.outputs.push_back(Output::Send { to, message });
        }
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn set_time(&mut self, now: Time) {
        self.now = now;
        self.store.set_time(now);
    }

    fn charge_overhead(&mut self) {
        let bytes = self.maps.bytes() + self.orders.bytes() + self.directory.bytes();
        if std::mem::replace(&mut self.overhead_bytes, bytes) != bytes {
            self.store.set_pool_overhead_bytes(bytes);
        }
    }
}
