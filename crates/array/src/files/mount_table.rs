//! What this machine has mounted, and how.

use super::directory::Attributes;
use super::renames::Renames;
use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Their clients too may give up on a request that is on its way, so they are treated as NFS is.
const LIKE_NFS: [&str; 8] = ["cifs", "smb3", "ceph", "lustre", "9p", "fuse.ceph-fuse", "fuse.glusterfs", "fuse.sshfs"];
/// These have no server, and no device whose number their files show.
const LOCAL: [&str; 4] = ["btrfs", "zfs", "tmpfs", "overlay"];
/// What the mounts of `blockpool-lab` give as their source.
const SLOW_MOUNT: &str = "blockpool-lab";

/// The options of an NFS mount, or of one like it, that decide when a write is over, and when it is durable (R31).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Nfs {
    /// A write can return an error and still land later.
    pub is_soft: bool,
    /// The most that the client sends in one request: `wsize`.
    pub write_bytes: usize,
}

/// Reading the table asks no server.
pub(super) struct MountTable(String);

/// One line of the table, as proc_pid_mountinfo(5) describes it.
struct Entry<'a> {
    id: &'a str,
    device: &'a str,
    point: &'a str,
    file_system: &'a str,
    source: &'a str,
    options: &'a str,
}

impl Nfs {
    /// None if the file is on another kind of file system.
    pub fn of(file: &File) -> io::Result<Option<Nfs>> {
        let attributes = Attributes::cached(file)?;
        // NFS shows `wsize` as its block size too, rounded down.
        let plain = Nfs { is_soft: false, write_bytes: attributes.block_bytes() };
        let (major, minor) = attributes.file_system_numbers();
        match MountTable::read()?.entries().find(|entry| entry.device == format!("{major}:{minor}")) {
            Some(entry) => Ok(plain.for_entry(&entry)),
            // After `umount --lazy` a mount has left the table, and what was open there still works.
            None => Ok((rustix::fs::fstatfs(file)?.f_type == rustix::fs::NFS_SUPER_MAGIC).then_some(plain)),
        }
    }

    fn for_entry(self, entry: &Entry) -> Option<Nfs> {
        if LIKE_NFS.contains(&entry.file_system) {
            return Some(Nfs { write_bytes: usize::MAX, ..self.with_options(entry.options) });
        }
        entry.file_system.starts_with("nfs").then(|| self.with_options(entry.options))
    }

    fn with_options(self, options: &str) -> Nfs {
        let write_bytes = options.split(',').find_map(|option| option.strip_prefix("wsize=")?.parse().ok());
        let is_soft = options.split(',').any(|option| matches!(option, "soft" | "softerr"));
        Nfs { is_soft, write_bytes: write_bytes.unwrap_or(self.write_bytes) }
    }
}

/// Whether the file is known to be on a file system that sends its writes to no server.
pub(super) fn is_local(file: &File) -> bool {
    let Ok((major, minor)) = Attributes::cached(file).map(|it| it.file_system_numbers()) else { return false };
    let is_listed = |entry: Entry| entry.device == format!("{major}:{minor}") && LOCAL.contains(&entry.file_system);
    major != 0 || MountTable::read().is_ok_and(|table| table.entries().any(is_listed))
}

/// Whether the file's mount keeps its locks on this machine.
pub(super) fn has_local_locks(file: &File) -> io::Result<bool> {
    let (major, minor) = Attributes::cached(file)?.file_system_numbers();
    Ok(MountTable::read()?.has_local_locks(&format!("{major}:{minor}")))
}

pub(super) fn renames_of(file: &File) -> io::Result<Renames> {
    let (major, minor) = Attributes::cached(file)?.file_system_numbers();
    let table = MountTable::read()?;
    Ok(match table.entries().find(|entry| entry.device == format!("{major}:{minor}")) {
        Some(entry) => Renames::of(entry.file_system, entry.options),
        None if Nfs::of(file)?.is_some() => Renames::OnNfs,
        None => Renames::Atomic,
    })
}

