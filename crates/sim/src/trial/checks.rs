//! The promises, checked on what can be seen from outside: replies, the wire, and the array's bytes.

use super::guest::{Open, OpenWrite};
use super::{Checked, Symptom, Trial};
use crate::cluster::machine_of;
use crate::content::{self, CELLS_PER_BLOCK, Value};
use crate::history::Moment;
use blockpool_block::{Block, BlockRange, METADATA_VOLUME, VolumeName};
use blockpool_log::{Reply, RequestId};

impl Trial {
    pub(super) fn check_reply(&mut self, id: RequestId, reply: Reply) -> Checked {
        let Some(open) = self.open.remove(&id.cookie) else { return Ok(()) };
        let checked = match (&open.write, &reply) {
            (None, Reply::Written) if open.is_flush() => self.check_flush(&open),
            (None, Reply::Blocks(blocks)) if !open.is_flush() => {
                self.check_not_deleted(&open).and_then(|()| self.check_read(&open, blocks))
            }
            (Some(write), Reply::Written) => {
                self.check_not_deleted(&open).and_then(|()| self.check_acknowledgement(&open, write))
            }
            (_, Reply::Failed) if open.may_fail || self.going_back.has_overwritten_ring() && open.may_read_ring() => {
                self.guests[open.disk].errands.extend(open.errand.clone());
                Ok(())
            }
            _ => Err(Symptom::WrongReply.because(format!("{reply:?}"))),
        };
        self.answered += 1;
        if open.write.is_some() {
            self.read_after_write(open.disk, open.cells.clone());
        }
        self.try_switch(open.disk);
        checked
            .map_err(|it| it.symptom.because(format!("{} (request #{} of disk {})", it.details, open.sent, open.disk)))
    }

    /// A host has just been told that the array can't read these blocks. That excuses the failure of the requests that
    /// are open now and need one of them. A clone that can't read its image has its own volume to fall back on.
    pub(super) fn excuse_readers(&mut self, volume: &VolumeName, blocks: &BlockRange) {
        for open in self.open.values_mut() {
            let disk = &self.disks[open.disk];
            let image = disk.image.as_ref().filter(|_| open.socket.is_to_image);
            let source = image.map_or(&disk.volume, |image| &image.volume.name);
            open.may_fail |= source == volume && open.blocks_to_read().any(|addr| blocks.contains(&addr));
            let is_its_redo_log = image.is_none() && *volume == disk.redo_log.name;
            let in_ring = || disk.ever_logged.iter().filter(|(place, _)| blocks.contains(place));
            let lay_there = |addr| in_ring().any(|(_, block)| disk.history.has_had(addr, block));
            open.may_fail |= is_its_redo_log && open.blocks_to_read().any(lay_there);
        }
    }

    fn check_read(&mut self, open: &Open, blocks: &[Block]) -> Checked {
        let (now, addrs) = (self.next_moment(), content::blocks_of(&open.cells));
        if blocks.len() as u64 != addrs.end - addrs.start {
            return Err(Symptom::WrongReply.because(format!("{} blocks for {addrs:?}", blocks.len())));
        }
        let disk = &mut self.disks[open.disk];
        for cell in open.cells.clone() {
            let value = Value::of(&blocks[(cell / CELLS_PER_BLOCK - addrs.start) as usize], cell);
            if !open.socket.is_to_image {
                disk.history.read(cell, value, open.sent, now).map_err(|why| Symptom::WrongRead.because(why))?;
            } else if value != disk.first_value(cell) {
                return Err(Symptom::WrongRead.because(format!("cell {cell} of the image holds {value:?}")));
            }
        }
        Ok(())
    }

