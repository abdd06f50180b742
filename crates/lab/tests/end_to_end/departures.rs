//! Hosts that are stopped while a disk waits, and hosts that have lost the array.

use crate::harness::{Cluster, MIB, Run, assert_same, nbd, random_bytes, repository, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node};
use serde_json::Value;

fn cluster_on(backend: Backend, hosts: usize) -> Cluster {
    Cluster::with(|spec| (spec.backend, spec.hosts) = (backend, hosts))
}

/// Whatever its exit code.
fn status(cluster: &Cluster, arguments: &[&str]) -> String {
    cluster.command(&[&["status"], arguments].concat()).start().finish().stdout
}

/// Makes the disk `vm` with a guest on host 0. Gives that guest, what it has written, and the disk's peer.
fn dirty_disk(cluster: &Cluster) -> (nbd::Client, Vec<u8>, usize) {
    cluster.ok("disk create vm --size 8MiB");
    let (mut guest, content) = (cluster.start_guest(0, "vm"), random_bytes(1, 32 * 4096));
    guest.read(0, 4096);
    guest.write(0, &content[..4096]);
    // The head then names host 0 as the writer of the volume, so its death needs a fence.
    cluster.ok("drain vm");
    let peer = cluster.node(cluster.disk("vm")["peers"][0].as_str().unwrap()).unwrap();
    let Node::Host(peer) = peer else { unreachable!() };
    guest.write(0, &content);
    (guest, content, peer)
}

#[test]
fn a_host_with_the_only_copy_of_a_log_serves_its_guests_until_it_can_leave() {
    let unit = std::fs::read_to_string(repository().join("packaging/blockpool.service")).unwrap();
    assert!(unit.lines().any(|line| line == "TimeoutStopSec=infinity"), "systemd would kill the daemon");

    let cluster = cluster_on(Backend::Files, 4);
    let (_guest, content, peer) = dirty_disk(&cluster);
    let (folder, away) = (cluster.folder("vm"), cluster.path("away"));
    cluster.pause(Node::Host(0));
    // Without the folder, the log can be neither taken over nor rescued.
    std::fs::rename(&folder, &away).unwrap();
    cluster.ok("disk create calm --size 8MiB");
    let mut calm = cluster.start_guest(peer, "calm");
    calm.write(0, &[1; 4096]);
    wait_until("the peer has tried a takeover", || cluster.metrics(peer).sum("blockpool_damaged_disks") == 1.0);

    cluster.signal_daemon(Node::Host(peer), libc::SIGTERM);
    let log = cluster.dir().join(format!("logs/host-{peer}.log"));
    let mut round = 0;
    wait_until("the daemon says that it still waits", || {
        round += 1;
        calm.write(0, &random_bytes(round, 4096));
        std::fs::read_to_string(&log).unwrap().contains("still leaving")
    });
    assert_same("the calm disk", &calm.read(0, 4096), &random_bytes(round, 4096));

    cluster.kill(Node::Host(0)).unwrap();
    cluster.start(Node::Host(0)).unwrap();
    std::fs::rename(&away, &folder).unwrap();
    assert!(cluster.wait_for_exit(Node::Host(peer)).unwrap().unwrap().success());
    cluster.wait_until_serving(Node::Host(0)).unwrap();
    assert_same("the disk that waited", &cluster.connect(0, "vm").read(0, content.len()), &content);
    assert_same("the calm disk", &cluster.connect(0, "calm").read(0, 4096), &random_bytes(round, 4096));
}

#[test]
fn a_host_leaves_although_its_disk_cannot_be_written_back_before_a_fence() {
    for is_evacuated in [false, true] {
        let cluster = cluster_on(Backend::Files, 4);
        let (_guest, mut content, peer) = dirty_disk(&cluster);
        cluster.kill(Node::Host(0)).unwrap();
        content[..4096].fill(7);
        cluster.write(peer, "vm", 0, &content[..4096]);
        cluster.assert_waits_for_a_fence("vm");
        if is_evacuated {
            cluster.ok(&format!("evacuate host-{peer}"));
            cluster.kill(Node::Host(peer)).unwrap();
        } else {
            assert!(cluster.terminate(Node::Host(peer)).unwrap().unwrap().success());
        }
        let mut guest = cluster.connect(peer % 3 + 1, "vm");
        assert_same("the disk", &guest.read(0, content.len()), &content);
        cluster.ok("fence host-0 --powered-off");
        cluster.ok("drain");
        assert_same("the volume", &cluster.volume("vm")[..content.len()], &content);
    }
}

