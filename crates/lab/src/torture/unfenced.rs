//! Absences: an owner dies, stands still or is cut off, and for a long while nothing fences it (R23).
//!
//! All its disks must be served again meanwhile, and the guests go on working and moving. One disk with no guest, the
//! *probe*, shows what only a script can: that its volume is left alone until the fence, that writes which land late do
//! no harm, and that its old rings are freed afterwards. Absences have random numbers of their own.

use super::check::Promise;
use super::fault::Fault;
use super::guest::{Guest, Habits};
use super::history::Action;
use super::line::Line;
use super::rig::Rig;
use super::stamp::{SECTORS_PER_BLOCK as BLOCK, Stamp};
use super::workload::Order;
use super::{Draw, drained, fence_agent};
use crate::array::{MountFault, Scope};
use crate::cluster::{Backend, Node};
use anyhow::{Context, Result, ensure};
use blockpool_block::Random;
use serde::Serialize;
use std::thread::sleep;
use std::time::Duration;

const FAULTS: [Fault; 4] = [Fault::UnfencedPowerOff, Fault::UnfencedPause, Fault::UnfencedCrash, Fault::UnfencedCut];
const PROBE: &str = "probe";
/// Every write to the probe is to one of its first blocks, so a late one lands on what has been overwritten since.
const PROBE_BLOCKS: u32 = 64;
/// For how long a drain gets the chance to do wrong.
const A_WHILE: Duration = Duration::from_secs(3);
const MOST_ROUNDS: usize = 4;

pub struct Absences<'a> {
    rig: &'a Rig<'a>,
    random: Random,
    /// None with the stand-in array, which fences at once.
    probe: Option<usize>,
    possible: Vec<Fault>,
    counts: Counts,
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct Counts {
    absences: usize,
    /// Of the guests' disks, while an owner was unfenced.
    rings_opened: usize,
    guest_moves: u64,
    /// Absences in which the owner's successor died too.
    second_deaths: usize,
    /// Absences in which the probe's volume changed when the owner's writes were let through.
    late_writes_to_volume: usize,
}

impl<'a> Absences<'a> {
    pub fn new(rig: &'a Rig<'a>, image: usize, seed: u64) -> Result<Absences<'a>> {
        let possible = Vec::from_iter(FAULTS.into_iter().filter(|fault| fault.is_possible(rig.lab.spec())));
        let probe = (!possible.is_empty()).then(|| rig.clone_disk(PROBE, image)).transpose()?;
        Ok(Absences { rig, random: Random::new(seed), probe, possible, counts: Counts::default() })
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// On a busy machine the owner may not have got as far as the probe's volume, and then all kinds are played again.
    pub fn owes_faults(&self) -> bool {
        let owes_late_write = self.rig.lab.spec().backend == Backend::Mount && self.counts.late_writes_to_volume == 0;
        self.counts.absences < self.possible.len() * if owes_late_write { MOST_ROUNDS } else { 1 }
    }

    /// Each kind in turn: after every episode until all have been played, and then after one in three.
    pub fn draw(&mut self) -> Option<Fault> {
        let next = self.possible.iter().copied().cycle().nth(self.counts.absences);
        next.filter(|_| self.owes_faults() || self.random.one_in(3))
    }

