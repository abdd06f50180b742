//! Reopen gives up only what the operator was shown, and no VM from before the loss reaches the reopened disk (R28).

use crate::harness::{Cluster, MIB, Run, assert_same, nbd, random_bytes, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node, OPERATORS_MOUNT};
use rustix::process::{Pid, Signal, kill_process};
use std::time::Duration;

const REOPEN: &str = "disk reopen vm --accept-data-loss";
const REOPEN_ALL: &str = "disk reopen --all --accept-data-loss";
const DISK_BYTES: usize = 32 * MIB;

/// Nothing is logged unless a drain or a durable flush asks for it.
fn cluster_with_disk(backend: Backend, namespaces: bool) -> Cluster {
    let cluster = Cluster::with(|spec| {
        (spec.backend, spec.hosts, spec.namespaces) = (backend, 4, namespaces);
        spec.settings = vec!["redo.interval='1h'".into()];
    });
    cluster.ok(&format!("disk create vm --size {DISK_BYTES}"));
    cluster
}

fn status(cluster: &Cluster) -> String {
    cluster.command(&["status"]).start().finish().stdout
}

fn holders(cluster: &Cluster) -> [Node; 2] {
    let row = cluster.disk("vm");
    [&row["owner"], &row["peers"][0]].map(|name| cluster.node(name.as_str().unwrap()).unwrap())
}

fn bystander(holders: &[Node]) -> usize {
    (0..4).find(|host| !holders.contains(&Node::Host(*host))).unwrap()
}

/// A guest's write is acknowledged, and then lost with all hosts. Gives what the disk still holds.
fn lose_a_write(cluster: &Cluster, mut guest: nbd::Client) -> Vec<u8> {
    let mut content = vec![0; DISK_BYTES];
    content[..4096].fill(1);
    guest.write(0, &content[..4096]);
    cluster.ok("drain");
    guest.write(0, &[2; 4096]);
    cluster.kill_all_hosts().unwrap();
    cluster.start_all_hosts().unwrap();
    cluster.wait_for_state("vm", "waiting");
    content
}

#[track_caller]
fn assert_holds(cluster: &Cluster, host: usize, content: &[u8]) {
    assert_same("the disk", &cluster.content(&cluster.uri(host, "vm")), content);
}

/// Gives the guest, and what the disk holds. That is in its folder, and has not been written back yet.
fn flush_durably(cluster: &Cluster) -> (nbd::Client, Vec<u8>) {
    cluster.ok("disk durable-flush vm on");
    let (mut guest, mut content) = (cluster.start_guest(0, "vm"), vec![0; DISK_BYTES]);
    for offset in (1..20).map(|mib| mib * MIB) {
        content[offset..][..4096].copy_from_slice(&random_bytes(offset as u64, 4096));
        guest.write(offset, &content[offset..][..4096]);
    }
    guest.flush();
    (guest, content)
}

#[test]
fn an_array_that_fails_reads_after_a_power_cut_costs_no_flushed_write() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = cluster_with_disk(Backend::Mount, false);
    let (_guest, content) = flush_durably(&cluster);
    cluster.kill_all_hosts().unwrap();
    cluster.break_mount(MountFault::Fail, cluster.segments_of("vm")).unwrap();
    cluster.start_all_hosts().unwrap();
    cluster.wait_for_state("vm", "waiting");

    for reopen in [REOPEN, REOPEN_ALL] {
        let refusal = cluster.fails(reopen);
        assert!(refusal.contains("vm") && cluster.disk("vm")["state"] == "waiting", "{refusal}");
    }
    cluster.heal_mounts(None).unwrap();
    cluster.ok(REOPEN);
    assert_holds(&cluster, 1, &content);
}

#[test]
fn files_that_only_the_operators_machine_misses_after_a_recovery_are_kept() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = cluster_with_disk(Backend::Mount, false);
    let (_guest, content) = flush_durably(&cluster);
    cluster.kill_all_hosts().unwrap();
    cluster.lose_etcd();
    cluster.ok("recover --abandon-hosts");
    cluster.start_all_hosts().unwrap();
    let scope = Scope { mount: Some(OPERATORS_MOUNT.into()), ..cluster.segments_of("vm") };
    cluster.break_mount(MountFault::Vanish, scope).unwrap();

    cluster.ok(REOPEN_ALL);
    cluster.heal_mounts(None).unwrap();
    assert_holds(&cluster, 1, &content);
}

