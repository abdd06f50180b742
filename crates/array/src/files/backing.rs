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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Store {
    Device { identifier: String },
    File { inode: u64, created: Option<(i64, u32)>, path: PathBuf },
}

impl Backing {
    pub fn of(file: &File) -> io::Result<Backing> {
        let attributes = Attributes::fresh(file)?;
        match attributes.kind() {
            FileType::BlockDevice => Backing::of_device(&sysfs_folder(&attributes)),
            _ => Backing::of_file(&path_through(file)),
        }
    }

    pub fn is_same(&self, other: &Backing) -> bool {
        self.store.is_same(&other.store) && self.part == other.part
    }

    pub fn overlaps(&self, other: &Backing) -> bool {
        let either_is_whole = self.part.is_none() || other.part.is_none();
        self.store.is_same(&other.store) && (either_is_whole || self.part == other.part)
    }

    /// The regular file that holds the content, if one does.
    pub fn file_path(&self) -> Option<&Path> {
        match &self.store {
            Store::File { path, .. } => Some(path),
            Store::Device { .. } => None,
        }
    }

    fn of_file(path: &Path) -> io::Result<Backing> {
        let attributes = Attributes::at(path)?;
        let store =
            Store::File { inode: attributes.inode(), created: attributes.created(), path: path.canonicalize()? };
        Ok(Backing { store, part: None })
    }

    /// Looks through partitions, loop devices and multipath maps, to the store that they lead to.
    fn of_device(sysfs: &Path) -> io::Result<Backing> {
        let read = |name: &str| read_attribute(sysfs, name);
        let part_of = |whole: io::Result<Backing>, part| Ok(Backing { part, ..whole? });
        let mapping = read("dm/uuid").unwrap_or_default();
        let mapped_partition = mapping.strip_prefix("part").and_then(|rest| Some(rest.split_once('-')?.0.to_owned()));
        if let Some(number) = read("partition") {
            part_of(Backing::of_device(&sysfs.join("..")), Some(number))
        } else if let Some(path) = read("loop/backing_file") {
            let offset = read("loop/offset").filter(|offset| offset != "0");
            part_of(Backing::of_file(Path::new(&path)), offset.map(|offset| format!("from byte {offset}")))
        } else if mapping.starts_with("mpath-") || mapped_partition.is_some() {
            let below = fs::read_dir(sysfs.join("slaves"))?.next().ok_or(io::Error::other("the LUN has no path"))??;
            part_of(Backing::of_device(&below.path()), mapped_partition)
        } else {
            let advice = "the device has no WWID, UUID or serial number to know it by; put a logical volume on it";
            let identifier = IDENTIFIERS.into_iter().find_map(read).ok_or(io::Error::other(advice))?;
            Ok(Backing { store: Store::Device { identifier }, part: None })
        }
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
        && read_attribute(&sysfs_folder(attributes), "ro").as_deref() == Some("1")
}

fn sysfs_folder(device: &Attributes) -> PathBuf {
    let (major, minor) = device.device_numbers();
    format!("/sys/dev/block/{major}:{minor}").into()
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
}
