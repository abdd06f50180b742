//! After the faults, everything must heal. Each phase has to end in time, with no help from outside.

use super::faults::LONGEST_FAULT;
use super::guest::Errand;
use super::power_cut::Survivors;
use super::{Checked, Symptom, Trial};
use crate::cluster::Weather;
use crate::queue::{Nanos, SECOND};

/// Long enough for the last fault to end, and for dirty data to grow old and be destaged unasked.
const PATIENCE: Nanos = LONGEST_FAULT + 120 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Faults,
    /// Only strays are left of the faults, and disks must be served if they can be (R23).
    Unfenced,
    /// Every request and drain is answered, every guest that is on can write and read, and hosts finish leaving.
    Recover,
    /// With no clients, all data reaches the array, and no host holds a log any more.
    Settle,
    /// A drain of every disk succeeds, and no write is left on its way to the array.
    Drain,
    /// Everything is read once more, often after the whole site has restarted.
    ReadBack,
    Done,
}

impl Trial {
    pub(super) fn advance(&mut self) -> Checked {
        self.drains.retain(|_, drain| self.cluster.is_alive(drain.host));
        if self.going_back.is_under_way() && self.cluster.dice.percent(20) {
            self.attend_to_refusal();
        }
        for disk in 0..self.disks.len() {
            self.finish_reopening(disk);
            if self.cluster.dice.percent(15) {
                self.reopen_if_lost(disk);
            }
            if self.cluster.dice.percent(20) {
                self.disks[disk].earlier_record = self.cluster.etcd.get(self.disks[disk].id);
            }
            if self.phase == Phase::Faults {
                self.restart_if_hanging(disk);
            }
            if self.phase == Phase::Settle {
                self.adopt_if_abandoned(disk);
            }
            self.run_errands(disk);
            self.check_failover_time(disk)?;
            if self.phase == Phase::Unfenced {
                self.check_served_before_fences(disk)?;
            }
            if self.plan.last_fence > 0 {
                self.check_owner_has_chain(disk)?;
            }
        }
        match self.unfinished() {
            None => self.begin_next_phase(),
            Some(_) if self.cluster.now < self.phase_began.0.max(self.plan.last_fence) + PATIENCE => Ok(()),
            Some(what) => Err(Symptom::Stuck.because(format!("in {:?}, {what}{}", self.phase, self.describe_state()))),
        }
    }

