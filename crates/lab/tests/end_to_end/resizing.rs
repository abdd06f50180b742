//! `disk resize` (D12). `virtual_machines` has the real guest.

use crate::harness::{Cluster, LAYOUTS, MIB, Run, Workload, assert_same, random_bytes, tool};
use crate::identity::LoopDevice;
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node};
use std::fs;

/// The disk ends inside a block, both before and after.
fn grows_under_a_guest(cluster: &Cluster, layout: &str) {
    let (name, old, new) = (&layout[2..], 4 * MIB + 512, 6 * MIB + 1024);
    cluster.ok(&format!("disk create {name} --size {old} {layout}"));
    let mut content = random_bytes(1, old);
    cluster.write(0, name, 0, &content);
    cluster.ok(&format!("drain {name}"));
    let guest = Workload::start(cluster.start_guest(0, name), content, 2);
    guest.goes_on();
    for size in [new - 100, new] {
        assert!(cluster.ok(&format!("disk resize {name} --size {size}")).contains("libvirt resize"));
    }
    guest.goes_on();
    content = guest.stop();
    content.resize(new, 0);
    assert_eq!(cluster.disk(name)["size_bytes"], new);
    assert_same(name, &cluster.content(&cluster.uri(1, name)), &content);

    let mut guest = cluster.connect(0, &cluster.attached_export(name));
    content[old..].copy_from_slice(&random_bytes(3, new - old));
    guest.write(old, &content[old..]);
    cluster.restart(Node::Host(0)).unwrap();
    assert_same(name, &cluster.content(&cluster.uri(2, name)), &content);
    cluster.detach_all(name);
    cluster.ok(&format!("disk release {name}"));
    assert_same("its volume", &cluster.volume(name), &content);
}

#[test]
fn a_disk_grows_while_it_is_written_and_its_new_part_outlives_a_crash() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    LAYOUTS.iter().for_each(|layout| grows_under_a_guest(&cluster, layout));
}

#[test]
fn a_volume_of_the_stand_in_array_grows() {
    grows_under_a_guest(&Cluster::start(), "--plain");
}

#[test]
fn a_volume_grows_on_a_mount_that_cannot_allocate() {
    if Ability::Fuse.is_here_or_skip() {
        let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
        cluster.break_mount(MountFault::NoFallocate, Scope::default()).unwrap();
        grows_under_a_guest(&cluster, "--plain");
    }
}

#[test]
fn a_refused_resize_changes_nothing() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.import("golden", &[1; 4096]);
    cluster.ok("disk create vm --size 1M");
    let volume = cluster.volumes_dir().join("vm");
    let assert_refused = |words: &str, why: &str| {
        let refusal = cluster.fails(&format!("disk resize {words}"));
        assert!(refusal.contains(why) && cluster.disk("vm")["size_bytes"] == MIB, "{words}: {refusal}");
    };
    assert_refused("vm --size 512K", "can't shrink");
    assert_refused("vm --size 17T", "16 TiB");
    assert_refused("vm --size +1G", "a number and a unit");
    assert_refused("typo --size 1G", "no disk named");
    assert_refused("golden --size 1G", "is an image");
    assert_eq!(fs::read(&volume).unwrap().len(), MIB);

    let strangers = [vec![0; 2 * MIB], vec![7; 512]].concat();
    fs::write(&volume, &strangers).unwrap();
    assert_refused("vm --size 3M", "data beyond the disk's end");
    assert_same("the volume", &fs::read(&volume).unwrap()[..strangers.len()], &strangers);
    fs::write(&volume, [0; 4096]).unwrap();
    assert_refused("vm --size 3M", "has shrunk");
    assert_eq!(fs::read(&volume).unwrap().len(), 4096);
}

#[test]
fn a_lun_is_grown_on_the_array_first() {
    if !Ability::LoopDevices.is_here_or_skip() {
        return;
    }
    let (cluster, content) = (Cluster::with(|spec| spec.backend = Backend::Files), random_bytes(1, 2 * MIB));
    let file = cluster.file("lun", &content[..MIB]);
    let lun = LoopDevice::over(&file, &[]);
    std::os::unix::fs::symlink(&lun.0, cluster.volumes_dir().join("vm")).unwrap();
    cluster.ok("disk adopt vm");
    assert!(cluster.fails("disk resize vm --size 2M").contains("grow it, and rescan it"));
    tool("truncate").args(["--size", "2M", &file]).succeeds();
    tool("losetup").args(["--set-capacity", &lun.0]).succeeds();
    cluster.ok("disk resize vm --size 2M");
    cluster.write(0, "vm", MIB, &content[MIB..]);
    cluster.ok("disk release vm");
    assert_same("the LUN", &fs::read(file).unwrap(), &content);
}
