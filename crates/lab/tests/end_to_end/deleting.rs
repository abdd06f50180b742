//! `disk delete` (D11): it discards what a disk holds, in any state, and gives up nothing unless it succeeds.

use crate::harness::{Cluster, LAYOUTS, MIB, Run, assert_same, copy_array_folder, random_bytes, wait_until};
use blockpool_cluster::links::HostClient;
use blockpool_disk::Command;
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node};
use rustix::process::Signal;
use std::fs;

fn on_files() -> Cluster {
    Cluster::with(|spec| spec.backend = Backend::Files)
}

fn bytes_written(cluster: &Cluster) -> usize {
    cluster.array_metrics().get("array_bytes_total", "op=\"write\"") as usize
}

#[track_caller]
fn assert_no_disks(cluster: &Cluster) {
    assert_eq!(cluster.ok("disk list --json").trim(), "[]");
}

fn wait_until_no_log_is_held(cluster: &Cluster, hosts: &[usize]) {
    let held = |host: &usize| cluster.metrics(*host).sum("blockpool_pinned_bytes");
    wait_until("every host has dropped its log", || hosts.iter().map(held).sum::<f64>() == 0.0);
}

#[test]
fn dirty_data_is_discarded_and_never_written_out() {
    // Writing the 24 MiB out would take this array 77 s.
    let cluster = Cluster::with(|spec| spec.array.iops = 5);
    cluster.ok("disk create vm --size 64MiB");
    cluster.write(0, "vm", 0, &random_bytes(1, 24 * MIB));
    cluster.ok("disk delete vm");
    wait_until_no_log_is_held(&cluster, &[0, 1, 2]);
    let written = bytes_written(&cluster);
    assert!(written < 12 * MIB, "{written} bytes of a deleted disk were written to the array");

    cluster.ok("disk create vm --size 64KiB --reuse-name");
    assert_same("the new disk", &cluster.connect(1, "vm").read(0, 65536), &[0; 65536]);
    let after_first = bytes_written(&cluster);
    cluster.ok("disk create other --size 64KiB");
    assert_eq!(
        after_first - written,
        bytes_written(&cluster) - after_first,
        "the deleted disk was still being written"
    );
}

#[test]
fn several_names_are_deleted_and_the_command_can_be_repeated() {
    let cluster = on_files();
    cluster.import("golden", &random_bytes(1, MIB));
    cluster.ok("disk clone a b c busy --from golden");
    cluster.write(0, "a", 0, &[1; 4096]);
    cluster.write(1, "b", 0, &[2; 4096]);
    let mut client = cluster.start_guest(2, "busy");
    client.write(0, &[3; 4096]);

    assert!(cluster.fails("disk delete a typo").contains("no disk named \"typo\""));
    assert!(cluster.fails("disk delete a golden").contains("image"));
    assert_eq!(cluster.connect(0, "a").read(0, 4096), [1; 4096]);

    let folders = ["a", "b", "c"].map(|name| cluster.folder(name));
    assert!(cluster.fails("disk delete a b busy c").contains("disk detach busy"));
    assert!(folders.iter().all(|folder| !folder.exists()));
    assert_eq!(client.read(0, 4096), [3; 4096]);
    cluster.stop_guest(client, "busy");
    cluster.ok("disk delete a b busy c");
    assert_no_disks(&cluster);
    cluster.ok("image delete golden");

    cluster.ok("disk create kept --size 1MiB");
    cluster.ok("disk release kept");
    assert!(cluster.fails("disk delete kept").contains("doesn't manage"));
}

