//! What an operator does or suffers on an ordinary day: restarts, upgrades and etcd being down.

use crate::harness::nbd::Client;
use crate::harness::{Background, Cluster, MIB, Run, Workload, random_bytes, tool, wait_until};
use blockpool_lab::cluster::Node;
use std::os::unix::net::UnixStream;

/// QEMU's own NBD client, set to reconnect as a VM's would be, behind a socket of its own.
fn through_qemu(cluster: &Cluster, host: usize, disk: &str) -> (Background, Client) {
    let socket = cluster.path(&format!("{disk}.sock"));
    let (server, export) = (cluster.socket(host), cluster.attach_on(host, disk).export);
    let options =
        format!("driver=nbd,server.type=unix,server.path={},export={export},reconnect-delay=180", server.display());
    let qemu = tool("qemu-nbd").args(["--persistent", "--socket", &socket, "--image-opts", &options]).start();
    wait_until("qemu-nbd listens", || UnixStream::connect(&socket).is_ok());
    (qemu, Client::connect(socket.as_ref(), ""))
}

/// Puts a disk under load on each host, and checks each disk's content after `trouble`.
fn under_load(cluster: &Cluster, trouble: impl FnOnce(&dyn Fn())) {
    let image = random_bytes(9, 8 * MIB);
    cluster.import("golden", &image);
    let start = |host: usize| {
        cluster.ok(&format!("disk clone vm-{host} --from golden"));
        let (qemu, client) = through_qemu(cluster, host, &format!("vm-{host}"));
        (Workload::start(client, image.clone(), host as u64), qemu)
    };
    let loads: Vec<_> = (0..3).map(start).collect();
    let all_go_on = || loads.iter().for_each(|(workload, _)| workload.goes_on());
    all_go_on();
    trouble(&all_go_on);
    all_go_on();
    for (host, (workload, _qemu)) in loads.into_iter().enumerate() {
        cluster.assert_holds((host + 1) % 3, &format!("vm-{host}"), &workload.stop());
    }
}

#[test]
fn every_host_restarts_in_turn_under_load_with_no_error_and_no_lost_write() {
    let cluster = Cluster::start();
    under_load(&cluster, |all_go_on| {
        // The first round doesn't wait for the clients between hosts, as a hasty upgrade wouldn't.
        for round in 0..2 {
            for host in 0..3 {
                assert!(cluster.terminate(Node::Host(host)).unwrap().unwrap().success());
                cluster.restart(Node::Host(host)).unwrap();
                if round == 1 {
                    all_go_on();
                }
            }
        }
    });
}

#[test]
fn disks_in_use_keep_working_while_etcd_is_down() {
    let cluster = Cluster::start();
    under_load(&cluster, |all_go_on| {
        cluster.kill(Node::Etcd(0)).unwrap();
        // Well past every membership lease.
        for _ in 0..8 {
            std::thread::sleep(std::time::Duration::from_secs(1));
            all_go_on();
        }
        assert!(cluster.fails("disk create new --size 1MiB").contains("etcd"));
        all_go_on();

        cluster.restart(Node::Etcd(0)).unwrap();
        cluster.ok("disk create new --size 1MiB");
        cluster.write(1, "new", 0, &[1; MIB]);
        cluster.assert_holds(2, "new", &[1; MIB]);
    });
}

#[test]
fn a_vm_that_starts_while_etcd_is_briefly_away_waits_for_its_disk() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(0, "vm", 0, &[7; MIB]);
    cluster.pause(Node::Etcd(0));
    let mut read = tool("qemu-io").args(["-r", "-f", "raw", "-c", "read -P 7 0 1M", &cluster.uri(1, "vm")]).start();
    let run = ["disk", "run", "vm", "--host", "host-2", "--", "qemu-io", "-fraw", "-c", "read -P 7 0 1M", "{}"];
    let mut vm = cluster.command(&run).start();
    // Longer than a host waits for one answer.
    std::thread::sleep(std::time::Duration::from_secs(6));
    cluster.resume(Node::Etcd(0));
    read.succeeds();
    vm.succeeds();
}

#[test]
fn a_clone_is_right_after_the_whole_site_is_drained_and_switched_off() {
    let cluster = Cluster::start();
    let image = random_bytes(1, 8 * MIB);
    cluster.import("golden", &image);
    cluster.ok("disk clone vm --from golden");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &image[..4096]);
    cluster.ok("drain");
    assert_eq!(cluster.disk("vm")["state"], "dirty", "a disk in use depends on its log, even an empty one");
    let workload = Workload::start(client, image, 2);
    workload.goes_on();
    let content = workload.stop();
    cluster.detach_all("vm");
    cluster.ok("drain");
    assert_eq!(cluster.disk("vm")["state"], "clean");

    let nodes = [Node::Etcd(0), Node::Array, Node::Host(0), Node::Host(1), Node::Host(2)];
    nodes.iter().rev().for_each(|node| cluster.kill(*node).unwrap());
    nodes.iter().for_each(|node| cluster.restart(*node).unwrap());
    cluster.assert_holds(1, "vm", &content);
}
