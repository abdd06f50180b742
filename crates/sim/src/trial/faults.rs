//! Faults, and the other upsets of a cluster's life, each aimed at the hosts that a disk depends on.

use super::{Step, Trial};
use crate::cluster::machine_of;
use crate::queue::{MILLISECOND, Nanos, SECOND};

/// No fault lasts longer. It is past every lease and timeout.
pub const LONGEST_FAULT: Nanos = 8 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Crash,
    Pause,
    Leave,
    Isolate,
    CutLinks,
    WrongHint,
    WrongMembership,
    CutFromEtcd,
    StopEtcd,
    CutFromArray,
    /// The host is left with a bare mount point.
    Unmount,
    /// Somebody moves a disk's volume aside, puts another under its name, and later undoes that.
    ReplaceVolume,
    RestartArray,
    Trap,
    /// The owner takes a peer for dead, again and again, and is trapped when it has caught up.
    Churn,
    /// A host answers nowhere for long enough to be found silent, and often another holder of the same log with it.
    Silence,
    /// The process that makes a host's writes to a shared mount is killed, and its daemon is not.
    KillWriter,
    /// A host dies for good with all of its rack, if none has yet.
    KillRack,
    /// The disk's owner becomes a stray (R23).
    LoseOwner,
    /// A host is trapped in a takeover, or while it opens a ring or frees others.
    TrapFailover,
    /// etcd stops, and the hosts are asked to log everything (R27).
    LoseEtcd,
    /// Every host crashes at once.
    PowerCut,
    /// The array is copied, or if there is a copy, that takes its place.
    GoBack,
    Migrate,
    RestartGuest,
    StopGuest,
    Onlooker,
    Drain,
    WriteThrough,
    Delete,
    // Those of the scenes.
    Split,
    /// etcd stops for long, and so do all guests and most hosts (R29).
    ShutDown,
    MigrateAndShutDown,
    Doze,
    Depose,
    LoseMount,
    KillMidWrite,
    MissSeal,
    Bounce,
    Glimpse,
    DeleteUnseen,
    DeleteBusy,
    TimeFailover,
    LeaveDoubt,
    LoseOwnerOfWriteThrough,
    LeaveDoubtAndLoseEtcd,
}

use Fault::*;

impl Fault {
    /// Those listed twice are twice as likely.
    #[rustfmt::skip]
    pub const ALL: &[Fault] = &[
        Crash, Crash, Pause, Pause, Leave, Isolate, CutLinks, CutLinks, WrongHint, WrongMembership, CutFromEtcd,
        StopEtcd, CutFromArray, RestartArray, Trap, Trap, Trap, Migrate, Migrate, RestartGuest, RestartGuest,
        StopGuest, Onlooker, Drain, Drain, WriteThrough,
    ];
}

impl Trial {
    /// Makes a guest busy, and strikes its disk a moment later.
    pub(super) fn plan_fault(&mut self) {
        let dice = &mut self.cluster.dice;
        let (fault, disk) = (dice.pick(&self.plan.faults), dice.index(self.disks.len()));
        let (delay, gap) = (dice.span(MILLISECOND / 8, 60 * MILLISECOND), dice.below(2 * self.plan.fault_gap));
        if dice.percent(60) {
            self.rouse(disk);
        }
        self.after(delay, Step::Strike { fault, disk });
        self.after(gap, Step::PlanFault);
    }

    pub(super) fn handle_trapped(&mut self, machine: usize) {
        let disk = self.cluster.dice.index(self.disks.len());
        if self.plan.faults == [LeaveDoubt] {
            return self.lose_host(disk, machine, 0);
        } else if self.plan.faults == [LeaveDoubtAndLoseEtcd] {
            return self.lose_etcd_and_then_its_writer(disk, machine);
        }
        if self.plan.faults.contains(&TrapFailover) {
            if self.cluster.dice.percent(50) {
                self.cluster.set_trap_for_failover();
            }
            if self.plan.faults.contains(&LoseEtcd) && self.cluster.dice.percent(50) {
                return self.lose_etcd();
            } else if self.cluster.dice.percent(50) {
                return self.lose_host(disk, machine, 0);
            }
        }
        let fault = self.cluster.dice.pick(&[
            Crash,
            Crash,
            Crash,
            Pause,
            Pause,
            Isolate,
            CutFromArray,
            CutFromEtcd,
            RestartArray,
        ]);
        let cuts_power = self.plan.faults.contains(&PowerCut) && self.cluster.dice.percent(40);
        let fault = if cuts_power { PowerCut } else { fault };
        let victim = if self.cluster.dice.percent(75) { machine } else { self.choose_victim(disk) };
        self.strike(fault, disk, victim);
        if self.cluster.dice.percent(40) {
            self.cluster.set_trap();
        }
    }

