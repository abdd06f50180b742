//! A guest boots a patched and rebuilt version of its image, which nobody has booted before.

use super::qemu::{Layout, Vm, guest_file};
use crate::harness::{Cluster, Run, random_bytes, tool, wait_until};
use crate::indexes::{row, total};
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::Backend;
use std::fs;
use std::path::Path;
use tempfile::TempDir;

/// The guest's last step in booting: it reads all of its shell, and of an application.
const CHECKSUM: &str = "cat /bin/sh /application | md5sum";
/// The small guest alone reads 2 MiB, and a home may read a page or three before it learns that the pool has most.
const APPLICATION_BYTES: usize = 32 << 20;

/// Not in the cluster's folder, whose search for logs would follow the guest's symbolic links.
fn unpack_guest() -> TempDir {
    let root = tempfile::tempdir().unwrap();
    tool("debugfs").args(["-R", &format!("rdump / {}", root.path().display()), &guest_file("disk.raw")]).succeeds();
    fs::write(root.path().join("application"), random_bytes(0, APPLICATION_BYTES)).unwrap();
    root
}

/// Changes the shell and a 32nd of the application, and adds a file that moves the others.
fn patch(root: &Path) {
    let shell = root.join("bin/sh").canonicalize().unwrap();
    assert!(shell.starts_with(root), "the link leads out of the guest's files");
    fs::write(&shell, [fs::read(&shell).unwrap(), random_bytes(1, 64 << 10)].concat()).unwrap();
    let mut application = fs::read(root.join("application")).unwrap();
    for (seed, part) in (2..).zip(application.chunks_mut(4 << 20)) {
        part[1 << 20..][..128 << 10].copy_from_slice(&random_bytes(seed, 128 << 10));
    }
    fs::write(root.join("application"), application).unwrap();
    fs::write(root.join("added"), random_bytes(99, 301 << 12)).unwrap();
}

/// Makes a new file system of these files, and imports it. Gives the checksum that its guest should find.
fn import(cluster: &Cluster, image: &str, root: &Path) -> String {
    let (path, size_bytes) = (cluster.path(image), fs::metadata(guest_file("disk.raw")).unwrap().len());
    fs::File::create(&path).unwrap().set_len(size_bytes).unwrap();
    let eagerly = "lazy_itable_init=0,lazy_journal_init=0";
    tool("mke2fs").args(["-q", "-t", "ext4", "-b", "4096", "-E", eagerly, "-d"]).arg(root).arg(&path).succeeds();
    cluster.ok(&format!("image import {image} {path}"));
    fs::remove_file(path).unwrap();
    tool("sh").current_dir(root).args(["-c", "cat bin/sh application | md5sum"]).succeeds()[..32].to_owned()
}

/// Boots a new clone. Gives its checksum, and how many bytes the guest has read.
fn boot(cluster: &Cluster, host: usize, image: &str) -> (String, usize) {
    cluster.ok(&format!("disk clone vm --from {image} --reuse-name"));
    let mut vm = Vm::boot(cluster, host, Layout::Raw);
    let checksum = vm.run(CHECKSUM)[..32].to_owned();
    let sectors: usize = vm.run("cat /sys/block/vda/stat").split_whitespace().nth(2).unwrap().parse().unwrap();
    assert_eq!(vm.failed_requests(), 0);
    drop(vm);
    cluster.detach_all("vm");
    cluster.ok("disk delete vm");
    (checksum, sectors * 512)
}

#[test]
fn a_patched_image_boots_from_what_the_pool_has_of_the_old_one() {
    if !Ability::Qemu.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| (spec.backend, spec.memory_bytes) = (Backend::Files, 512 << 20));
    let files = unpack_guest();
    let root = files.path().canonicalize().unwrap();
    let old_checksum = import(&cluster, "golden", &root);
    let (checksum, old_bytes) = boot(&cluster, 0, "golden");
    assert_eq!(checksum, old_checksum);
    let is_saved = || row(&cluster, "golden")["boot_bytes"].as_u64().unwrap_or(0) as usize > old_bytes / 2;
    wait_until("the trace is saved", is_saved);
    let cold_bytes = total(&cluster, "blockpool_image_loaded_bytes_total");

    patch(&root);
    let new_checksum = import(&cluster, "patched", &root);
    let listed = row(&cluster, "patched");
    assert!(listed["boot_in_pool_percent"].as_u64() >= Some(80), "no trace, or a wrong one, was borrowed: {listed}");

    let (checksum, read_bytes) = boot(&cluster, 1, "patched");
    assert!(checksum == new_checksum && checksum != old_checksum);
    let loaded_bytes = total(&cluster, "blockpool_image_loaded_bytes_total") - cold_bytes;
    println!(
        "cold: {cold_bytes} bytes loaded for {old_bytes} read; patched: {loaded_bytes} for {read_bytes}; {listed}"
    );
    assert!(loaded_bytes > 0 && loaded_bytes * 100 <= read_bytes * 15, "{loaded_bytes} bytes for {read_bytes}");
}