#[test]
fn a_command_that_is_killed_at_any_point_leaves_each_disk_whole_or_gone() {
    let cluster = on_files();
    cluster.import("golden", &random_bytes(1, MIB));
    for round in 0..12 {
        cluster.ok("disk clone a b --from golden --reuse-name");
        let content = random_bytes(round, 64 << 10);
        cluster.write(0, "a", 0, &content);
        cluster.write(1, "b", 0, &content);
        let command = cluster.command(&["disk", "delete", "a", "b"]).start();
        std::thread::sleep(std::time::Duration::from_millis(round * 10));
        drop(command);
        for (host, name) in ["a", "b"].into_iter().enumerate() {
            // A host may still be carrying the command out, and an attachment decides that race.
            let Ok(attached) = cluster.attach(name, host, &[]) else {
                assert!(
                    !cluster.ok("disk list --json").contains(&format!("{name:?}")),
                    "{name} is neither whole nor gone"
                );
                continue;
            };
            assert_same(name, &cluster.connect(host, name).read(0, content.len()), &content);
            cluster.detach(name, attached.token).unwrap();
        }
        cluster.ok("disk delete a b");
    }
    cluster.ok("image delete golden");
}

#[test]
fn a_command_that_wakes_late_spares_the_next_disk_of_that_name() {
    let cluster = on_files();
    ["idle", "vm"].iter().for_each(|name| drop(cluster.ok(&format!("disk create {name} --size 1MiB"))));
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[1; 4096]);
    cluster.ok("drain vm");
    cluster.pause(Node::Host(0));
    wait_until("another host has the disk", || cluster.disk("vm")["owner"] != "host-0");
    cluster.stop_guest(client, "vm");
    let mut late = cluster.command(&["disk", "delete", "idle", "vm"]).start();
    wait_until("it has only the disk left that waits for a fence", || !cluster.volumes_dir().join("idle").exists());
    late.signal(Signal::STOP);
    assert!(late.is_running());
    cluster.resume(Node::Host(0));
    cluster.ok("disk delete vm");
    cluster.ok("disk create vm --size 1MiB --reuse-name");
    cluster.write(0, "vm", 0, &[7; 4096]);
    cluster.ok("drain");
    late.signal(Signal::CONT);
    late.finish();
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [7; 4096]);
}