#[test]
fn blocks_that_only_the_owner_fails_to_read_are_not_given_up() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = cluster_with_disk(Backend::Mount, false);
    let (first_guest, content) = flush_durably(&cluster);
    // This host has none of the blocks in memory, and must read them back from the folder.
    let owner = bystander(&holders(&cluster));
    let mut guest = cluster.start_guest(owner, "vm");
    guest.write(0, &content[..4096]);
    guest.flush();
    let scope = Scope { mount: Some(format!("host-{owner}")), ..cluster.segments_of("vm") };
    cluster.break_mount(MountFault::Fail, scope).unwrap();
    drop((first_guest, guest));
    // It reads them through a helper.
    cluster.ok("drain");

    let refusal = cluster.fails(REOPEN);
    assert!(refusal.contains("nothing to reopen") && !refusal.contains("--accept-damage"), "{refusal}");
    assert_holds(&cluster, owner, &content);
    cluster.heal_mounts(None).unwrap();
    assert_holds(&cluster, 0, &content);
}

#[test]
fn a_disk_is_not_reopened_under_a_guest_that_has_outlived_the_loss() {
    let cluster = cluster_with_disk(Backend::Files, false);
    let content = lose_a_write(&cluster, cluster.start_guest(0, "vm"));
    let mut guest = cluster.connect(0, &cluster.attached_export("vm"));
    guest.start_write(MIB, &[3; 4096]);
    assert!(cluster.fails(REOPEN_ALL).contains("in use on host-0"));
    assert_eq!(cluster.disk("vm")["state"], "waiting");
    drop(guest);
    cluster.ok(REOPEN_ALL);
    assert_holds(&cluster, 1, &content);
}

#[test]
fn a_guest_that_has_outlived_its_daemon_and_reconnects_late_misses_the_reopened_disk() {
    let cluster = cluster_with_disk(Backend::Files, false);
    let content = lose_a_write(&cluster, cluster.start_guest(0, "vm"));
    let export = cluster.attached_export("vm");
    cluster.restart_daemon(Node::Host(0)).unwrap();
    assert!(cluster.is_exported(0, &export));
    // QEMU pauses between its tries, so nothing shows that the guest still runs.
    wait_until("the disk has no client", || cluster.disk("vm")["clients"] == 0);
    cluster.ok(REOPEN);
    assert!(!cluster.is_exported(0, &export));
    assert_holds(&cluster, 1, &content);
}

#[test]
fn what_stopped_vms_have_left_waiting_does_not_land_on_the_reopened_disk() {
    let cluster = cluster_with_disk(Backend::Files, false);
    let source = cluster.attach_on(0, "vm");
    let destination = cluster.attach_incoming(1, "vm");
    let content = lose_a_write(&cluster, cluster.connect(0, &source.export));
    let mut polite = cluster.connect(0, &source.export);
    polite.start_write(MIB, &[3; 4096]);
    polite.send(&nbd::request(nbd::DISCONNECT, 0, 0)).unwrap();
    // This one writes until its host has stopped reading, and so can't see that it hangs up.
    let mut killed = cluster.connect(1, &destination.export);
    killed.stream.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    let write = [nbd::request(nbd::WRITE, 2 * MIB as u64, MIB as u32), vec![4; MIB]].concat();
    while killed.send(&write).is_ok() {}
    drop((polite, killed));

    cluster.ok(REOPEN_ALL);
    assert_holds(&cluster, 2, &content);
}

#[test]
fn a_host_that_missed_the_reopen_serves_no_connection_from_before() {
    let cluster = cluster_with_disk(Backend::Files, false);
    let source = cluster.start_guest(0, "vm");
    let destination = cluster.attach("vm", 3, &["--incoming", "--multi-conn"]).unwrap();
    let content = lose_a_write(&cluster, source);
    let [mut writer, mut reader] = [3, 3].map(|host| cluster.connect(host, &destination.export));
    cluster.pause(Node::Host(3));
    writer.start_write(MIB, &[3; 4096]);
    reader.send(&nbd::request(nbd::READ, 0, 4096)).unwrap();
    wait_until("the host is missed", || status(&cluster).contains("host-3: down"));
    cluster.ok(REOPEN);
    cluster.resume(Node::Host(3));

    for guest in [&mut writer, &mut reader] {
        assert!(guest.is_refused(), "a guest from before the loss was answered");
    }
    assert_holds(&cluster, 1, &content);
}

#[test]
fn a_vm_that_reconnects_is_refused_after_a_reopen_or_a_recovery() {
    let cluster = cluster_with_disk(Backend::Files, false);
    let is_served = |export: &String| cluster.is_exported(0, export);
    let first = cluster.attach_on(0, "vm").export;
    let content = lose_a_write(&cluster, cluster.connect(0, &first));
    cluster.ok(REOPEN);
    assert!(!is_served(&first));
    let second = cluster.attach_on(0, "vm").export;
    assert_eq!([&first, &second].map(is_served), [false, true]);

    cluster.kill_all_hosts().unwrap();
    cluster.lose_etcd();
    cluster.ok("recover --abandon-hosts");
    cluster.start_all_hosts().unwrap();
    cluster.ok(REOPEN_ALL);
    assert_eq!([&first, &second].map(is_served), [false, false]);
    assert_same("the disk", &cluster.start_guest(1, "vm").read(0, MIB), &content[..MIB]);
}

