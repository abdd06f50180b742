//! The packaged storage plug-in, called as Proxmox VE calls it, on a real cluster (P74).

mod node;

use crate::harness::{Cluster, MIB, Run, Workload, assert_same, random_bytes, tool, wait_until};
use blockpool_lab::cluster::{Backend, Node};
use node::{Pve, assert_refused};
use serde_json::{Value, json};

const DISK: &str = "pool.vm-100-disk-0";

fn cluster() -> Cluster {
    Cluster::with(|spec| spec.backend = Backend::Files)
}

fn attachments(cluster: &Cluster) -> Vec<String> {
    let words = |it: &Value| format!("{} on {}", it["state"].as_str().unwrap(), it["host"].as_str().unwrap());
    cluster.disk(DISK)["attachments"].as_array().unwrap().iter().map(words).collect()
}

#[test]
fn volumes_are_allocated_listed_and_freed_and_their_names_come_again() {
    let cluster = cluster();
    let [node, other, _] = &Pve::nodes(&cluster);
    cluster.ok("disk create vm-100-disk-7 --size 1MiB");
    let content = random_bytes(1, MIB);
    let volume = node.import(100, &content);
    assert_same("the copy", &other.copy(&volume, None), &content);
    assert_eq!(node.text(json!(["vdisk_alloc", "pool", 100, "raw", null, 528])), "pool:vm-100-disk-1");
    node.call(json!(["vdisk_alloc", "pool", 1000, "raw", "vm-1000-state-a", 4]));
    node.call(json!(["vdisk_alloc", "other", 100, "raw", null, 4]));
    assert_eq!(other.volumes("pool", Some(100)), ["pool:vm-100-disk-0", "pool:vm-100-disk-1"]);
    assert_eq!(other.volumes("other", None), ["other:vm-100-disk-0"]);
    assert_eq!(other.call(json!(["volume_size_info", "pool:vm-100-disk-1"])), 528 * 1024);
    let space = &node.call(json!(["storage_info"]))["pool"];
    assert!(space["active"] == 1 && space["total"].as_u64() > space["avail"].as_u64(), "{space}");

    // A restore that fails frees its volumes while they are active.
    node.call(json!(["activate_volumes", [volume]]));
    node.task(json!([["vdisk_free", volume], ["vdisk_free", volume]])).succeeds();
    assert_eq!(node.volumes("pool", None), ["pool:vm-100-disk-1", "pool:vm-1000-state-a"]);
    assert_eq!(node.text(json!(["vdisk_alloc", "pool", 100, "raw", null, 1024])), volume);
    assert_same("the new volume", &node.copy(&volume, None), &vec![0; MIB]);
}

#[test]
fn bad_input_is_refused_in_a_line_and_names_stay_text() {
    let cluster = cluster();
    let [node, ..] = &Pve::nodes(&cluster);
    let (volume, trap) = (node.import(100, &[1; 4096]), cluster.path("trap"));
    for name in [&format!("vm-100-$(touch {trap})"), "--help", "vm-100-a@b", "vm-100-a,b", "vm-0100-a", "vm-100-é"] {
        node.refuses(json!(["vdisk_alloc", "pool", 100, "raw", name, 4]), "a volume is named vm-VMID-");
    }
    node.refuses(json!(["vdisk_alloc", "pool", 100, "raw", "vm-101-a", 4]), "must begin with vm-100-");
    node.refuses(json!(["vdisk_alloc", "pool", 100, "raw", "vm-100-disk-0", 4]), "already exists");
    node.refuses(json!(["vdisk_alloc", "pool", 100, "qcow2", null, 4]), "are raw");
    node.refuses(json!(["vdisk_alloc", "pool", 100, "raw", null, 1u64 << 40]), "16 TiB");
    node.refuses(json!(["path", "pool:../vm-100-disk-0"]), "not the name of a blockpool volume");
    node.refuses(json!(["activate_volumes", ["pool:vm-100-disk-1"]]), "there is no disk");
    node.refuses(json!(["vdisk_clone", volume, 101]), "not an image");
    node.refuses(json!(["map_volume", volume]), "keep TPM state on another storage");
    assert!(!std::fs::exists(trap).unwrap());
    assert_eq!(node.volumes("pool", None), [&*volume]);
    assert_eq!(node.copy(&volume, None), [1; 4096]);
}

