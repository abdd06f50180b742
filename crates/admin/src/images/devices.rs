//! The block devices through which a file or a device can be written without opening it.

use procfs::FromRead;
use procfs::process::{MountInfo, MountInfos};
use rustix::fs::{major, minor};
use rustix::ioctl::{Getter, Opcode, ioctl};
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

const SECTOR_BYTES: u64 = 512;
/// The file in question has just answered, so one that doesn't is another.
const BACKING_WITHIN: Duration = Duration::from_secs(10);
const LOOP_GET_STATUS64: Opcode = 0x4c05;
/// Linux's `loop_info64`, which begins with the device and the inode of the file.
type LoopInfo = [u64; 29];

/// Its major and minor number.
pub(super) type Device = (u32, u32);

#[derive(Clone, Copy)]
pub(super) enum Target {
    File { file_system: Device, inode: u64, size_bytes: u64 },
    Device(Device),
}

/// The loop devices on the target, the target itself if it is a device, and all that is stacked on those.
pub(super) fn leading_to(real_path: &Path, target: Target) -> Vec<Device> {
    let is_loop_on_it = |disk: &PathBuf| {
        let Ok(named) = fs::read(disk.join("loop/backing_file")) else { return false };
        let named = Path::new(OsStr::from_bytes(named.strip_suffix(b"\n").unwrap_or(&named)));
        // A look at another loop device's file would hang with that file's mount, so most are told by their size.
        named == real_path
            || matches!(target, Target::File { file_system, inode, size_bytes }
                if fits(disk, size_bytes) == Some(true) && backing_of(disk, named) == Some((file_system, inode)))
    };
    let mut unseen = Vec::from_iter(entries(Path::new("/sys/block")).filter(is_loop_on_it));
    if let Target::Device((major, minor)) = target {
        unseen.push(format!("/sys/dev/block/{major}:{minor}").into());
    }
    let mut found = Vec::new();
    while let Some(device) = unseen.pop() {
        found.extend(fs::read_to_string(device.join("dev")).ok().and_then(|numbers| parse(&numbers)));
        let partitions = entries(&device).filter(|it| it.join("partition").exists());
        // A loop device is not listed as a holder of the device that it is on.
        let loops = entries(Path::new("/sys/block")).filter(|it| is_loop_on_device(it, &device));
        unseen.extend(partitions.chain(entries(&device.join("holders"))).chain(loops));
    }
    found
}

fn is_loop_on_device(disk: &Path, device: &Path) -> bool {
    let name = || device.canonicalize().ok()?.file_name()?.to_str().map(|name| format!("/dev/{name}\n"));
    fs::read_to_string(disk.join("loop/backing_file")).is_ok_and(|named| Some(named) == name())
}

/// Whether this loop device has the size that a file of so many bytes would give it.
fn fits(disk: &Path, file_bytes: u64) -> Option<bool> {
    let number = |name| fs::read_to_string(disk.join(name)).ok()?.trim_end().parse::<u64>().ok();
    let limit = Some(number("loop/sizelimit")?).filter(|limit| *limit > 0).unwrap_or(u64::MAX);
    Some(file_bytes.checked_sub(number("loop/offset")?)?.min(limit) / SECTOR_BYTES == number("size")?)
}

/// The file system and the inode of a loop device's file. Its name may be another link, or one of another namespace.
fn backing_of(disk: &Path, named: &Path) -> Option<(Device, u64)> {
    let (node, named) = (Path::new("/dev").join(disk.file_name()?), named.to_owned());
    let (answer, answered) = mpsc::channel();
    std::thread::spawn(move || {
        let by_device = File::open(node).ok().and_then(|device| {
            // SAFETY: this request fills in a `loop_info64`, which has the size of `LoopInfo`. Any bytes are a valid one.
            let info = unsafe { ioctl(&device, Getter::<LOOP_GET_STATUS64, LoopInfo>::new()) }.ok()?;
            Some((info[0], info[1]))
        });
        // Only root may open the device.
        _ = answer.send(by_device.or_else(|| named.metadata().ok().map(|file| (file.dev(), file.ino()))));
    });
    let (device, inode) = answered.recv_timeout(BACKING_WITHIN).ok()??;
    Some(((major(device), minor(device)), inode))
}

/// Where a file system on one of them is mounted for writing, in any process's namespace.
pub(super) fn writable_mount(devices: &[Device]) -> Option<String> {
    if devices.is_empty() {
        return None;
    }
    if let Some(mount_point) = writable_mount_of(Path::new("/proc/self"), devices) {
        return Some(mount_point.display().to_string());
    }
    // A process sees only the mounts below its own root.
    let (view_of, mut seen) =
        (|it: &Path| ["ns/mnt", "root"].map(|link| it.join(link).read_link().ok()), BTreeSet::new());
    let mut processes = entries(Path::new("/proc")).filter(|process| {
        let view = view_of(process);
        !process.is_symlink() && (view[0].is_none() || seen.insert(view))
    });
    processes.find_map(|process| {
        let mount_point = writable_mount_of(&process, devices)?;
        Some(format!("{} in the namespace of process {}", mount_point.display(), process.file_name()?.display()))
    })
}

fn writable_mount_of(process: &Path, devices: &[Device]) -> Option<PathBuf> {
    // Btrfs gives its mounts numbers of their own.
    let source_of = |mount: &MountInfo| {
        let source =
            mount.mount_source.as_ref().filter(|source| mount.fs_type == "btrfs" && source.starts_with("/dev/"))?;
        fs::metadata(source).ok().map(|node| (major(node.rdev()), minor(node.rdev())))
    };
    // The library takes only UTF-8, and any mount point may have another name.
    let text = fs::read(process.join("mountinfo")).ok()?;
    let mut mounts = MountInfos::from_read(String::from_utf8_lossy(&text).as_bytes()).ok()?.into_iter();
    let found = mounts.find(|mount| {
        mount.super_options.contains_key("rw")
            && source_of(mount).or_else(|| parse(&mount.majmin)).is_some_and(|it| devices.contains(&it))
    });
    found.map(|mount| mount.mount_point)
}

fn parse(text: &str) -> Option<Device> {
    let (major, minor) = text.trim_end().split_once(':')?;
    Some((major.parse().ok()?, minor.parse().ok()?))
}

/// A process or a device may go at any moment.
pub(super) fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().map_while(Result::ok).map(|entry| entry.path())
}