#[test]
fn a_takeover_that_is_stuck_with_no_writes_does_not_keep_its_host() {
    let cluster = cluster_on(Backend::Files, 3);
    let (_guest, content, _) = dirty_disk(&cluster);
    cluster.ok("disk create dead --size 8MiB");
    let (folder, away) = (cluster.folder("dead"), cluster.path("away"));
    std::fs::rename(&folder, &away).unwrap();
    let _waiting = cluster.begin_attach(0, "dead");
    wait_until("host 0 has tried to take it", || cluster.metrics(0).sum("blockpool_damaged_disks") == 1.0);

    assert!(cluster.terminate(Node::Host(0)).unwrap().unwrap().success());
    assert_same("the other disk", &cluster.connect(1, "vm").read(0, content.len()), &content);
    std::fs::rename(&away, &folder).unwrap();
    assert_eq!(cluster.connect(1, "dead").read(0, 4096), [0; 4096]);
}

#[test]
fn what_a_power_cut_would_lose_of_a_waiting_disk_is_shown_or_said_to_be_unknown() {
    let cluster = Cluster::with(|spec| {
        (spec.backend, spec.hosts) = (Backend::Files, 2);
        spec.settings = vec!["redo.interval='1m'".into()];
    });
    cluster.ok("disk create vm --size 8MiB");
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(0, &random_bytes(1, 32 * 4096));
    // The survivor then has nowhere to put the log.
    std::fs::rename(cluster.folder("vm"), cluster.path("away")).unwrap();
    cluster.pause(Node::Host(0));
    wait_until("the peer has tried a takeover", || cluster.metrics(1).sum("blockpool_damaged_disks") == 1.0);
    cluster.wait_for_state("vm", "waiting");
    let totals = || serde_json::from_str::<Value>(&status(&cluster, &["--json"])).unwrap()["totals"].clone();
    for shown in [cluster.disk("vm"), totals()] {
        assert!(shown["unlogged_bytes"] == MIB / 8 && shown["oldest_unlogged_seconds"].as_f64() > Some(2.0), "{shown}");
    }
    assert!(status(&cluster, &[]).contains("a power cut now would lose 128.0 KiB"));
    assert_eq!(cluster.metrics(1).sum("blockpool_unlogged_bytes"), 131_072.0);

    cluster.kill(Node::Host(1)).unwrap();
    assert!(cluster.disk("vm")["unlogged_bytes"].is_null() && totals()["unlogged_bytes"].is_null());
    assert!(status(&cluster, &[]).contains("a power cut now would lose an unknown amount"));
    assert!(cluster.ok("disk list").contains("unknown"));
}

#[test]
fn a_guest_that_hangs_on_a_host_without_the_array_can_be_started_on_another() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = cluster_on(Backend::Mount, 3);
    let content = random_bytes(1, 4096);
    for (name, host) in [("vanish", 0), ("hang", 1)] {
        cluster.ok(&format!("disk create {name} --size 8MiB"));
        cluster.write(host, name, 0, &content);
        cluster.write(2, name, 0, &content);
    }
    cluster.ok("drain");
    for (name, host, fault) in [("vanish", 0, MountFault::Vanish), ("hang", 1, MountFault::Hang)] {
        let epoch = cluster.disk(name)["epoch"].clone();
        cluster.break_mount(fault, Scope::mount(Node::Host(host))).unwrap();
        let hanging = cluster.begin_attach(host, name);
        let is_noticed = || cluster.metrics(host).sum("blockpool_array_trouble") > 0.0;
        wait_until("the host has taken the disk, or knows better", || {
            cluster.disk(name)["epoch"] != epoch || is_noticed()
        });
        drop(hanging);
        assert_same(name, &cluster.start_guest(2, name).read(0, 4096), &content);
    }
    cluster.heal_mounts(None).unwrap();
}