#[test]
fn a_running_vm_keeps_its_volume_through_other_tasks_and_a_restart_of_the_daemon() {
    let cluster = cluster();
    let [node, other, _] = &Pve::nodes(&cluster);
    let content = random_bytes(1, MIB);
    let volume = node.import(100, &content);
    let vm = node.start(100, &volume, None);
    let (token, load) = (cluster.current_token(DISK), Workload::start(vm.guest(), content, 1));
    node.task(json!([["activate_volumes", [volume]], ["deactivate_volumes", [volume]]])).succeeds();
    other.refuses(json!(["activate_volumes", [volume]]), "its VM is not on this node");
    for node in [node, other] {
        assert_refused(node.prepare(&[], &volume, None), "in use on host-0");
        node.deactivate(&volume);
        node.refuses(json!(["vdisk_free", volume]), "in use on host-0");
    }
    cluster.restart(Node::Host(0)).unwrap();
    load.goes_on();
    let content = load.stop();
    assert_eq!(cluster.current_token(DISK), token);

    // A backup is a job in QEMU.
    let file = json!({ "driver": "file", "node-name": "backup", "filename": cluster.file("backup", &vec![0; MIB]) });
    vm.monitor("blockdev-add", file);
    vm.monitor("blockdev-backup", json!({ "job-id": "job", "device": "drive", "target": "backup", "sync": "full" }));
    wait_until("the backup ends", || vm.monitor("query-jobs", json!({})) == json!([]));
    assert_same("the backup", &std::fs::read(cluster.path("backup")).unwrap(), &content);
    node.stop(vm, &volume);
    assert!(attachments(&cluster).is_empty());
}

#[test]
fn a_volume_that_was_unplugged_with_no_connection_is_plugged_in_again() {
    let cluster = cluster();
    let [node, ..] = &Pve::nodes(&cluster);
    let second = node.import(100, &[2; 4096]);
    let first = node.import(100, &[1; 4096]);
    let vm = node.start(100, &first, None);
    let mut drive = node.call(json!(["qemu_blockdev_options", second, "10.0", {}]));
    drive["node-name"] = "second".into();
    node.call(json!(["activate_volumes", [second]]));
    vm.monitor("blockdev-add", drive.clone());
    cluster.restart(Node::Host(0)).unwrap();
    vm.monitor("blockdev-del", json!({ "node-name": "second" }));
    node.deactivate(&second);
    assert!(attachments(&cluster).is_empty());
    node.call(json!(["activate_volumes", [second]]));
    vm.monitor("blockdev-add", drive);
}

#[test]
fn a_name_that_proxmox_dictates_is_refused_while_its_former_disk_has_a_reader() {
    let cluster = cluster();
    let [node, ..] = &Pve::nodes(&cluster);
    let allocate = json!(["vdisk_alloc", "pool", 100, "raw", "vm-100-cloudinit", 4096]);
    let volume = node.text(allocate.clone());
    let (uri, socket) = (cluster.uri(1, "pool.vm-100-cloudinit"), cluster.path("reader"));
    let reader = tool("qemu-nbd").args(["--read-only", "-f", "raw", "--socket", &socket, &uri]).start();
    wait_until("the reader is connected", || cluster.disk("pool.vm-100-cloudinit")["clients"] == 1);
    cluster.restart(Node::Host(1)).unwrap();
    node.call(json!(["vdisk_free", volume]));
    node.refuses(allocate.clone(), "on host-1");
    drop(reader);
    assert_eq!(node.text(allocate), volume);
}

#[test]
fn a_cloud_init_volume_is_rewritten_under_its_vm() {
    let cluster = cluster();
    let [node, ..] = &Pve::nodes(&cluster);
    let volume = node.text(json!(["vdisk_alloc", "pool", 100, "raw", "vm-100-cloudinit", 4096]));
    node.prepare(&[json!(["activate_volumes", [volume]])], &volume, None).succeeds();
    let mut vm = cluster.connect(0, "pool.vm-100-cloudinit@pve");
    node.call(json!(["activate_volumes", [volume]]));
    tool("qemu-io").args(["-f", "raw", "-c", "write -P 7 0 4k", &node.text(json!(["path", volume]))]).succeeds();
    assert_eq!(vm.read(0, 4096), [7; 4096]);
}

/// Its volume is named after another VM, which stays where it is.
#[test]
fn a_migrated_vm_writes_once_its_configuration_has_moved() {
    let cluster = cluster();
    let [first, second, third] = &Pve::nodes(&cluster);
    let volume = third.import(100, &[1; 8192]);
    first.configure(200, &volume, "lock: migrate");
    let mut vm = first.start(200, &volume, None);
    for (source, target, byte) in [(first, second, 2), (second, first, 4)] {
        let arrived = target.start(200, &volume, Some(source));
        let mut guest = arrived.guest();
        guest.start_write(0, &[byte; 4096]);
        vm.guest().write(0, &[byte + 1; 8192]);
        assert_eq!(cluster.connect(2, DISK).read(0, 8192), [byte + 1; 8192]);
        source.move_configuration(200, target);
        assert_eq!(guest.reply().unwrap(), 0);
        source.stop(std::mem::replace(&mut vm, arrived), &volume);
        assert_eq!(guest.read(0, 8192), [[byte; 4096], [byte + 1; 4096]].concat());
    }
    assert_eq!(attachments(&cluster), ["current on host-0"]);
}

