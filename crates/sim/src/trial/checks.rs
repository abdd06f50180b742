//! The promises, checked on what can be seen from outside: replies, the wire, and the array's bytes.

use super::guest::{Open, OpenWrite};
use super::{Checked, Symptom, Trial};
use crate::cluster::machine_of;
use crate::content::{self, CELLS_PER_BLOCK, Value};
use crate::history::Moment;
use blockpool_block::{Block, BlockRange, VolumeName};
use blockpool_log::{Reply, RequestId};

impl Trial {
    pub(super) fn check_reply(&mut self, id: RequestId, reply: Reply) -> Checked {
        let Some(open) = self.open.remove(&id.cookie) else { return Ok(()) };
        let checked = match (&open.write, &reply) {
            (None, Reply::Written) if open.is_flush() => self.check_flush(&open),
            (None, Reply::Blocks(blocks)) if !open.is_flush() => {
                let is_allowed = self.check_not_deleted(&open).and_then(|()| self.check_not_revoked(&open));
                is_allowed.and_then(|()| self.check_read(&open, blocks))
            }
            (Some(write), Reply::Written) => {
                self.check_not_deleted(&open).and_then(|()| self.check_acknowledgement(&open, write))
            }
            (_, Reply::Revoked) => self.check_revoked(&open),
            (_, Reply::Failed) if open.may_fail || self.going_back.has_overwritten_ring() && open.may_read_ring() => {
                self.guests[open.disk].errands.extend(open.errand.clone());
                Ok(())
            }
            (_, Reply::Failed) if self.needs_rotten_block(&open) => Ok(()),
            _ => Err(Symptom::WrongReply.because(format!("{reply:?}"))),
        };
        self.answered += 1;
        if open.write.is_some() && !matches!(reply, Reply::Revoked) {
            self.end_outage(open.disk, open.socket.host, open.sent);
            self.read_after_write(open.disk, open.cells.clone());
        }
        self.try_switch(open.disk);
        checked
            .map_err(|it| it.symptom.because(format!("{} (request #{} of disk {})", it.details, open.sent, open.disk)))
    }

    /// A host has just been told that the array can't read these blocks. That excuses the failure of the requests that
    /// are open now and need one of them. A clone that can't read its image has its own volume to fall back on,
    /// unless that needs filling.
    pub(super) fn excuse_readers(&mut self, volume: &VolumeName, blocks: &BlockRange) {
        let needs_filling = Vec::from_iter((0..self.disks.len()).map(|disk| self.needs_filling(disk)));
        for open in self.open.values_mut() {
            let disk = &self.disks[open.disk];
            let image = disk.image.as_ref().filter(|_| open.socket.is_to_image);
            let source = image.map_or(&disk.volume, |image| &image.volume.name);
            let is_its_image = disk.image.as_ref().is_some_and(|image| image.volume.name == *volume);
            let is_needed = source == volume || is_its_image && needs_filling[open.disk];
            open.may_fail |= is_needed && open.blocks_to_read().any(|addr| blocks.contains(&addr));
            let is_its_redo_log = image.is_none() && *volume == disk.redo_log.name;
            let in_ring = || disk.ever_logged.iter().filter(|(place, _)| blocks.contains(place));
            let lay_there = |addr| in_ring().any(|(_, block)| disk.history.has_had(addr, block));
            open.may_fail |= is_its_redo_log && open.blocks_to_read().any(lay_there);
        }
    }

    /// A clone that doesn't need filling has the block in its own volume.
    fn needs_rotten_block(&self, open: &Open) -> bool {
        let image = self.disks[open.disk].image.as_ref();
        let image = image.filter(|_| open.socket.is_to_image || self.needs_filling(open.disk));
        image.is_some_and(|image| open.blocks_to_read().any(|addr| self.cluster.has_rotted(image, addr)))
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
        let life = write.life.ok_or_else(|| Symptom::GhostWrite.because("a write without the current token"))?;
        let now = self.next_moment();
        open.cells.clone().for_each(|cell| self.disks[open.disk].history.acknowledge(cell, life, open.sent, now));
        let disk = &self.disks[open.disk];
        let volume = &self.cluster.array.volumes[&disk.volume];
        let is_write_through = disk.write_through_known.is_some_and(|known| known < open.sent);
        for (index, cell) in open.cells.clone().enumerate() {
            let addr = cell / CELLS_PER_BLOCK;
            let is_new_enough = |block: Block| disk.history.is_as_new_as(cell, Value::of(&block, cell), open.sent);
            // Where the disk needs filling, a trim may leave a block the origin's, and the volume alone proves nothing.
            let is_flushed = || match self.needs_filling(open.disk) {
                false => is_new_enough(volume.read_flushed(addr)),
                true => {
                    (is_new_enough(volume.read_flushed(addr)) || is_new_enough(disk.origin(addr)))
                        && self.is_logged(open.disk, cell, open.sent)
                }
            };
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

    /// Rests on the hosts' own accounts. The lab measures real memory.
    pub(super) fn check_memory(&self) -> Checked {
        for (index, status) in self.cluster.machines.iter().map(|machine| machine.status()).enumerate() {
            let Some(status) = status else { continue };
            let pool = &status.pool;
            let blocks = status.log.pinned_bytes + pool.kept_bytes + pool.local_copy_bytes;
            let used = blocks + pool.map_bytes + pool.directory_bytes;
            if used > self.plan.setup.memory_of(index) as u64 {
                return Err(Symptom::TooMuchMemory.because(format!("machine {index} uses {used} bytes: {status:?}")));
            }
        }
        Ok(())
    }
}
