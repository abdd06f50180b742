//! What lies behind a volume's name, in terms that are the same on every host and by every path.

use super::directory::{Attributes, path_through};
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Where Linux shows the lasting identifier of a SCSI or NVMe LUN, a logical volume, a RAID set, or a virtual disk.
const IDENTIFIERS: [&str; 5] = ["wwid", "device/wwid", "dm/uuid", "md/uuid", "serial"];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Backing {
    store: Store,
    /// Tells the partitions of one store apart. `None` is all of it.
    part: Option<String>,
    /// What the store is built on, such as the LUNs under a logical volume or under a file's file system. That may
    /// change, so it is no part of the identity.
    #[serde(default)]
    built_on: Vec<Backing>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Store {
    Device { identifier: String },
    File { inode: u64, created: Option<(i64, u32)>, path: PathBuf },
}

/// Tells whether a file or a device shares content with this one, by whatever path. False if either can't be told.
pub fn overlap_with(file: &File) -> impl Fn(&Path) -> bool + use<> {
    let backing = Backing::of(file).ok();
    move |path| backing.as_ref().is_some_and(|backing| Backing::at(path).is_ok_and(|other| other.overlaps(backing)))
}

impl Backing {
    pub fn of(file: &File) -> io::Result<Backing> {
        Backing::at(&path_through(file))
    }

    pub fn is_same(&self, other: &Backing) -> bool {
        self.store.is_same(&other.store) && self.part == other.part
    }

    /// The same on every machine. Where the file system keeps no time of birth, a removed file's may come again.
    pub fn identity(&self) -> String {
        let store = match &self.store {
            Store::Device { identifier } => format!("device {identifier}"),
            Store::File { inode, created: Some((seconds, nanos)), .. } => {
                format!("file {inode} of {seconds}.{nanos:09}")
            }
            Store::File { inode, created: None, .. } => format!("file {inode}"),
        };
        format!("{store} {}", self.part.as_deref().unwrap_or_default())
    }

    /// Whether a write to one could change the other. Two stores that are built on the same LUN, such as two logical
    /// volumes or two files, are taken to have different parts of it.
    pub fn overlaps(&self, other: &Backing) -> bool {
        let lies_under = |lower: &Backing, upper: &Backing| upper.layers().iter().any(|it| it.shares_bytes_with(lower));
        lies_under(self, other) || lies_under(other, self)
    }

    /// The regular files that hold the content, from the top down.
    pub fn file_paths(&self) -> Vec<&Path> {
        let paths = self.layers().into_iter().filter_map(|layer| match &layer.store {
            Store::File { path, .. } => Some(path.as_path()),
            Store::Device { .. } => None,
        });
        paths.collect()
    }

    /// This backing, and all that lies under it.
    fn layers(&self) -> Vec<&Backing> {
        [self].into_iter().chain(self.built_on.iter().flat_map(Backing::layers)).collect()
    }

    /// Only two partitions are known to lie apart. A loop device that begins at an offset may reach into any part.
    fn shares_bytes_with(&self, other: &Backing) -> bool {
        let partition = |backing: &Backing| backing.part.as_ref()?.parse::<u32>().ok();
        self.store.is_same(&other.store) && partition(self).zip(partition(other)).is_none_or(|(one, two)| one == two)
    }

    pub fn at(path: &Path) -> io::Result<Backing> {
        let attributes = Attributes::at(path)?;
        if attributes.kind() == FileType::BlockDevice {
            return Backing::of_device(&sysfs_folder(attributes.device_numbers()));
        }
        let store =
            Store::File { inode: attributes.inode(), created: attributes.created(), path: path.canonicalize()? };
        let built_on = Backing::known_at_or_under(&sysfs_folder(attributes.file_system_numbers()));
        Ok(Backing { store, part: None, built_on })
    }

    /// Looks through partitions, loop devices and multipath maps, to the store that they lead to.
    fn of_device(sysfs: &Path) -> io::Result<Backing> {
        let read = |name: &str| read_attribute(sysfs, name);
        let mapping = read("dm/uuid").unwrap_or_default();
        let mapped_partition = mapping.strip_prefix("part").and_then(|rest| Some(rest.split_once('-')?.0.to_owned()));
        if let Some(number) = read("partition") {
            Ok(Backing::of_device(&sysfs.join(".."))?.narrowed_to(Some(number)))
        } else if let Some(path) = read("loop/backing_file") {
            let offset = read("loop/offset").filter(|offset| offset != "0");
            Ok(Backing::at(Path::new(&path))?.narrowed_to(offset.map(|offset| format!("from byte {offset}"))))
        } else if mapping.starts_with("mpath-") || mapped_partition.is_some() {
            let below = devices_under(sysfs).next().ok_or(io::Error::other("the LUN has no path"))?;
            Ok(Backing::of_device(&below)?.narrowed_to(mapped_partition))
        } else {
            let advice = "the device has no WWID, UUID or serial number to know it by; put a logical volume on it";
            let identifier = IDENTIFIERS.into_iter().find_map(read).ok_or(io::Error::other(advice))?;
            let built_on = devices_under(sysfs).flat_map(|below| Backing::known_at_or_under(&below)).collect();
            Ok(Backing { store: Store::Device { identifier }, part: None, built_on })
        }
    }

    /// A device with no identifier can't have been adopted, but what it is built on can.
    fn known_at_or_under(sysfs: &Path) -> Vec<Backing> {
        match Backing::of_device(sysfs) {
            Ok(backing) => vec![backing],
            Err(_) => devices_under(sysfs).flat_map(|below| Backing::known_at_or_under(&below)).collect(),
        }
    }

    fn narrowed_to(self, part: Option<String>) -> Backing {
        let part = self.part.into_iter().chain(part).reduce(|outer, inner| format!("{outer}/{inner}"));
        Backing { part, ..self }
    }
}

impl Store {
    fn is_same(&self, other: &Store) -> bool {
        match (self, other) {
            (Store::Device { identifier }, Store::Device { identifier: other }) => identifier == other,
            // An inode's number alone may be another file system's, or have been used again.
            (Store::File { inode, created: Some(time), .. }, Store::File { inode: other, created: Some(then), .. }) => {
                (inode, time) == (other, then)
            }
            (Store::File { inode, path, .. }, Store::File { inode: other, path: other_path, .. }) => {
                (inode, path) == (other, other_path)
            }
            _ => false,
        }
    }
}

/// Linux opens such a device for writing, and refuses each write.
pub(super) fn is_read_only_device(attributes: &Attributes) -> bool {
    attributes.kind() == FileType::BlockDevice
        && read_attribute(&sysfs_folder(attributes.device_numbers()), "ro").as_deref() == Some("1")
}

fn sysfs_folder((major, minor): (u32, u32)) -> PathBuf {
    format!("/sys/dev/block/{major}:{minor}").into()
}

/// The folders of the devices that a mapped device or a RAID set is made of.
fn devices_under(sysfs: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(sysfs.join("slaves")).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn read_attribute(sysfs: &Path, name: &str) -> Option<String> {
    fs::read_to_string(sysfs.join(name)).ok().map(|text| text.trim().to_owned()).filter(|text| !text.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A folder in the shape of /sys/block, with these files.
    fn sysfs(files: &[(&str, &str)]) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        for (name, content) in files {
            fs::create_dir_all(root.path().join(name).parent().unwrap()).unwrap();
            fs::write(root.path().join(name), format!("{content}\n")).unwrap();
        }
        root
    }

    #[test]
    fn every_path_to_a_lun_gives_the_same_backing_and_its_partitions_overlap_it() {
        let root = sysfs(&[
            ("sda/device/wwid", "naa.6001"),
            ("sda/sda1/partition", "1"),
            ("sda/sda2/partition", "2"),
            ("sdb/device/wwid", "naa.6001"),
            ("sdc/device/wwid", "naa.6002"),
            ("dm-0/dm/uuid", "mpath-36001"),
            ("dm-0/slaves/sdb/device/wwid", "naa.6001"),
            ("dm-1/dm/uuid", "part1-mpath-36001"),
            ("dm-1/slaves/sdb/device/wwid", "naa.6001"),
            ("vda/serial", ""),
        ]);
        let device = |name: &str| Backing::of_device(&root.path().join(name));
        let [sda, sda1, sda2, sdb, sdc, map, mapped_partition] =
            ["sda", "sda/sda1", "sda/sda2", "sdb", "sdc", "dm-0", "dm-1"].map(|name| device(name).unwrap());
        assert!(sda.is_same(&sdb) && sda.is_same(&map) && sda1.is_same(&mapped_partition));
        assert!(map.overlaps(&sda1) && !map.is_same(&sda1));
        assert!(!sda1.overlaps(&sda2) && !sda.overlaps(&sdc));
        assert!(device("vda").is_err());
    }

    #[test]
    fn a_logical_volume_overlaps_the_luns_under_it_and_not_its_neighbours() {
        let root = sysfs(&[
            ("sda/device/wwid", "naa.6001"),
            ("sda/sda1/partition", "1"),
            ("sda/sda2/partition", "2"),
            ("sdb/device/wwid", "naa.6002"),
            ("dm-0/dm/uuid", "LVM-one"),
            ("dm-1/dm/uuid", "LVM-two"),
            ("dm-2/dm/uuid", "CRYPT-LUKS2-three"),
            ("dm-2/slaves/nameless/slaves/md0/md/uuid", "raid"),
            ("dm-2/slaves/nameless/slaves/md0/slaves/sdb/device/wwid", "naa.6002"),
        ]);
        for slaves in ["dm-0/slaves", "dm-1/slaves"].map(|folder| root.path().join(folder)) {
            fs::create_dir(&slaves).unwrap();
            std::os::unix::fs::symlink("../../sda/sda2", slaves.join("sda2")).unwrap();
        }
        let [sda, sda1, sdb, one, two, encrypted] = ["sda", "sda/sda1", "sdb", "dm-0", "dm-1", "dm-2"]
            .map(|name| Backing::of_device(&root.path().join(name)).unwrap());
        assert!(one.overlaps(&sda) && sda.overlaps(&one) && !one.is_same(&sda));
        assert!(encrypted.overlaps(&sdb) && sdb.overlaps(&encrypted));
        assert!(!one.overlaps(&two) && !one.overlaps(&sda1) && !one.overlaps(&sdb) && !encrypted.overlaps(&sda));
    }
}