    /// Begins and ends with every host up and fenced. The guests must be impatient enough to leave a host that hangs.
    pub fn play(&mut self, fault: Fault, guests: &[Guest]) -> Result<()> {
        let (rig, probe) = (self.rig, self.probe.context("no absence is possible")?);
        let _no_clerks = rig.fences_come.write();
        let resident = &guests[self.random.index(guests.len())];
        let (habits, host) = (resident.habits(), self.keep_at_its_host(resident)?);
        let (owner, mut absent) = (Node::Host(host), vec![Node::Host(host)]);
        let line = rig.start_vm(probe, host)?;
        self.write(&line, 1)?;
        rig.drain(&[probe])?;
        let (probe_before, before) = (rig.rings(PROBE)?, self.generations(guests)?);

        rig.recorder.note(format!("{fault:?} {owner}"));
        fence_agent::set_reachable(rig.lab, false)?;
        self.take_away(fault, owner, &line)?;
        let (since, moves_before) = (rig.recorder.now(), moves(guests));
        resident.set_habits(habits);
        let volume = self.probe_volume()?;
        let mut successor = self.serve_elsewhere(&absent, guests)?;
        // So the chain gets a second stretch.
        if self.counts.absences % 2 == 1 {
            rig.recorder.note(format!("its successor {successor} loses power"));
            rig.inspect(successor)?;
            rig.lab.kill(successor)?;
            absent.push(successor);
            successor = self.serve_elsewhere(&absent, guests)?;
            self.counts.second_deaths += 1;
        }
        // A move between live hosts, with the old owner still unfenced.
        self.serve_elsewhere(&[&absent[..], &[successor]].concat(), &[])?;

        let has_drained = rig.operate_within(A_WHILE, &["drain", PROBE]).is_ok();
        rig.expect(Promise::AppliesOnlyAfterFence, !has_drained, || {
            format!("{PROBE} was drained with {owner} unfenced")
        });
        let is_untouched = self.probe_volume()? == volume;
        rig.expect(Promise::AppliesOnlyAfterFence, is_untouched, || {
            format!("{PROBE} was written with {owner} unfenced")
        });
        let has_opened = rig.rings(PROBE)?.generation > probe_before.generation;
        rig.expect(Promise::AppliesOnlyAfterFence, has_opened, || format!("{PROBE} shares a ring with {owner}"));
        let after = self.generations(guests)?;
        self.counts.rings_opened += before.iter().zip(after).filter(|(before, after)| after > *before).count();
        self.counts.guest_moves += moves(guests) - moves_before;
        rig.await_guests(guests, since, Guest::working_since)?;

        if rig.lab.spec().backend == Backend::Mount {
            rig.recorder.note("late writes land");
            rig.lab.heal_mounts(None)?;
            sleep(self.random.millis(300, 2000));
            let is_still_unfenced = fault != Fault::UnfencedCut;
            self.counts.late_writes_to_volume += usize::from(is_still_unfenced && self.probe_volume()? != volume);
        }
        self.serve_elsewhere(&absent, &[])?;
        self.fence(fault, &absent)?;
        line.hang_up();
        self.counts.absences += 1;
        self.await_freed_rings(probe, guests)?;
        absent.retain(|host| !rig.lab.is_running(*host));
        rig.start_hosts(&absent)?;
        rig.await_copies(&[])
    }

    /// Gives the host that owns the guest's disk from now on. Of many hosts, one that is drawn by lot often owns none.
    fn keep_at_its_host(&self, guest: &Guest) -> Result<usize> {
        guest.set_habits(Habits { stay: None, patience: None, ..guest.habits() });
        self.rig.await_guests(std::slice::from_ref(guest), self.rig.recorder.now(), Guest::working_here_since)?;
        self.rig.eventually(|| guest.host().context("the guest is on the move"))
    }

    /// On the mount it leaves writes on their way, to the probe's volume and to all that the host is working on.
    fn take_away(&mut self, fault: Fault, owner: Node, line: &Line) -> Result<()> {
        let (rig, lab) = (self.rig, self.rig.lab);
        let has_late_writes = lab.spec().backend == Backend::Mount && fault != Fault::UnfencedPowerOff;
        if has_late_writes {
            lab.break_mount(MountFault::LateWrites, Scope { volume: Some(PROBE.to_owned()), ..Scope::mount(owner) })?;
            self.write(line, 1)?;
            _ = rig.operate_within(Duration::from_secs(1), &["drain", PROBE]);
            lab.break_mount(MountFault::LateWrites, Scope::mount(owner))?;
        }
        self.write(line, 3)?;
        if has_late_writes {
            _ = rig.operate_within(self.random.millis(100, 500), &["drain", PROBE]);
        }
        rig.inspect(owner)?;
        match fault {
            Fault::UnfencedPause => lab.pause(owner),
            Fault::UnfencedCut => {
                lab.cut(&[owner], &Vec::from_iter(lab.nodes().into_iter().filter(|it| *it != owner)))?
            }
            _ => lab.kill(owner)?,
        }
        line.abandon();
        // What had reached the array before is over by then.
        sleep(Duration::from_millis(500));
        Ok(())
    }

