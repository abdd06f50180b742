//! A backup of etcd is older than what hosts have done since, so it must not be believed (R27).

use super::restart_ended_daemons;
use crate::harness::{Cluster, MIB, Run, Workload, random_bytes, tool};
use blockpool_lab::cluster::Node;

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

fn assert_is_refused(cluster: &Cluster) {
    for command in
        ["status", "drain", "disk list", "disk delete vm", "disk reopen vm --accept-data-loss", "array init", "recover"]
    {
        assert!(cluster.fails(command).contains("empty it and run `blockpool recover`"), "{command}");
    }
}

#[test]
fn no_host_and_no_command_uses_a_restored_etcd_and_emptying_it_loses_nothing() {
    let cluster = Cluster::start();
    let image = random_bytes(1, 4 * MIB);
    cluster.import("golden", &image);
    cluster.ok("disk clone vm --from golden");
    cluster.terminate(Node::Host(2)).unwrap();
    // In the backup, `vm` is clean and has never had an owner.
    let backup = back_up(&cluster);
    let workload = Workload::start(cluster.start_guest(0, "vm"), image, 2);
    workload.goes_on();

    restore(&cluster, backup, "after-the-restore");
    cluster.start(Node::Host(2)).unwrap();
    assert_is_refused(&cluster);
    // To a running host, etcd is only down: its disks work, and it takes none that it doesn't have.
    workload.goes_on();
    assert!(tool("nbdinfo").arg(cluster.uri(1, "vm")).start().finish().stderr.contains("vm"));
    let content = workload.stop();

    assert!(cluster.is_running(Node::Host(2)));
    assert!(!cluster.etcdctl().args(["get", "--prefix", "/blockpool/members/"]).succeeds().contains("host-2"));
    cluster.etcdctl().args(["del", "--prefix", "/blockpool/"]).succeeds();
    cluster.ok("recover");
    restart_ended_daemons(&cluster, &[0, 1]);
    cluster.wait_for_all_hosts().unwrap();
    cluster.assert_holds(2, "vm", &content);
}

#[test]
fn keys_without_an_identity_are_taken_for_a_restored_etcd() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 1MiB");
    cluster.etcdctl().args(["del", "/blockpool/identity"]).succeeds();
    assert_is_refused(&cluster);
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
    witness.name("vm").await.unwrap();

    restore(&cluster, backup, token);
    assert_eq!(cluster_id(&cluster), id);
    assert!(witness.name("vm").await.is_err());
    assert_is_refused(&cluster);
}
