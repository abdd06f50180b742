//! Finding the programs on this machine that have a file or a device open for writing, such as a download that has stalled.
//!
//! A lease would tell that too. But NFS 4 refuses one for other reasons, and it would count the hosts' own handles.

use super::devices::{self, Target, entries};
use anyhow::{Result, bail};
use procfs::FromRead;
use procfs::process::{MMPermissions, MMapPath, MemoryMap, MemoryMaps};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, openat, statx};
use std::fs;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

/// A process's mappings can't be read while it waits for a mount that hangs. One that is only busy answers far sooner.
const MAPPINGS_WITHIN: Duration = Duration::from_secs(10);

/// A file's device and inode, or a block device and [`NO_INODE`].
type Identity = (u32, u32, u64);
const NO_INODE: u64 = 0;

/// A pipe has none. This command's callers don't count, since they know whether they have finished. Nor does
/// blockpool, which keeps a released volume open for a while.
pub(crate) fn ensure_no_writer(start: impl AsFd, path: &Path, shown: &str) -> Result<()> {
    let Some(file) = identity(&start, path) else { return Ok(()) };
    let target = match file {
        (major, minor, NO_INODE) => Target::Device((major, minor)),
        (major, minor, inode) => {
            let size_bytes = statx(&start, path, AtFlags::EMPTY_PATH, StatxFlags::SIZE)?.stx_size;
            Target::File { file_system: (major, minor), inode, size_bytes }
        }
    };
    let devices = devices::leading_to(&real_path(start, path)?, target);
    if let Some(place) = devices::writable_mount(&devices) {
        bail!("{shown} is mounted for writing at {place}; unmount it first");
    }
    let leads_to_file = |other: Identity| other == file || other.2 == NO_INODE && devices.contains(&(other.0, other.1));
    let own = fs::read_link("/proc/self").ok().map(|pid| Path::new("/proc").join(pid));
    let callers = Vec::from_iter(std::iter::successors(own, |process| parent_of(process)));
    let writing_descriptors = |process: &Path| {
        // The link's own mode says how the file was opened.
        let is_for_writing = |link: &Path| link.symlink_metadata().is_ok_and(|it| it.mode() & libc::S_IWUSR != 0);
        let links = entries(&process.join("fd"))
            .filter(move |it| is_for_writing(it) && identity(CWD, it).is_some_and(leads_to_file));
        links.filter_map(|link| Some(link.file_name()?.to_owned()))
    };
    // A shell passes its descriptors on to all that it starts, under the same numbers.
    let inherited = Vec::from_iter(callers.iter().skip(1).flat_map(|caller| writing_descriptors(caller)));
    let own_program = fs::read_link("/proc/self/exe").ok();
    for process in entries(Path::new("/proc")).filter(|it| !callers.contains(it) && !it.is_symlink()) {
        let Ok(program) = fs::read_link(process.join("exe")) else { continue };
        let (name, pid) = (program.file_name().unwrap_or_default(), process.file_name().unwrap_or_default());
        let is_ours = name.as_encoded_bytes().starts_with(b"blockpool") || Some(&program) == own_program.as_ref();
        if is_ours {
            continue;
        }
        let (name, pid) = (name.display(), pid.display());
        let has_handle = writing_descriptors(&process).any(|number| !inherited.contains(&number));
        match if has_handle { Some(true) } else { has_mapping_for_writing(&process, file) } {
            Some(false) => {}
            Some(true) => bail!("{name} (process {pid}) has {shown} open for writing; wait until it has ended"),
            None => bail!("can't tell whether {name} (process {pid}) writes {shown}, since it hangs; end it, or wait"),
        }
    }
    Ok(())
}

/// A shared mapping outlives its handle. None if the process doesn't show its mappings in time.
fn has_mapping_for_writing(process: &Path, file: Identity) -> Option<bool> {
    // Btrfs and overlayfs name another device here than they do in a file's status.
    let is_file = move |map: &MemoryMap| {
        (map.dev.0.cast_unsigned(), map.dev.1.cast_unsigned(), map.inode) == file
            || map.inode == file.2 && matches!(&map.pathname, MMapPath::Path(path) if identity(CWD, path) == Some(file))
    };
    let (maps, (answer, answered)) = (process.join("maps"), mpsc::channel());
    std::thread::spawn(move || {
        // The library takes only UTF-8, and any file that is mapped may have another name.
        let text = fs::read(maps).unwrap_or_default();
        let maps = MemoryMaps::from_read(String::from_utf8_lossy(&text).as_bytes()).into_iter().flatten();
        let mut writable = maps.filter(|map| map.perms.contains(MMPermissions::WRITE | MMPermissions::SHARED));
        _ = answer.send(writable.any(|map| is_file(&map)));
    });
    answered.recv_timeout(MAPPINGS_WITHIN).ok()
}

/// It asks no server, since another program's file may be on a mount that hangs.
fn identity(start: impl AsFd, path: &Path) -> Option<Identity> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let found = statx(start, path, flags, StatxFlags::TYPE | StatxFlags::INO).ok()?;
    match FileType::from_raw_mode(found.stx_mode.into()) {
        FileType::RegularFile => Some((found.stx_dev_major, found.stx_dev_minor, found.stx_ino)),
        FileType::BlockDevice => Some((found.stx_rdev_major, found.stx_rdev_minor, NO_INODE)),
        _ => None,
    }
}

/// An empty path stands for `start` itself.
fn real_path(start: impl AsFd, path: &Path) -> Result<PathBuf> {
    let opened = match path.as_os_str().is_empty() {
        true => None,
        false => Some(openat(&start, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?),
    };
    let handle = opened.as_ref().map_or(start.as_fd(), AsFd::as_fd);
    Ok(fs::read_link(format!("/proc/self/fd/{}", handle.as_raw_fd()))?)
}

fn parent_of(process: &Path) -> Option<PathBuf> {
    let status = fs::read(process.join("status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    Some(Path::new("/proc").join(status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim()))
}
