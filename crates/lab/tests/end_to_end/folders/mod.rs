//! The operations on disks' folders, on files, the slow mount and the stand-in array.

pub mod contract;
pub mod store;

use crate::harness::Cluster;
use blockpool_array::{ArrayConfig, DISKS_FOLDER, path_of_folder};
use blockpool_block::{Folder, FolderError, FolderOp, FolderReply, Payload};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{Loss, MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node};
use blockpool_lab::content::Image;
use contract::{Machines, bytes, create, flush, head, read, read_back, swap, write};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

const HOSTS: usize = 3;

/// No daemon runs, so only the test uses the array.
fn start(backend: Backend) -> (Cluster, Machines) {
    start_with(backend, &["--volatile-cache"])
}

fn start_with(backend: Backend, array_options: &[&str]) -> (Cluster, Machines) {
    let cluster = Cluster::with(|spec| {
        (spec.hosts, spec.backend) = (HOSTS, backend);
        spec.array.latency = Duration::ZERO;
        spec.array.extra_args.extend(array_options.iter().map(|option| (*option).to_owned()));
    });
    (0..HOSTS).for_each(|host| cluster.kill(Node::Host(host)).unwrap());
    let config = |host| match backend {
        Backend::StandIn => ArrayConfig::StandIn { address: cluster.array().unwrap().address.to_string() },
        Backend::Mount => ArrayConfig::Files { directory: cluster.mount_point(Some(Node::Host(host))), fence: None },
        Backend::Files => ArrayConfig::Files { directory: cluster.volumes_dir(), fence: None },
    };
    let machines = Machines::new((0..HOSTS).map(config));
    (cluster, machines)
}

#[test]
fn files_keep_the_contract() {
    start(Backend::Files).1.keep_the_contract(50);
}

#[test]
fn the_stand_in_keeps_the_contract_and_what_it_has_answered() {
    let (cluster, machines) = start(Backend::StandIn);
    machines.keep_the_contract(50);
    machines.keep_what_was_answered(|| cluster.restart(Node::Array).unwrap());
    machines.move_disks_and_free_space_on_a_full_array(|| {
        cluster.break_mount(MountFault::Full, Scope::default()).unwrap();
    });
}

#[test]
fn a_crash_of_the_stand_in_keeps_each_answered_write_and_generated_blocks_take_no_space() {
    const BYTES: u64 = 1 << 20;
    let (cluster, machines) = start_with(Backend::StandIn, &["--volatile-cache", "--store-patterns"]);
    let (disk, mut content) = (machines.new_disk(), vec![0; BYTES as usize]);
    Image::new(1, 0).fill(0, &mut content);
    let write_at = |offset| {
        let payload = vec![Payload::Bytes(content.clone().into())];
        FolderOp::Write { folder: Folder::Disk(disk), file: "a".into(), offset, payload }
    };
    machines.run(0, [create(disk, "a"), write_at(0), write_at(BYTES)]);
    assert!(machines.ask(1, read(disk, "a", 1..3 * BYTES)) == bytes(&content.repeat(2)[1..]));

    cluster.restart(Node::Array).unwrap();
    assert!(machines.ask(2, read(disk, "a", 0..2 * BYTES)) == bytes(&content.repeat(2)));
    let file = cluster.volumes_dir().join(path_of_folder(Folder::Disk(disk))).join("a");
    assert!(file.metadata().unwrap().blocks() * 512 < BYTES);
}

#[test]
fn the_stand_in_fails_or_holds_up_one_folder_and_no_other() {
    let (cluster, machines) = start(Backend::StandIn);
    let (disk, other) = (machines.new_disk(), machines.new_disk());
    let folder = path_of_folder(Folder::Disk(disk));
    cluster.break_mount(MountFault::Fail, Scope::volume(&format!("{folder}/*"))).unwrap();
    machines.run(0, [create(disk, "a"), swap(disk, 0, 1), create(other, "a"), write(other, "a", 0, 1)]);
    assert!(matches!(machines.ask(0, write(disk, "a", 0, 1)), Err(FolderError::Failed(_))));

    cluster.break_mount(MountFault::Hang, Scope::volume(&folder)).unwrap();
    let held = machines.start(0, swap(disk, 1, 2));
    (0..20).for_each(|number| machines.run(0, [swap(other, number, number + 1)]));
    assert!(cluster.volumes_dir().join(folder).join("head").join(&*head(1)).exists());
    cluster.heal_mounts(None).unwrap();
    assert_eq!(held(), Ok(FolderReply::Done));
}