/// Does what a delete has done if it is killed before it takes the name. That gives up the disk's writes.
async fn begin_deleting(cluster: &Cluster, disk: &str) {
    let owner =
        cluster.connect_etcd().await.members().await.unwrap().into_iter().find(|it| it.name == "host-0").unwrap();
    let host = HostClient::connect(owner.address, &cluster.config().credentials().unwrap()).await.unwrap();
    host.command(cluster.disk_record(disk).unwrap().id, Command::Delete).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_disk_that_is_being_deleted_is_not_released() {
    let cluster = on_files();
    cluster.ok("disk create vm --size 1MiB");
    begin_deleting(&cluster, "vm").await;
    assert!(cluster.fails("disk release vm").contains("blockpool disk delete vm"));
    let etcd = cluster.connect_etcd().await;
    let name = etcd.name("vm").await.unwrap().unwrap();
    etcd.claim_disk(&name, blockpool_cluster::etcd::Fate::Deleted).await.unwrap().unwrap();
    assert!(cluster.fails("disk release vm").contains("blockpool disk delete vm"));
    cluster.ok("disk delete vm");
    assert!(!cluster.volumes_dir().join("vm").exists());
}

#[tokio::test]
async fn a_disk_whose_writes_an_interrupted_delete_has_discarded_is_not_served_after_a_recovery() {
    let cluster = Cluster::with(|spec| {
        spec.backend = Backend::Files;
        spec.settings = vec!["redo.interval='1h'".into()];
    });
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(0, "vm", 0, &[7; 4096]);
    begin_deleting(&cluster, "vm").await;
    wait_until_no_log_is_held(&cluster, &[0, 1, 2]);

    cluster.kill_all_hosts().unwrap();
    cluster.lose_etcd();
    cluster.ok("recover");
    cluster.start_all_hosts().unwrap();
    for command in ["disk attach vm --host host-0", "disk reopen vm --accept-data-loss", "disk release vm"] {
        cluster.fails(command);
    }
    cluster.ok("disk delete vm");
    assert!(!cluster.volumes_dir().join("vm").exists());
}

#[test]
fn a_disk_whose_folder_is_lost_old_or_damaged_is_deleted() {
    let cluster = on_files();
    for (harm, layout) in ["lost", "old", "damaged"].into_iter().flat_map(|harm| LAYOUTS.map(|layout| (harm, layout))) {
        let name = &format!("{harm}{layout}");
        cluster.ok(&format!("disk create {name} --size 1MiB {layout}"));
        let (folder, backup) = (cluster.folder(name), cluster.path(name));
        copy_array_folder(&folder, &backup);
        cluster.write(0, name, 0, &[7; 4096]);
        cluster.ok("drain");
        let hides_snapshots = (harm, layout) == ("damaged", "--layered");
        // A host that remembers the disk could still tell that it has none.
        for host in (0..3).filter(|_| hides_snapshots).map(Node::Host) {
            cluster.terminate(host).unwrap();
            cluster.start(host).unwrap();
            cluster.wait_for_all_hosts().unwrap();
        }
        match harm {
            "damaged" => cluster.files_of(name, "").iter().for_each(|file| fs::write(file, "junk").unwrap()),
            _ => fs::remove_dir_all(&folder).unwrap(),
        }
        if harm == "old" {
            fs::rename(backup, &folder).unwrap();
        }
        let mut delete = format!("disk delete {name}");
        if hides_snapshots {
            assert!(cluster.fails(&delete).contains("can't tell whether disk damaged--layered has snapshots"));
            delete += " --force";
        }
        cluster.ok(&delete);
        assert!(!folder.exists() && !cluster.volumes_dir().join(name).exists(), "{name}");
    }
    assert_no_disks(&cluster);
}

#[test]
fn an_attached_disk_whose_folder_is_lost_is_deleted_by_force_once_its_vm_has_stopped() {
    let cluster = on_files();
    cluster.ok("disk create vm --size 1MiB");
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(0, &[7; 4096]);
    fs::rename(cluster.folder("vm"), cluster.path("lost")).unwrap();
    assert!(cluster.fails("disk delete vm").contains("--force"));
    assert!(cluster.fails("disk delete vm --force").contains("in use on host-0"));
    drop(guest);
    cluster.ok("disk delete vm --force");
    assert_no_disks(&cluster);
    wait_until_no_log_is_held(&cluster, &[0, 1, 2]);
    cluster.ok("evacuate host-0");
}

#[test]
fn a_disk_is_deleted_while_no_host_runs() {
    let cluster = on_files();
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(0, "vm", 0, &[7; 4096]);
    (0..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    cluster.ok("disk delete vm");
    assert_no_disks(&cluster);
}

#[test]
fn a_disk_whose_volume_is_gone_is_deleted_and_its_host_can_leave() {
    let cluster = on_files();
    cluster.ok("disk create vm --size 8MiB");
    fs::remove_file(cluster.volumes_dir().join("vm")).unwrap();
    let attach = cluster.begin_attach(0, "vm");
    wait_until("host 0 has taken it", || cluster.disk("vm")["owner"] == "host-0");
    drop(attach);
    cluster.detach_all("vm");
    cluster.ok("disk delete vm");
    assert_no_disks(&cluster);
    cluster.ok("evacuate host-0");
}

/// Leaves a clone named `hog` on host 0 with data that the array won't take, and checks that its neighbour still works.
fn with_a_stuck_clone(fault: MountFault, scope: fn(&Cluster) -> Scope) -> Cluster {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
    cluster.import("golden", &vec![0; 16 * MIB]);
    cluster.ok("disk clone hog --from golden");
    cluster.ok("disk create calm --size 4MiB");
    let (mut hog, mut calm) = (cluster.start_guest(0, "hog"), cluster.start_guest(0, "calm"));
    hog.write(0, &[1; 4096]);
    calm.write(0, &random_bytes(1, 4 * MIB));
    cluster.ok("drain");

    cluster.break_mount(fault, scope(&cluster)).unwrap();
    hog.write(MIB, &random_bytes(2, 8 * MIB));
    wait_until("a write has failed", || cluster.metrics(0).sum("blockpool_array_errors_total") > 0.0);
    // On a full array no write can be logged, and reads go on.
    assert_same("calm", &calm.read(0, 4 * MIB), &random_bytes(1, 4 * MIB));
    for seed in (3..6).filter(|_| fault != MountFault::Full) {
        calm.write(0, &random_bytes(seed, 4 * MIB));
        cluster.ok("drain calm");
        assert_same("calm", &fs::read(cluster.volumes_dir().join("calm")).unwrap(), &random_bytes(seed, 4 * MIB));
    }
    assert_eq!(cluster.disk("hog")["dirty_bytes"], 8 * MIB);
    cluster
}

#[test]
fn a_full_array_costs_no_session_and_the_disk_that_filled_it_is_deleted() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = with_a_stuck_clone(MountFault::Full, |_| Scope::default());
    assert_eq!(cluster.metrics(0).sum("blockpool_array_sessions_total"), 1.0);
    let folder = cluster.folder("hog");
    cluster.detach_all("hog");
    cluster.ok("disk delete hog");
    assert!(!folder.exists());
    cluster.ok("drain");
    wait_until_no_log_is_held(&cluster, &[0, 1, 2]);
    cluster.ok("image delete golden");
}

#[test]
fn on_a_full_array_writes_wait_for_room_and_a_delete_needs_none() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
    cluster.ok("disk create vm --size 8MiB");
    cluster.ok("disk create spare --size 1MiB");
    let (mut client, content) = (cluster.start_guest(0, "vm"), random_bytes(2, 8 * MIB));
    client.write(0, &random_bytes(1, 8 * MIB));
    cluster.ok("drain");
    cluster.break_mount(MountFault::Full, Scope::default()).unwrap();
    client.write(0, &content);
    let status = || cluster.command(&["status"]).start().finish().stdout;
    wait_until("status says so", || status().lines().any(|line| line.contains("vm") && line.contains("full")));
    assert!(cluster.disk("vm")["unlogged_bytes"].as_u64() > Some(MIB as u64));
    cluster.ok("disk delete spare");
    cluster.heal_mounts(None).unwrap();
    cluster.ok("drain");
    assert_same("the volume", &fs::read(cluster.volumes_dir().join("vm")).unwrap(), &content);
}

