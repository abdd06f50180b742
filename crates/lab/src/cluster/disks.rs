//! Where a lab's disks lie on its array. None of this needs a host or etcd.

use super::{Backend, Lab};
use anyhow::{Context, Result};
use blockpool_array::manifests::{self, Manifest};
use blockpool_block::{DiskRecord, Folder};
use std::collections::BTreeMap;
use std::path::PathBuf;

const LONGEST_READ_BYTES: u64 = 1 << 20;

impl Lab {
    /// The disks that have a manifest and a folder, by name. Those of 0.2.0 or earlier have no folder.
    pub fn disk_records(&self) -> Result<BTreeMap<String, DiskRecord>> {
        let described = manifests::all_in(&self.volumes_dir())?.into_iter().filter_map(|newest| match newest.content {
            Ok(Manifest::Disk(record)) => Some((record.name.to_string(), record)),
            _ => None,
        });
        Ok(described.filter(|(_, record)| self.volumes_dir().join(folder_of(record)).exists()).collect())
    }

    pub fn disk_record(&self, disk: &str) -> Result<DiskRecord> {
        self.disk_records()?.remove(disk).with_context(|| format!("the array has no disk {disk}"))
    }

    /// Inside [`Lab::volumes_dir`].
    pub fn disk_folder(&self, disk: &str) -> Result<PathBuf> {
        Ok(self.volumes_dir().join(folder_of(&self.disk_record(disk)?)))
    }

    /// All of an image or a home volume, with no delay.
    pub fn read_volume(&self, name: &str) -> Result<Vec<u8>> {
        if self.spec().backend != Backend::StandIn {
            return std::fs::read(self.volumes_dir().join(name)).with_context(|| format!("can't read {name}"));
        }
        self.control_array(async |array| {
            let (client, mut bytes) = (array.open(name).await?, Vec::new());
            let size_bytes = client.info().size_bytes;
            for offset in (0..size_bytes).step_by(LONGEST_READ_BYTES as usize) {
                bytes
                    .extend_from_slice(&client.read(offset, LONGEST_READ_BYTES.min(size_bytes - offset) as u32).await?);
            }
            Ok(bytes)
        })
    }
}

/// Relative to the array.
pub fn folder_of(record: &DiskRecord) -> String {
    blockpool_array::path_of_folder(Folder::Disk(record.id))
}