    fn shut_down(&mut self) {
        self.cluster.stop_etcd(2 * LONGEST_FAULT);
        for disk in 0..self.disks.len() {
            self.close_all(disk);
            self.guests[disk].is_off = true;
            self.after(2 * LONGEST_FAULT, Step::PowerOn { disk });
        }
        for machine in 0..self.cluster.machines.len() {
            if self.cluster.dice.percent(80) {
                self.cluster.leave(machine);
            }
        }
    }

    pub(super) fn choose_victim(&mut self, disk: usize) -> usize {
        let record = self.cluster.etcd.get(self.disks[disk].id).record;
        let peers = record.segments.iter().flat_map(|segment| segment.peers.iter().copied());
        let mut machines: Vec<usize> = peers.chain(record.owner).chain(record.owner).map(machine_of).collect();
        // A message that was tampered with may have put any host in the record.
        machines.retain(|machine| *machine < self.cluster.machines.len());
        machines.push(self.cluster.dice.index(self.cluster.machines.len()));
        self.cluster.dice.pick(&machines)
    }

    pub(super) fn strike(&mut self, fault: Fault, disk: usize, victim: usize) {
        let cluster = &mut self.cluster;
        let shortest = cluster.dice.pick(&[2 * MILLISECOND, 500 * MILLISECOND]);
        let (span, machines) = (cluster.dice.span(shortest, self.plan.longest_fault), cluster.machines.len());
        cluster.note(format_args!("fault {fault:?}: disk {disk}, machine {victim}, {} ms", span / MILLISECOND));
        match fault {
            Crash => self.crash(victim, span),
            Pause => cluster.pause(victim, span),
            Leave => cluster.leave(victim),
            Isolate => {
                let companion = self.choose_victim(disk);
                self.isolate(victim, companion, span);
            }
            CutLinks => {
                for _ in 0..cluster.dice.between(1, 3) {
                    let other = cluster.dice.index(machines);
                    let (from, to) = cluster.dice.pick(&[(victim, other), (other, victim)]);
                    cluster.cut_link(from, to, span);
                }
            }
            WrongHint => {
                let peer = cluster.machines[victim].incarnation();
                peer.into_iter().for_each(|peer| (0..machines).for_each(|to| cluster.hint(to, peer)));
            }
            WrongMembership => cluster.disown(victim, span),
            CutFromEtcd => cluster.cut_from_etcd(victim, span),
            StopEtcd => cluster.stop_etcd(span),
            CutFromArray => cluster.cut_from_array(victim, span),
            Unmount => cluster.unmount(victim, span),
            ReplaceVolume => cluster.reuse_name(&self.disks[disk].volume, Some(span)),
            RestartArray => cluster.restart_array(span / 8),
            Trap => cluster.set_trap(),
            Churn => self.churn(disk),
            Silence => self.silence(disk, victim),
            KillWriter => cluster.kill_writer(victim),
            KillRack => self.kill_rack(victim),
            LoseOwner => self.lose_owner(disk),
            TrapFailover => cluster.set_trap_for_failover(),
            LoseEtcd => self.lose_etcd(),
            PowerCut => self.after(0, Step::CutPower { downtime: span }),
            GoBack => self.go_back(),
            Migrate => self.begin_migration(disk),
            RestartGuest => self.restart_guest_carelessly(disk),
            StopGuest => {
                if self.cluster.dice.percent(50) {
                    self.kill_guest(disk);
                    self.detach_vm(disk);
                } else {
                    self.close_all(disk);
                }
                self.guests[disk].is_off = true;
                self.after(span, Step::PowerOn { disk });
            }
            Onlooker => self.add_onlooker(disk, victim),
            Drain => self.drain(disk),
            Delete => self.begin_delete(disk, true),
            WriteThrough => self.switch_write_through(disk),
            Split => self.split(disk),
            ShutDown => self.shut_down(),
            MigrateAndShutDown => {
                self.begin_migration(disk);
                let delay = self.cluster.dice.span(MILLISECOND, SECOND);
                self.after(delay, Step::Strike { fault: ShutDown, disk });
            }
            Doze => self.doze(disk),
            Depose => self.depose(disk),
            MissSeal => self.miss_seal(disk),
            KillMidWrite => self.kill_mid_write(disk),
            LoseMount => self.lose_mount(disk),
            Bounce => self.bounce(disk),
            DeleteBusy => self.delete_busy(disk),
            TimeFailover => self.lose_owner_and_time_failover(disk),
            LeaveDoubt | LeaveDoubtAndLoseEtcd => self.leave_doubt(disk, fault == LeaveDoubtAndLoseEtcd),
            LoseOwnerOfWriteThrough => self.lose_owner_of_write_through(disk),
            Glimpse => self.glimpse(disk),
            DeleteUnseen => self.delete_unseen(disk),
        }
        if self.cluster.dice.percent(self.plan.follow_up_percent) {
            let fault = self.cluster.dice.pick(&[Crash, Crash, Trap, Trap, RestartGuest, Migrate, Drain, fault]);
            let delay = self.cluster.dice.span(MILLISECOND, 3 * SECOND);
            self.after(delay, Step::Strike { fault, disk });
        }
        if matches!(fault, Pause | Isolate | CutLinks | CutFromEtcd | CutFromArray) {
            self.add_onlooker(disk, victim);
            // The guest gives up on a host that hangs. When that host is back, what it still holds is out of date.
            if self.cluster.dice.percent(50) {
                let (patience, fault) =
                    (self.cluster.dice.below(span / 2), self.cluster.dice.pick(&[RestartGuest, Migrate]));
                self.after(patience, Step::Strike { fault, disk });
            }
            if self.plan.faults.contains(&Delete) && self.cluster.dice.percent(30) {
                let delay = self.cluster.dice.below(span);
                self.after(delay, Step::Strike { fault: Delete, disk });
            }
            self.after(span - MILLISECOND, Step::Burst { disk, requests: 6 });
        }
    }

