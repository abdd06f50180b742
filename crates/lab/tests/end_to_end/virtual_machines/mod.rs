//! A Linux guest with ext4 lives through migrations, a restart and a crash of its host, and a power cut of the site.

pub mod qemu;
mod rehearsal;
mod rollout;
mod vhost_user;

use crate::harness::{Cluster, Run, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::Node;
use qemu::{Layout, Vm, guest_file};
use std::collections::BTreeMap;
use std::time::Duration;

/// Writes files of random bytes until told to stop, and lists each with its checksum once it is synced.
/// The list is in the guest's memory, so that it doesn't depend on the disk.
pub const WRITER: &str = "mkdir /files /list; mount -t tmpfs list /list; : >/list/sums; \
    (n=0; while [ ! -e /list/stop ]; do n=$((n+1)); head -c $((n % 7 * 9000 + 100)) /dev/urandom >/list/next; \
    sum=$(md5sum </list/next); cp /list/next /files/$n && sync && echo $n $sum >>/list/sums; sleep 0.1; done &)";

/// Checksums by the file's name.
type Sums = BTreeMap<String, String>;

pub fn synced(vm: &mut Vm) -> Sums {
    let pair = |line: &str| Some((line.split(' ').next()?.to_owned(), line.split(' ').nth(1)?.to_owned()));
    vm.run("cat /list/sums").lines().filter_map(pair).collect()
}

/// Reads the files from the disk, not from the guest's page cache.
#[track_caller]
pub fn assert_has(vm: &mut Vm, expected: &Sums) {
    let listing = vm.run("echo 3 >/proc/sys/vm/drop_caches; (cd /files && md5sum *)");
    let found: BTreeMap<&str, &str> =
        listing.lines().filter_map(|line| line.split_once("  ")).map(|(sum, name)| (name, sum)).collect();
    for (name, sum) in expected {
        assert_eq!(found.get(name.as_str()), Some(&sum.as_str()), "the checksum of file {name}");
    }
    assert_eq!(vm.failed_requests(), 0);
}

/// Waits for more files, and checks them all.
#[track_caller]
pub fn goes_on(vm: &mut Vm) {
    let goal = synced(vm).len() + 5;
    wait_until("the guest has written more files", || synced(vm).len() >= goal);
    let sums = synced(vm);
    assert_has(vm, &sums);
}

fn create_disk(cluster: &Cluster, layout: Layout) {
    cluster.ok(&format!("image import golden {}", guest_file("disk.raw")));
    if layout != Layout::Overlay {
        cluster.ok("disk clone vm --from golden");
        return;
    }
    // qcow2 can't grow an NBD export, so the disk is as large as the overlay can get.
    let size = std::fs::metadata(guest_file("disk.raw")).unwrap().len();
    cluster.ok(&format!("disk create vm --size {}", size + size / 16));
    let (image, disk) = (cluster.uri(0, &cluster.pinned_name("golden")), cluster.attach_on(0, "vm").uri);
    tool("qemu-img").args(["create", "-f", "qcow2", "-F", "raw", "-b", &image, &disk]).succeeds();
}

/// Checks the array's own bytes, with no host involved.
fn assert_clean_on_the_array(cluster: &Cluster, layout: Layout) {
    cluster.ok("drain");
    let (volume, copy) = (cluster.file("stored.raw", &cluster.stored("vm")), cluster.path("copy.raw"));
    let format = if layout == Layout::Overlay { "qcow2" } else { "raw" };
    if layout == Layout::Overlay {
        tool("qemu-img").args(["rebase", "-u", "-F", "raw", "-b", &cluster.array_uri("golden"), &volume]).succeeds();
        // 3 means leaked clusters only, which qcow2 allows after a crash.
        let check = tool("qemu-img").args(["check", &volume]).start().finish();
        assert!(matches!(check.status.code(), Some(0 | 3)), "{check:?}");
    }
    tool("qemu-img").args(["convert", "-f", format, "-O", "raw", &volume, &copy]).succeeds();
    tool("e2fsck").args(["-f", "-n", &copy]).succeeds();
}

fn life_of_a_vm(layout: Layout) {
    if !Ability::Qemu.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::start();
    create_disk(&cluster, layout);
    let mut vm = Vm::boot(&cluster, 0, layout);
    vm.run(WRITER);
    goes_on(&mut vm);

    for host in [1, 0] {
        vm = vm.migrate(&cluster, host, layout);
        goes_on(&mut vm);
        assert_eq!(cluster.disk("vm")["owner"], format!("host-{host}"));
    }

    // The daemon is restarted under the guest: first politely, then by a crash.
    assert!(cluster.terminate(Node::Host(0)).unwrap().unwrap().success());
    cluster.restart(Node::Host(0)).unwrap();
    goes_on(&mut vm);
    cluster.kill(Node::Host(0)).unwrap();
    cluster.restart(Node::Host(0)).unwrap();
    goes_on(&mut vm);

    // The whole hypervisor dies in the middle of writing.
    let sums = synced(&mut vm);
    cluster.kill(Node::Host(0)).unwrap();
    drop(vm);
    let mut vm = Vm::boot(&cluster, 2, layout);
    assert_has(&mut vm, &sums);

    vm.run("echo u >/proc/sysrq-trigger; until dmesg | grep -q 'Emergency Remount complete'; do sleep 0.1; done; sync");
    drop(vm);
    cluster.detach_all("vm");
    assert_clean_on_the_array(&cluster, layout);
}

#[test]
fn a_vm_on_a_clone_migrates_and_outlives_its_host() {
    life_of_a_vm(Layout::Raw);
}

#[test]
fn a_vm_on_a_qcow2_overlay_migrates_and_outlives_its_host() {
    life_of_a_vm(Layout::Overlay);
}

/// Keeps the file system's metadata changing, with no sync of its own.
const CHURN: &str = "mkdir /churn; (n=0; while :; do n=$((n+1)); mkdir -p /churn/$((n % 9))/$n; \
    head -c $((n % 11 * 30000)) /dev/urandom >/churn/$((n % 9))/$n/file; rm -rf /churn/$((n % 4))/*$((n % 10)); done &)";

/// Replays the journal in a copy of what the array holds. A full check must then find nothing to repair.
fn assert_needs_only_its_journal(cluster: &Cluster) {
    let copy = cluster.file("cut.raw", &cluster.stored("vm"));
    let header = tool("dumpe2fs").args(["-h", &copy]).succeeds();
    assert!(header.contains("needs_recovery"), "the cut didn't catch the file system mounted");
    tool("e2fsck").args(["-p", "-E", "journal_only", &copy]).succeeds();
    tool("e2fsck").args(["-f", "-n", &copy]).succeeds();
}

#[test]
fn after_a_power_cut_a_guest_needs_only_its_journal_and_with_durable_flush_has_all_that_it_synced() {
    if !Ability::Qemu.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| {
        // Slow enough that a batch is under way at the cut.
        (spec.array.iops, spec.array.latency) = (400, Duration::from_millis(2));
        spec.array.extra_args = vec!["--volatile-cache".into()];
        spec.settings = vec!["redo.interval='500ms'".into()];
    });
    create_disk(&cluster, Layout::Raw);
    let mut durable_sums = Sums::new();
    for durable_flush in ["off", "on"] {
        cluster.ok(&format!("disk durable-flush vm {durable_flush}"));
        let mut vm = Vm::boot(&cluster, 0, Layout::Raw);
        vm.run("rm -rf /files /list /churn");
        vm.run(WRITER);
        vm.run(CHURN);
        let logged = || cluster.metrics(0).sum("blockpool_logged_blocks_total");
        wait_until("the guest has written much", || synced(&mut vm).len() >= 15 && logged() > 1000.0);
        durable_sums = synced(&mut vm);
        cluster.signal(Node::Array, libc::SIGKILL);
        cluster.kill_all_hosts().unwrap();
        drop(vm);
        cluster.cut_power();
        cluster.wait_for_state("vm", "waiting");
        cluster.ok("disk reopen vm --accept-data-loss");
        assert_needs_only_its_journal(&cluster);
    }
    assert_has(&mut Vm::boot(&cluster, 1, Layout::Raw), &durable_sums);
}

#[test]
fn a_running_guest_sees_its_disk_grow() {
    if !Ability::Qemu.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| spec.backend = blockpool_lab::cluster::Backend::Files);
    create_disk(&cluster, Layout::Raw);
    let mut vm = Vm::boot(&cluster, 0, Layout::Raw);
    for (gibibytes, is_busy) in [(8u64, false), (9, true)] {
        if is_busy {
            vm.run(WRITER);
        }
        cluster.ok(&format!("disk resize vm --size {gibibytes}G --reconnect"));
        ["stop", "cont"].iter().for_each(|command| drop(vm.ask(command, serde_json::json!({}))));
        vm.ask("block_resize", serde_json::json!({"node-name": "disk", "size": gibibytes << 30}));
        let sectors = gibibytes << 21;
        wait_until("the guest sees the size", || vm.run("cat /sys/block/vda/size").ends_with(&sectors.to_string()));
        vm.run(&format!("echo last | dd of=/dev/vda bs=512 seek={} conv=sync,fsync", sectors - 1));
        assert_eq!(cluster.connect(1, "vm").read((sectors as usize - 1) * 512, 512)[..4], *b"last");
    }
    goes_on(&mut vm);
}
