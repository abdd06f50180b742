//! Disks that are served while their former owners can't be fenced (R23).
//!
//! The history and the imagined power cuts check safety, as in any run. This adds the fault, and the checks that a disk
//! doesn't wait for a fence that it can do without, and that the fences end all that was put off for them.

use super::faults::{Fault, LONGEST_FAULT};
use super::{Checked, Step, Symptom, TICK, Trial};
use crate::cluster::machine_of;
use crate::history::Moment;
use crate::queue::{MILLISECOND, Nanos, SECOND};
use crate::redo_format::{Note, RINGS, Region};
use blockpool_block::Incarnation;
use blockpool_log::Record;

/// A disk takes writes again this soon after its owner's lease has ended.
const FAILOVER_TIME: Nanos = 5 * SECOND;
/// A former stray's own flushes may have been failing. It then rests for 5 s before it learns that its session has
/// ended, and again before it uses the next.
const LONGEST_BACKOFFS: Nanos = 10 * SECOND;
/// A host with this much memory recovers any trial's disk without slices or ranges.
const AMPLE_MEMORY: usize = 1 << 20;

/// A disk whose owner is gone, and that has yet to acknowledge a write since.
pub struct Outage {
    owner: Incarnation,
    since: Moment,
    /// Known once the owner's lease has ended.
    deadline: Option<Nanos>,
}

impl Trial {
    /// The host can't be fenced for a while, or until the last fence of the trial.
    pub(super) fn strand(&mut self, machine: usize) -> Option<Nanos> {
        let longest = self.plan.last_fence.checked_sub(self.cluster.now).filter(|span| *span > SECOND)?;
        let is_lasting = self.cluster.dice.percent(self.plan.lasting_stray_percent);
        let span = if is_lasting { longest } else { self.cluster.dice.span(SECOND, 16 * SECOND).min(longest) };
        self.cluster.strand(machine, span);
        Some(span)
    }

    /// The victim becomes a stray, often with writes on their way. After `delay` it dies. Or it is cut off at once, and
    /// may then sleep for a while.
    pub(super) fn lose_host(&mut self, disk: usize, victim: usize, delay: Nanos) {
        let Some(span) = self.strand(victim) else { return };
        let machines = self.cluster.machines.len();
        let others = (0..machines).filter(|machine| self.is_usable(*machine)).count();
        let dies = others <= self.plan.setup.replicas + 1 || self.cluster.dice.percent(30);
        if self.cluster.dice.percent(if dies { 70 } else { 20 }) {
            self.drain(disk);
        }
        if dies {
            return self.after(delay, Step::Crash { machine: victim });
        }
        // With a client, the stray logs and applies at its leisure.
        if self.cluster.dice.percent(70) {
            self.add_onlooker(disk, victim);
            let leisure = self.cluster.dice.between(2 * SECOND, LONGEST_FAULT);
            self.after(leisure, Step::DismissOnlookers { disk, machine: victim });
        }
        self.cluster.cut_off(victim, span);
        if self.cluster.dice.percent(50) {
            let sleep = self.cluster.dice.span(SECOND, span);
            self.after(delay, Step::Pause { machine: victim, span: sleep });
        }
        let patience = self.cluster.dice.span(MILLISECOND, SECOND);
        self.after(patience, Step::Strike { fault: Fault::RestartGuest, disk });
    }

    pub(super) fn lose_owner(&mut self, disk: usize) {
        if let Some(owner) = self.record_of(disk).owner.filter(|owner| self.cluster.is_alive(*owner)) {
            let delay = self.cluster.dice.span(MILLISECOND / 8, 200 * MILLISECOND);
            self.lose_host(disk, machine_of(owner), delay);
        }
    }

    /// The same for an owner that is serving, with the demand that another soon does if it has a ring to open.
    pub(super) fn lose_owner_and_time_failover(&mut self, disk: usize) {
        let record = self.record_of(disk);
        let has_time = self.cluster.now + 2 * FAILOVER_TIME < self.plan.faults_end;
        let is_served = has_time && !record.is_recovering() && self.disks[disk].outage.is_none();
        let Some(owner) = record.owner.filter(|owner| is_served && self.is_usable(machine_of(*owner))) else { return };
        if record.replica_hosts().all(|host| self.cluster.is_alive(host) && self.is_usable(machine_of(host))) {
            // The first three need no record to say that a ring is free.
            self.disks[disk].owners_lost += 1;
            if self.disks[disk].owners_lost < RINGS || self.has_free_ring(disk, &record) {
                self.disks[disk].outage = Some(Outage { owner, since: self.next_moment(), deadline: None });
            }
            self.lose_owner(disk);
        }
    }

    pub(super) fn end_outage(&mut self, disk: usize, host: Incarnation, sent: Moment) {
        self.disks[disk].outage.take_if(|outage| outage.since < sent && outage.owner != host);
    }

    /// Call at every tick.
    pub(super) fn check_failover_time(&mut self, disk: usize) -> Checked {
        let (now, cluster) = (self.cluster.now, &self.cluster);
        let Some(outage) = self.disks[disk].outage.as_mut().filter(|it| !cluster.is_member(it.owner)) else {
            return Ok(());
        };
        if now > *outage.deadline.get_or_insert(now - TICK + FAILOVER_TIME) {
            return Err(Symptom::Stuck.because(format!("disk {disk} has not failed over{}", self.describe_state())));
        }
        Ok(())
    }