#[test]
fn a_disk_whose_files_fail_on_its_host_is_deleted_and_its_neighbour_drains() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = with_a_stuck_clone(MountFault::Fail, |cluster| cluster.segments_of("hog").through("host-0"));
    cluster.detach_all("hog");
    cluster.ok("disk delete hog");
    cluster.ok("drain");
    wait_until_no_log_is_held(&cluster, &[0, 1, 2]);
}

#[test]
fn a_disk_that_waits_for_a_lost_log_is_deleted_without_being_reopened() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 1MiB");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[7; 4096]);
    let peer = cluster.node(cluster.disk("vm")["peers"][0].as_str().unwrap()).unwrap();
    cluster.pause(Node::Host(0));
    cluster.kill(peer).unwrap();
    cluster.kill(Node::Host(0)).unwrap();
    cluster.wait_for_state("vm", "waiting");
    assert!(cluster.fails("disk delete vm").contains("--force"));
    // Its VM may outlive the daemon.
    assert!(cluster.fails("disk delete vm --force").contains("host-0 doesn't answer"));
    wait_until("the host is reported off", || cluster.run(&["fence", "host-0", "--powered-off"]).is_ok());
    cluster.ok("disk delete vm --force");
    assert_no_disks(&cluster);
}

#[test]
fn a_disk_is_not_deleted_until_its_owner_is_fenced_and_a_refusal_loses_nothing() {
    let cluster = on_files();
    cluster.ok("disk create vm --size 1MiB");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[1; 4096]);
    // Only a host that has begun to write back needs a fence.
    cluster.ok("drain vm");
    client.write(0, &[7; 4096]);
    cluster.pause(Node::Host(0));
    wait_until("another host has the disk", || cluster.disk("vm")["owner"] != "host-0");
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [7; 4096]);
    cluster.stop_guest(client, "vm");
    let refusal = cluster.fails("disk delete vm");
    assert!(refusal.contains("not deleted") && refusal.contains("host-0"), "{refusal}");
    cluster.resume(Node::Host(0));
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [7; 4096]);

    cluster.ok("disk delete vm");
    wait_until_no_log_is_held(&cluster, &[0, 1, 2]);
}
