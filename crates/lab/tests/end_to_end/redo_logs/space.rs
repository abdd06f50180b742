//! What a redo log takes on the array. It keeps a reserve for overwrites, gives the rest back, and never waits for room
//! that only it could give back.

use super::{RedoFile, on_files};
use crate::harness::{Cluster, MIB, Run, assert_same, random_bytes, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::Backend;
use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::PathBuf;
use tempfile::TempDir;

/// A small ext4, mounted for as long as this lives.
struct SmallFileSystem(TempDir);

impl SmallFileSystem {
    fn new() -> SmallFileSystem {
        let small = SmallFileSystem(tempfile::tempdir().unwrap());
        let device = small.0.path().join("device");
        tool("mke2fs").args(["-q", "-t", "ext4", "-m0", "-b4096"]).arg(&device).arg("128M").succeeds();
        fs::create_dir(small.path()).unwrap();
        tool("mount").arg("-oloop").arg(device).arg(small.path()).succeeds();
        small
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("mount")
    }

    /// A folder for [`blockpool_lab::cluster::LabSpec::mounts`], with which everybody uses this file system.
    fn mounts(&self) -> PathBuf {
        let (mounts, array) = (self.0.path().join("mounts"), self.path().join("array"));
        [&mounts, &array].iter().for_each(|folder| fs::create_dir(folder).unwrap());
        for user in ["server", "operator", "host-0", "host-1", "host-2"] {
            symlink(&array, mounts.join(user)).unwrap();
        }
        mounts
    }

    fn leave_free(&self, bytes: u64) {
        let space = rustix::fs::statvfs(self.path()).unwrap();
        let excess = space.f_bavail * space.f_frsize - bytes;
        tool("fallocate").arg(format!("--length={excess}")).arg(self.path().join("filler")).succeeds();
    }

    fn fill(&self) {
        let mut filler = fs::File::create(self.path().join("filler")).unwrap();
        // Blocks are allocated late, so a flush can make room again.
        for _ in 0..3 {
            while filler.write_all(&[1; 4096]).is_ok() {}
            filler.sync_all().unwrap();
        }
        assert_eq!(rustix::fs::statvfs(self.path()).unwrap().f_bavail, 0);
    }
}

impl Drop for SmallFileSystem {
    fn drop(&mut self) {
        _ = tool("umount").arg("--lazy").arg(self.path()).status();
    }
}

#[test]
fn overwrites_of_more_than_the_arrays_free_space_reach_the_volume() {
    if !Ability::LoopDevices.is_here_or_skip() {
        return;
    }
    let small = SmallFileSystem::new();
    let cluster = Cluster::with(|spec| {
        (spec.backend, spec.mounts, spec.memory_bytes) = (Backend::Files, Some(small.mounts()), 256 << 20);
        spec.settings = vec!["redo.interval='100ms'".into()];
    });
    let (volume, mut content) = (small.path().join("array/vm"), random_bytes(1, 64 * MIB));
    fs::write(&volume, &content).unwrap();
    cluster.ok("disk adopt vm");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &content[..4096]);
    small.leave_free(12 << 20);

    for (seed, offset) in (2..).zip((0..48 * MIB).step_by(2 * MIB)) {
        content[offset..][..2 * MIB].copy_from_slice(&random_bytes(seed, 2 * MIB));
        client.write(offset, &content[offset..][..2 * MIB]);
        wait_until("the write is logged", || cluster.metrics(0).sum("blockpool_unlogged_bytes") == 0.0);
    }
    cluster.ok("drain vm");
    assert_same("the volume", &fs::read(volume).unwrap(), &content);
}

fn without_fallocate() -> Option<Cluster> {
    let cluster = Ability::Fuse.is_here_or_skip().then(|| Cluster::with(|spec| spec.backend = Backend::Mount))?;
    cluster.break_mount(MountFault::NoFallocate, Scope::default()).unwrap();
    Some(cluster)
}

fn bytes_taken(cluster: &Cluster, disk: &str) -> usize {
    RedoFile::of(cluster, disk).file.metadata().unwrap().blocks() as usize * 512
}

/// The disk's first write is a small one, so most of the reserve has never been written when the array fills up.
fn overwrite_on_a_full_array(cluster: &Cluster, volume: PathBuf, fill: impl FnOnce()) {
    let mut content = random_bytes(1, 8 * MIB);
    fs::write(&volume, &content).unwrap();
    cluster.ok("disk adopt vm");
    cluster.write(0, "vm", 0, &content[..4096]);
    cluster.ok("drain");
    fill();
    for (seed, length) in (2..).zip([MIB, 4096, MIB, MIB / 2, MIB]) {
        content[MIB..][..length].copy_from_slice(&random_bytes(seed, length));
        cluster.write(seed as usize % 2, "vm", MIB, &content[MIB..][..length]);
        cluster.ok("drain");
        assert_same("the volume", &fs::read(&volume).unwrap(), &content);
    }
}

#[test]
fn overwrites_that_fit_the_reserve_are_drained_on_a_full_array() {
    if !Ability::LoopDevices.is_here_or_skip() {
        return;
    }
    let small = SmallFileSystem::new();
    let cluster = Cluster::with(|spec| (spec.backend, spec.mounts) = (Backend::Files, Some(small.mounts())));
    overwrite_on_a_full_array(&cluster, small.path().join("array/vm"), || small.fill());
}

#[test]
fn storage_that_cannot_allocate_gets_the_reserve_written() {
    let Some(cluster) = without_fallocate() else { return };
    let fill = || cluster.break_mount(MountFault::Full, Scope::default()).unwrap();
    overwrite_on_a_full_array(&cluster, cluster.volumes_dir().join("vm"), fill);
}

#[test]
fn without_hole_punching_a_redo_log_grows_no_larger_than_its_peak() {
    let Some(cluster) = without_fallocate() else { return };
    cluster.ok("disk create vm --size 8MiB");
    for seed in 0..8 {
        cluster.write(0, "vm", 0, &random_bytes(seed, 2 * MIB));
        cluster.ok("drain");
    }
    assert!(bytes_taken(&cluster, "vm") < 5 * MIB / 2, "{} bytes", bytes_taken(&cluster, "vm"));
    assert_same("the disk", &cluster.connect(1, "vm").read(0, 2 * MIB), &random_bytes(7, 2 * MIB));
}

#[test]
fn a_disk_that_has_moved_between_bursts_keeps_only_its_reserve() {
    let cluster = on_files();
    cluster.ok("disk create vm --size 32MiB");
    cluster.ok("disk durable-flush vm on");
    for seed in 0..6 {
        let mut client = cluster.start_guest(seed as usize % 2, "vm");
        client.write(0, &random_bytes(seed, 12 * MIB));
        // A running guest goes on writing, so the redo log doesn't come to rest before the move.
        let mut drain = cluster.command(&["drain"]).start();
        let mut writes_after_drain = 0..3;
        while drain.is_running() || writes_after_drain.next().is_some() {
            client.write(31 * MIB, &[1; 4096]);
            client.flush();
        }
        drain.succeeds();
    }
    cluster.ok("drain");
    wait_until("the redo log has shrunk", || bytes_taken(&cluster, "vm") < 2 * MIB);
}