/// Their rack still reaches etcd and the array. Gives the guest, what the disk holds, and those hosts.
fn cut_the_holders_off(cluster: &Cluster) -> (nbd::Client, Vec<u8>, [Node; 2]) {
    let (mut guest, mut content) = (cluster.start_guest(0, "vm"), vec![0; DISK_BYTES]);
    content[..4096].fill(7);
    guest.write(0, &content[..4096]);
    let holders = holders(cluster);
    let others: Vec<Node> = (0..4).map(Node::Host).filter(|host| !holders.contains(host)).collect();
    cluster.cut(&holders, &others).unwrap();
    route_from_operator(cluster, "add", &holders);
    (guest, content, holders)
}

fn route_from_operator(cluster: &Cluster, verb: &str, hosts: &[Node]) {
    for host in cluster.hosts().iter().filter(|host| hosts.contains(&cluster.node(&host.name).unwrap())) {
        let address = host.address.ip().to_string();
        cluster.within_network(|| Ok(tool("ip").args(["route", verb, "blackhole", &address]).succeeds())).unwrap();
    }
}

#[test]
fn a_member_that_the_operator_cannot_reach_keeps_its_log() {
    if !Ability::Namespaces.is_here_or_skip() {
        return;
    }
    let cluster = cluster_with_disk(Backend::Files, true);
    let (_guest, content, holders) = cut_the_holders_off(&cluster);
    let restarted = cluster.begin_attach(bystander(&holders), "vm");
    cluster.wait_for_state("vm", "waiting");
    drop(restarted);

    assert!(cluster.fails(REOPEN_ALL).contains("still runs"));
    cluster.heal().unwrap();
    route_from_operator(&cluster, "delete", &holders);
    assert_holds(&cluster, bystander(&holders), &content);
}

#[test]
fn a_drain_outlasts_a_takeover_that_waits_for_the_log_of_hosts_that_run() {
    if !Ability::Namespaces.is_here_or_skip() {
        return;
    }
    let cluster = cluster_with_disk(Backend::Files, true);
    let (_guest, content, holders) = cut_the_holders_off(&cluster);
    let _restarted = cluster.begin_attach(bystander(&holders), "vm");
    cluster.wait_for_state("vm", "waiting");

    let mut drain = cluster.command(&["drain", "vm"]).start();
    std::thread::sleep(std::time::Duration::from_secs(9));
    cluster.heal().unwrap();
    route_from_operator(&cluster, "delete", &holders);
    drain.succeeds();
    assert_holds(&cluster, bystander(&holders), &content);
}

#[test]
fn paused_hosts_keep_their_log() {
    let cluster = cluster_with_disk(Backend::Files, false);
    let (mut guest, mut content) = (cluster.start_guest(0, "vm"), vec![0; DISK_BYTES]);
    content[..4096].fill(7);
    guest.write(0, &content[..4096]);
    let holders = holders(&cluster);
    holders.iter().for_each(|holder| cluster.pause(*holder));
    cluster.wait_for_state("vm", "waiting");

    assert!(cluster.fails(REOPEN_ALL).contains("is paused or hangs"));
    holders.iter().for_each(|holder| cluster.resume(*holder));
    assert_holds(&cluster, bystander(&holders), &content);
}

#[test]
fn a_guest_on_a_member_that_the_operator_cannot_reach_misses_the_reopened_disk() {
    if !Ability::Namespaces.is_here_or_skip() {
        return;
    }
    let cluster = cluster_with_disk(Backend::Files, true);
    let content = lose_a_write(&cluster, cluster.start_guest(0, "vm"));
    let mut guest = cluster.connect(0, &cluster.attached_export("vm"));
    guest.start_write(MIB, &[3; 4096]);
    route_from_operator(&cluster, "add", &[Node::Host(0)]);
    let mut reopen = cluster.command(&Vec::from_iter(REOPEN.split(' '))).start();
    assert!(guest.is_refused(), "a guest from before the loss was answered");
    route_from_operator(&cluster, "delete", &[Node::Host(0)]);
    reopen.succeeds();
    assert_holds(&cluster, 1, &content);
}

