//! What an operator does between faults: taking a disk out and back in, and giving its name to a new one.

use super::check::Promise;
use super::guest::Guest;
use super::history::{Action, Via};
use super::rig::Rig;
use super::stamp::Stamp;
use super::workload::SPOT_SECTORS;
use super::{Draw, drained};
use crate::cluster::Node;
use anyhow::Result;
use blockpool_block::Random;
use std::collections::BTreeSet;

/// Stops the guest, does something to its disk, and starts another guest on what comes of it.
pub fn renew(rig: &Rig, guest: &mut Guest, images: &[usize], random: &mut Random) -> Result<()> {
    rig.stop_guests(std::slice::from_ref(guest))?;
    let image = images[random.index(images.len())];
    let export = if random.one_in(2) {
        replace(rig, guest.export, image)?
    } else {
        release_and_adopt(rig, guest.export, random).map(|()| guest.export)?
    };
    *guest = guest.start_again(&rig.dialler, export, random.index(rig.lab.spec().hosts), random.next_u64());
    Ok(())
}

/// The new disk must inherit nothing with the name.
fn replace(rig: &Rig, disk: usize, image: usize) -> Result<usize> {
    let name = rig.name(disk);
    rig.recorder.note(format!("deleting {name}, and cloning it anew"));
    delete(rig, disk)?;
    rig.clone_disk(&name, image)
}

/// Reads the disk from the array one last time first.
pub fn delete(rig: &Rig, disk: usize) -> Result<()> {
    rig.recorder.history().exports[disk].is_deleted = true;
    rig.drain(&[disk])?;
    drained::read_from_array(rig, &[disk])?;
    rig.remove_disk("delete", disk)
}

/// A released volume is the disk, and may be written directly. Once it is adopted again, no host may remember it.
fn release_and_adopt(rig: &Rig, disk: usize, random: &mut Random) -> Result<()> {
    let name = rig.name(disk);
    rig.recorder.note(format!("releasing {name}, changing it, and adopting it"));
    rig.remove_disk("release", disk)?;
    rig.read_whole(&[disk], |_| Via::DrainedArray)?;

    let spots = rig.recorder.history().exports[disk].sectors / SPOT_SECTORS;
    let content = Stamp::series(u32::MAX / 4 + random.below(1 << 28) as u32);
    let sectors = (random.below(8) as u32..spots).step_by(8).map(|spot| spot * SPOT_SECTORS);
    let line = rig.connect(disk, Via::DrainedArray)?;
    rig.perform(&line, sectors.map(|sector| (Action::Write(content.after(sector)), sector, SPOT_SECTORS)))?;
    rig.perform(&line, [(Action::Flush, 0, 0)])?;
    rig.operate(&["disk", "adopt", &name])
}

/// With every host up, no two copies of a disk's log may share a failure domain.
pub fn check_domains(rig: &Rig) -> Result<()> {
    let Some(racks) = rig.lab.spec().failure_domains else { return Ok(()) };
    for row in rig.lab.disks()?.iter().filter(|row| row.state == "dirty" && !row.short_of_copies) {
        let hosts: Vec<Node> = row.owner.iter().chain(&row.peers).map(|it| rig.lab.node(it)).collect::<Result<_>>()?;
        let rack = |host: &Node| if let Node::Host(index) = host { index % racks } else { racks };
        let is_spread = hosts.iter().map(rack).collect::<BTreeSet<_>>().len() == hosts.len();
        rig.expect(Promise::CopiesSpanDomains, is_spread, || format!("with {racks} racks: {row:?}"));
    }
    Ok(())
}
