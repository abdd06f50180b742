//! What a disk's volume and its block map may hold (R15, R24).

use super::power_cut::Survivors;
use super::{Checked, Symptom, Trial};
use crate::cluster::Landing;
use crate::content::{self, CELLS_PER_BLOCK, Value};
use crate::history::Moment;
use crate::redo_format::Listing;
use blockpool_block::{Block, BlockAddr, BlockRange, VolumeName};
use blockpool_log::Record;
use blockpool_log::redo::Chain;

impl Trial {
    pub(super) fn check_array_change(
        &mut self,
        name: &VolumeName,
        blocks: BlockRange,
        write: Option<Landing>,
    ) -> Checked {
        self.check_write_is_not_late(name)?;
        let is_written =
            |record: &&Record| record.volume.name == *name || record.redo_log.iter().any(|it| it.name == *name);
        if write.is_some() && self.cluster.etcd.records().find(is_written).is_some_and(Record::is_clean) {
            return Err(Symptom::WrongArray.because(format!("{name} was written under a clean record")));
        }
        let now = self.next_moment();
        if let Some(disk) = self.disks.iter().position(|disk| disk.redo_log.name == *name) {
            match &write {
                Some(write) => self.see_redo_log_write(disk, blocks.start, write),
                None => self.see_unflushed_block(disk, blocks.start),
            }
            if write.is_some_and(|write| !write.is_discard) {
                self.disks[disk].allocated.extend(blocks.clone());
            }
            let written = blocks.map(|place| (place, self.cluster.array.volumes[name].read(place)));
            self.disks[disk].ever_logged.extend(written.filter(|(_, block)| !block.is_zero()));
            return Ok(());
        }
        let Some(disk) = self.disks.iter().position(|disk| disk.volume == *name) else {
            return Err(Symptom::WrongArray.because(format!("{name} was written")));
        };
        write.iter().for_each(|write| self.see_volume_write(disk, blocks.start, write));
        if self.going_back.is_under_way() {
            return Ok(());
        }
        blocks.enumerate().try_for_each(|(index, addr)| {
            let overwritten = write.as_ref().map(|write| &write.overwritten[index]);
            let checked = self.check_volume_block(disk, addr, overwritten, now);
            checked.map_err(|why| Symptom::WrongArray.because(format!("on {name}, {why}")))
        })
    }

    pub(super) fn note_deallocation(&mut self, name: &VolumeName, blocks: &BlockRange) {
        for disk in self.disks.iter_mut().filter(|disk| disk.redo_log.name == *name) {
            disk.allocated.retain(|addr| !blocks.contains(addr));
        }
    }

    /// The volume may lag, but it never holds what was not written there, or what a drain had replaced. No write takes
    /// it back to an older version. Where the disk needs filling, an unlisted block may keep whatever it held.
    fn check_volume_block(
        &self,
        number: usize,
        addr: BlockAddr,
        overwritten: Option<&Block>,
        now: Moment,
    ) -> Result<(), String> {
        let disk = &self.disks[number];
        let block = self.cluster.array.volumes[&disk.volume].read(addr);
        let is_unlisted =
            || self.read_redo_log(number, Survivors::None).is_ok_and(|(_, listed)| !listed.contains(addr));
        let may_keep_anything = std::cell::LazyCell::new(|| self.needs_filling(number) && is_unlisted());
        for cell in content::cells_of(addr..addr + 1) {
            let (value, before) = (Value::of(&block, cell), overwritten.map(|block| Value::of(block, cell)));
            let replaced = before.filter(|before| *before != value);
            if let Some(replaced) = replaced.filter(|replaced| disk.history.is_older(cell, value, *replaced)) {
                return Err(format!("cell {cell} has gone back from {replaced:?} to {value:?}"));
            }
            if let Err(why) = disk.history.check(cell, value, disk.drained, now)
                && (replaced.is_some() || !*may_keep_anything)
            {
                return Err(why);
            }
        }
        Ok(())
    }

    /// Whether the disk is excused from having its origin's content in the unlisted blocks of its volume.
    pub(super) fn needs_filling(&self, disk: usize) -> bool {
        self.disks[disk].kind.is_linked() || self.cluster.etcd.get(self.disks[disk].id).record.has_leftovers
    }

    /// The array must have flushed all that was acknowledged before `since`, with no need for the ring. The origin under
    /// the blocks that the note lists is then the disk, and so is the volume alone unless it needs filling.
    pub(super) fn check_drained(&mut self, number: usize, since: Moment) -> Checked {
        let now = self.next_moment();
        self.disks[number].drained = self.disks[number].drained.max(since);
        let disk = &self.disks[number];
        if disk.deleted.is_some() || self.going_back.has_displaced(since) {
            return Ok(());
        }
        let failure = |why| Symptom::NotDrained.because(format!("on {}, {why}", disk.volume));
        let (chain, listed) = self.read_redo_log(number, Survivors::None).map_err(failure)?;
        let redo_log = &self.cluster.array.volumes[&disk.redo_log.name];
        let read = |addr| redo_log.read_flushed(addr);
        let noted = Listing::read(disk.redo_log.size_bytes, chain.ring.start().position, read).map_err(failure)?;
        let (volume, is_plain) = (&self.cluster.array.volumes[&disk.volume], !self.needs_filling(number));
        for cell in disk.extents.iter().cloned().flatten() {
            let addr = cell / CELLS_PER_BLOCK;
            let check = |block: Block| disk.history.check(cell, Value::of(&block, cell), since, now);
            let check_volume = || check(volume.read_flushed(addr)).and_then(|()| check(volume.read(addr)));
            if is_plain || listed.contains(addr) {
                check_volume().map_err(failure)?;
            }
            if !noted.contains(addr) {
                check(disk.origin(addr)).map_err(|why| failure(format!("whose note lacks block {addr}, {why}")))?;
            }
        }
        Ok(())
    }

    /// A block is listed only once a guest has written it, and the volume has flushed a write of it. A host that took
    /// the disk over must find the same blocks listed.
    pub(super) fn check_listing(&self, disk: usize, chain: &Chain, listed: &Listing) -> Result<(), String> {
        if !chain.listed.runs().eq(listed.ranges().iter().cloned()) {
            return Err(format!(
                "hosts would list {:?}, and not {:?}",
                Vec::from_iter(chain.listed.runs()),
                listed.ranges()
            ));
        }
        let (disk, volumes) = (&self.disks[disk], &self.cluster.array.volumes);
        let is_sound = |addr: &BlockAddr| {
            disk.first_listed.contains(*addr)
                || disk.written.contains(addr) && volumes[&disk.volume].has_flushed_write(*addr)
        };
        let added = listed.ranges().iter().filter(|range| !disk.first_listed.covers(range));
        match added.cloned().flatten().find(|addr| !is_sound(addr)) {
            Some(addr) => Err(format!("block {addr} is listed, and the volume has flushed no guest's write of it")),
            None => Ok(()),
        }
    }
}