    fn silence(&mut self, disk: usize, victim: usize) {
        let cluster = &mut self.cluster;
        let span = cluster.dice.between(LONGEST_FAULT / 3, LONGEST_FAULT);
        if cluster.dice.percent(50) {
            cluster.pause(victim, span);
        } else {
            // One way of answering may stay open, or open again before the others.
            let [links, etcd, array] = [(); 3].map(|()| cluster.dice.pick(&[0, span / 2, span, span, span, span]));
            for other in (0..cluster.machines.len()).filter(|other| *other != victim) {
                cluster.cut_link(victim, other, links);
                cluster.cut_link(other, victim, links);
            }
            cluster.cut_from_etcd(victim, etcd);
            cluster.cut_from_array(victim, array);
        }
        for (fault, percent) in [(Silence, 45), (RestartGuest, 70)] {
            if self.cluster.dice.percent(percent) {
                let delay = self.cluster.dice.span(10 * MILLISECOND, span);
                self.after(delay, Step::Strike { fault, disk });
            }
        }
    }

    fn kill_rack(&mut self, victim: usize) {
        let cluster = &mut self.cluster;
        if cluster.machines.iter().all(|machine| machine.takes_clients()) {
            for machine in (victim % cluster.setup.domains..cluster.machines.len()).step_by(cluster.setup.domains) {
                if cluster.can_lose(machine) {
                    cluster.crash(machine);
                }
            }
        }
    }

    fn churn(&mut self, disk: usize) {
        let record = self.cluster.etcd.get(self.disks[disk].id).record;
        let peers = record.segments.last().map_or(&[][..], |segment| &segment.peers);
        if let Some(owner) = record.owner.filter(|_| !peers.is_empty()) {
            let peer = self.cluster.dice.pick(peers);
            self.cluster.hint(machine_of(owner), peer);
            self.cluster.set_trap_for_shortening();
        }
    }

    pub(super) fn restart_guest(&mut self, disk: usize) {
        self.kill_guest(disk);
        self.rouse(disk);
    }

    /// Cuts off the victim, alone or with one other machine, and often from etcd or the array as well.
    pub(super) fn isolate(&mut self, victim: usize, companion: usize, span: Nanos) {
        let cluster = &mut self.cluster;
        let (loses_etcd, loses_array) = (cluster.dice.percent(60), cluster.dice.percent(30));
        for inside in [victim, companion] {
            for outside in (0..cluster.machines.len()).filter(|other| ![victim, companion].contains(other)) {
                cluster.cut_link(inside, outside, span);
                cluster.cut_link(outside, inside, span);
            }
            if loses_etcd {
                cluster.cut_from_etcd(inside, span);
            }
            if loses_array {
                cluster.cut_from_array(inside, span);
            }
        }
    }

    pub(super) fn crash(&mut self, victim: usize, downtime: Nanos) {
        if self.plan.loses_too_many || self.cluster.can_lose(victim) {
            let running = (0..self.cluster.machines.len()).filter(|machine| self.is_usable(*machine)).count();
            let is_for_good = running > self.plan.setup.replicas + 1 && self.cluster.dice.percent(10);
            if self.cluster.dice.percent(self.plan.stray_crash_percent) {
                self.strand(victim);
            }
            self.cluster.crash(victim);
            if !is_for_good {
                self.after(downtime, Step::Start { machine: victim });
            }
        }
    }
}
