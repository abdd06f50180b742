//! What an operator's commands do: drain, switch write-through, and accept a loss.

use super::{Checked, Symptom, Trial};
use crate::history::Moment;
use blockpool_block::{Incarnation, planted};
use blockpool_host::Input;
use blockpool_log::redo::Chain;
use blockpool_log::{DrainError, Record};

pub struct OpenDrain {
    pub disk: usize,
    pub host: Incarnation,
}

impl Trial {
    /// Asks the owner, or any host if there is none.
    pub(super) fn drain(&mut self, disk: usize) {
        let is_out_of_date = self.cluster.now < self.plan.faults_end && self.cluster.dice.percent(25);
        let is_disowned = self.going_back.is_under_way() && self.disown_unless_array_agrees(disk);
        let state = &self.disks[disk];
        let revised =
            if is_out_of_date && !is_disowned { state.earlier_record.clone() } else { self.cluster.etcd.get(state.id) };
        let owner = revised.record.owner.filter(|owner| self.cluster.is_alive(*owner));
        let any = self.any_machine().and_then(|machine| self.cluster.machines[machine].incarnation());
        if let Some(host) = owner.or(any) {
            let tag = self.next_moment();
            self.drains.insert(tag, OpenDrain { disk, host });
            self.cluster.tell(host, Input::Drain { tag, disk: revised });
        }
    }

    /// Like the command, a drain believes a clean record only if the chain is empty and reaches the mark (R25, R34).
    fn disown_unless_array_agrees(&mut self, disk: usize) -> bool {
        let mut record = self.cluster.etcd.get(self.disks[disk].id).record;
        let volume = &self.cluster.array.volumes[&self.disks[disk].volume];
        let agrees = |chain: Chain| {
            let has_witnesses = chain.witnesses.newest_first().take(2).all(|it| it.is_shown_by(&volume.read(it.addr)));
            let is_old = !has_witnesses || record.lacked_witness.is_some();
            chain.ring.is_empty() && chain.ring.end().version >= record.logged && !is_old
        };
        let is_trusted = !record.is_clean() || record.deleted || planted!(CleanRecordTrusted);
        if is_trusted || self.flushed_chain(disk).is_ok_and(agrees) {
            return false;
        }
        record.disown();
        self.cluster.etcd.put(record);
        true
    }

    pub(super) fn handle_drained(&mut self, asked: Moment, result: Result<(), DrainError>) -> Checked {
        let Some(OpenDrain { disk, .. }) = self.drains.remove(&asked) else {
            return Err(Symptom::WrongReply.because(format!("nobody waits for drain #{asked}")));
        };
        match result {
            Ok(()) => {
                let (now, state) = (self.next_moment(), &mut self.disks[disk]);
                if state.write_through_asked.is_some_and(|since| since < asked) {
                    state.write_through_known.get_or_insert(now);
                }
                self.check_drained(disk, asked)?;
                self.keep_copy_if_drained(asked);
                Ok(())
            }
            Err(DrainError::OwnedBy(_)) => Ok(()),
            Err(DrainError::Deleted) if self.disks[disk].deleted.is_some() => self.check_drained(disk, asked),
            Err(error) => Err(Symptom::WrongReply.because(format!("drain #{asked} failed: {error}"))),
        }
    }

    pub(super) fn switch_write_through(&mut self, disk: usize) {
        let mut record = self.cluster.etcd.get(self.disks[disk].id).record;
        record.write_through = !record.write_through;
        self.disks[disk].write_through_asked = record.write_through.then_some(self.next_moment());
        self.disks[disk].write_through_known = None;
        self.cluster.etcd.put(record);
        self.drain(disk);
    }

    /// As the daemons do, some time after the members have changed.
    pub(super) fn adopt_if_abandoned(&mut self, disk: usize) {
        let known = self.cluster.etcd.get(self.disks[disk].id);
        if known.record.is_abandoned(|host| self.cluster.is_alive(host))
            && let Some(host) = self.any_machine().and_then(|machine| self.cluster.machines[machine].incarnation())
        {
            self.cluster.tell(host, Input::Abandoned(known));
        }
    }

    /// Reopens a disk that has lost too many hosts. Until now it had to wait, and any answer had to be right.
    pub(super) fn reopen_if_lost(&mut self, disk: usize) {
        self.cluster.name_parting_logs(self.disks[disk].id);
        let mut record = self.cluster.etcd.get(self.disks[disk].id).record;
        let is_lost = !record.waits_for(|host| self.cluster.is_alive(host)).is_empty();
        if self.plan.loses_too_many && self.disks[disk].deletion.is_none() && is_lost {
            self.disks[disk].remains.take_if(|remains| remains.writer != record.writer);
            record.accept_data_loss();
            self.accept_loss(disk, record);
        }
    }

    /// Stores a record that has given up its segments.
    pub(super) fn accept_loss(&mut self, disk: usize, record: Record) {
        let remains = self.disks[disk].remains.take();
        self.disks[disk].resets += 1;
        self.going_back.loss_accepted();
        self.cluster.note(format_args!("the operator accepts a loss: {record:?}"));
        self.cluster.etcd.put(record);
        let (now, state) = (self.next_moment(), &mut self.disks[disk]);
        state.seen.was_reopened_after_power_cut |= remains.is_some();
        match remains {
            Some(remains) => state.history.accept_loss_leaving(&remains.cells, state.drained, remains.cut),
            None => state.history.accept_loss(state.drained, now),
        }
        // A read that is open now might rightly return a value from before the last drain, which was just forgotten.
        self.open.retain(|sent, open| open.disk != disk || open.write.is_some() || *sent > state.drained);
        self.disks[disk].is_reopening = true;
        self.finish_reopening(disk);
    }

    /// Like the command, it asks another host if the one that was to drain the disk is lost.
    pub(super) fn finish_reopening(&mut self, disk: usize) {
        let record = self.cluster.etcd.get(self.disks[disk].id).record;
        self.disks[disk].is_reopening &= record.writer.is_none() && !record.deleted;
        if self.disks[disk].is_reopening && !self.drains.values().any(|drain| drain.disk == disk) {
            self.drain(disk);
        }
    }
}
