//! One host's log: hands each event to the part that it is for.

use crate::context::{Config, Context};
use crate::interface::client::ConnectionId;
use crate::interface::io::Output;
use crate::policy::pacing::scheduler::Scheduler;
use crate::safety::destage::extents::ImageCache;
use crate::safety::disk::Disk;
use crate::safety::metadata::record::Revised;
use crate::safety::owner::Owner;
use crate::safety::replica::Replicas;
use blockpool_block::{DiskId, Map, Member, Store, Time};
use std::collections::BTreeMap;

pub struct Log {
    pub(crate) cx: Context,
    pub(crate) disks: BTreeMap<DiskId, Disk>,
    pub(crate) connections: Map<ConnectionId, DiskId>,
    pub(crate) replicas: Replicas,
    pub(crate) scheduler: Scheduler,
    /// The disks that something has happened to since their last step.
    pub(crate) touched: Vec<DiskId>,
    pub(crate) next_tick: Time,
    pub(crate) ticks: u64,
    pub(crate) map_bytes: usize,
    pub(crate) has_left: bool,
    /// For `poll_members`.
    pub(crate) new_members: Option<Vec<Member>>,
}

impl Log {
    pub fn new(config: Config, store: Store, now: Time) -> Log {
        Log {
            cx: Context::new(config, store, now),
            disks: BTreeMap::new(),
            connections: Map::default(),
            replicas: Replicas::default(),
            scheduler: Scheduler::default(),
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
            let Some(message) = self.cx.io.loopback.pop_front() else { break };
            self.handle_message(self.cx.me, message);
        }
        if std::mem::take(&mut self.cx.destage_wanted) {
            self.scheduler.run(&mut self.cx, &mut self.disks, images);
        }
        if self.cx.peers.beat_wanted {
            self.send_heartbeats();
        }
        if self.cx.leaving {
            self.try_to_leave();
        }
        self.cx.power_offs.step(&mut self.cx.io, self.cx.now);
        self.cx.session.step(&mut self.cx.io);
        self.cx.store.set_log_overhead_bytes(self.cx.overhead_bytes() + self.map_bytes);
    }

    /// Disks share their peers' credit, memory and the pace of trims, and each takes what it can in its step. So the
    /// one that has lately written least goes first: a light writer never queues, and heavy ones take turns.
    fn order_steps(&mut self) {
        let recent_bytes = |id| self.disks.get(&id).and_then(Disk::owner).map_or(0.0, Owner::recent_bytes);
        self.touched.sort_by(|one, other| recent_bytes(*other).total_cmp(&recent_bytes(*one)));
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.cx.io.outputs.pop_front()
    }

    /// The members of this host's cell, if they have changed. Unlike etcd's list, this keeps hosts that still answer.
    pub fn poll_members(&mut self) -> Option<Vec<Member>> {
        self.new_members.take()
    }

    pub fn poll_timeout(&self) -> Time {
        let alarm = self.cx.alarms.first().map(|(at, _)| *at);
        alarm.into_iter().chain(self.scheduler.wake_at).fold(self.next_tick, Time::min)
    }

    /// The disk, which will get a step in the next `advance`, and the context to act on it with.
    pub(crate) fn touch(&mut self, id: DiskId) -> Option<(&mut Disk, &mut Context)> {
        let disk = self.disks.get_mut(&id)?;
        if !std::mem::replace(&mut disk.touched, true) {
            self.touched.push(id);
        }
        Some((disk, &mut self.cx))
    }

    pub(crate) fn touch_where(&mut self, wanted: impl Fn(&Disk) -> bool) {
        for disk in self.disks.values_mut().filter(|disk| !disk.touched && wanted(disk)) {
            disk.touched = true;
            self.touched.push(disk.id);
        }
    }

    /// Every record passes through here, wherever it came from.
    pub(crate) fn observe(&mut self, known: &Revised) {
        let bytes_before = self.cx.own.size().bytes();
        let stopped = self.touch(known.record.id).and_then(|(disk, cx)| disk.observe(cx, known));
        self.replicas.observe(&mut self.cx, known, stopped);
        self.cx.throttle.handed_on(bytes_before.saturating_sub(self.cx.own.size().bytes()));
    }

    /// Like `touch`, for a disk that may be new to this host.
    pub(crate) fn open(&mut self, known: &Revised) -> (&mut Disk, &mut Context) {
        // `known` may be old. A view that went back in time would take this host's earlier swaps for new ones.
        let newest = self.replicas.newest_record(known.record.id).unwrap_or(known);
        self.disks.entry(known.record.id).or_insert_with(|| Disk::new(newest.clone()));
        self.observe(known);
        self.touch(known.record.id).expect("just inserted")
    }
}
