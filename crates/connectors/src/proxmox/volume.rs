//! Proxmox's names, and blockpool's for them. The volume `pool:vm-100-disk-0` is the disk `pool.vm-100-disk-0`.
//!
//! The storage's ID keeps Proxmox off all other disks, also those of another Proxmox cluster with the same VM numbers.

use anyhow::{Context, Result, ensure};
use std::fmt;
use std::str::FromStr;

/// The NAME in each writable export. It is constant, since Proxmox asks for paths before it activates volumes.
pub const ATTACHMENT_NAME: &str = "pve";

pub type VmId = u32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StorageId(String);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// `vm-…`, a layered disk.
    Disk,
    /// `base-…`, an image.
    Template,
}

/// As in `vm-100-disk-0`, whose label is `disk-0`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumeName {
    pub kind: Kind,
    pub owner: VmId,
    label: String,
}

#[derive(Clone, Debug)]
pub struct Volume {
    pub storage: StorageId,
    pub name: VolumeName,
}

impl StorageId {
    pub fn volume(&self, name: VolumeName) -> Volume {
        Volume { storage: self.clone(), name }
    }

    /// None if that disk or image is not this storage's.
    pub fn name_of(&self, stored: &str) -> Option<VolumeName> {
        stored.strip_prefix(&self.0)?.strip_prefix('.')?.parse().ok()
    }
}

impl VolumeName {
    pub fn numbered(owner: VmId, number: usize) -> VolumeName {
        VolumeName { kind: Kind::Disk, owner, label: format!("disk-{number}") }
    }

    pub fn as_kind(&self, kind: Kind) -> VolumeName {
        VolumeName { kind, ..self.clone() }
    }

    pub fn is_cloud_init(&self) -> bool {
        self.label == "cloudinit"
    }

    fn parse(text: &str) -> Option<VolumeName> {
        let (kind, (owner, label)) = match text.split_once('-')? {
            ("vm", rest) => (Kind::Disk, rest.split_once('-')?),
            ("base", rest) => (Kind::Template, rest.split_once('-')?),
            _ => return None,
        };
        let name = VolumeName { kind, owner: owner.parse().ok()?, label: label.into() };
        // With no dot in a label, the last dot of a disk's name ends the storage's ID.
        (is_word(label, b"-_") && name.to_string() == text).then_some(name)
    }
}

impl Volume {
    /// The name of its disk or image.
    pub fn stored(&self) -> String {
        format!("{}.{}", self.storage, self.name)
    }

    pub fn export(&self, snapshot: Option<&str>) -> String {
        match (self.name.kind, snapshot) {
            (_, Some(snapshot)) => format!("{}/{snapshot}", self.stored()),
            (Kind::Disk, None) => format!("{}@{ATTACHMENT_NAME}", self.stored()),
            (Kind::Template, None) => self.stored(),
        }
    }

    /// `id` is as in a VM's configuration.
    pub fn has_id(&self, id: &str) -> bool {
        id.split_once(':')
            .is_some_and(|(storage, name)| storage == self.storage.0 && name.parse().is_ok_and(|it| self.name == it))
    }
}

/// Whether that disk or image is a volume of any Proxmox storage.
pub fn is_volume(stored: &str) -> bool {
    stored.rsplit_once('.').is_some_and(|(_, name)| VolumeName::parse(name).is_some())
}

fn is_word(text: &str, marks: &[u8]) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || marks.contains(&byte))
}

impl FromStr for StorageId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<StorageId> {
        ensure!(is_word(text, b"-_."), "a storage's ID has only letters, digits, dots, dashes and underscores");
        Ok(StorageId(text.into()))
    }
}

impl FromStr for VolumeName {
    type Err = anyhow::Error;

    /// A linked clone's name begins with its template's and a slash, which is only for Proxmox to read.
    fn from_str(text: &str) -> Result<VolumeName> {
        let is_template = |text| VolumeName::parse(text).is_some_and(|name| name.kind == Kind::Template);
        let own = text.split_once('/').filter(|(first, _)| is_template(first)).map_or(text, |(_, own)| own);
        VolumeName::parse(own)
            .context("a volume is named vm-VMID- or base-VMID-, and then letters, digits, dashes and underscores")
    }
}

impl fmt::Display for StorageId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl fmt::Display for VolumeName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let kind = if self.kind == Kind::Disk { "vm" } else { "base" };
        write!(formatter, "{kind}-{}-{}", self.owner, self.label)
    }
}

impl fmt::Display for Volume {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}:{}", self.storage, self.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_has_one_spelling() {
        for text in ["vm-007-a", "vm-+7-a", "vm-7-", "vm-7", "vm-7-a.raw", "vm-7-a@b", "vm-1-a/vm-7-a", "../vm-7-a"] {
            assert!(text.parse::<VolumeName>().is_err(), "{text}");
        }
        assert_eq!("base-1-disk-0/vm-7-disk-2".parse::<VolumeName>().unwrap(), VolumeName::numbered(7, 2));
    }

    #[test]
    fn no_disk_belongs_to_two_storages() {
        let owners = ["a", "a.vm-1-x", "a.vm-1"].map(|id| StorageId(id.into()).name_of("a.vm-1-x.vm-2-y").is_some());
        assert_eq!(owners, [false, true, false]);
    }
}