#[test]
fn status_warns_against_powering_off_a_silent_member_with_the_only_copy() {
    if !Ability::Namespaces.is_here_or_skip() {
        return;
    }
    let cluster = cluster_with_disk(Backend::Files, true);
    let _scene = cut_the_holders_off(&cluster);
    let said = status(&cluster);
    assert!(said.contains("host-0 is silent") && said.contains("don't power off or restart host-0"), "{said}");
}

#[test]
fn a_reopen_says_that_the_volume_waits_for_a_fence_and_may_be_run_again() {
    let cluster = cluster_with_disk(Backend::Files, false);
    let (mut guest, mut content) = flush_durably(&cluster);
    wait_until("host-0 may write the volume", || cluster.head("vm").is_some_and(|head| head.home_writer.is_some()));
    // Only a write that the volume still lacks needs the fence.
    for writer in cluster.writer_pids(Node::Host(0)) {
        kill_process(Pid::from_raw(writer.cast_signed()).unwrap(), Signal::STOP).unwrap();
    }
    content[..4096].fill(4);
    guest.write(0, &content[..4096]);
    guest.flush();
    cluster.kill_all_hosts().unwrap();
    (1..4).for_each(|host| cluster.restart(Node::Host(host)).unwrap());
    cluster.wait_for_state("vm", "waiting");
    let said = cluster.ok(REOPEN);
    cluster.ok("fence host-0 --powered-off");
    wait_until("the disk is served", || ["clean", "dirty"].contains(&cluster.disk("vm")["state"].as_str().unwrap()));

    cluster.ok(REOPEN);
    cluster.ok(REOPEN_ALL);
    assert!(said.contains("vm: reopened, but") && said.contains("waiting for host-0 to be fenced"), "{said}");
    assert_holds(&cluster, 1, &content);
    cluster.write(1, "vm", 0, &[5; 4096]);
    let mut refusal = String::new();
    wait_until("host-1 has fenced the living host from which it has taken the disk", || {
        refusal = cluster.fails(REOPEN);
        !["host-2", "host-3"].iter().any(|host| refusal.contains(&format!("waiting for {host} to be fenced")))
    });
    assert!(refusal.contains("nothing to reopen"), "{refusal}");
}

#[test]
fn a_vm_that_reconnects_by_a_constant_name_cannot_write_after_a_reopen() {
    let cluster = cluster_with_disk(Backend::Files, false);
    cluster.attach("vm", 0, &["--as", "guest"]).unwrap();
    let content = lose_a_write(&cluster, cluster.connect(0, "vm@guest"));
    cluster.ok(REOPEN);
    for host in 0..4 {
        assert!(!cluster.is_exported(host, "vm@guest"));
        let mut by_plain_name = cluster.connect(host, "vm");
        by_plain_name.start_write(0, &[3; 4096]);
        assert_eq!(by_plain_name.reply().unwrap(), nbd::EPERM);
    }
    assert_holds(&cluster, 1, &content);

    cluster.attach("vm", 1, &["--as", "guest"]).unwrap();
    cluster.connect(1, "vm@guest").write(0, &[3; 4096]);
    assert!(!cluster.is_exported(0, "vm@guest"));
}

#[test]
fn a_reopen_says_first_which_blocks_stay_unreadable_and_goes_on_only_with_its_code() {
    let cluster = cluster_with_disk(Backend::Files, false);
    cluster.ok("disk create layered --size 1MiB --layered");
    let (mut guest, mut content) = (cluster.start_guest(0, "layered"), random_bytes(1, MIB));
    guest.write(0, &content);
    cluster.ok("drain");
    cluster.kill_all_hosts().unwrap();
    for segment in cluster.files_of("layered", ".log") {
        let mut bytes = std::fs::read(&segment).unwrap();
        let Some(at) = bytes.windows(64).position(|found| found == &content[8192..][..64]) else { continue };
        bytes[at] ^= 1;
        std::fs::write(segment, bytes).unwrap();
    }
    cluster.start_all_hosts().unwrap();
    cluster.wait_for_state("layered", "waiting");

    let shown = cluster.command(&["disk", "reopen", "--all"]).start().finish();
    assert!(!shown.status.success() && shown.stdout.contains("4.0 KiB of it is damaged"), "{shown:?}");
    cluster.fails("disk reopen layered --accept-data-loss --accept-damage 00000000");
    assert_eq!(cluster.disk("layered")["state"], "waiting");
    assert_eq!(cluster.reopen_damaged("layered"), shown.stdout);
    let mut guest = cluster.start_guest(1, "layered");
    guest.send(&nbd::request(nbd::READ, 8192, 4096)).unwrap();
    assert_ne!(guest.reply().unwrap(), 0, "a damaged block was served");
    content[8192..][..4096].fill(5);
    guest.write(8192, &[5; 4096]);
    cluster.assert_holds(2, "layered", &content);
}