    fn check_acknowledgement(&mut self, open: &Open, write: &OpenWrite) -> Checked {
        let now = self.next_moment();
        open.cells.clone().for_each(|cell| self.disks[open.disk].history.acknowledge(cell, write.life, open.sent, now));
        let disk = &self.disks[open.disk];
        let volume = &self.cluster.array.volumes[&disk.volume];
        let is_write_through = disk.write_through_known.is_some_and(|known| known < open.sent);
        for (index, cell) in open.cells.clone().enumerate() {
            let on_array = || Value::of(&volume.read_flushed(cell / CELLS_PER_BLOCK), cell);
            let is_flushed = || disk.history.is_as_new_as(cell, on_array(), open.sent);
            if is_write_through && !is_flushed() {
                return Err(
                    Symptom::EarlyAcknowledgement.because(format!("with write-through, cell {cell} is not flushed"))
                );
            }
            let peers = write.witnesses.get(index).map(|machines| machines & !(1 << machine_of(open.socket.host)));
            // A peer may also have the block from the array, if a takeover has put it there.
            let lacks_peers = peers.is_some_and(|peers| (peers.count_ones() as usize) < self.plan.setup.replicas);
            if lacks_peers && !self.is_logged(open.disk, cell, open.sent) {
                return Err(
                    Symptom::EarlyAcknowledgement.because(format!("cell {cell} has reached fewer than N peers"))
                );
            }
        }
        Ok(())
    }

    /// Notes which open writes a machine has now been sent.
    pub(super) fn witness(&mut self, machine: usize, wire: &[u8]) {
        for value in Value::find_unique(wire) {
            if let Value::Unique { write, index } = value
                && let Some(Open { write: Some(write), .. }) = self.open.get_mut(&Moment::from(write))
                && let Some(machines) = write.witnesses.get_mut(usize::from(index))
            {
                *machines |= 1 << machine;
            }
        }
    }

    /// The array may lag, but it never holds what was not written there, or what a drain had replaced.
    pub(super) fn check_array_change(&mut self, name: &VolumeName, blocks: BlockRange) -> Checked {
        self.check_write_is_not_late(name, &blocks)?;
        let now = self.next_moment();
        if let Some(disk) = self.disks.iter_mut().find(|disk| disk.redo_log.name == *name) {
            let written = blocks.map(|place| (place, self.cluster.array.volumes[name].read(place)));
            disk.ever_logged.extend(written.filter(|(_, block)| !block.is_zero()));
            return Ok(());
        }
        let Some(disk) = self.disks.iter().find(|disk| disk.volume == *name) else {
            return if **name == *METADATA_VOLUME {
                Ok(())
            } else {
                Err(Symptom::WrongArray.because(format!("{name} was written")))
            };
        };
        if self.going_back.is_under_way() {
            return Ok(());
        }
        let volume = &self.cluster.array.volumes[name];
        content::cells_of(blocks).try_for_each(|cell| {
            let value = Value::of(&volume.read(cell / CELLS_PER_BLOCK), cell);
            disk.history
                .check(cell, value, disk.drained, now)
                .map_err(|why| Symptom::WrongArray.because(format!("on {name}, {why}")))
        })
    }

    /// The array must have flushed all that was acknowledged before `since`.
    pub(super) fn check_drained(&mut self, disk: usize, since: Moment) -> Checked {
        let now = self.next_moment();
        let disk = &mut self.disks[disk];
        disk.drained = disk.drained.max(since);
        if disk.deleted.is_some() || self.going_back.has_displaced(since) {
            return Ok(());
        }
        let volume = &self.cluster.array.volumes[&disk.volume];
        disk.extents.iter().cloned().flatten().try_for_each(|cell| {
            let addr = cell / CELLS_PER_BLOCK;
            [volume.read_flushed(addr), volume.read(addr)]
                .iter()
                .try_for_each(|block| disk.history.check(cell, Value::of(block, cell), since, now))
                .map_err(|why| Symptom::NotDrained.because(format!("on {}, {why}", disk.volume)))
        })
    }

    /// Rests on the hosts' own accounts. The lab measures real memory.
    pub(super) fn check_memory(&self) -> Checked {
        for (index, status) in self.cluster.machines.iter().map(|machine| machine.status()).enumerate() {
            let Some(status) = status else { continue };
            let pool = &status.pool;
            let blocks = status.log.pinned_bytes + pool.kept_bytes + pool.local_copy_bytes;
            let used = blocks + pool.map_bytes + pool.directory_bytes;
            if used > self.plan.setup.memory_bytes as u64 {
                return Err(Symptom::TooMuchMemory.because(format!("machine {index} uses {used} bytes: {status:?}")));
            }
        }
        Ok(())
    }
}