#[test]
fn a_peer_without_the_array_passes_an_orphaned_log_to_a_host_that_has_it() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = cluster_on(Backend::Mount, 4);
    let (_guest, content, peer) = dirty_disk(&cluster);
    cluster.break_mount(MountFault::Vanish, Scope::mount(Node::Host(peer))).unwrap();
    cluster.kill_daemon(Node::Host(0)).unwrap();
    cluster.wait_for_state("vm", "clean");
    assert_same("the volume", &std::fs::read(cluster.volumes_dir().join("vm")).unwrap()[..content.len()], &content);
    cluster.ok(&format!("evacuate host-{peer}"));
}

#[test]
fn hosts_that_are_stopped_after_etcd_log_everything_and_end() {
    let cluster = Cluster::with(|spec| {
        (spec.backend, spec.hosts) = (Backend::Files, 3);
        spec.settings = vec!["redo.interval='1h'".into()];
    });
    let (guest, content, _) = dirty_disk(&cluster);
    cluster.kill(Node::Etcd(0)).unwrap();
    drop(guest);
    let hosts = [0, 1, 2].map(Node::Host);
    hosts.iter().for_each(|host| cluster.signal_daemon(*host, libc::SIGTERM));
    hosts.iter().for_each(|host| assert!(cluster.wait_for_exit(*host).unwrap().unwrap().success()));
    cluster.cut_power();
    assert_same("the disk", &cluster.connect(1, "vm").read(0, content.len()), &content);
}

#[test]
fn guests_that_have_gone_while_their_writes_waited_for_etcd_keep_no_host() {
    const DISCONNECT: u16 = 2;
    let cluster = Cluster::with(|spec| {
        (spec.backend, spec.hosts) = (Backend::Files, 2);
        spec.settings = vec!["redo.interval='1h'".into()];
    });
    let (guest, content, _) = dirty_disk(&cluster);
    let destination = cluster.attach("vm", 1, &["--incoming", "--multi-conn"]).unwrap();
    let [mut killed, mut stopped] = [(); 2].map(|()| cluster.connect(1, &destination.export));
    cluster.kill(Node::Etcd(0)).unwrap();
    stopped.start_write(MIB, &[7; 4096]);
    stopped.send(&nbd::request(DISCONNECT, 0, 0)).unwrap();
    killed.start_write(2 * MIB, &[7; 4096]);
    drop((guest, killed, stopped));
    let hosts = [0, 1].map(Node::Host);
    hosts.iter().for_each(|host| cluster.signal_daemon(*host, libc::SIGTERM));
    hosts.iter().for_each(|host| assert!(cluster.wait_for_exit(*host).unwrap().unwrap().success()));
    cluster.cut_power();
    assert_same("the disk", &cluster.connect(1, "vm").read(0, content.len()), &content);
}

#[test]
fn a_shutdown_without_etcd_saves_the_writes_of_a_dead_owner_and_no_reopen_gives_them_up() {
    for backend in [Backend::Files, Backend::StandIn] {
        let cluster = Cluster::with(|spec| {
            (spec.backend, spec.hosts) = (backend, 3);
            spec.settings = vec!["redo.interval='1h'".into()];
        });
        let (_guest, content, _) = dirty_disk(&cluster);
        cluster.kill(Node::Etcd(0)).unwrap();
        cluster.kill(Node::Host(0)).unwrap();
        let hosts = [1, 2].map(Node::Host);
        hosts.iter().for_each(|host| cluster.signal_daemon(*host, libc::SIGTERM));
        hosts.iter().for_each(|host| assert!(cluster.wait_for_exit(*host).unwrap().unwrap().success()));
        cluster.cut_power();
        cluster.fails("disk reopen vm --accept-data-loss");
        assert_same("the disk", &cluster.connect(1, "vm").read(0, content.len()), &content);
        cluster.ok("drain");
    }
}

#[test]
fn a_host_that_a_guest_keeps_saves_the_writes_of_a_dead_owner() {
    let cluster = Cluster::with(|spec| {
        (spec.backend, spec.hosts) = (Backend::Files, 2);
        spec.settings = vec!["redo.interval='1h'".into()];
    });
    let (mut guest, content) = (dirty_disk(&cluster).0, random_bytes(2, 32 * 4096));
    let mut waiting = cluster.connect(1, &cluster.attach_incoming(1, "vm").export);
    // The attach may have had the earlier writes logged.
    guest.write(0, &content);
    cluster.kill(Node::Etcd(0)).unwrap();
    cluster.kill(Node::Host(0)).unwrap();
    waiting.start_write(MIB, &[7; 4096]);
    cluster.signal_daemon(Node::Host(1), libc::SIGTERM);
    wait_until("the log is rescued", || cluster.metrics(1).sum("blockpool_rescues_total") == 1.0);
    assert!(cluster.is_running(Node::Host(1)));
    cluster.cut_power();
    assert_same("the disk", &cluster.connect(1, "vm").read(0, content.len()), &content);
}

