//! Writable disks: the replicated log, takeover and destage. No I/O: events go in by `handle_*`, `advance` acts on
//! them, and actions come out by `poll_*`. R1 to R12 are the rules of docs/design.md.
//!
//! A host plays up to three parts for a disk. `disk` has its clients and decides when to take it over, `takeover`
//! and then `owner` serve it, and `holder` mirrors it for another host.

// In a release build every `planted!` is plain `false`.
#[macro_use(planted)]
extern crate blockpool_block;

pub mod bitmap;
mod calls;
mod client;
mod context;
mod disk;
mod entries;
mod etcd;
mod events;
mod holder;
mod idle_latency;
mod limits;
mod map;
pub mod message;
mod owner;
mod pacer;
mod peers;
mod power_off;
mod record;
mod renewal;
mod roll;
mod schedule;
mod session;
mod split;
mod takeover;
mod tally;
mod throttle;
mod trims;
mod upkeep;

pub use calls::Output;
pub use client::*;
pub use context::Config;
pub use entries::Version;
pub use etcd::{EtcdOp, EtcdReply, NewLog};
pub use message::Message;
pub use owner::ImageCache;
pub use power_off::{AgentAction, EVIDENCE_LASTS, FenceAgent, HostFacts, Order, Orders};
pub use record::{Epoch, FirstWrites, Origin, Record, Revised, Revision, Segment, SegmentId, Writer};

use blockpool_block::{BLOCK_BYTES, BlockRange, DiskId, Map, Member, Store, Time};
use context::Context;
use disk::Disk;
use holder::Holder;
use owner::Owner;
use schedule::Schedule;
use std::collections::BTreeMap;

/// The blocks that a range of bytes touches.
pub fn blocks_of(offset: u64, length: u64) -> BlockRange {
    offset / BLOCK_BYTES as u64..(offset + length).div_ceil(BLOCK_BYTES as u64)
}

pub struct Log {
    cx: Context,
    disks: BTreeMap<DiskId, Disk>,
    connections: Map<ConnectionId, DiskId>,
    holder: Holder,
    schedule: Schedule,
    /// The disks that something has happened to since their last step.
    touched: Vec<DiskId>,
    next_tick: Time,
    ticks: u64,
    map_bytes: usize,
    has_left: bool,
    /// For `poll_members`.
    new_members: Option<Vec<Member>>,
}

impl Log {
    pub fn new(config: Config, store: Store, now: Time) -> Log {
        Log {
            cx: Context::new(config, store, now),
            disks: BTreeMap::new(),
            connections: Map::default(),
            holder: Holder::default(),
            schedule: Schedule::default(),
            touched: Vec::new(),
            next_tick: now,
            ticks: 0,
            map_bytes: 0,
            has_left: false,
            new_members: None,
        }
    }

    /// Call before each event, with a time read after the event arrived (R9).
    pub fn set_time(&mut self, now: Time) {
        self.cx.now = self.cx.now.max(now);
    }

    /// Acts on the events so far. Call before polling.
    pub fn advance(&mut self, images: &dyn ImageCache) {
        loop {
            self.order_steps();
            while let Some(id) = self.touched.pop() {
                if let Some(disk) = self.disks.get_mut(&id) {
                    disk.touched = false;
                    disk.step(&mut self.cx);
                }
            }
            let Some(message) = self.cx.calls.loopback.pop_front() else { break };
            self.handle_message(self.cx.me, message);
        }
        if std::mem::take(&mut self.cx.destage_wanted) {
            self.schedule.run(&mut self.cx, &mut self.disks, images);
        }
        if self.cx.peers.beat_wanted {
            self.send_heartbeats();
        }
        if self.cx.leaving {
            self.try_to_leave();
        }
        self.cx.power_offs.step(&mut self.cx.calls, self.cx.now);
        self.cx.session.step(&mut self.cx.calls);
        self.cx.store.set_log_overhead_bytes(self.cx.overhead_bytes() + self.map_bytes);
    }

    /// Disks share their peers' credit, memory and the pace of trims, and each takes what it can in its step. So the
    /// one that has lately written least goes first: a light writer never queues, and heavy ones take turns.
    fn order_steps(&mut self) {
        let recent_bytes = |id| self.disks.get(&id).and_then(Disk::owner).map_or(0.0, Owner::recent_bytes);
        self.touched.sort_by(|one, other| recent_bytes(*other).total_cmp(&recent_bytes(*one)));
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.cx.calls.outputs.pop_front()
    }

    /// The members of this host's cell, if they have changed. Unlike etcd's list, this keeps hosts that still answer.
    pub fn poll_members(&mut self) -> Option<Vec<Member>> {
        self.new_members.take()
    }

    pub fn poll_timeout(&self) -> Time {
        let alarm = self.cx.alarms.first().map(|(at, _)| *at);
        alarm.into_iter().chain(self.schedule.wake_at).fold(self.next_tick, Time::min)
    }

    /// The disk, which will get a step in the next `advance`, and the context to act on it with.
    fn touch(&mut self, id: DiskId) -> Option<(&mut Disk, &mut Context)> {
        let disk = self.disks.get_mut(&id)?;
        if !std::mem::replace(&mut disk.touched, true) {
            self.touched.push(id);
        }
        Some((disk, &mut self.cx))
    }

    fn touch_where(&mut self, wanted: impl Fn(&Disk) -> bool) {
        for disk in self.disks.values_mut().filter(|disk| !disk.touched && wanted(disk)) {
            disk.touched = true;
            self.touched.push(disk.id);
        }
    }

    /// Every record passes through here, wherever it came from.
    fn observe(&mut self, known: &Revised) {
        let bytes_before = self.cx.own.size().bytes();
        let stopped = self.touch(known.record.id).and_then(|(disk, cx)| disk.observe(cx, known));
        self.holder.observe(&mut self.cx, known, stopped);
        self.cx.throttle.handed_on(bytes_before.saturating_sub(self.cx.own.size().bytes()));
    }

    /// Like `touch`, for a disk that may be new to this host.
    fn open(&mut self, known: &Revised) -> (&mut Disk, &mut Context) {
        // `known` may be old. A view that went back in time would take this host's earlier swaps for new ones.
        let newest = self.holder.newest_record(known.record.id).unwrap_or(known);
        self.disks.entry(known.record.id).or_insert_with(|| Disk::new(newest.clone()));
        self.observe(known);
        self.touch(known.record.id).expect("just inserted")
    }
}
