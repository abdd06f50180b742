//! What the log does as time passes: heartbeats, retries, trimming maps, leaving, and telling how it is.

use crate::interface::client::{DiskStatus, FirstBlock, Stats};
use crate::interface::io::Output;
use crate::interface::message::{Message, SegmentHead};
use crate::log::Log;
use crate::policy::backpressure::limits::TICK;
use crate::policy::pacing::pacer::DestageNeed;
use crate::safety::disk::Disk;
use crate::safety::metadata::record::SegmentId;
use crate::safety::owner::Owner;
use blockpool_block::{BLOCK_BYTES, DiskId, Incarnation};
use std::collections::BTreeMap;
use std::time::Duration;

/// A host with no segments sends heartbeats only at every so many ticks, to keep links and credit ready.
/// It takes ten late ones to tell a slow peer, and the operator is to hear of that within 15 s.
const IDLE_TICKS: u64 = 5;

impl Log {
    pub fn handle_timeout(&mut self) {
        let now = self.cx.now;
        while let Some(&(at, disk)) = self.cx.alarms.first().filter(|(at, _)| *at <= now) {
            self.cx.alarms.remove(&(at, disk));
            self.touch(disk);
        }
        self.cx.destage_wanted |= self.scheduler.wake_at.is_some_and(|at| at <= now);
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.tick();
        }
    }

    fn tick(&mut self) {
        self.ticks += 1;
        self.disks.retain(|_, disk| !disk.is_idle());
        self.connections.retain(|id, disk| self.disks.get(disk).is_some_and(|disk| disk.writes.is_connected(*id)));
        self.touch_where(|_| true);
        self.cx.destage_wanted = true;
        self.disks.values_mut().filter_map(Disk::owner_mut).for_each(Owner::tick);
        self.cx.session.tick();
        self.cx.failure_detector.tick(&mut self.cx.io, self.cx.now);
        self.follow_liveness();
        self.cx.power_offs.tick(&mut self.cx.io, self.cx.now);
        self.replicas.read_silent_records(&mut self.cx, false);

        self.weigh_load();

        let is_in_use = self.disks.values().any(|disk| !disk.is_dispensable() || disk.writes.clients() > 0);
        if is_in_use || self.ticks.is_multiple_of(IDLE_TICKS) {
            let beaten = self.send_heartbeats();
            self.cx.peers.tick(self.cx.now, &beaten);
        }
        self.trim_maps();
    }

    /// Brings the throttle, the pacer and the split of memory up to date.
    fn weigh_load(&mut self) {
        let cx = &mut self.cx;
        let owners = || self.disks.values().filter_map(Disk::owner);
        let writers = owners().filter(|owner| owner.dirty_bytes() > 0).count();
        cx.has_dirty_blocks = writers > 0;
        let heavy_writers = owners().filter(|owner| owner.is_heavy_writer(cx.now)).count();
        let host_bytes = cx.memory_of(cx.own.size());
        // A latency probe is too short for writers to need to feel it.
        let is_at_full_pace = self.scheduler.is_busy() && !cx.pacer.idle.is_probing(cx.now);
        cx.throttle.tick(is_at_full_pace, host_bytes, writers, heavy_writers);

        let is_awaited = |disk: &Disk| disk.owner().is_some_and(|owner| owner.is_awaited(cx, disk.demand()));
        let is_awaited = self.disks.values().any(is_awaited);
        let oldest_dirty = owners().map(|owner| owner.oldest_dirty(cx.now)).max().unwrap_or_default();
        cx.pacer.need =
            DestageNeed { heavy_writers, is_awaited, oldest_dirty, hosts: cx.failure_detector.cluster_hosts() };
        cx.misses_per_second *= 1.0 - TICK.as_secs_f64();
        cx.split.sample(&cx.store, &mut cx.random);
        cx.split.adjust(&cx.limits, host_bytes, cx.throttle.bytes_per_second() * TICK.as_secs_f64());
    }

    /// The host has sent the array a read, for the log or for the pool.
    pub fn note_miss(&mut self) {
        self.cx.misses_per_second += 1.0;
    }

    pub(crate) fn send_heartbeats(&mut self) -> Vec<Incarnation> {
        let cx = &mut self.cx;
        cx.peers.beat_wanted = false;
        let mut heads: BTreeMap<Incarnation, Vec<SegmentHead>> =
            cx.peers.watched().map(|peer| (peer, vec![])).collect();
        for (peer, head) in self.disks.values().filter_map(Disk::owner).flat_map(Owner::heads) {
            heads.entry(peer).or_default().push(head);
        }
        let beaten = heads.keys().copied().collect();
        for (peer, segments) in heads {
            let spent = cx.peers.link(peer).spent;
            cx.io.send(peer, Message::Heartbeat { asked_at: cx.now, spent, segments, idle: cx.pacer.idle.rounds });
        }
        beaten
    }

    /// Takes from the largest maps first, so that one disk's scan doesn't cost the others theirs.
    fn trim_maps(&mut self) {
        let mut owners: Vec<_> = self.disks.values_mut().filter_map(Disk::owner_mut).collect();
        owners.sort_by_key(|owner| owner.map_bytes().0);
        let (mut room, mut left) = (self.cx.limits.map_bytes, owners.len());
        self.map_bytes = 0;
        for owner in owners {
            owner.fingerprint_map().shrink_to(room / left);
            let (own, diverged) = owner.map_bytes();
            (room, left) = (room - own, left - 1);
            self.map_bytes += own + diverged;
        }
    }

    pub(crate) fn try_to_leave(&mut self) {
        let is_needed = self.replicas.is_needed() && !planted!(LeaveWhileNeeded) || self.cx.power_offs.is_busy();
        if is_needed || !self.disks.values().all(Disk::is_dispensable) {
            self.cx.session.stay_open();
        } else if self.cx.session.close() && !std::mem::replace(&mut self.has_left, true) {
            self.cx.io.output(Output::Left);
        }
    }

    /// The disks that this host owns.
    pub fn disks(&self) -> Vec<DiskStatus> {
        self.disks.values().filter_map(|disk| disk.status(&self.cx)).collect()
    }

    /// The segments that this host holds as a peer.
    pub fn mirrored_segments(&self) -> Vec<(DiskId, SegmentId)> {
        self.replicas.mirrored_segments()
    }

    pub fn first_block(&self, disk: DiskId) -> FirstBlock {
        let serving = self.disks.get(&disk).filter(|disk| !disk.view.record().is_recovering());
        match serving.and_then(Disk::owner).map(|owner| owner.newest(0)) {
            None => FirstBlock::Unknown,
            Some(None) => FirstBlock::OnTheArray,
            Some(Some(block)) => FirstBlock::Dirty(block.to_vec()),
        }
    }

    /// Destage that is only biding its time has shown little of its pace, but would write at least a block an op.
    fn drain_bytes_per_second(&self) -> f64 {
        let ops = if self.scheduler.is_busy() { 0.0 } else { self.cx.pacer.ops_per_second() };
        self.cx.throttle.bytes_per_second().max(ops * BLOCK_BYTES as f64)
    }

    pub fn stats(&self) -> Stats {
        let (cx, disks) = (&self.cx, self.disks());
        let dirty_bytes = disks.iter().map(|disk| disk.dirty_bytes).sum();
        Stats {
            etcd_ops: cx.io.etcd_ops,
            slow_peers: cx.peers.slow(cx.now),
            power_off_orders: cx.power_offs.orders().list.len(),
            dirty_bytes,
            mirrored_bytes: (cx.mirrored.entries * BLOCK_BYTES) as u64,
            pinned_bytes: cx.store.pinned_bytes() as u64,
            dirty_limit_bytes: cx.split.dirty_bytes as u64,
            oldest_dirty: disks.iter().map(|disk| disk.oldest_dirty).max().unwrap_or_default(),
            drain_estimate: Duration::from_secs_f64(dirty_bytes as f64 / self.drain_bytes_per_second()),
            destage_ops_per_second: cx.pacer.ops_per_second(),
            ..cx.stats.clone()
        }
    }
}