pub(super) fn is_slow_mount(file: &File) -> io::Result<bool> {
    let (major, minor) = Attributes::cached(file)?.file_system_numbers();
    let is_it = |entry: Entry| entry.device == format!("{major}:{minor}") && entry.source == SLOW_MOUNT;
    Ok(major == 0 && MountTable::read()?.entries().any(is_it))
}

impl MountTable {
    /// The path of an unrelated mount may have any bytes.
    pub fn read() -> io::Result<MountTable> {
        Ok(MountTable(String::from_utf8_lossy(&fs::read("/proc/self/mountinfo")?).into_owned()))
    }

    fn has_local_locks(&self, device: &str) -> bool {
        let is_local = |option| matches!(option, "nolock" | "local_lock=all" | "local_lock=posix");
        self.entries().any(|entry| entry.device == device && entry.options.split(',').any(is_local))
    }

    /// Names each mount at this path or above it. The path must be absolute, and no link in it is followed.
    pub fn leading_to(&self, path: &Path) -> Vec<String> {
        let escape = |path: String, special: char| path.replace(special, &format!("\\{:03o}", u32::from(special)));
        let path = ['\\', ' ', '\t', '\n'].into_iter().fold(path.to_string_lossy().into_owned(), escape);
        let entries = self.entries().filter(|entry| Path::new(&path).starts_with(entry.point));
        entries.map(|entry| format!("{} {}", entry.id, entry.device)).collect()
    }

    fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.0.lines().filter_map(|line| {
            let (mount, file_system) = line.split_once(" - ")?;
            let [id, _, device, _, point, ..] = mount.split(' ').collect::<Vec<_>>()[..] else { return None };
            let [file_system, source, .., options] = file_system.split(' ').collect::<Vec<_>>()[..] else {
                return None;
            };
            Some(Entry { id, device, point, file_system, source, options })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: &str = "1 0 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n\
        2 1 0:50 / /srv/the\\040array rw - nfs4 server:/a rw,vers=4.2,rsize=8192,wsize=32768,softerr\n\
        3 1 0:51 / /srv/the rw - tmpfs  rw\n";

    #[test]
    fn a_mount_whose_locks_reach_no_server_is_known() {
        let line = |(minor, options)| format!("40 1 0:{minor} / /srv/{minor} rw - nfs nas:/x rw,vers=3,{options}\n");
        let options = ["nolock,local_lock=all", "local_lock=posix", "local_lock=flock", "local_lock=none"];
        let table = MountTable((1..).zip(options).map(line).collect());
        assert_eq!(["0:1", "0:2", "0:3", "0:4"].map(|it| table.has_local_locks(it)), [true, true, false, false]);
    }

    #[test]
    fn options_are_read_whole() {
        let (table, plain) = (MountTable(TABLE.into()), Nfs { is_soft: false, write_bytes: 512 });
        let options = table.entries().nth(1).unwrap().options;
        assert_eq!(plain.with_options(options), Nfs { is_soft: true, write_bytes: 32768 });
        assert_eq!(plain.with_options("rw,hard,softreval"), plain);
    }

    #[test]
    fn other_network_file_systems_are_trusted_no_more_than_nfs() {
        let table = MountTable(format!("{TABLE}4 1 0:52 / /share rw - cifs //server/a rw,soft,wsize=65536\n"));
        let plain = Nfs { is_soft: false, write_bytes: 512 };
        let softness = table.entries().map(|entry| plain.for_entry(&entry).map(|nfs| nfs.is_soft));
        assert_eq!(softness.collect::<Vec<_>>(), [None, Some(true), None, Some(true)]);
    }

    #[test]
    fn only_mounts_at_a_path_or_above_it_lead_to_it() {
        assert_eq!(MountTable(TABLE.into()).leading_to(Path::new("/srv/the array/pool")), ["1 8:1", "2 0:50"]);
    }
}