#[test]
fn what_daemons_have_saved_as_they_ended_outlasts_the_loss_of_etcd() {
    let cluster = Cluster::with(|spec| {
        (spec.backend, spec.hosts) = (Backend::Files, 2);
        spec.settings = vec!["redo.interval='1h'".into()];
    });
    let (_guest, content, _) = dirty_disk(&cluster);
    cluster.kill(Node::Etcd(0)).unwrap();
    cluster.kill(Node::Host(0)).unwrap();
    assert!(cluster.terminate(Node::Host(1)).unwrap().unwrap().success());
    cluster.lose_etcd();
    cluster.ok("recover --abandon-hosts --accept-data-loss");
    (0..2).for_each(|host| cluster.restart(Node::Host(host)).unwrap());
    assert_same("the disk", &cluster.connect(1, "vm").read(0, content.len()), &content);
}

#[test]
fn a_site_is_shut_down_beside_a_dead_host_and_needs_no_reopen() {
    let cluster = Cluster::with(|spec| {
        (spec.backend, spec.hosts) = (Backend::Files, 3);
        spec.settings = vec!["redo.interval='1h'".into()];
    });
    let (_guest, _, _) = dirty_disk(&cluster);
    cluster.kill(Node::Host(0)).unwrap();
    let (mut guest, content) = (cluster.start_guest(1, "vm"), random_bytes(2, MIB));
    guest.write(0, &content);
    cluster.assert_waits_for_a_fence("vm");
    let hosts = [2, 1].map(Node::Host);
    hosts.iter().for_each(|host| cluster.signal_daemon(*host, libc::SIGTERM));
    hosts.iter().for_each(|host| assert!(cluster.wait_for_exit(*host).unwrap().unwrap().success()));
    hosts.iter().for_each(|host| cluster.restart(*host).unwrap());
    assert_same("the disk", &cluster.connect(2, "vm").read(0, content.len()), &content);
    cluster.ok("fence host-0 --powered-off");
    cluster.ok("drain");
    assert_same("the volume", &cluster.volume("vm")[..content.len()], &content);
}

#[test]
fn a_disk_that_a_leaving_host_could_only_log_is_written_back_unasked() {
    let cluster = Cluster::with(|spec| {
        (spec.backend, spec.hosts) = (Backend::Files, 2);
        spec.settings = vec!["redo.interval='1h'".into()];
    });
    let (_guest, content, _) = dirty_disk(&cluster);
    cluster.kill(Node::Host(0)).unwrap();
    assert!(cluster.terminate(Node::Host(1)).unwrap().unwrap().success());
    // The command refuses until the dead host's lease has ended.
    wait_until("host 0 is fenced", || {
        cluster.command(&["fence", "host-0", "--powered-off"]).start().finish().status.success()
    });
    cluster.restart(Node::Host(1)).unwrap();
    wait_until("the volume has the writes", || cluster.volume("vm").starts_with(&content));
    cluster.wait_for_state("vm", "clean");
}

#[test]
fn a_disk_whose_holders_have_all_left_without_etcd_is_closed_and_written_back_unasked() {
    let cluster = cluster_on(Backend::Files, 2);
    let (guest, content, _) = dirty_disk(&cluster);
    cluster.kill(Node::Etcd(0)).unwrap();
    drop(guest);
    (0..2).for_each(|host| assert!(cluster.terminate(Node::Host(host)).unwrap().unwrap().success()));
    cluster.cut_power();
    cluster.wait_for_state("vm", "clean");
    wait_until("the volume has the writes", || cluster.volume("vm").starts_with(&content));
}

#[test]
fn a_hangup_does_not_end_the_daemon() {
    let cluster = cluster_on(Backend::Files, 2);
    let (mut guest, content, _) = dirty_disk(&cluster);
    cluster.signal_daemon(Node::Host(0), libc::SIGHUP);
    assert_same("the disk", &guest.read(0, content.len()), &content);
    assert!(cluster.terminate(Node::Host(0)).unwrap().unwrap().success());
}
