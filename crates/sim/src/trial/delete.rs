//! `disk delete` (R22), in the command's own rounds, while guests come back and hosts fail.
//!
//! A delete that is refused or interrupted is checked like any other run: nothing may be lost. After one that
//! succeeds, no client may be served, and nothing may land on the volume or in the redo log.

use super::faults::Fault;
use super::guest::Open;
use super::{Checked, Phase, Step, Symptom, Trial};
use crate::cluster::machine_of;
use crate::history::Moment;
use crate::queue::{MICROSECOND, MILLISECOND, SECOND};
use blockpool_block::{Incarnation, VolumeName};
use blockpool_host::Input;
use blockpool_log::{Epoch, QuiesceError, Revised};

/// Disks are deleted in the seeds that have this bit set.
pub const DELETING_SEEDS: u64 = 1 << 31;

/// In a row, after which the command gives up.
const MOST_REFUSALS: u32 = 8;

/// A command that is under way.
pub struct Deletion {
    next: Next,
    quiesced: Option<Epoch>,
    /// The tag of its latest request to a host.
    asked: Moment,
    refusals: u32,
    /// The operator detaches a VM that runs, too.
    is_ruthless: bool,
}

enum Next {
    ReadRecord,
    Act(Box<Revised>),
}

pub struct Deleted {
    at: Moment,
    /// Holders that were enough to stop the writer never looked dead, so they must have been sealed.
    was_sealable: bool,
}

impl Trial {
    /// A guest that is stopped first may be started again at any point of the command.
    pub(super) fn begin_delete(&mut self, disk: usize, may_stop_guest: bool) {
        if self.disks[disk].deletion.is_some() || self.disks[disk].deleted.is_some() {
            return;
        }
        if may_stop_guest && self.cluster.dice.percent(75) {
            self.close_all(disk);
            self.guests[disk].is_off = true;
            let downtime = self.cluster.dice.span(10 * MILLISECOND, 15 * SECOND);
            self.after(downtime, Step::PowerOn { disk });
            self.after(downtime + 1, Step::Burst { disk, requests: 4 });
        }
        let (next, is_ruthless) = (Next::ReadRecord, !may_stop_guest);
        self.disks[disk].deletion = Some(Deletion { next, quiesced: None, asked: 0, refusals: 0, is_ruthless });
        self.after(0, Step::Delete { disk });
    }

    pub(super) fn continue_delete(&mut self, disk: usize) {
        let Some(mut deletion) = self.disks[disk].deletion.take() else { return };
        let id = self.disks[disk].id;
        let is_slow = self.cluster.dice.percent(self.plan.slow_command_percent);
        let mut pause = self.cluster.dice.span(100 * MICROSECOND, if is_slow { 4 * SECOND } else { 20 * MILLISECOND });
        match std::mem::replace(&mut deletion.next, Next::ReadRecord) {
            Next::ReadRecord => deletion.next = Next::Act(self.cluster.etcd.get(id)),
            Next::Act(known) if !known.record.attachments.is_empty() => {
                (deletion.refusals, pause) = (deletion.refusals + 1, pause + 100 * MILLISECOND);
                if deletion.is_ruthless || self.guests[disk].is_off {
                    self.disks[disk].resets += 1;
                    known.record.attachments.iter().for_each(|attachment| self.detach(disk, attachment.token));
                }
            }
            Next::Act(known) if !known.record.may_be_retired(deletion.quiesced) => {
                deletion.asked = self.next_moment();
                if let Some(host) = self.choose_host(&known) {
                    self.cluster.tell(host, Input::Quiesce { tag: deletion.asked, disk: known });
                }
                pause += self.cluster.dice.span(10 * MILLISECOND, 1500 * MILLISECOND);
            }
            Next::Act(known) if known == self.cluster.etcd.get(id) => {
                self.retire(disk, &known);
                return;
            }
            Next::Act(_) => {}
        }
        let is_interrupted = self.phase == Phase::Faults && self.cluster.dice.percent(4);
        if !is_interrupted && deletion.refusals < MOST_REFUSALS {
            self.disks[disk].deletion = Some(deletion);
            self.after(pause, Step::Delete { disk });
        }
    }

    fn choose_host(&mut self, known: &Revised) -> Option<Incarnation> {
        let owner = known.record.owner.filter(|owner| self.cluster.is_member(*owner));
        owner.or_else(|| self.any_machine().and_then(|machine| self.cluster.machines[machine].incarnation()))
    }

    pub(super) fn handle_quiesced(&mut self, tag: Moment, result: Result<Epoch, QuiesceError>) {
        let mut deletions =
            self.disks.iter_mut().enumerate().filter_map(|(disk, it)| Some((disk, it.deletion.as_mut()?)));
        let (Some((disk, deletion)), Ok(epoch)) = (deletions.find(|(_, it)| it.asked == tag), result) else { return };
        deletion.quiesced = Some(epoch);
        if self.plan.visit_percent > 0 && self.cluster.dice.percent(self.plan.visit_percent) {
            self.guests[disk].is_off = false;
            self.guests[disk].next_machine = self.cluster.etcd.get(self.disks[disk].id).record.owner.map(machine_of);
            self.rouse(disk);
            self.after(300 * MILLISECOND, Step::Strike { fault: Fault::StopGuest, disk });
        }
    }

    fn retire(&mut self, disk: usize, known: &Revised) {
        self.cluster.note(format_args!("the operator deletes {known:?}"));
        self.cluster.etcd.put(known.record.tombstone());
        let never_looked_dead = |host: &Incarnation| self.cluster.has_always_been_member(*host);
        let was_sealable = known.record.writer.is_some_and(|writer| never_looked_dead(&writer.host))
            || known.record.segments.iter().all(|segment| segment.peers.iter().any(never_looked_dead));
        // What has landed by now is settled, so any later change is a write.
        self.cluster.array.flush(&self.disks[disk].volume);
        self.cluster.array.flush(&self.disks[disk].redo_log.name);
        if self.plan.reuses_names {
            self.cluster.reuse_name(&self.disks[disk].volume, None);
        }
        self.disks[disk].deleted = Some(Deleted { at: self.next_moment(), was_sealable });
    }

    /// For a request that has just succeeded.
    pub(super) fn check_not_deleted(&self, open: &Open) -> Checked {
        let host = open.socket.host;
        let Some(deleted) = self.disks[open.disk].deleted.as_ref().filter(|_| !open.socket.is_to_image) else {
            return Ok(());
        };
        if open.sent > deleted.at && (open.write.is_some() || deleted.was_sealable) {
            return Err(Symptom::ServedAfterDelete.because(format!("by machine {}", machine_of(host))));
        }
        Ok(())
    }

    /// The volume's name may belong to another disk by now.
    pub(super) fn check_write_is_not_late(&self, volume: &VolumeName) -> Checked {
        for (number, disk) in self.disks.iter().enumerate().filter(|(_, disk)| disk.deleted.is_some()) {
            if *volume == disk.volume || *volume == disk.redo_log.name {
                return Err(Symptom::WrongArray.because(format!("{volume} was written for deleted disk {number}")));
            }
        }
        Ok(())
    }
}
