//! What a disk takes on the array. It gives back what it no longer needs, and never waits for room that only it could
//! give back (D6).

use super::*;
use crate::harness::{LAYOUTS, MIB, assert_same, random_bytes};
use blockpool_lab::array::{MountFault, Scope};
use std::io::Write;
use std::os::unix::fs::symlink;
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
fn overwrites_of_more_than_the_arrays_free_space_are_logged() {
    if !Ability::LoopDevices.is_here_or_skip() {
        return;
    }
    for layout in LAYOUTS {
        let small = SmallFileSystem::new();
        let cluster = Cluster::with(|spec| {
            (spec.backend, spec.mounts, spec.memory_bytes) = (Backend::Files, Some(small.mounts()), 256 << 20);
            spec.settings = vec!["redo.interval='100ms'".into()];
        });
        // The cleaner needs room for the live blocks of one segment, so the layered disk is the smaller.
        let mut content = random_bytes(1, if layout == "--plain" { 64 * MIB } else { 4 * MIB });
        fs::write(small.path().join("array/vm"), &content).unwrap();
        cluster.ok(&format!("disk adopt vm {layout}"));
        let mut client = cluster.start_guest(0, "vm");
        client.write(0, &content[..4096]);
        small.leave_free(12 << 20);

        for (seed, offset) in (2..26).zip((0..content.len()).step_by(2 * MIB).cycle()) {
            content[offset..][..2 * MIB].copy_from_slice(&random_bytes(seed, 2 * MIB));
            client.write(offset, &content[offset..][..2 * MIB]);
            wait_until(&format!("write {seed} is logged {layout}"), || {
                cluster.metrics(0).sum("blockpool_unlogged_bytes") == 0.0
            });
        }
        cluster.assert_holds(1, "vm", &content);
    }
}

#[test]
fn on_a_full_array_a_disk_is_read_and_moved_and_its_writes_wait_for_room() {
    if !Ability::LoopDevices.is_here_or_skip() {
        return;
    }
    let (small, mut content) = (SmallFileSystem::new(), random_bytes(1, 8 * MIB));
    let cluster = Cluster::with(|spec| (spec.backend, spec.mounts) = (Backend::Files, Some(small.mounts())));
    fs::write(small.path().join("array/vm"), &content).unwrap();
    cluster.ok("disk adopt vm");
    write_and_drain(&cluster, "vm", &content[..4096]);
    small.fill();
    for (seed, length) in (2..).zip([MIB, 4096, MIB, MIB / 2, MIB]) {
        content[MIB..][..length].copy_from_slice(&random_bytes(seed, length));
        cluster.write(seed as usize % 2, "vm", MIB, &content[MIB..][..length]);
        assert_same("the disk", &cluster.connect(2, "vm").read(0, 4 * MIB), &content[..4 * MIB]);
    }
    fs::remove_file(small.path().join("filler")).unwrap();
    wait_until("it is drained", || cluster.run(&["drain"]).is_ok());
    cluster.assert_holds(1, "vm", &content);
}

fn without_fallocate() -> Option<Cluster> {
    let cluster = Ability::Fuse.is_here_or_skip().then(|| Cluster::with(|spec| spec.backend = Backend::Mount))?;
    cluster.break_mount(MountFault::NoFallocate, Scope::default()).unwrap();
    Some(cluster)
}

#[test]
fn without_hole_punching_a_plain_disk_still_gives_its_segments_back() {
    let Some(cluster) = without_fallocate() else { return };
    cluster.ok("disk create vm --size 8MiB");
    for seed in 0..8 {
        cluster.write(0, "vm", 0, &random_bytes(seed, 2 * MIB));
        cluster.ok("drain");
    }
    wait_until("its segments are gone", || bytes_taken(&cluster, "vm") < 5 * MIB / 2);
    assert_same("the disk", &cluster.connect(1, "vm").read(0, 2 * MIB), &random_bytes(7, 2 * MIB));
}

#[test]
fn a_disk_that_has_moved_between_bursts_keeps_little_but_its_volume() {
    let cluster = on_files();
    cluster.ok("disk create vm --size 32MiB");
    cluster.ok("disk durable-flush vm on");
    for seed in 0..6 {
        let mut client = cluster.start_guest(seed as usize % 2, "vm");
        client.write(0, &random_bytes(seed, 12 * MIB));
        // A running guest goes on writing, so the disk doesn't come to rest before the move.
        let mut drain = cluster.command(&["drain"]).start();
        let mut writes_after_drain = 0..3;
        while drain.is_running() || writes_after_drain.next().is_some() {
            client.write(31 * MIB, &[1; 4096]);
            client.flush();
        }
        drain.succeeds();
    }
    cluster.ok("drain");
    wait_until("its segments are gone", || bytes_taken(&cluster, "vm") < (12 + 2) * MIB);
}
