//! An owner is gone and nothing fences it (S13). Its disks are served again, and their volumes wait for the fence.

use crate::harness::{Cluster, MIB, Run, Workload, assert_same, copy_array_folder, nbd, random_bytes, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::thread::sleep;
use std::time::Duration;

const OWNER: Node = Node::Host(0);
const DISKS: [&str; 2] = ["vm-0", "vm-1"];
const BACKLOG_BYTES: usize = 96 * MIB;

/// Four hosts on the slow mount, with no fence agent.
fn on_mount(namespaces: bool) -> Option<Cluster> {
    let is_possible = Ability::Fuse.is_here_or_skip() && (!namespaces || Ability::Namespaces.is_here_or_skip());
    is_possible.then(|| Cluster::with(|it| (it.backend, it.hosts, it.namespaces) = (Backend::Mount, 4, namespaces)))
}

/// A disk, and what it must hold.
struct Disk {
    name: &'static str,
    content: Vec<u8>,
}

impl Disk {
    fn adopt(cluster: &Cluster, name: &'static str, bytes: usize) -> Disk {
        fs::File::create(cluster.volumes_dir().join(name)).unwrap().set_len(bytes as u64).unwrap();
        cluster.ok(&format!("disk adopt {name}"));
        cluster.ok(&format!("disk durable-flush {name} on"));
        Disk { name, content: vec![0; bytes] }
    }

    fn write(&mut self, client: &mut nbd::Client, offset: usize, bytes: usize) {
        self.content[offset..][..bytes].copy_from_slice(&random_bytes(rand::random(), bytes));
        client.write(offset, &self.content[offset..][..bytes]);
    }

    /// Logs a write to the start of every MiB, where the writes that an earlier owner has under way are going too.
    fn overwrite_through(&mut self, cluster: &Cluster, host: usize) {
        let mut client = cluster.start_guest(host, self.name);
        (0..self.content.len()).step_by(MIB).for_each(|offset| self.write(&mut client, offset, 8192));
        client.flush();
    }

    #[track_caller]
    fn assert_is_served(&self, cluster: &Cluster, host: usize) {
        assert_same(self.name, &cluster.content(&cluster.uri(host, self.name)), &self.content);
    }

    /// Also waits until its folder has given its space back.
    #[track_caller]
    fn assert_drains(&self, cluster: &Cluster) {
        cluster.ok(&format!("drain {}", self.name));
        assert_same("the volume", &cluster.volume(self.name), &self.content);
        let files = || cluster.files_of(self.name, "").into_iter().flat_map(|file| file.metadata());
        wait_until("the folder has shrunk", || files().map(|file| file.blocks() * 512).sum::<u64>() < 3 * MIB as u64);
        cluster.wait_for_state(self.name, "clean");
    }
}

/// Gives the owner two disks with 100 MB that is logged and not written back, since its writes to their volumes meet
/// `fault`. Then that strikes its whole mount, while it logs some more.
fn disks_with_backlogs(cluster: &Cluster, fault: MountFault) -> [Disk; 2] {
    let mut disks = DISKS.map(|name| Disk::adopt(cluster, name, BACKLOG_BYTES));
    // A read for the fingerprints would otherwise meet the fault before any write does.
    wait_until("both have fingerprints", || DISKS.iter().all(|name| cluster.disk(name)["needs_upkeep"] == false));
    let mut clients = DISKS.map(|name| cluster.start_guest(0, name));
    for (disk, client) in disks.iter_mut().zip(&mut clients) {
        disk.write(client, 0, 4096);
        cluster.ok(&format!("drain {}", disk.name));
        cluster.break_mount(fault, Scope { volume: Some(disk.name.into()), ..Scope::mount(OWNER) }).unwrap();
        disk.write(client, 0, BACKLOG_BYTES);
        client.flush();
    }
    let _drain = cluster.command(&["drain"]).start();
    wait_until("a write to a volume hangs", || cluster.is_in_a_write(OWNER));
    wait_until("both volumes hang", || cluster.metrics(0).get("blockpool_volumes_in_trouble", "hung") >= 2.0);
    sleep(Duration::from_secs(2));
    cluster.break_mount(fault, Scope::mount(OWNER)).unwrap();
    for (disk, client) in disks.iter_mut().zip(&mut clients) {
        disk.write(client, MIB / 2, MIB);
        client.send(&nbd::request(nbd::FLUSH, 0, 0)).unwrap();
    }
    sleep(Duration::from_millis(500));
    disks
}

/// Each disk is read, written and moved, and its volume stays as it is.
fn assert_served_without_a_fence(cluster: &Cluster, disks: &mut [Disk]) {
    let volumes = Vec::from_iter(disks.iter().map(|disk| cluster.volume(disk.name)));
    for (disk, volume) in disks.iter_mut().zip(volumes) {
        disk.assert_is_served(cluster, 1);
        (1..4).for_each(|host| disk.overwrite_through(cluster, host));
        cluster.assert_waits_for_a_fence(disk.name);
        assert_same("the volume", &cluster.volume(disk.name), &volume);
    }
}

/// Lets the owner's writes land, and checks that some did.
fn let_late_writes_land(cluster: &Cluster) {
    let before = cluster.volume(DISKS[0]);
    cluster.heal_mounts(None).unwrap();
    wait_until("a late write has landed", || cluster.volume(DISKS[0]) != before);
    sleep(Duration::from_secs(1));
}

#[test]
fn a_dead_hosts_disks_are_served_at_once_and_written_back_after_the_operators_word() {
    let Some(cluster) = on_mount(false) else { return };
    let mut disks = disks_with_backlogs(&cluster, MountFault::Hang);
    cluster.kill(OWNER).unwrap();
    assert_served_without_a_fence(&cluster, &mut disks);
    assert!(cluster.fails("disk write-through vm-0 on").contains("would hang"));
    disks[0].overwrite_through(&cluster, 1);
    cluster.ok("fence host-0 --powered-off");
    disks.iter().for_each(|disk| disk.assert_drains(&cluster));
}

#[test]
fn a_crashed_hosts_late_writes_do_no_harm_and_its_reboot_is_the_fence() {
    let Some(cluster) = on_mount(false) else { return };
    let mut disks = disks_with_backlogs(&cluster, MountFault::LateWrites);
    cluster.kill(OWNER).unwrap();
    assert_served_without_a_fence(&cluster, &mut disks);
    let_late_writes_land(&cluster);
    assert_served_without_a_fence(&cluster, &mut disks);
    cluster.restart(OWNER).unwrap();
    disks.iter().for_each(|disk| disk.assert_drains(&cluster));
}

#[test]
fn a_paused_hosts_late_writes_do_no_harm_and_it_fences_itself_when_it_wakes() {
    let Some(cluster) = on_mount(false) else { return };
    let mut disks = disks_with_backlogs(&cluster, MountFault::LateWrites);
    cluster.pause(OWNER);
    assert_served_without_a_fence(&cluster, &mut disks);
    let_late_writes_land(&cluster);
    assert_served_without_a_fence(&cluster, &mut disks);
    cluster.resume(OWNER);
    disks.iter().for_each(|disk| disk.assert_drains(&cluster));
    disks.iter().for_each(|disk| disk.assert_is_served(&cluster, 0));
}

#[test]
fn a_host_that_is_cut_off_gets_the_array_back_first_and_does_no_harm() {
    let Some(cluster) = on_mount(true) else { return };
    let mut disks = disks_with_backlogs(&cluster, MountFault::LateWrites);
    cluster.cut(&[OWNER], &Vec::from_iter(cluster.nodes().into_iter().filter(|node| *node != OWNER))).unwrap();
    assert_served_without_a_fence(&cluster, &mut disks);
    // Its writer then finishes what it has begun, and answers through the mount.
    let_late_writes_land(&cluster);
    disks.iter().for_each(|disk| disk.assert_drains(&cluster));
    cluster.heal().unwrap();
    disks.iter().for_each(|disk| disk.assert_is_served(&cluster, 0));
}

/// Two owners die in turn, each with writes that it has logged and not written back. Host 2 then logs some of its own.
fn disk_with_two_dead_owners() -> (Cluster, Disk) {
    let cluster = Cluster::with(|spec| (spec.backend, spec.hosts) = (Backend::Files, 4));
    let mut disk = Disk::adopt(&cluster, "vm", 8 * MIB);
    for host in 0..3 {
        let mut client = cluster.start_guest(host, "vm");
        // So few blocks are not worth writing back yet. Each owner overwrites a part of the last one's.
        disk.write(&mut client, host * 16 * 4096, 24 * 4096);
        client.flush();
        let holds_copies = |host: usize| cluster.metrics(host).sum("blockpool_mirrored_bytes") > 0.0;
        wait_until("only the folder has the writes", || !(host..4).any(holds_copies));
        if host < 2 {
            cluster.kill(Node::Host(host)).unwrap();
        }
    }
    assert_same("the volume", &cluster.volume("vm"), &vec![0; 8 * MIB]);
    (cluster, disk)
}

#[test]
fn the_log_of_three_owners_outlasts_a_power_cut() {
    let (cluster, disk) = disk_with_two_dead_owners();
    cluster.cut_power();
    cluster.wait_for_state("vm", "waiting");
    cluster.ok("disk reopen vm --accept-data-loss");
    disk.assert_is_served(&cluster, 0);
    disk.assert_drains(&cluster);
}

#[test]
fn the_log_of_three_owners_outlasts_the_loss_of_etcd() {
    let (cluster, mut disk) = disk_with_two_dead_owners();
    let mut client = cluster.start_guest(2, "vm");
    disk.write(&mut client, MIB, 4096);
    cluster.lose_etcd();
    cluster.ok("recover --abandon-hosts");
    for host in [2, 3].map(Node::Host) {
        cluster.wait_for_exit(host).unwrap();
        cluster.start(host).unwrap();
    }
    [2, 3].into_iter().for_each(|host| cluster.wait_until_serving(Node::Host(host)).unwrap());
    assert_same("the volume", &cluster.volume("vm"), &vec![0; 8 * MIB]);
    cluster.ok("fence host-0 --powered-off");
    cluster.restart(Node::Host(1)).unwrap();
    disk.assert_is_served(&cluster, 3);
    // This process lives on, so until then it counts as a VM that has yet to reconnect.
    cluster.stop_guest(client, "vm");
    disk.assert_drains(&cluster);
}

#[test]
fn a_disk_is_restored_from_a_snapshot_of_the_log_of_three_owners() {
    let (cluster, disk) = disk_with_two_dead_owners();
    copy_array_folder(cluster.volumes_dir(), cluster.path("snapshot"));
    cluster.ok(&format!("disk restore vm --from {} --as restored", cluster.path("snapshot")));
    let restored = Disk { name: "restored", ..disk };
    restored.assert_is_served(&cluster, 3);
    restored.assert_drains(&cluster);
}

#[test]
fn a_host_without_the_array_keeps_no_disk_from_the_dead_and_takes_none_from_the_living() {
    for fault in [MountFault::Hang, MountFault::Vanish, MountFault::Fail] {
        let Some(cluster) = on_mount(false) else { return };
        let mut disk = Disk::adopt(&cluster, "vm", 2 * MIB);
        let mut guest = cluster.start_guest(0, "vm");
        disk.write(&mut guest, 0, 8192);
        guest.flush();
        // The peer would be the first to take the disk over, even without a guest.
        let Node::Host(blind) = cluster.node(cluster.disk("vm")["peers"][0].as_str().unwrap()).unwrap() else {
            panic!()
        };
        cluster.break_mount(fault, Scope::mount(Node::Host(blind))).unwrap();
        wait_until("the host has noticed", || cluster.metrics(blind).sum("blockpool_array_trouble") > 0.0);
        disk.write(&mut guest, MIB, 8192);
        cluster.kill(OWNER).unwrap();
        let hopeless = cluster.begin_attach(blind, "vm");

        // It may take the disk over, to restore the copies. It must then leave it to a host that can log.
        wait_until("the writes are logged", || {
            let row = cluster.disk("vm");
            row["unlogged_bytes"] == 0 && row["owner"] != format!("host-{blind}")
        });
        assert_same("the folder", &cluster.exported("vm"), &disk.content);
        // Random blocks are stored as they are. They leave the folder only once the volume has them.
        let mut stored = Vec::from_iter(cluster.files_of("vm", "").iter().flat_map(fs::read));
        stored.push(cluster.volume("vm"));
        for block in [0, 4096, MIB, MIB + 4096].map(|at| &disk.content[at..][..4096]) {
            assert!(stored.iter().any(|file| file.windows(4096).any(|it| it == block)), "a write is not logged");
        }
        let successor = (1..4).find(|host| *host != blind).unwrap();
        let workload = Workload::start(cluster.start_guest(successor, "vm"), disk.content, 1);
        let epoch = cluster.disk("vm")["epoch"].clone();
        workload.goes_on();
        sleep(Duration::from_secs(3));
        workload.goes_on();
        disk.content = workload.stop();
        assert_eq!(cluster.disk("vm")["epoch"], epoch, "the disk has moved again, with {fault:?}");
        drop(hopeless);
        cluster.ok("fence host-0 --powered-off");
        disk.assert_drains(&cluster);
    }
}

#[test]
fn an_owner_that_has_lost_the_array_with_writes_under_way_keeps_no_disk_from_a_host_that_has_it() {
    let Some(cluster) = on_mount(false) else { return };
    let mut disks = disks_with_backlogs(&cluster, MountFault::LateWrites);
    assert_served_without_a_fence(&cluster, &mut disks);
    let_late_writes_land(&cluster);
    disks.iter().for_each(|disk| disk.assert_drains(&cluster));
}

#[test]
fn write_through_is_not_switched_on_for_a_disk_whose_owner_has_only_just_fallen_silent() {
    let cluster = Cluster::with(|it| it.backend = Backend::Files);
    cluster.ok("disk create vm --size 1MiB");
    let mut client = cluster.start_guest(0, "vm");
    // Only an owner that has written the volume needs a fence.
    client.write(0, &[9; 4096]);
    cluster.ok("drain");
    client.write(0, &[1; 4096]);
    cluster.pause(OWNER);
    let said = cluster.fails("disk write-through vm on");
    assert!(said.contains("would hang"), "{said}");
    cluster.write(1, "vm", 4096, &[2; 4096]);
    assert_same("the disk", &cluster.content(&cluster.uri(1, "vm"))[..8192], &[[1; 4096], [2; 4096]].concat());
}
