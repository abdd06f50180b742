//! A disk is in use for as long as its process lives, and silence shows nothing (R34).

use crate::harness::{Background, Cluster, MIB, Run, tool, wait_until};
use blockpool_lab::cluster::Node;

fn with_clone() -> Cluster {
    let cluster = Cluster::start();
    cluster.import("golden", &vec![1; MIB]);
    cluster.ok("disk clone vm --from golden");
    cluster
}

/// Returns once it has written sevens.
fn start_idle_qemu(cluster: &Cluster, uri: &str) -> Background {
    let qemu = tool("qemu-io").args(["-f", "raw", "-c", "write -P 7 0 4k", "-c", "sleep 600000", uri]).start();
    wait_until("QEMU has written", || cluster.connect(1, "vm").read(0, 4096) == [7; 4096]);
    qemu
}

#[test]
fn an_idle_vm_keeps_its_disk_through_restarts_of_its_daemon_until_its_process_ends() {
    let cluster = with_clone();
    cluster.ok("disk snapshot vm before");
    let qemu = start_idle_qemu(&cluster, &cluster.attach_on(0, "vm").uri);
    cluster.terminate(Node::Host(0)).unwrap();
    cluster.restart(Node::Host(0)).unwrap();
    // This one is killed.
    cluster.restart(Node::Host(0)).unwrap();
    for command in ["attach vm --host host-1", "reset vm --force", "revert vm before --force", "delete vm --force"] {
        let refusal = cluster.fails(&format!("disk {command}"));
        assert!(refusal.contains("in use on host-0"), "{command}: {refusal}");
    }
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [7; 4096]);
    drop(qemu);
    cluster.ok("disk reset vm --force");
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [1; 4096]);
}

#[test]
fn a_dead_hosts_disk_is_discarded_only_once_that_is_reported_off() {
    let cluster = with_clone();
    let _qemu = start_idle_qemu(&cluster, &cluster.attach_on(0, "vm").uri);
    cluster.kill(Node::Host(0)).unwrap();
    for command in ["disk reset vm --force", "disk delete vm --force"] {
        assert!(cluster.fails(command).contains("blockpool fence host-0 --powered-off"));
    }
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [7; 4096]);
    wait_until("the host is reported off", || cluster.run(&["fence", "host-0", "--powered-off"]).is_ok());
    cluster.ok("disk reset vm --force");
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [1; 4096]);
}

#[test]
fn a_process_that_comes_back_by_a_name_gets_no_other_token() {
    let cluster = with_clone();
    let attach = || cluster.attach("vm", 0, &["--as", "guest", "--force"]).unwrap();
    attach();
    // One that has hung up itself opens the disk anew.
    cluster.connect(0, "vm@guest").write(0, &[2; 4096]);
    attach();
    let mut old = cluster.connect(0, "vm@guest");
    old.write(0, &[3; 4096]);
    cluster.restart(Node::Host(0)).unwrap();
    let next = attach();
    assert!(!cluster.is_exported(0, "vm@guest"));
    start_idle_qemu(&cluster, &next.uri);
}
