//! The block devices through which a file or a device can be written without opening it.

use procfs::FromRead;
use procfs::process::MountInfos;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// Its major and minor number.
pub(super) type Device = (u32, u32);

/// The loop devices on what has this real path, the device itself if it is one, and their partitions.
pub(super) fn leading_to(real_path: &Path, itself: Option<Device>) -> Vec<Device> {
    // By the path's text, since a look at another loop device's file would hang with that file's mount.
    let named = [real_path.as_os_str().as_bytes(), b"\n"].concat();
    let is_loop_on_it = |disk: &PathBuf| fs::read(disk.join("loop/backing_file")).is_ok_and(|it| it == named);
    let own = itself.map(|(major, minor)| PathBuf::from(format!("/sys/dev/block/{major}:{minor}")));
    let with_partitions = |disk: PathBuf| entries(&disk).filter(|it| it.join("partition").exists()).chain([disk]);
    let all = entries(Path::new("/sys/block")).filter(is_loop_on_it).chain(own).flat_map(with_partitions);
    all.filter_map(|device| parse(&fs::read_to_string(device.join("dev")).ok()?)).collect()
}

/// Where a file system on one of them is mounted for writing.
pub(super) fn writable_mount(devices: &[Device]) -> Option<PathBuf> {
    // The library takes only UTF-8, and any mount point may have another name.
    let text = fs::read("/proc/self/mountinfo").ok()?;
    let mut mounts = MountInfos::from_read(String::from_utf8_lossy(&text).as_bytes()).ok()?.into_iter();
    let found = mounts.find(|mount| {
        mount.super_options.contains_key("rw") && parse(&mount.majmin).is_some_and(|it| devices.contains(&it))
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