#[test]
fn the_slow_mount_keeps_the_contract_and_what_it_has_answered() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let (cluster, machines) = start(Backend::Mount);
    machines.keep_the_contract(20);
    machines.keep_what_was_answered(|| _ = cluster.cut_mounts_power(Loss::default()).unwrap());
    machines.move_disks_and_free_space_on_a_full_array(|| {
        cluster.break_mount(MountFault::Full, Scope::default()).unwrap();
    });
}

#[test]
fn the_store_works_on_files_and_on_the_stand_in() {
    for backend in [Backend::Files, Backend::StandIn] {
        let (_cluster, machines) = start(backend);
        store::pass_a_disk_around(&machines, 12, || {});
    }
}

#[test]
fn the_store_outlasts_power_cuts_of_the_slow_mount() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let (cluster, machines) = start(Backend::Mount);
    store::pass_a_disk_around(&machines, 12, || _ = cluster.cut_mounts_power(Loss::default()).unwrap());
}

#[test]
fn two_machines_write_one_file_in_turn_and_a_power_cut_loses_none_of_it() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let (cluster, machines) = start(Backend::Mount);
    let disk = machines.new_disk();
    machines.run(0, [create(disk, "a"), write(disk, "a", 0, 1)]);
    cluster.cut_mounts_power(Loss::default()).unwrap();
    assert_eq!(machines.ask(0, read_back(disk, "a", 0..1)), bytes(&[1]));
    machines.run(2, [write(disk, "a", 1, 2)]);
    cluster.cut_mounts_power(Loss::default()).unwrap();
    assert_eq!(machines.ask(1, read(disk, "a", 4095..4097)), bytes(&[1, 2]));
}

#[test]
fn a_bare_mount_point_is_not_taken_for_a_missing_disk() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let (cluster, machines) = start(Backend::Mount);
    let disk = machines.new_disk();
    cluster.break_mount(MountFault::Vanish, Scope::default()).unwrap();
    assert!(matches!(machines.ask(0, swap(disk, 0, 1)), Err(FolderError::Failed(_))));
    // Machine 1 has never found the array.
    let readings = [0, 1].map(|machine| machines.start(machine, FolderOp::ReadHead { disk }));
    std::thread::sleep(Duration::from_millis(500));
    cluster.heal_mounts(None).unwrap();
    assert_eq!(readings.map(|reading| reading()), [0, 0].map(|number| Ok(FolderReply::Head(head(number)))));
}

#[test]
fn a_folder_with_no_head_or_two_is_refused() {
    let (cluster, machines) = start(Backend::Files);
    let disk = machines.new_disk();
    let heads = cluster.volumes_dir().join(format!("{DISKS_FOLDER}/{:016x}/head", disk.0));
    let complaint = || match machines.ask(0, FolderOp::ReadHead { disk }) {
        Err(FolderError::Failed(reason)) => reason,
        other => panic!("{other:?}"),
    };
    fs::write(heads.join(&*head(1)), []).unwrap();
    assert!(complaint().contains("has 2 heads"));
    [0, 1].into_iter().for_each(|number| fs::remove_file(heads.join(&*head(number))).unwrap());
    assert!(complaint().contains("is empty"));
}

#[test]
fn the_stand_in_charges_for_each_operation_and_each_started_64_kib() {
    let (cluster, machines) = start(Backend::StandIn);
    let disk = machines.new_disk();
    let (folder, payload) = (Folder::Disk(disk), vec![Payload::Bytes(vec![1; 132 << 10].into())]);
    let ops = || {
        ["read", "write", "flush", "other"]
            .map(|op| cluster.array_metrics().get("array_ops_total", &format!("op=\"{op}\"")))
    };
    for (op, expected) in [
        (create(disk, "a"), [0, 0, 0, 1]),
        (FolderOp::Write { folder, file: "a".into(), offset: 0, payload }, [0, 3, 0, 0]),
        (flush(disk, "a"), [0, 0, 1, 0]),
        (read(disk, "a", 0..65537), [2, 0, 0, 0]),
        (swap(disk, 0, 1), [0, 0, 0, 1]),
        (FolderOp::ReadHead { disk }, [0, 0, 0, 1]),
        (FolderOp::RemoveFolder { folder }, [0, 0, 0, 2]),
    ] {
        let before = ops();
        machines.ask(0, op).unwrap();
        let after = ops();
        assert_eq!(std::array::from_fn(|kind| (after[kind] - before[kind]) as u64), expected);
    }
}
