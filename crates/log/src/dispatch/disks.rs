//! The disks that a host has something to do with, and which of them need a step.

use crate::interface::client::ConnectionId;
use crate::interface::io::Io;
use crate::policy::backpressure::memory::Memory;
use crate::safety::disk::Disk;
use crate::safety::metadata::record::Revised;
use crate::safety::owner::Owner;
use crate::shared::Shared;
use blockpool_block::{DiskId, Map, Token};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Disks {
    by_id: BTreeMap<DiskId, Slot>,
    by_connection: Map<ConnectionId, DiskId>,
    /// Those that something has happened to since their last step.
    touched: Vec<DiskId>,
    /// What their maps took at the last tick.
    map_bytes: usize,
}

struct Slot {
    disk: Disk,
    is_touched: bool,
}

impl Disks {
    /// Adds the disk, unless it is here already.
    pub fn add(&mut self, known: &Revised) {
        self.by_id.entry(known.record.id).or_insert_with(|| Slot { disk: Disk::new(known.clone()), is_touched: false });
    }

    pub fn get(&self, id: DiskId) -> Option<&Disk> {
        self.by_id.get(&id).map(|slot| &slot.disk)
    }

    /// For a change that the disk needs no step after. Otherwise use `touch`.
    pub fn get_mut(&mut self, id: DiskId) -> Option<&mut Disk> {
        self.by_id.get_mut(&id).map(|slot| &mut slot.disk)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Disk> {
        self.by_id.values().map(|slot| &slot.disk)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Disk> {
        self.by_id.values_mut().map(|slot| &mut slot.disk)
    }

    pub fn owners(&self) -> impl Iterator<Item = &Owner> {
        self.iter().filter_map(Disk::owner)
    }

    fn owners_mut(&mut self) -> impl Iterator<Item = &mut Owner> {
        self.by_id.values_mut().filter_map(|slot| slot.disk.as_owner()).map(|(owner, _)| owner)
    }

    /// Returns the disk, and sees to it that it gets a step.
    pub fn touch(&mut self, id: DiskId) -> Option<&mut Disk> {
        let slot = self.by_id.get_mut(&id)?;
        if !std::mem::replace(&mut slot.is_touched, true) {
            self.touched.push(id);
        }
        Some(&mut slot.disk)
    }

    pub fn touch_where(&mut self, is_wanted: impl Fn(&Disk) -> bool) {
        for (id, slot) in self.by_id.iter_mut().filter(|(_, slot)| !slot.is_touched && is_wanted(&slot.disk)) {
            slot.is_touched = true;
            self.touched.push(*id);
        }
    }

    pub fn touch_all(&mut self) {
        self.touch_where(|_| true);
    }

    /// Disks share their peers' credit, memory and the pace of trims, and each takes what it can in its step. So the
    /// one that has lately written least goes first: a light writer never queues, and heavy ones take turns.
    pub fn step_touched(&mut self, shared: &mut Shared) {
        let owner = |id: &DiskId| self.by_id.get(id).and_then(|slot| slot.disk.owner());
        let recent_bytes = |id: &DiskId| owner(id).map_or(0.0, |owner| owner.admission().recent_bytes());
        self.touched.sort_by(|one, other| recent_bytes(other).total_cmp(&recent_bytes(one)));
        while let Some(id) = self.touched.pop() {
            if let Some(slot) = self.by_id.get_mut(&id) {
                slot.is_touched = false;
                slot.disk.step(shared);
            }
        }
    }

    /// The disk must have been added.
    pub fn connect(&mut self, io: &mut Io, connection: ConnectionId, token: Option<Token>, disk: DiskId) {
        self.by_connection.insert(connection, disk);
        if let Some(disk) = self.touch(disk) {
            disk.connect(io, connection, token);
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        if let Some(disk) = self.by_connection.remove(&connection).and_then(|id| self.touch(id)) {
            disk.disconnect(connection);
        }
    }

    /// Disconnects every client, and returns their connections.
    pub fn disconnect_all(&mut self) -> Vec<ConnectionId> {
        let connections: Vec<_> = self.by_connection.keys().copied().collect();
        connections.iter().for_each(|connection| self.disconnect(*connection));
        connections
    }

    /// Revoked connections don't count.
    pub fn has_clients(&self) -> bool {
        self.iter().any(|disk| disk.connections().clients() > 0)
    }

    pub fn begin_departure(&mut self) {
        self.by_id.values_mut().for_each(|slot| slot.disk.begin_departure());
        self.touch_all();
    }

    pub fn touch_by_connection(&mut self, connection: ConnectionId) -> Option<&mut Disk> {
        self.touch(*self.by_connection.get(&connection)?)
    }

    /// Forgets idle disks and closed connections, and gives every other disk a step.
    pub fn tick(&mut self) {
        self.by_id.retain(|_, slot| !slot.disk.may_be_forgotten());
        let is_open =
            |id, disk: &DiskId| self.by_id.get(disk).is_some_and(|slot| slot.disk.connections().access(id).is_some());
        self.by_connection.retain(|id, disk| is_open(*id, disk));
        self.touch_all();
        self.owners_mut().for_each(Owner::tick);
    }

    pub fn map_bytes(&self) -> usize {
        self.map_bytes
    }

    /// Holds all maps to their shares of memory (R30).
    pub fn fit_maps(&mut self, memory: &mut Memory) {
        let (mut block_map_bytes, mut scattered_bytes) = (0, 0);
        for owner in self.owners_mut() {
            block_map_bytes += owner.contents().listed().bytes();
            scattered_bytes += owner.contents().listed().scattered_bytes();
        }
        memory.set_block_map_bytes(scattered_bytes);
        self.limit_block_maps_to(memory.limits().block_map_bytes);
        let room = memory.limits().map_bytes.saturating_sub(scattered_bytes);
        self.map_bytes = block_map_bytes + self.shrink_maps_to(room);
    }

    /// Stops the writers whose block maps have more than an equal share of what the smaller ones leave.
    ///
    /// A map doesn't shrink when its share does. So each is also held to what all together leave of twice the room.
    fn limit_block_maps_to(&mut self, mut room: usize) {
        let mut owners: Vec<_> = self.owners_mut().collect();
        let taken = owners.iter().map(|owner| owner.contents().listed().scattered_bytes().min(room)).sum();
        let free = (2 * room).saturating_sub(taken);
        owners.sort_by_key(|owner| owner.contents().listed().scattered_bytes());
        let count = owners.len();
        for (done, owner) in owners.into_iter().enumerate() {
            let (bytes, share) = (owner.contents().listed().scattered_bytes(), room / (count - done));
            owner.set_block_map_full(bytes > share.min(free));
            room -= bytes.min(share);
        }
    }

    /// Fits the fingerprint maps into `room` bytes. The largest give way, so that one disk's scan doesn't cost the
    /// others their maps. Returns what they take.
    fn shrink_maps_to(&mut self, mut room: usize) -> usize {
        let mut owners: Vec<_> = self.owners_mut().collect();
        owners.sort_by_key(|owner| owner.contents().maps().own.bytes());
        let (count, mut map_bytes) = (owners.len(), 0);
        for (done, owner) in owners.into_iter().enumerate() {
            owner.shrink_map_to(room / (count - done));
            let maps = owner.contents().maps();
            room -= maps.own.bytes();
            map_bytes += maps.own.bytes();
        }
        map_bytes
    }
}
