//! The faults of a lab's mounts, within one episode.

use super::Draw;
use super::fault::Fault;
use super::history::{Event, Time, What};
use super::rig::Rig;
use crate::array::{MountFault, Scope};
use crate::cluster::{Backend, Node};
use anyhow::Result;
use blockpool_block::Random;

/// A read may share the outcome of an earlier one, whose error is still on its way.
const ERROR_UNDER_WAY: Time = 1_000_000_000;

#[derive(Default)]
pub struct MountFaults {
    /// Since when the array fails reads: of one export, or of all.
    failing: Vec<(Time, Option<usize>)>,
}

impl MountFaults {
    /// Strikes `host` or every host, and the volume of `disk` or every volume. Says what it chose.
    pub fn inject(&mut self, rig: &Rig, fault: Fault, host: Node, disk: usize, random: &mut Random) -> Result<String> {
        let (host, disk) = (random.one_in(2).then_some(host), random.one_in(3).then_some(disk));
        let fault = match fault {
            Fault::HangMount => MountFault::Hang,
            Fault::FailMount => MountFault::Fail,
            Fault::FillArray => MountFault::Full,
            _ if disk.is_none() && random.one_in(3) => MountFault::Detach,
            _ => MountFault::Vanish,
        };
        // A mount that is missing is waited for, but a volume that is missing from it is the array's error.
        if fault == MountFault::Fail || fault == MountFault::Vanish && disk.is_some() {
            self.failing.push((rig.recorder.now(), disk));
        }
        let scope = Scope { mount: host.map(|host| host.to_string()), volume: disk.map(|disk| rig.name(disk)) };
        let (mount, volume) = (scope.mount.as_deref().unwrap_or("all"), scope.volume.as_deref().unwrap_or("all"));
        let choice = format!("({fault:?}) hosts: {mount}, volumes: {volume}");
        rig.lab.break_mount(fault, scope).map(|()| choice)
    }

    pub fn undo(&mut self, rig: &Rig) -> Result<()> {
        if rig.lab.spec().backend == Backend::Mount {
            rig.lab.heal_mounts(None)?;
        }
        let until = rig.recorder.now() + ERROR_UNDER_WAY;
        let events =
            self.failing.drain(..).map(|(from, export)| Event { from, until, what: What::ReadsFail { export } });
        rig.recorder.history().events.extend(events);
        Ok(())
    }
}

/// The file server ends, and all that was open goes stale. When it is back, every host has a new mount.
pub fn restart_server(rig: &Rig, random: &mut Random) -> Result<()> {
    rig.lab.kill(Node::Array)?;
    std::thread::sleep(random.millis(0, 1500));
    rig.lab.restart(Node::Array)
}
