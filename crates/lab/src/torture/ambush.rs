//! Faults with a script, for the races that chance seldom brings about: a host is robbed of a disk while it can't
//! know, and is then given every opportunity to act as its owner. The guests work on meanwhile.

use super::Draw;
use super::check::Promise;
use super::fault::Fault;
use super::history::{Action, Via};
use super::line::Line;
use super::rig::{Rig, STUCK_AFTER};
use super::stamp::{SECTORS_PER_BLOCK as BLOCK, Stamp};
use super::workload::{Order, SPOT_SECTORS};
use crate::array::{MountFault, Scope};
use crate::cluster::Node;
use anyhow::Result;
use blockpool_block::Random;
use std::thread::sleep;
use std::time::{Duration, Instant};

pub const AMBUSHES: [Fault; 5] =
    [Fault::DaemonCrashInWrite, Fault::HungWrite, Fault::StaleOwner, Fault::GhostWrite, Fault::LateArrayWrite];

struct Ambush<'a> {
    rig: &'a Rig<'a>,
    random: &'a mut Random,
    disk: usize,
    sector: u32,
    victim: usize,
    /// To the victim, which owns the disk.
    old: Line,
}

/// `disk` has no guest.
pub fn play<'a>(rig: &'a Rig<'a>, fault: Fault, disk: usize, random: &'a mut Random) -> Result<()> {
    let victim = random.index(rig.lab.spec().hosts);
    rig.recorder.note(format!("{fault:?} {}", Node::Host(victim)));
    let (sector, old) = (random.below(64) as u32 * SPOT_SECTORS, rig.start_vm(disk, victim)?);
    let mut ambush = Ambush { rig, random, disk, sector, victim, old };
    rig.perform(&ambush.old.clone(), [ambush.write()])?;
    match fault {
        Fault::StaleOwner => ambush.stale_owner()?,
        Fault::GhostWrite => ambush.ghost_write()?,
        Fault::HungWrite | Fault::DaemonCrashInWrite => ambush.hung_write(fault == Fault::DaemonCrashInWrite)?,
        _ => ambush.late_array_write()?,
    }
    ambush.write_as_revoked();
    ambush.old.hang_up();
    let reader = rig.connect(disk, Via::Host(ambush.other_host()))?;
    rig.perform(&reader, [ambush.read()])?;
    rig.drain(&[disk])?;
    rig.perform(&rig.connect(disk, Via::DrainedArray)?, [ambush.read()])?;
    rig.await_copies(&[])
}

impl Ambush<'_> {
    /// The old owner is asked for a block the moment that the new one has acknowledged a write to it.
    fn stale_owner(&mut self) -> Result<()> {
        let onlooker = self.rig.connect(self.disk, Via::Host(self.victim))?;
        self.isolate()?;
        self.write_elsewhere()?;
        let (action, sector, sectors) = self.read();
        self.old.send(action, sector, sectors);
        onlooker.send(action, sector, sectors);
        sleep(Duration::from_millis(300));
        self.rig.lab.heal()?;
        self.rig.perform(&onlooker, [self.read()])
    }

    /// Every ambush has attached the disk elsewhere. The old VM must learn that, by an error or by losing its connection.
    fn write_as_revoked(&mut self) {
        let (action, sector, sectors) = self.write();
        let answer =
            self.rig.runtime.block_on(tokio::time::timeout(STUCK_AFTER, self.old.send(action, sector, sectors)));
        self.rig.expect(Promise::Recovers, answer.is_ok(), || "a write of a revoked attachment hangs".to_owned());
    }

    /// A write lies in a paused host while its guest, restarted elsewhere, writes to the same place.
    fn ghost_write(&mut self) -> Result<()> {
        if self.random.one_in(2) {
            // Then it is a connection's first write.
            self.old = self.rig.start_vm(self.disk, self.victim)?;
        }
        self.rig.lab.pause_daemon(Node::Host(self.victim));
        sleep(Duration::from_millis(20));
        let (action, sector, sectors) = self.write();
        let ghost = self.old.send(action, sector, sectors);
        self.write_elsewhere()?;
        self.rig.lab.resume(Node::Host(self.victim));
        let _ = self.rig.runtime.block_on(tokio::time::timeout(Duration::from_secs(5), ghost));
        Ok(())
    }

    /// The old owner's write to the array is held up in the network until the new owner's has been flushed.
    fn late_array_write(&mut self) -> Result<()> {
        let (rig, victim) = (self.rig, [Node::Host(self.victim)]);
        // Leaves the victim with an open session, and nothing to write before the block itself.
        rig.drain(&[self.disk])?;
        let write = self.write();
        rig.lab.cut_one_way(&victim, &[Node::Array])?;
        let cut = Instant::now();
        self.old.send(write.0, write.1, write.2);
        let _ = rig.operate_within(Duration::from_millis(400), &["drain", &rig.name(self.disk)]);
        if self.random.one_in(2) {
            self.isolate()?;
        }
        self.write_elsewhere()?;
        rig.drain(&[self.disk])?;
        rig.lab.heal()?;
        // TCP doubles its wait each time, so it sends again within as long as the cut has lasted.
        sleep(cut.elapsed().min(Duration::from_secs(6)) + Duration::from_millis(300));
        Ok(())
    }

    /// The old owner's write hangs in its kernel, and lands when the hang ends. The guest has meanwhile written to the
    /// same place elsewhere, and the operator has tried to drain that.
    fn hung_write(&mut self, daemon_crashes: bool) -> Result<()> {
        let (rig, victim) = (self.rig, Node::Host(self.victim));
        let name = rig.name(self.disk);
        let drain_for = |limit| _ = rig.operate_within(limit, &["drain", &name]);
        rig.drain(&[self.disk])?;
        rig.lab.break_mount(MountFault::LateWrites, Scope { volume: Some(name.clone()), ..Scope::mount(victim) })?;
        let (first, second, elsewhere) = (self.write(), self.write(), self.other_host());
        rig.perform(&self.old, [first])?;
        drain_for(Duration::from_millis(400));
        if daemon_crashes {
            rig.inspect(victim)?;
            rig.lab.kill_daemon(victim)?;
        }
        self.old.abandon();
        let line = rig.start_vm(self.disk, elsewhere)?;
        rig.perform(&line, [second])?;
        if daemon_crashes {
            // So far only the old writer has answered. Now its successor must not vouch for it.
            rig.start_hosts(&[victim])?;
        }
        drain_for(Duration::from_secs(3));
        rig.lab.heal_mounts(None)?;
        // Another block, so that nothing makes good a late write.
        rig.perform(&line, [(second.0, second.1 + BLOCK, BLOCK)])
    }

    fn isolate(&self) -> Result<()> {
        let victim = Node::Host(self.victim);
        let others: Vec<Node> = self.rig.lab.nodes().into_iter().filter(|node| *node != victim).collect();
        self.rig.lab.cut(&[victim], &others)
    }

    fn write_elsewhere(&mut self) -> Result<()> {
        self.old.abandon();
        let line = self.rig.start_vm(self.disk, self.other_host())?;
        self.rig.perform(&line, [self.write()])
    }

    fn other_host(&mut self) -> usize {
        let hosts = self.rig.lab.spec().hosts;
        (self.victim + 1 + self.random.index(hosts - 1)) % hosts
    }

    fn read(&self) -> Order {
        (Action::Read, self.sector, BLOCK)
    }

    fn write(&mut self) -> Order {
        let content = Stamp::series(u32::MAX / 8).after(self.random.below(1 << 28) as u32 * BLOCK);
        (Action::Write(content), self.sector, BLOCK)
    }
}
