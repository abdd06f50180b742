//! A redo log must not fill the array and then wait for room that only it could give back.

use crate::harness::{Cluster, MIB, Run, assert_same, random_bytes, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::Backend;
use std::fs;
use std::os::unix::fs::symlink;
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
    let mut client = cluster.connect(0, "vm");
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