    fn unfinished(&mut self) -> Option<&'static str> {
        let machines = &self.cluster.machines;
        if self.phase == Phase::Faults {
            return (self.cluster.now < self.plan.faults_end).then_some("faults go on");
        } else if self.phase == Phase::Unfenced {
            return (self.cluster.now + SECOND < self.plan.last_fence).then_some("strays remain");
        } else if !self.open.is_empty() || self.guests.iter().any(|guest| !guest.errands.is_empty()) {
            return Some("a request is not answered");
        } else if !self.commands.is_empty() {
            return Some("a change of attachments is not answered");
        } else if !self.drains.is_empty() {
            return Some("a drain is not answered");
        } else if self.disks.iter().any(|disk| disk.deletion.is_some()) {
            return Some("a delete neither ends nor is refused");
        } else if machines.iter().any(|machine| machine.is_leaving()) {
            return Some("a host has not left");
        }
        match self.phase {
            _ if self.going_back.is_under_way() => {
                self.close_all(0);
                self.settle_copy();
                Some("a copy of the array is neither refused nor drained")
            }
            Phase::Settle if self.disks.iter().any(|disk| disk.is_reopening) => Some("a reopen has not ended"),
            Phase::Settle if self.cluster.etcd.records().any(|record| !record.segments.is_empty()) => {
                Some("a record keeps its segments")
            }
            Phase::Settle if self.cluster.etcd.records().any(|it| it.is_recovering() && it.owner.is_some()) => {
                Some("a takeover has not ended")
            }
            Phase::Settle => {
                let mut logs = machines.iter().filter_map(|machine| machine.status()).map(|status| status.log);
                logs.any(|log| log.dirty_bytes + log.mirrored_bytes + log.pinned_bytes > 0)
                    .then_some("a host holds a log")
            }
            Phase::Drain => match self.disks.iter().position(|disk| disk.drained < self.phase_began.1) {
                Some(disk) => {
                    self.drain(disk);
                    Some("no drain succeeds")
                }
                None => (self.cluster.array.writes_on_their_way > 0).then_some("the array is still being written"),
            },
            _ => None,
        }
    }

    fn begin_next_phase(&mut self) -> Checked {
        let disks = 0..self.disks.len();
        self.phase = match self.phase {
            Phase::Faults if self.plan.last_fence > self.plan.faults_end => {
                self.end_faults();
                for disk in disks {
                    self.close_all(disk);
                    self.read_everything(disk);
                }
                Phase::Unfenced
            }
            Phase::Faults | Phase::Unfenced => {
                self.end_faults();
                for disk in disks {
                    if !self.guests[disk].is_off && self.cluster.dice.percent(80) {
                        self.guests[disk].errands.push(Errand::Write);
                        self.read_everything(disk);
                    }
                }
                Phase::Recover
            }
            Phase::Recover => {
                for disk in disks {
                    self.close_all(disk);
                    if self.cluster.dice.percent(70) {
                        self.drain(disk);
                    }
                }
                Phase::Settle
            }
            Phase::Settle => {
                let now = self.next_moment();
                disks.clone().try_for_each(|disk| self.check_drained(disk, now))?;
                self.cluster.weather.stragglers = 0;
                self.cluster.release_stragglers();
                // Only the clean record then knows how far the disk had got.
                if self.going_back.has_copy() && self.cluster.etcd.possible_records().all(|record| record.is_clean()) {
                    self.restart_site();
                    self.go_back();
                }
                Phase::Drain
            }
            Phase::Drain => {
                disks.clone().try_for_each(|disk| self.check_rings_are_freed(disk))?;
                if self.cluster.dice.percent(50)
                    && self.cluster.etcd.possible_records().all(|r| r.is_clean() || r.deleted)
                {
                    self.restart_site();
                }
                for disk in disks {
                    if let Ok((_, listed)) = self.read_redo_log(disk, Survivors::None) {
                        self.see_settled_disk(disk, &listed);
                    }
                    self.read_everything(disk);
                }
                Phase::ReadBack
            }
            Phase::ReadBack | Phase::Done => Phase::Done,
        };
        self.phase_began = (self.cluster.now, self.next_moment());
        self.cluster.note(format_args!("phase {:?}", self.phase));
        Ok(())
    }

    fn end_faults(&mut self) {
        let Weather { stragglers, held_ops, released_ops, .. } = self.plan.weather;
        self.cluster.weather = Weather { stragglers, held_ops, released_ops, ..Weather::default() };
        self.cluster.traps.clear();
    }

    pub(super) fn read_everything(&mut self, disk: usize) {
        self.guests[disk].errands.extend(self.disks[disk].extents.iter().cloned().map(Errand::Read));
    }

    fn restart_site(&mut self) {
        self.cluster.restart_array(0);
        for machine in 0..self.cluster.machines.len() {
            self.cluster.crash(machine);
            self.cluster.start(machine);
        }
    }

    pub(super) fn describe_state(&self) -> String {
        let requests = self.open.values().map(|open| format!("\n  request #{} by {:?}", open.sent, open.socket));
        let records = self.cluster.etcd.records().map(|record| format!("\n  {record:?}"));
        let hosts = self.cluster.machines.iter().filter_map(|machine| {
            let (host, status) = (machine.incarnation()?, machine.status()?);
            Some(format!("\n  {host:?} mirrors {} bytes, owns {:?}", status.log.mirrored_bytes, status.disks))
        });
        requests.take(4).chain(records).chain(hosts).collect()
    }
}
