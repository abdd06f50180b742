//! A backup of etcd is older than what hosts have done since, so it must not be believed (R8).

use crate::harness::{Cluster, MIB, Run, Workload, random_bytes, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{ArraySpec, Backend, Node};

const ETCD: Node = Node::Etcd(0);

/// Saves a snapshot, and gives the command that restores it, less the token.
fn back_up(cluster: &Cluster) -> std::process::Command {
    let snapshot = cluster.path("snapshot.db");
    cluster.etcdctl().args(["snapshot", "save", &snapshot]).succeeds();
    let members = cluster.etcdctl().args(["member", "list"]).succeeds();
    let peer_url = members.split(", ").nth(3).unwrap();
    let mut restore = tool("etcdctl");
    restore.args(["snapshot", "restore", &snapshot, "--name=etcd-0", "--initial-advertise-peer-urls", peer_url]);
    restore
        .arg(format!("--initial-cluster=etcd-0={peer_url}"))
        .arg("--data-dir")
        .arg(cluster.dir().join("etcd/etcd-0"));
    restore
}

fn restore(cluster: &Cluster, mut command: std::process::Command, token: &str) {
    cluster.kill(ETCD).unwrap();
    std::fs::remove_dir_all(cluster.dir().join("etcd/etcd-0")).unwrap();
    command.args(["--initial-cluster-token", token]).succeeds();
    cluster.start(ETCD).unwrap();
}

fn cluster_id(cluster: &Cluster) -> serde_json::Value {
    let status = cluster.etcdctl().args(["get", "nothing", "--write-out=json"]).succeeds();
    serde_json::from_str::<serde_json::Value>(&status).unwrap()["header"]["cluster_id"].clone()
}

#[test]
fn after_a_restore_no_disk_is_served_until_the_operator_says_so() {
    let cluster = Cluster::start();
    let image = random_bytes(1, 4 * MIB);
    cluster.import("golden", &image);
    cluster.ok("disk clone vm idle gone reborn --from golden");
    // In the backup, `vm` is clean and has never had an owner.
    let backup = back_up(&cluster);
    cluster.ok("disk delete gone");
    cluster.ok("disk delete reborn");
    cluster.ok("disk create reborn --size 8MiB");
    let workload = Workload::start(cluster.connect(0, "vm"), image.clone(), 2);
    workload.goes_on();

    restore(&cluster, backup, "after-the-restore");
    cluster.wait_for_state("vm", "waiting");
    assert_eq!(cluster.disk("idle")["state"], "waiting");
    assert!(cluster.fails("drain").contains("restored"));
    assert!(cluster.fails("disk write-through vm on").contains("restored"));
    assert!(cluster.fails("disk reopen vm --accept-data-loss").contains("host-0"));
    // To a running host, etcd is only down: its disks work, and it takes none that it doesn't have.
    workload.goes_on();
    assert!(tool("nbdinfo").arg(cluster.uri(1, "vm")).start().finish().stderr.contains("vm"));

    let content = workload.stop();
    wait_until("all is destaged", || cluster.metrics(0).sum("blockpool_dirty_bytes") == 0.0);
    (0..3).for_each(|host| cluster.kill(Node::Host(host)).unwrap());
    (0..3).for_each(|host| cluster.start(Node::Host(host)).unwrap());
    assert!(!tool("nbdinfo").arg(cluster.uri(1, "vm")).start().finish().status.success());
    assert_eq!(cluster.content(&cluster.uri(1, "golden")), image);

    cluster.ok("disk reopen vm --accept-data-loss");
    cluster.assert_holds(1, "vm", &content);
    assert_eq!(cluster.disk("idle")["state"], "waiting");
    assert!(cluster.fails("disk reopen gone --accept-data-loss").contains("disk delete gone"));
    cluster.ok("disk delete gone");
    // The volume of that name is not the one in the backup's record, and outlives that record.
    assert!(cluster.fails("disk reopen reborn --accept-data-loss").contains("replaced"));
    cluster.ok("disk delete reborn");
    cluster.ok("disk adopt reborn");
    cluster.ok("disk reopen --all --accept-data-loss");
    cluster.assert_holds(2, "idle", &image);
    cluster.assert_holds(2, "reborn", &vec![0; 8 * MIB]);
}

#[test]
fn a_record_from_a_backup_leads_to_all_that_was_logged_since_even_in_a_later_redo_log() {
    let cluster = Cluster::with(|spec| spec.array.iops = 100);
    let names = ["vm", "renewed", "doomed"];
    names.iter().for_each(|name| drop(cluster.ok(&format!("disk create {name} --size 64MiB"))));
    let backup = back_up(&cluster);
    for name in &names[1..] {
        let notes = cluster.array_uri(cluster.disk(name)["redo_log"].as_str().unwrap());
        tool("qemu-io").args(["-f", "raw", "-c", "write -P 1 0 64k", &notes]).succeeds();
        let mut client = cluster.connect(0, name);
        client.start_write(0, &[0; 4096]);
        cluster.wait_for_state(name, "waiting");
        cluster.ok(&format!("disk reopen {name} --accept-data-loss"));
    }
    // The chains get epochs that the backup's records have not reached, and more than this array can apply.
    let mut content = vec![0; 64 * MIB];
    content.chunks_mut(128 << 10).for_each(|chunk| chunk[..4096].fill(7));
    for name in &names[..2] {
        (0..3).for_each(|host| cluster.connect(host, name).write(0, &[host as u8; 4096]));
        cluster.ok(&format!("disk durable-flush {name} on"));
    }
    for name in &names[..2] {
        let mut client = cluster.connect(0, name);
        (0..content.len()).step_by(128 << 10).for_each(|offset| client.write(offset, &[7; 4096]));
        client.flush();
    }
    cluster.kill_all_hosts().unwrap();
    cluster.restart_array_as(ArraySpec { iops: 100_000, ..cluster.spec().array.clone() }).unwrap();
    assert!(cluster.content(&cluster.array_uri("renewed")) != content, "the volume has everything already");

    restore(&cluster, backup, "after-the-restore");
    cluster.start_all_hosts().unwrap();
    cluster.ok("disk delete doomed");
    assert_eq!(cluster.ok("disk reopen --all --accept-data-loss"), "");
    for name in &names[..2] {
        content[..4096].fill(7);
        cluster.assert_holds(1, name, &content);
        content[..4096].fill(8);
        cluster.connect(2, name).write(0, &[8; 4096]);
        cluster.assert_holds(0, name, &content);
    }
    let on_array = std::fs::read_dir(cluster.volumes_dir()).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(on_array.filter(|name| name.to_string_lossy().starts_with("_redo.")).count(), 2);
}

#[test]
fn a_disk_that_was_being_made_during_the_backup_keeps_its_volume() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
    cluster.import("golden", &random_bytes(1, MIB));
    cluster.break_mount(MountFault::Hang, Scope::volume("golden")).unwrap();
    let mut clone = cluster.command(&["disk", "clone", "vm", "--from", "golden"]).start();
    wait_until("the name is claimed", || cluster.command(&["status"]).start().finish().stdout.contains("being made"));
    let backup = back_up(&cluster);
    cluster.heal_mounts(None).unwrap();
    clone.succeeds();
    let content = random_bytes(2, MIB);
    cluster.connect(0, "vm").write(0, &content);
    cluster.ok("drain");

    (0..3).for_each(|host| cluster.kill(Node::Host(host)).unwrap());
    restore(&cluster, backup, "after-the-restore");
    (0..3).for_each(|host| cluster.start(Node::Host(host)).unwrap());
    assert!(cluster.fails("disk adopt vm").contains("blockpool disk delete vm"));
    cluster.ok("disk delete vm");
    cluster.ok("disk adopt vm --scan-against golden");
    assert_eq!(cluster.connect(1, "vm").read(0, MIB), content);
}

#[tokio::test]
async fn a_restore_that_keeps_the_cluster_id_is_caught_by_a_process_that_has_seen_later_revisions() {
    let cluster = Cluster::start();
    let arguments = std::fs::read_to_string(format!("/proc/{}/cmdline", cluster.pid(ETCD))).unwrap();
    let token = arguments.split('\0').find_map(|argument| argument.strip_prefix("--initial-cluster-token=")).unwrap();
    cluster.ok("disk create vm --size 1MiB");
    let (backup, id) = (back_up(&cluster), cluster_id(&cluster));
    (0..50).for_each(|index| drop(cluster.ok(&format!("disk create later-{index} --size 1MiB"))));
    let witness = cluster.connect_etcd().await;
    witness.lookup("vm").await.unwrap();

    restore(&cluster, backup, token);
    assert_eq!(cluster_id(&cluster), id);
    assert!(witness.lookup("vm").await.is_err());
    assert_eq!(cluster.disk("vm")["state"], "waiting");
}
