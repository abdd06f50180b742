//! blockpool and QEMU keep off each other's files, by QEMU's own locks.

use crate::harness::{Background, Cluster, MIB, Run, assert_same, tool, wait_until};
use blockpool_lab::cluster::Backend;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The bytes by which a QEMU says that it reads a file, and that it writes to it.
const READS: u64 = 100;
const WRITES: u64 = 101;

/// Returns once it has locked that byte.
fn start_qemu(file: &Path, byte: u64) -> Background {
    let read_only = (byte == READS).then_some("-r");
    let qemu = tool("qemu-io").args(read_only).args(["-f", "raw", "-c", "sleep 600000"]).arg(file).start();
    let inode = format!(":{}", file.metadata().unwrap().ino());
    let is_it = |lock: &str| {
        let [end, start, file] = lock.rsplit(' ').take(3).collect::<Vec<_>>()[..] else { return false };
        file.ends_with(&inode) && (start.parse().unwrap()..=end.parse().unwrap_or(0)).contains(&byte)
    };
    wait_until("QEMU has the file", || fs::read_to_string("/proc/locks").unwrap().lines().any(is_it));
    qemu
}

fn can_qemu_write(file: &Path) -> bool {
    let attempt = tool("qemu-io").args(["-f", "raw", "-c", "length"]).arg(file).start().finish();
    assert!(attempt.status.success() || attempt.stderr.contains("lock"), "{attempt:?}");
    attempt.status.success()
}

#[test]
fn a_running_vms_file_is_neither_adopted_nor_imported() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let file = cluster.volumes_dir().join("vm");
    fs::write(&file, vec![1; MIB]).unwrap();
    let (vm, import) = (start_qemu(&file, WRITES), format!("image import copy {}", file.display()));
    for command in ["disk adopt vm", "disk adopt vm --layered", "image adopt vm --as-is --volume-only", &import] {
        assert!(cluster.fails(command).contains("QEMU has it locked"), "{command}");
    }
    drop(vm);

    // As for a backing file, which must not change.
    let reader = start_qemu(&file, READS);
    cluster.ok(&import);
    assert!(cluster.fails("disk adopt vm").contains("QEMU has it locked"));
    drop(reader);
    cluster.ok("disk adopt vm");
    cluster.assert_holds(0, "vm", &vec![1; MIB]);
}

#[test]
fn qemu_can_back_up_a_volume_that_is_served_and_cannot_write_to_it() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.ok("disk create vm --size 1MiB");
    let (file, mut guest) = (cluster.volumes_dir().join("vm"), cluster.start_guest(0, "vm"));
    guest.write(0, &vec![7; MIB]);
    cluster.ok("drain");
    assert!(!can_qemu_write(&file));
    tool("qemu-img").args(["convert", "-f", "raw"]).arg(&file).arg(cluster.path("backup")).succeeds();
    assert_same("the backup", &fs::read(cluster.path("backup")).unwrap(), &vec![7; MIB]);

    let reader = cluster.connect(1, "vm");
    cluster.stop_guest(guest, "vm");
    assert!(!can_qemu_write(&file));
    drop(reader);
    wait_until("the hosts have let go", || can_qemu_write(&file));

    let stray = start_qemu(&file, WRITES);
    assert!(!cluster.is_exported(2, "vm"), "a disk is served while a QEMU writes to its volume");
    drop(stray);
    wait_until("it is served again", || cluster.is_exported(2, "vm"));
}
