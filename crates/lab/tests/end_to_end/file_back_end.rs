//! Volumes as files on a shared mount, which can't fence a host that has fallen silent.

use crate::harness::{Cluster, MIB, Run, Workload, assert_same, random_bytes, wait_until};
use blockpool_lab::cluster::{Backend, Node};
use std::collections::BTreeSet;
use std::fs;

/// Keeps what it is told, and exits with the code that the test has put beside it.
const AGENT: &str = r#"cat >>"$1/asked"; code=$(cat "$1/code"); [ "$code" != 2 ] || echo "Status: OFF"; exit $code"#;
const ON: &str = "0";
const FAILED: &str = "1";
const OFF: &str = "2";

#[track_caller]
fn assert_file_holds(cluster: &Cluster, disk: &str, expected: &[u8]) {
    cluster.ok(&format!("drain {disk}"));
    assert_same("the disk on the array", &cluster.stored(disk), expected);
}

/// Leaves `vm` dirty on host 0, which has written to the array before, and gives what it holds.
fn dirty_disk(cluster: &Cluster) -> Vec<u8> {
    cluster.ok("disk create vm --size 4MiB");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &random_bytes(1, 4 * MIB));
    cluster.ok("drain");
    let content = random_bytes(2, 4 * MIB);
    client.write(0, &content);
    content
}

/// Checks that host 1 serves the disk and logs a write, while the volume waits. Gives what the disk then holds.
#[track_caller]
fn assert_served_but_not_written_back(cluster: &Cluster, mut content: Vec<u8>) -> Vec<u8> {
    assert_same("the disk", &cluster.content(&cluster.uri(1, "vm")), &content);
    content[..MIB].copy_from_slice(&random_bytes(3, MIB));
    cluster.write(1, "vm", 0, &content[..MIB]);
    wait_until("the write is logged", || cluster.disk("vm")["unlogged_bytes"] == 0);
    cluster.assert_waits_for_a_fence("vm");
    content
}

#[test]
fn a_clone_moves_between_live_hosts_with_no_fence() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let mut content = random_bytes(1, 8 * MIB);
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden");
    for (seed, host) in [0, 1, 2, 0].into_iter().enumerate() {
        let workload = Workload::start(cluster.start_guest(host, "vm"), content, seed as u64);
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
fn a_hung_owners_disk_is_written_back_only_once_the_fence_agent_reports_it_off() {
    let agent = tempfile::tempdir().unwrap();
    let script = agent.path().join("agent");
    fs::write(&script, AGENT).unwrap();
    let cluster = Cluster::with(|spec| {
        spec.backend = Backend::Files;
        spec.settings.push(format!("array.fence.command = ['sh', {script:?}, {:?}]", agent.path()));
        spec.settings.extend(["array.fence.supports_status = true".into(), "array.fence.grace_seconds = 3".into()]);
        spec.settings.push("array.fence.hosts.host-0.ip = 'bmc-0'".to_owned());
    });
    let answer = |code: &str| fs::write(agent.path().join("code"), code).unwrap();
    let asked = || fs::read_to_string(agent.path().join("asked")).unwrap_or_default();
    let mut content = dirty_disk(&cluster);
    answer(FAILED);
    cluster.pause(Node::Host(0));
    for code in [FAILED, ON] {
        answer(code);
        let earlier_runs = asked().matches("action=").count();
        wait_until("the agent has been run again", || asked().matches("action=").count() >= earlier_runs + 2);
        content = assert_served_but_not_written_back(&cluster, content);
    }

    cluster.kill(Node::Host(0)).unwrap();
    answer(OFF);
    assert_file_holds(&cluster, "vm", &content);
    for (option, value) in [("action=", "status"), ("nodename=", "host-0"), ("ip=", "bmc-0")] {
        let values = BTreeSet::from_iter(asked().lines().filter_map(|it| Some(it.strip_prefix(option)?.to_owned())));
        assert_eq!(Vec::from_iter(values), [value]);
    }
}

#[test]
fn with_no_fence_agent_a_dead_owners_disk_is_written_back_only_after_the_operators_word() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let content = dirty_disk(&cluster);
    assert!(cluster.fails("fence host-0 --powered-off").contains("host-0"), "it is running");
    cluster.kill(Node::Host(0)).unwrap();

    let content = assert_served_but_not_written_back(&cluster, content);
    let status = cluster.command(&["status"]).start().finish();
    assert!(!status.status.success() && status.stdout.contains("blockpool fence host-0 --powered-off"), "{status:?}");
    cluster.fails("fence host-0");
    cluster.ok("fence host-0 --powered-off");
    assert_same("the disk", &cluster.content(&cluster.uri(2, "vm")), &content);
    assert_file_holds(&cluster, "vm", &content);
}

#[test]
fn the_operators_word_on_a_host_that_has_only_just_died_covers_its_last_run_or_is_refused() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.ok("disk create old --size 1MiB");
    cluster.write(0, "old", 0, &[1; 4096]);
    cluster.ok("drain");
    cluster.restart(Node::Host(0)).unwrap();
    let content = dirty_disk(&cluster);
    cluster.kill(Node::Host(0)).unwrap();

    let fence = || cluster.command(&["fence", "host-0", "--powered-off"]).start().finish().status.success();
    wait_until("the fence is accepted", fence);
    assert_same("the disk", &cluster.content(&cluster.uri(1, "vm")), &content);
    assert_file_holds(&cluster, "vm", &content);
}
