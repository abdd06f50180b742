//! The troubles, and inflicting them.

use std::time::Instant;

use anyhow::Result;

use super::guest::Habit;
use super::schedule::sleep_until;
use crate::array::{MountFault, Scope};
use crate::cluster::{Lab, Node};
use crate::desktops::disk_name;

const TROUBLED_HOST: usize = 1;
const LOST_PERCENT: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Trouble {
    /// Nothing happens, which shows the noise
    None,
    /// One disk's folder hangs, while its guest reads and writes as fast as it can
    HungVolume,
    /// The same, but every request to the folder fails
    FailingVolume,
    /// Two guests trim without end, 1 GiB at a time
    Trims,
    /// Two guests overwrite 16 MiB without end, 1 MiB at a time
    Flood,
    /// A host runs for 20 ms in every 520
    SlowPeer,
    /// A twentieth of the packets between one host and the others are lost
    LossyPeer,
    /// A host's mount hangs
    NoArrayPath,
}

impl Trouble {
    /// The guests that it adds, all on the first host.
    pub(super) fn culprits(self) -> &'static [Habit] {
        match self {
            Trouble::HungVolume | Trouble::FailingVolume => &[Habit::Hammer],
            Trouble::Trims => &[Habit::Trim; 2],
            Trouble::Flood => &[Habit::Overwrite; 2],
            Trouble::None | Trouble::SlowPeer | Trouble::LossyPeer | Trouble::NoArrayPath => &[],
        }
    }

    /// The host whose trouble it is. Its own disks are checked, but not measured.
    pub(super) fn host(self) -> Option<usize> {
        matches!(self, Trouble::SlowPeer | Trouble::LossyPeer | Trouble::NoArrayPath).then_some(TROUBLED_HOST)
    }

    /// From now until `end`. `culprit` is the first culprit's desktop.
    pub(super) fn inflict(self, lab: &Lab, culprit: u32, end: Instant) -> Result<()> {
        let (host, disk) = (Node::Host(TROUBLED_HOST), disk_name(culprit));
        match self {
            Trouble::None | Trouble::Trims | Trouble::Flood => {}
            Trouble::HungVolume => lab.break_disk(MountFault::Hang, &disk, None)?,
            Trouble::FailingVolume => lab.break_disk(MountFault::Fail, &disk, None)?,
            Trouble::NoArrayPath => lab.break_mount(MountFault::Hang, Scope::mount(host))?,
            Trouble::LossyPeer => {
                let others: Vec<Node> = (0..lab.spec().hosts).map(Node::Host).filter(|other| *other != host).collect();
                lab.lose_packets(&[host], &others, LOST_PERCENT)?;
            }
            Trouble::SlowPeer => lab.slow_down(&[host], end),
        }
        sleep_until(end);
        lab.heal()?;
        lab.heal_mounts(None)
    }
}