#[test]
fn a_migration_that_fails_hands_nothing_over() {
    let cluster = cluster();
    let [source, target, third] = &Pve::nodes(&cluster);
    let volume = source.import(100, &[1; 4096]);
    let vm = source.start(100, &volume, None);
    // Proxmox doesn't wait for the target's QEMU to end.
    let failed = target.start(100, &volume, Some(source));
    target.deactivate(&volume);
    assert!(attachments(&cluster).contains(&"current on host-0".to_owned()));
    drop(failed);
    wait_until("the target's token has ended", || attachments(&cluster) == ["current on host-0"]);

    // This target never deactivates.
    target.prepare(&[], &volume, Some(source)).succeeds();
    third.prepare(&[], &volume, Some(source)).succeeds();
    assert_refused(target.prepare(&[], &volume, Some(third)), "the VM on host-2 has lost volume");
    vm.guest().write(0, &[2; 4096]);
    source.stop(vm, &volume);
    assert_eq!(attachments(&cluster), ["incoming on host-2"]);
    assert_eq!(source.copy(&volume, None), [2; 4096]);
}

#[test]
fn the_source_hands_over_once_etcd_is_back() {
    let cluster = cluster();
    let [source, target, _] = &Pve::nodes(&cluster);
    let volume = source.import(100, &[1; 4096]);
    let vm = source.start(100, &volume, None);
    let arrived = target.start(100, &volume, Some(source));
    cluster.kill(Node::Etcd(0)).unwrap();
    // It has no lock, so the target leaves the handover to the source.
    source.move_configuration(100, target);
    source.stop(vm, &volume);
    cluster.start(Node::Etcd(0)).unwrap();
    arrived.guest().write(0, &[2; 4096]);
    assert_eq!(cluster.connect(2, DISK).read(0, 4096), [2; 4096]);
}

#[test]
fn a_vm_migrates_in_from_a_local_disk_and_is_restarted_when_its_node_dies() {
    let cluster = cluster();
    let [source, target, third] = &Pve::nodes(&cluster);
    let volume = "pool:vm-100-disk-0";
    target.prepare(&[json!(["vdisk_alloc", "pool", 100, "raw", null, 4])], volume, Some(source)).succeeds();
    target.run_qemu(100, volume).guest().write(0, &[2; 4096]);
    cluster.kill(Node::Host(1)).unwrap();
    third.configure(100, volume, "");
    let vm = third.start(100, volume, None);
    vm.guest().write(0, &[3; 2048]);
    assert_eq!(vm.guest().read(0, 4096), [[3; 2048], [2; 2048]].concat());
}

#[test]
fn a_volume_grows_under_a_running_vm_unless_that_cannot_reconnect() {
    let cluster = cluster();
    let [node, ..] = &Pve::nodes(&cluster);
    let volume = node.import(100, &vec![1; MIB]);
    node.prepare(&[], &volume, None).succeeds();
    let old = node.run_old_qemu(100, &volume);
    node.refuses(json!(["volume_resize", volume, 2 * MIB, 1]), "machine version before 10.0");
    assert_eq!(old.guest().read(0, 512), [1; 512]);
    assert_eq!(node.call(json!(["volume_size_info", volume])), MIB);
    node.stop(old, &volume);
    node.call(json!(["volume_resize", volume, 2 * MIB, 0]));

    let vm = node.start(100, &volume, None);
    node.task(json!([["activate_volumes", [volume]], ["volume_resize", volume, 3 * MIB, 1]])).succeeds();
    vm.block_resize(3 * MIB);
    vm.guest().write(2 * MIB, &vec![2; MIB]);
    node.task(json!([["volume_resize", volume, MIB, 1]])).fails();
    node.stop(vm, &volume);
    assert_eq!(node.call(json!(["volume_size_info", volume])), 3 * MIB);
    assert_same("the volume", &node.copy(&volume, None), &[1, 0, 2].map(|byte| vec![byte; MIB]).concat());
}

