//! The disks that a host has anything to do with.

use crate::procedures::steward;
use crate::state::disk::Disk;
use crate::state::shared::Shared;
use blockpool_block::{DiskId, Map};
use std::rc::Rc;

pub(crate) struct Table {
    pub shared: Rc<Shared>,
    disks: Map<DiskId, Disk>,
}

impl Table {
    pub fn new(shared: Shared) -> Table {
        Table { shared: Rc::new(shared), disks: Map::default() }
    }

    pub fn get(&self, id: DiskId) -> Option<&Disk> {
        self.disks.get(&id)
    }

    pub fn get_or_add(&mut self, id: DiskId) -> Disk {
        let disk = self.disks.entry(id).or_insert_with(|| {
            self.shared.memory.disks.update(|disks| disks + 1);
            let disk = Disk::new(id, self.shared.clone());
            self.shared.io.detach(steward::run(disk.clone()));
            disk
        });
        disk.clone()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Disk> {
        self.disks.values()
    }

    pub fn remove_retired(&mut self) {
        for id in std::mem::take(&mut self.shared.agenda.borrow_mut().retired) {
            self.disks.remove(&id);
        }
        self.shared.memory.disks.set(self.disks.len());
    }
}
