//! Volumes as files on a shared mount, where only cutting a host's power can fence it.

use crate::harness::{Background, Cluster, MIB, Run, Workload, assert_same, random_bytes, tool, wait_until};
use blockpool_lab::cluster::{Backend, Node};
use std::fs;
use std::time::Duration;

/// Keeps what it is told. Its power switch works once the test has put the victim's process id beside it.
const AGENT: &str = r#"cat >>"$0/asked"; pid=$(cat "$0/pid") && { kill -9 "-$pid" || true; }"#;

#[track_caller]
fn assert_file_holds(cluster: &Cluster, disk: &str, expected: &[u8]) {
    cluster.ok(&format!("drain {disk}"));
    assert_same("the disk on the array", &cluster.stored(disk), expected);
}

/// Leaves `vm` dirty on host 0, which has written to the array before, and gives what it holds.
fn dirty_disk(cluster: &Cluster) -> Vec<u8> {
    cluster.ok("disk create vm --size 4MiB");
    let mut client = cluster.connect(0, "vm");
    client.write(0, &random_bytes(1, 4 * MIB));
    cluster.ok("drain");
    let content = random_bytes(2, 4 * MIB);
    client.write(0, &content);
    content
}

/// Starts to read the disk through host 1, and checks that this is held up.
fn held_up_reader(cluster: &Cluster) -> Background {
    let mut reader = tool("nbdcopy").args([cluster.uri(1, "vm"), cluster.path("copy")]).start();
    cluster.wait_for_state("vm", "waiting");
    std::thread::sleep(Duration::from_secs(3));
    assert!(reader.is_running(), "the disk was served, or failed, before its old owner was fenced");
    reader
}

#[test]
fn a_clone_moves_between_live_hosts_with_no_fence() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let mut content = random_bytes(1, 8 * MIB);
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden");
    for (seed, host) in [0, 1, 2, 0].into_iter().enumerate() {
        let workload = Workload::start(cluster.connect(host, "vm"), content, seed as u64);
        workload.goes_on();
        content = workload.stop();
        if host == 1 {
            assert_file_holds(&cluster, "vm", &content);
        }
    }
    assert!(cluster.terminate(Node::Host(0)).unwrap().unwrap().success());
    assert_same("the disk", &cluster.content(&cluster.uri(1, "vm")), &content);
    assert_file_holds(&cluster, "vm", &content);
    assert_same("the image", &fs::read(cluster.volumes_dir().join("golden")).unwrap(), &random_bytes(1, 8 * MIB));
}

#[test]
fn a_hung_owner_is_powered_off_by_the_fence_command_before_its_disk_is_served() {
    let agent = tempfile::tempdir().unwrap();
    let cluster = Cluster::with(|spec| {
        spec.backend = Backend::Files;
        spec.settings.push(format!("array.fence.command = ['sh', '-c', '{AGENT}', {:?}]", agent.path()));
        spec.settings.push("array.fence.grace_seconds = 3".to_owned());
        spec.settings.push("array.fence.hosts.host-0.ip = 'bmc-0'".to_owned());
    });
    let content = dirty_disk(&cluster);
    cluster.pause(Node::Host(0));

    // An agent that fails has fenced nothing.
    let asked = || fs::read_to_string(agent.path().join("asked")).unwrap_or_default();
    let mut reader = held_up_reader(&cluster);
    wait_until("the agent has been run again", || asked().matches("action=off\n").count() >= 2);
    assert!(reader.is_running() && asked().contains("nodename=host-0\n") && asked().contains("ip=bmc-0\n"));

    fs::write(agent.path().join("pid"), cluster.pid(Node::Host(0)).to_string()).unwrap();
    reader.succeeds();
    assert!(!cluster.is_running(Node::Host(0)));
    assert_same("the disk", &fs::read(cluster.path("copy")).unwrap(), &content);
    assert_file_holds(&cluster, "vm", &content);
    assert!(asked().lines().filter(|line| line.starts_with("nodename=")).all(|line| line == "nodename=host-0"));
}

#[test]
fn with_no_fence_command_a_dead_owners_disk_waits_for_the_operator() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let content = dirty_disk(&cluster);
    assert!(cluster.fails("fence host-0 --powered-off").contains("host-0"), "it is running");
    cluster.kill(Node::Host(0)).unwrap();

    let mut reader = held_up_reader(&cluster);
    let status = cluster.command(&["status"]).start().finish();
    assert!(!status.status.success() && status.stdout.contains("blockpool fence host-0 --powered-off"), "{status:?}");
    cluster.fails("fence host-0");
    cluster.ok("fence host-0 --powered-off");
    reader.succeeds();
    assert_same("the disk", &fs::read(cluster.path("copy")).unwrap(), &content);
    assert_file_holds(&cluster, "vm", &content);
}

#[test]
fn the_operators_word_on_a_host_that_has_only_just_died_covers_its_last_run_or_is_refused() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.ok("disk create old --size 1MiB");
    cluster.connect(0, "old").write(0, &[1; 4096]);
    cluster.ok("drain");
    cluster.restart(Node::Host(0)).unwrap();
    let content = dirty_disk(&cluster);
    cluster.kill(Node::Host(0)).unwrap();

    let fence = || cluster.command(&["fence", "host-0", "--powered-off"]).start().finish().status.success();
    wait_until("the fence is accepted", fence);
    assert_same("the disk", &cluster.content(&cluster.uri(1, "vm")), &content);
    assert_file_holds(&cluster, "vm", &content);
}