    /// Moves the probe to another host, and gives that. Also waits until the guests work and all copies are restored.
    fn serve_elsewhere(&mut self, excluded: &[Node], guests: &[Guest]) -> Result<Node> {
        let (rig, since, host) = (self.rig, self.rig.recorder.now(), self.host_other_than(excluded));
        let line = rig.start_vm(self.probe.context("there is no probe")?, host)?;
        let mut outcome = self.write(&line, 2);
        outcome = outcome.and_then(|()| rig.perform(&line, [(Action::Read, 0, PROBE_BLOCKS * BLOCK)]));
        if !guests.is_empty() {
            outcome = outcome.and_then(|()| rig.await_guests(guests, since, Guest::working_since));
            outcome = outcome.and_then(|()| rig.await_copies(excluded));
        }
        rig.expect(Promise::ServesWithoutFence, outcome.is_ok(), || format!("{outcome:?}"));
        outcome.map(|()| Node::Host(host))
    }

    /// A host that lives gives its sessions up by itself. For the dead, the agent, the operator and a reboot take turns.
    fn fence(&mut self, fault: Fault, absent: &[Node]) -> Result<()> {
        let (rig, lab) = (self.rig, self.rig.lab);
        rig.recorder.note("the absence ends");
        if fault == Fault::UnfencedCut {
            lab.heal()?;
        }
        lab.resume(absent[0]);
        let dead = Vec::from_iter(absent.iter().copied().filter(|host| !lab.is_running(*host)));
        match self.counts.absences % 3 {
            0 if fence_agent::is_configured(lab.spec()) => fence_agent::set_reachable(lab, true),
            1 => rig.start_hosts(&dead),
            _ => dead.into_iter().try_for_each(|host| rig.report_off(host)),
        }
    }

    fn await_freed_rings(&self, probe: usize, guests: &[Guest]) -> Result<()> {
        let rig = self.rig;
        rig.drain(&[probe])?;
        drained::read_from_array(rig, &[probe])?;
        fence_agent::set_reachable(rig.lab, true)?;
        for name in guests.iter().map(|guest| rig.name(guest.export)).chain([PROBE.to_owned()]) {
            rig.operate(&["drain", &name])?;
            let outcome = rig.eventually(|| {
                let rings = rig.rings(&name)?;
                ensure!(rings.stretches == 0 && !rings.others_take_space, "{name} keeps its old rings: {rings:?}");
                Ok(())
            });
            rig.expect(Promise::RingsAreFreed, outcome.is_ok(), || format!("{outcome:?}"));
            outcome?;
        }
        Ok(())
    }

    /// To every `step`th block of the probe's first ones.
    fn write(&mut self, line: &Line, step: usize) -> Result<()> {
        let content = Stamp::series(u32::MAX / 32).after(self.random.below(1 << 22) as u32 * PROBE_BLOCKS * BLOCK);
        let order = |block: u32| -> Order { (Action::Write(content.after(block * BLOCK)), block * BLOCK, BLOCK) };
        self.rig.perform(line, (0..PROBE_BLOCKS).step_by(step).map(order))
    }

    fn probe_volume(&self) -> Result<blake3::Hash> {
        Ok(blake3::hash(&std::fs::read(self.rig.lab.volumes_dir().join(PROBE))?))
    }

    fn generations(&self, guests: &[Guest]) -> Result<Vec<u32>> {
        guests.iter().map(|guest| Ok(self.rig.rings(&self.rig.name(guest.export))?.generation)).collect()
    }

    fn host_other_than(&mut self, excluded: &[Node]) -> usize {
        let hosts =
            Vec::from_iter((0..self.rig.lab.spec().hosts).filter(|host| !excluded.contains(&Node::Host(*host))));
        hosts[self.random.index(hosts.len())]
    }
}

fn moves(guests: &[Guest]) -> u64 {
    guests.iter().map(|guest| guest.moves().0 + guest.moves().1).sum()
}