    /// Call at every tick while only strays are left of the faults. A read waits only for what R23 says that it must.
    pub(super) fn check_served_before_fences(&mut self, disk: usize) -> Checked {
        let now = self.cluster.now;
        if now < self.plan.faults_end + LONGEST_FAULT || !self.can_be_served(disk) {
            self.disks[disk].last_excused = now;
        }
        let is_overdue = |sent_at: Nanos| sent_at.max(self.disks[disk].last_excused) + FAILOVER_TIME < now;
        if self.open.values().any(|open| open.disk == disk && open.errand.is_some() && is_overdue(open.sent_at))
            || self.commands.values().any(|it| it.disk == disk && it.starts_vm() && is_overdue(it.began))
        {
            return Err(Symptom::Stuck.because(format!("disk {disk} waits for a fence{}", self.describe_state())));
        }
        Ok(())
    }

    fn can_be_served(&self, disk: usize) -> bool {
        let (record, setup, machines) = (self.record_of(disk), &self.plan.setup, 0..self.plan.setup.hosts);
        let has_peers = machines.clone().filter(|machine| self.is_usable(*machine)).count() > setup.replicas;
        let has_memory = machines.clone().all(|machine| setup.memory_of(machine) >= AMPLE_MEMORY);
        let has_log =
            record.waits_for(|host| self.cluster.is_alive(host) && self.is_usable(machine_of(host))).is_empty();
        // A stray that others still hear may be the owner, and its own reads hang.
        let is_heard = |machine| self.cluster.runs_stray(machine) && !self.cluster.is_cut_off(machine);
        let is_resting = |owner| {
            self.is_usable(machine_of(owner))
                && self.cluster.is_alive(owner)
                && self.cluster.was_stray_within(owner, LONGEST_BACKOFFS)
        };
        let is_undisturbed =
            self.disks[disk].deletion.is_none() && !self.going_back.is_under_way() && !machines.clone().any(is_heard);
        has_peers
            && !record.owner.is_some_and(is_resting)
            && has_memory
            && has_log
            && is_undisturbed
            && !record.fence_first
            && self.has_free_ring(disk, &record)
    }

    /// Call at every tick. Unless the array misleads it, the disk's owner never finds the redo log damaged.
    pub(super) fn check_owner_has_chain(&self, disk: usize) -> Checked {
        let (record, weather) = (self.record_of(disk), &self.plan.weather);
        let is_misled = weather.array_read_errors + weather.garbled_map_reads > 0 || self.plan.goes_back();
        let status = record.owner.filter(|_| !is_misled).and_then(|it| self.cluster.machines[machine_of(it)].status());
        let status =
            status.and_then(|it| it.disks.into_iter().find(|it| (it.id, it.epoch) == (record.id, record.epoch)));
        match status.and_then(|status| status.redo_damage) {
            Some(damage) => Err(Symptom::DamagedRedoLog.because(format!("the owner of disk {disk} finds: {damage}"))),
            None => Ok(()),
        }
    }

    /// Call once everything is drained. One ring is then in use, and the others take no space.
    pub(super) fn check_rings_are_freed(&self, number: usize) -> Checked {
        let (disk, record) = (&self.disks[number], self.record_of(number));
        let Some(note) = self.newest_note(number).filter(|_| record.is_clean() && !self.plan.goes_back()) else {
            return Ok(());
        };
        let failure = |what| Err(Symptom::RingNotFreed.because(format!("disk {number} is clean, but {what}")));
        let is_other = |ring| ring != note.ring();
        if !note.stretches.is_empty() || (0..RINGS).any(|ring| is_other(ring) && record.rings.0[ring].is_some()) {
            return failure(format!("uses more than ring {}: {record:?}", note.ring()));
        }
        let is_waste = |addr: &&u64| match disk.geometry.region(**addr) {
            Region::Notes(ring) | Region::Ring(ring) | Region::MapSlots(ring) => is_other(ring),
        };
        match disk.allocated.iter().find(is_waste) {
            Some(addr) => failure(format!("block {addr} of its redo log, outside ring {}, takes space", note.ring())),
            None => Ok(()),
        }
    }

    pub(super) fn is_usable(&self, machine: usize) -> bool {
        let cluster = &self.cluster;
        cluster.machines[machine].takes_clients() && !cluster.is_cut_off(machine) && !cluster.runs_stray(machine)
    }

    pub(super) fn newest_note(&self, disk: usize) -> Option<Note> {
        let redo_log = &self.cluster.array.volumes[&self.disks[disk].redo_log.name];
        Note::newest(|addr| redo_log.read(addr)).map(|(note, _)| note)
    }

    fn has_free_ring(&self, disk: usize, record: &Record) -> bool {
        let is_noted = |ring| self.newest_note(disk).is_some_and(|note| note.uses(ring));
        (0..RINGS).any(|ring| record.rings.0[ring].is_none() && !is_noted(ring))
    }
}
