//! A guest boots a patched and rebuilt version of its image, which nobody has booted before.

use super::qemu::{Layout, Vm, guest_file};
use crate::harness::{Cluster, Run, random_bytes, tool, wait_until};
use crate::indexes::{row, total};
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::Backend;
use std::fs;
use std::path::Path;

/// Reads all of the shell's program, as the guest's last step in booting.
const CHECKSUM: &str = "md5sum </bin/sh";

/// Makes a new file system from the guest's files, with a changed shell and a new file that moves the others.
/// Gives the path of the image, and the new shell's checksum.
fn patch_and_rebuild(cluster: &Cluster) -> (String, String) {
    let (old, root, new) = (guest_file("disk.raw"), cluster.path("root"), cluster.path("patched.raw"));
    fs::create_dir(&root).unwrap();
    tool("debugfs").args(["-R", &format!("rdump / {root}"), &old]).succeeds();
    let shell = Path::new(&root).join("bin/sh").canonicalize().unwrap();
    assert!(shell.starts_with(Path::new(&root).canonicalize().unwrap()), "the link leads out of the guest's files");
    fs::write(&shell, [fs::read(&shell).unwrap(), random_bytes(1, 64 << 10)].concat()).unwrap();
    fs::write(Path::new(&root).join("added"), random_bytes(2, 301 << 12)).unwrap();

    fs::File::create(&new).unwrap().set_len(fs::metadata(old).unwrap().len()).unwrap();
    let eagerly = "lazy_itable_init=0,lazy_journal_init=0";
    tool("mke2fs").args(["-q", "-t", "ext4", "-b", "4096", "-E", eagerly, "-d", &root, &new]).succeeds();
    let checksum = tool("md5sum").arg(shell).succeeds();
    (new, checksum[..32].to_owned())
}

/// Boots a new clone. Gives the shell's checksum, and how many bytes the guest has read.
fn boot(cluster: &Cluster, host: usize, image: &str) -> (String, usize) {
    cluster.ok(&format!("disk clone vm --from {image}"));
    let mut vm = Vm::boot(cluster, host, Layout::Raw);
    let checksum = vm.run(CHECKSUM)[..32].to_owned();
    let sectors: usize = vm.run("cat /sys/block/vda/stat").split_whitespace().nth(2).unwrap().parse().unwrap();
    assert_eq!(vm.failed_requests(), 0);
    drop(vm);
    wait_until("the guest has hung up", || cluster.disk("vm")["clients"] == 0);
    cluster.ok("disk delete vm");
    (checksum, sectors * 512)
}

#[test]
fn a_patched_image_boots_from_what_the_pool_has_of_the_old_one() {
    if !Ability::Qemu.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| (spec.backend, spec.memory_bytes) = (Backend::Files, 512 << 20));
    cluster.ok(&format!("image import golden {}", guest_file("disk.raw")));
    let (old_checksum, old_bytes) = boot(&cluster, 0, "golden");
    let is_saved = || row(&cluster, "golden")["boot_bytes"].as_u64().unwrap_or(0) as usize > old_bytes / 2;
    wait_until("the trace is saved", is_saved);
    let cold_bytes = total(&cluster, "blockpool_image_loaded_bytes_total");

    let (patched, new_checksum) = patch_and_rebuild(&cluster);
    cluster.ok(&format!("image import patched {patched}"));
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
