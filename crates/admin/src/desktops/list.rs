//! `desktops list`. It asks only etcd.

use crate::Operator;
use crate::desktops::set::{Catalog, Slot, no_such_set};
use anyhow::{Result, ensure};
use blockpool_cluster::etcd::Desktops;
use serde::Serialize;

#[derive(Clone, Debug, Serialize)]
pub struct SetRow {
    pub name: String,
    /// None if it has been deleted, which no desktop can have needed.
    pub image: Option<String>,
    /// Where a rollback goes.
    pub previous_image: Option<String>,
    pub persistent: bool,
    /// More than there are disks, if a command is unfinished or a disk has been deleted by its name.
    pub count: u32,
    pub disks: Vec<String>,
    pub attached: usize,
    /// How many get the image once their VMs have shut down.
    pub at_shutdown: usize,
    /// How many stay on another image, since they are persistent.
    pub kept: usize,
    /// How many an unfinished push or rollback has left on another image, or on their way to one.
    pub behind: usize,
}

impl Operator {
    /// In alphabetical order.
    pub async fn list_desktops(&self, only: Option<&str>) -> Result<Vec<SetRow>> {
        let (sets, catalog) = (self.etcd.desktop_sets().await?, self.whole_catalog().await?);
        let meant = sets.iter().filter(|set| only.is_none_or(|name| name == set.name));
        let rows = Vec::from_iter(meant.filter_map(|set| Some(row(&set.name, set.desktops.as_ref()?, &catalog))));
        if let Some(name) = only {
            ensure!(!rows.is_empty(), no_such_set(name));
        }
        Ok(rows)
    }
}

pub(super) fn row(name: &str, set: &Desktops, catalog: &Catalog) -> SetRow {
    let name_of = |image| catalog.image(image).map(|image| image.volume.to_string());
    let members = catalog.members(name, set.count);
    let mut row = SetRow {
        name: name.into(),
        image: name_of(set.image),
        previous_image: set.previous.filter(|previous| *previous != set.image).and_then(name_of),
        persistent: set.is_persistent,
        count: set.count,
        disks: Vec::new(),
        attached: members.iter().filter(|slot| slot.is_attached()).count(),
        at_shutdown: 0,
        kept: 0,
        behind: 0,
    };
    for (slot, disk) in members.iter().filter_map(|slot: &Slot| Some((slot, slot.disk()?))) {
        row.disks.push(disk.name.to_string());
        let [now, next] = [&disk.origin, &disk.next_origin].map(|image| image.as_ref().map(|it| it.id == set.image));
        match (now, next) {
            (Some(true), None | Some(true)) => {}
            _ if slot.is_persistent(set) => row.kept += 1,
            (_, Some(true)) if slot.awaits_shutdown() => row.at_shutdown += 1,
            _ => row.behind += 1,
        }
    }
    row
}
