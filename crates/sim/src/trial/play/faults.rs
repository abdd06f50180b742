//! Faults, at random and at the worst moments.

use super::world::World;
use crate::trial::model::plan::Fault;
use crate::trial::model::verdict::Checked;
use blockpool_block::{ArrayOp, FolderOp, Incarnation, SessionId, Time};
use blockpool_disk::Head;
use blockpool_host::Input;

/// A detour has hundreds of errands, and most must get through.
const HELPER_AMBUSH_PERCENT: u64 = 3;

impl World {
    pub fn keep_causing_faults(&mut self) -> Checked {
        let Some(fault) = self.dice.any(self.plan.faults.clone()).filter(|_| !self.is_calm()) else { return Ok(()) };
        let subject = self.dice.any(self.live_subjects());
        let holder = subject.and_then(|subject| self.head(subject)).and_then(|head| self.dice.any(head.holders()));
        let victim = holder.filter(|_| self.dice.percent(70)).map_or_else(|| self.any_host(), |it| it.host.0 as usize);
        self.soon(self.plan.fault_gap_millis / 10.0, self.plan.fault_gap_millis * 4.0, World::keep_causing_faults);
        self.cause(fault, victim)
    }

    /// Strikes a holder of either head just as a rename is on its way.
    pub fn ambush(&mut self, op: &FolderOp) {
        let FolderOp::SwapHead { from, to, .. } = op else { return };
        if self.dice.percent(self.plan.ambush_percent) {
            let heads = [from, to].map(|name| Head::try_from(name.clone()).expect("hosts write only valid heads"));
            let victim = self.dice.any(heads.iter().flat_map(Head::holders));
            if let Some((fault, victim)) = self.dice.any(self.plan.faults.clone()).zip(victim) {
                self.soon(0.01, 30.0, move |world| world.cause(fault, victim.host.0 as usize));
            }
        }
    }

    /// Strikes a host just as it changes a folder for another.
    pub fn ambush_helper(&mut self, helper: Incarnation) {
        let fault = self.dice.any(self.plan.faults.clone()).filter(|_| self.dice.percent(HELPER_AMBUSH_PERCENT));
        let Some(fault) = fault.filter(|_| !self.is_calm()) else { return };
        if fault == Fault::Crash {
            self.count("helper died amid an errand");
        }
        self.soon(0.05, 6.0, move |world| world.cause(fault, helper.host.0 as usize));
    }

    /// Strikes a host whose write to a shared mount hangs, and may move a disk away from it.
    pub fn ambush_write(&mut self, host: Incarnation, session: SessionId, arrival: Time) {
        // Any host may fence a session at any time. No request of its own has the tag 0.
        let asker = self.any_host();
        if arrival.since(self.now).as_secs() > 0 && self.dice.percent(50) {
            self.ask_volume(self.nodes[asker].id, 0, ArrayOp::Fence { session });
        }
        if arrival.since(self.now).as_secs() > 0
            && self.dice.percent(20)
            && let Some(fault) = self.dice.any(self.plan.faults.clone())
        {
            self.soon(1.0, 1000.0, move |world| world.cause(fault, host.host.0 as usize));
            self.soon(1.0, 1000.0, |world| {
                let (subject, taker) = (world.dice.any(world.live_subjects()), world.any_host());
                if let Some(subject) = subject.filter(|_| !world.is_calm()) {
                    world.start_vm(subject, taker);
                }
                Ok(())
            });
        }
    }

    /// When a fault that begins now ends.
    pub fn fault_ends(&mut self) -> Time {
        (self.now + self.dice.millis(100.0, 15000.0)).min(self.calm_from)
    }

    pub fn cause(&mut self, fault: Fault, victim: usize) -> Checked {
        if self.is_calm() {
            return Ok(());
        }
        let (until, is_local) = (self.fault_ends(), self.dice.percent(40));
        self.trace(|| format!("FAULT {fault:?} for host {victim} (local: {is_local}) until {until:?}"));
        match fault {
            Fault::Crash => return self.crash(victim),
            Fault::PowerCut if self.dice.percent(25) => {
                return (0..self.nodes.len()).try_for_each(|host| self.crash(host));
            }
            Fault::PowerCut => {}
            Fault::Stop => self.stop(victim),
            Fault::Pause => self.nodes[victim].paused_until = until,
            Fault::Partition => self.cut_off(victim, until),
            Fault::EtcdDown if is_local => self.nodes[victim].etcd_cut_until = until,
            Fault::ArraySilent if is_local => self.nodes[victim].array_cut_until = until,
            Fault::LossyNetwork
            | Fault::EtcdDown
            | Fault::ArraySilent
            | Fault::NamesReused
            | Fault::FoldersAway
            | Fault::ArraySlow
            | Fault::ArrayHangs
            | Fault::ArrayFlaky => {
                self.lasting.insert(fault, until);
            }
            Fault::Unmounted => self.nodes[victim].unmounted_until = until,
            Fault::WriterKilled => self.kill_writer(victim),
            Fault::EtcdLost => self.etcd.clear(),
            Fault::EtcdGoesBack => {
                let earlier = self.etcd.clone();
                self.at(until, |world| Ok(world.etcd = earlier));
            }
            Fault::ArrayFull => {
                self.array
                    .contents
                    .set_capacity(Some(self.array.contents.used_bytes() + self.dice.within(0..32 << 10)));
                self.at(until, |world| Ok(world.array.contents.set_capacity(None)));
            }
            Fault::ArrayRestart => self.array.restart(&mut self.dice),
        }
        Ok(())
    }

    pub fn stop(&mut self, host: usize) {
        let id = self.nodes[host].id;
        if let Some(process) = self.process(id) {
            process.is_leaving = true;
            self.give(id, Input::Leave);
        }
    }

    /// From all other hosts or from some, and in both directions or in one.
    pub fn cut_off(&mut self, victim: usize, until: Time) {
        let (percent, directions) = (self.dice.one_of(&[50, 100]), self.dice.one_of(&[0..1, 1..2, 0..2, 0..2, 0..2]));
        for other in 0..self.nodes.len() {
            if self.dice.percent(percent) {
                self.cuts
                    .extend([(victim, other), (other, victim)][directions.clone()].iter().map(|link| (*link, until)));
            }
        }
    }
}