#[test]
fn a_running_vms_snapshot_is_copied_rolled_back_to_and_deleted() {
    let cluster = cluster();
    let [node, other, _] = &Pve::nodes(&cluster);
    let volume = node.import(100, &[1; 4096]);
    assert_eq!(node.call(json!(["volume_has_feature", "snapshot", volume])), 1);
    let vm = node.start(100, &volume, None);
    for (byte, snapshot) in [(2, "first"), (3, "second")] {
        vm.guest().write(0, &[byte; 4096]);
        node.call(json!(["volume_snapshot", volume, snapshot]));
    }
    assert_eq!(node.copy(&volume, Some("first")), [2; 4096]);
    node.refuses(json!(["volume_snapshot_rollback", volume, "first"]), "in use on host-0");
    // Proxmox asks this before it stops the VM.
    node.refuses(json!(["volume_rollback_is_possible", volume, "--third"]), "has no snapshot");
    vm.guest().write(0, &[4; 4096]);
    node.stop(vm, &volume);

    node.call(json!(["volume_snapshot_rollback", volume, "first"]));
    assert_eq!(node.start(100, &volume, None).guest().read(0, 4096), [2; 4096]);
    assert_eq!(other.copy(&volume, Some("second")), [3; 4096]);
    node.call(json!(["volume_snapshot_delete", volume, "second"]));
    node.refuses(json!(["activate_volumes", [volume], "second"]), "has no snapshot");
    node.call(json!(["vdisk_free", volume]));
    assert!(node.volumes("pool", None).is_empty());
}

#[test]
fn a_template_has_linked_clones_and_outlives_them() {
    let cluster = cluster();
    let [node, other, _] = &Pve::nodes(&cluster);
    let content = random_bytes(1, MIB + 1024);
    let (volume, template) = (node.import(100, &content), "pool:base-100-disk-0");
    let vm = node.start(100, &volume, None);
    node.refuses(json!(["vdisk_create_base", volume]), "in use on host-0");
    node.stop(vm, &volume);
    // What a run leaves that is killed between its two steps.
    cluster.ok(&format!("image create pool.base-100-disk-0 --from-disk {DISK}"));
    node.refuses(json!(["vdisk_create_base", volume]), &format!("pvesm free {template}"));
    node.call(json!(["vdisk_free", template]));
    for _ in 0..2 {
        assert_eq!(node.text(json!(["vdisk_create_base", volume])), template);
    }
    assert_eq!(node.call(json!(["volume_has_feature", "clone", template])), 1);
    let clone = other.text(json!(["vdisk_clone", template, 101]));
    assert_eq!(node.volumes("pool", None), [template, "pool:base-100-disk-0/vm-101-disk-0"]);
    other.configure(101, &clone, "");
    let vm = other.start(101, &clone, None);
    vm.guest().write(0, &[2; 512]);
    other.stop(vm, &clone);
    node.refuses(json!(["vdisk_free", template]), "in use by");
    assert_same("the template", &node.copy(template, None), &content);

    let patched = other.text(json!(["vdisk_create_base", clone]));
    wait_until("the template is freed", || {
        node.task(json!([["vdisk_free", template]])).start().finish().status.success()
    });
    assert_eq!(node.volumes("pool", None), ["pool:base-101-disk-0"]);
    assert_same("the next template", &node.copy(&patched, None), &[&[2; 512], &content[512..]].concat());
    assert_eq!(node.text(json!(["vdisk_alloc", "pool", 101, "raw", null, 4])), "pool:vm-101-disk-1");
}

#[test]
fn a_volume_is_kept_while_its_vm_is_hibernated_and_no_longer() {
    let cluster = cluster();
    let [node, ..] = &Pve::nodes(&cluster);
    let volume = node.import(100, &[1; 4096]);
    let run_and_stop = |settings| {
        let vm = node.start(100, &volume, None);
        node.configure(100, &volume, settings);
        node.stop(vm, &volume);
        wait_until("the volume is detached", || attachments(&cluster).is_empty());
    };
    run_and_stop("vmstate: pool:vm-100-state-suspend");
    assert!(cluster.fails(&format!("disk delete {DISK}")).contains("a saved VM may need"));
    run_and_stop("");
    cluster.ok(&format!("disk delete {DISK}"));
}

#[test]
fn a_hibernated_vm_resumes_only_if_no_other_has_had_its_volume() {
    let cluster = cluster();
    let [node, ..] = &Pve::nodes(&cluster);
    let volume = node.import(100, &[1; 4096]);
    let tool = |command| {
        cluster
            .command(&["disk", "run", DISK, "--host", "host-1", "--", "qemu-io", "-f", "raw", "-c", command, "{}"])
            .succeeds()
    };
    for is_deactivated in [true, false] {
        let hibernate = || {
            let vm = node.start(100, &volume, None);
            vm.guest().write(0, &[2; 512]);
            node.configure(100, &volume, "vmstate: local:100/state.raw");
            drop(vm);
            is_deactivated.then(|| node.deactivate(&volume));
        };
        node.configure(100, &volume, "");
        hibernate();
        hibernate();
        assert_eq!(node.copy(&volume, None)[..512], [2; 512]);
        hibernate();
        tool("write -P 3 0 512");
        tool("read -P 3 0 512");
        assert_refused(node.prepare(&[], &volume, None), "no longer fits");
    }
}
