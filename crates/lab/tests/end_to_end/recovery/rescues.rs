//! etcd is lost, and some host can't log what it holds. Its rescue file then carries those writes over (S9).

use super::{ALL_LEFT, NONE_WAITS, REOPEN, never_logging, on_mount, restart_ended_daemons};
use crate::harness::{Cluster, Held, MIB, Run, copy_array_folder, nbd, random_bytes, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node, OPERATORS_MOUNT};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const ABANDON: &str = "recover --abandon-hosts";

/// The last write. One block more would be a burst, which is logged after a
/// quiet second whatever the interval.
const WRITTEN: usize = 63 * 4096;

/// What `vm` must hold in the end.
fn content() -> Vec<u8> {
    [random_bytes(1, WRITTEN - 8192), vec![0; 8192], vec![1; MIB - WRITTEN]].concat()
}

/// Host 0 has drained the disk, and so has a session. The result is its client.
fn drained_disk(cluster: &Cluster, name: &str) -> nbd::Client {
    cluster.ok(&format!("disk create {name} --size 1MiB"));
    let mut client = cluster.start_guest(0, name);
    client.write(0, &[1; MIB]);
    cluster.ok(&format!("drain {name}"));
    client
}

fn write(client: &mut nbd::Client) {
    client.write(0, &content()[..WRITTEN]);
}

/// Only host 0's peer, whose number this gives, has the last writes of `vm`.
fn lose_etcd_and_the_owner(cluster: &Cluster) -> usize {
    let mut client = drained_disk(cluster, "vm");
    write(&mut client);
    let peer = if cluster.disk("vm")["peers"][0] == "host-1" { 1 } else { 2 };
    cluster.kill(Node::Etcd(0)).unwrap();
    cluster.kill(Node::Host(0)).unwrap();
    cluster.lose_etcd();
    peer
}

fn restart_hosts(cluster: &Cluster) {
    restart_ended_daemons(cluster, &[1, 2]);
    cluster.restart(Node::Host(0)).unwrap();
}

fn files_added_by(folder: &Path, work: impl FnOnce()) -> Vec<PathBuf> {
    let list = || BTreeSet::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()));
    let before = list();
    work();
    let files = Vec::from_iter(&list() - &before);
    assert!(!files.is_empty(), "no rescue file was written");
    files
}

/// That of the only disk.
fn folder_in(array: impl AsRef<Path>) -> PathBuf {
    fs::read_dir(array.as_ref().join("_blockpool-disks")).unwrap().next().unwrap().unwrap().path()
}

fn wipe(file: &Path) {
    fs::write(file, vec![0; file.metadata().unwrap().len() as usize]).unwrap();
}

#[track_caller]
fn check(cluster: &Cluster) {
    cluster.assert_holds(2, "vm", &content());
}

#[track_caller]
fn recover_and_check(cluster: &Cluster) {
    let said = cluster.ok("recover");
    assert!(said.contains(ALL_LEFT) && !said.contains("Warning"), "{said}");
    restart_ended_daemons(cluster, &[0, 1, 2]);
    check(cluster);
}

#[test]
fn a_host_that_a_move_has_fenced_loses_no_write_of_its_other_disks() {
    let Some(cluster) = on_mount() else { return };
    // Only in a first write-back does no read of a sample hang before the write.
    cluster.ok("disk create mover --size 1MiB");
    let (mut mover, mut stayer) = (cluster.start_guest(0, "mover"), drained_disk(&cluster, "vm"));
    let scope = Scope { mount: Some("host-0".into()), volume: Some("mover".into()) };
    cluster.break_mount(MountFault::Hang, scope).unwrap();
    mover.write(0, &[2; 4096]);
    let drain = cluster.command(&["drain", "mover"]).start();
    wait_until("the write hangs", || cluster.is_in_a_write(Node::Host(0)));
    drop(drain);
    let mut moved = cluster.start_guest(1, "mover");
    moved.write(0, &[3; 4096]);
    cluster.heal_mounts(None).unwrap();
    drop(mover);
    cluster.ok("drain mover");

    cluster.lose_etcd();
    write(&mut stayer);
    recover_and_check(&cluster);
}

#[test]
fn a_host_whose_array_is_mounted_anew_loses_no_write() {
    let Some(cluster) = on_mount() else { return };
    let mut client = drained_disk(&cluster, "vm");
    cluster.lose_etcd();
    write(&mut client);
    cluster.break_mount(MountFault::Vanish, Scope::mount("host-0")).unwrap();
    cluster.heal_mounts(None).unwrap();
    recover_and_check(&cluster);
}

#[test]
fn a_host_whose_write_to_the_array_has_failed_loses_no_write() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
    let mut client = drained_disk(&cluster, "vm");
    let segments = cluster.segments_of("vm");
    cluster.lose_etcd();
    cluster.break_mount(MountFault::Fail, segments).unwrap();
    client.write(0, &[2; 4096]);
    wait_until("a write has failed", || cluster.metrics(0).sum("blockpool_array_errors_total") > 0.0);
    cluster.heal_mounts(None).unwrap();
    write(&mut client);
    recover_and_check(&cluster);
}

#[test]
fn a_dead_owners_peer_saves_its_writes_and_they_outlast_a_second_loss_of_etcd() {
    let cluster = never_logging(Backend::StandIn);
    lose_etcd_and_the_owner(&cluster);
    let said = cluster.ok(ABANDON);
    assert!(said.contains("no answer from host-0.") && said.contains(NONE_WAITS), "{said}");
    restart_hosts(&cluster);
    cluster.lose_etcd();
    assert!(cluster.ok("recover").contains(NONE_WAITS));
    restart_ended_daemons(&cluster, &[0, 1, 2]);
    cluster.assert_holds(2, "vm", &content());
}

#[test]
fn a_daemon_that_answers_is_never_abandoned() {
    let Some(cluster) = on_mount() else { return };
    let peer = lose_etcd_and_the_owner(&cluster);
    // It has room for its answer, and none for its rescue file.
    let disks = Scope { volume: Some("_blockpool-disks".into()), ..Scope::mount(Node::Host(peer)) };
    cluster.break_mount(MountFault::Full, disks).unwrap();
    let said = cluster.ok(ABANDON);
    assert!(said.contains(&format!("has yet to take the writes of host-{peer}")), "{said}");
    cluster.restart(Node::Host(0)).unwrap();
    _ = cluster.run(&Vec::from_iter(REOPEN.split(' ')));
    cluster.heal_mounts(None).unwrap();
    restart_hosts(&cluster);
    check(&cluster);
}

#[test]
fn a_host_that_was_forgotten_and_has_joined_again_is_waited_for() {
    let cluster = never_logging(Backend::Files);
    cluster.pause(Node::Host(0));
    wait_until("the host is forgotten", || cluster.run(&["forget", "host-0", "--keep-certificate"]).is_ok());
    cluster.resume(Node::Host(0));
    let signed_in = || tool("find").arg(cluster.volumes_dir()).args(["-path", "*.daemons/*.host-0"]).succeeds();
    wait_until("it has signed in again", || !signed_in().is_empty());
    cluster.pause(Node::Host(0));
    cluster.lose_etcd();
    assert!(cluster.ok("recover").contains("no answer from host-0."));
    cluster.resume(Node::Host(0));
}

#[test]
fn the_writes_of_a_host_that_could_never_sign_in_are_waited_for() {
    let Some(cluster) = on_mount() else { return };
    [1, 2].into_iter().for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    cluster.break_mount(MountFault::Full, Scope::mount("host-1")).unwrap();
    cluster.restart(Node::Host(1)).unwrap();
    let signed_in = || tool("find").arg(cluster.volumes_dir()).args(["-path", "*.daemons/*.host-1"]).succeeds();
    wait_until("another host has signed it in", || !signed_in().is_empty());
    lose_etcd_and_the_owner(&cluster);
    let said = cluster.ok("recover");
    assert!(said.contains("no answer from host-0, host-1.") && said.contains("These disks wait"), "{said}");
    [0, 2].into_iter().for_each(|host| cluster.restart(Node::Host(host)).unwrap());
    _ = cluster.run(&Vec::from_iter(REOPEN.split(' ')));
    cluster.heal_mounts(None).unwrap();
    restart_ended_daemons(&cluster, &[1]);
    check(&cluster);
}

#[test]
fn an_array_that_fills_during_the_recovery_or_the_takeover_loses_nothing() {
    let Some(cluster) = on_mount() else { return };
    lose_etcd_and_the_owner(&cluster);
    let held = Held::when(&cluster, ABANDON, |change| change.contains("marker.draft-"));
    cluster.break_mount(MountFault::Full, Scope::mount(OPERATORS_MOUNT)).unwrap();
    let refusal = held.resume().finish().stderr;
    assert!(refusal.contains("No space"), "{refusal}");
    cluster.heal_mounts(None).unwrap();
    cluster.ok("recover --accept-data-loss");
    restart_hosts(&cluster);

    cluster.break_mount(MountFault::Full, cluster.segments_of("vm")).unwrap();
    let mut drain = cluster.command(&["drain"]).start();
    let errors = || (0..3).map(|host| cluster.metrics(host).sum("blockpool_array_errors_total")).sum::<f64>();
    wait_until("the takeover has found no room, or needs none", || errors() > 0.0 || !drain.is_running());
    cluster.heal_mounts(None).unwrap();
    drop(drain);
    cluster.ok("drain");
    check(&cluster);
}

#[test]
fn a_file_that_a_paused_host_finishes_late_brings_no_old_write_back() {
    let cluster = never_logging(Backend::Files);
    lose_etcd_and_the_owner(&cluster);
    let files = files_added_by(&folder_in(cluster.volumes_dir()), || _ = cluster.ok(ABANDON));
    // These appear again when the disk has newer writes.
    let late = Vec::from_iter(files.iter().map(|file| (file, fs::read(file).unwrap())));
    restart_hosts(&cluster);
    cluster.write(1, "vm", 0, &[2; MIB]);
    cluster.ok("drain");
    let mut guest = cluster.start_guest(1, "vm");
    guest.write(0, &[3; 4096]);
    late.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    cluster.lose_etcd();
    assert!(cluster.ok("recover").contains(NONE_WAITS));
    restart_ended_daemons(&cluster, &[0, 1, 2]);
    cluster.assert_holds(2, "vm", &[vec![3; 4096], vec![2; MIB - 4096]].concat());
}

/// The last writes of `vm` are only in the files that its peer has left. No daemon runs, and etcd has the cluster.
fn rescue(cluster: &Cluster, loses_etcd: bool) -> Vec<PathBuf> {
    let mut client = drained_disk(cluster, "vm");
    write(&mut client);
    cluster.kill(Node::Etcd(0)).unwrap();
    cluster.kill(Node::Host(0)).unwrap();
    let end_daemons = || {
        if loses_etcd {
            cluster.lose_etcd();
            cluster.ok(ABANDON);
            (1..3).for_each(|host| _ = cluster.wait_for_exit(Node::Host(host)).unwrap());
        } else {
            (1..3).for_each(|host| assert!(cluster.terminate(Node::Host(host)).unwrap().unwrap().success()));
            cluster.restart(Node::Etcd(0)).unwrap();
        }
    };
    files_added_by(&folder_in(cluster.volumes_dir()), end_daemons)
}

#[test]
fn a_restore_applies_the_rescue_file_or_refuses() {
    for loses_etcd in [true, false] {
        let cluster = never_logging(Backend::Files);
        let (files, snapshot) = (rescue(&cluster, loses_etcd), cluster.path("snapshot"));
        copy_array_folder(cluster.volumes_dir(), &snapshot);
        cluster.start_all_hosts().unwrap();
        cluster.ok(&format!("disk restore vm --from {snapshot} --as again"));
        assert!(cluster.connect(1, "again").read(0, MIB) == content(), "the new disk lacks the rescued writes");

        files.iter().for_each(|file| wipe(&folder_in(&snapshot).join(file.file_name().unwrap())));
        assert!(cluster.fails(&format!("disk restore vm --from {snapshot} --as third")).contains("damaged"));
        check(&cluster);
    }
}

#[test]
fn a_rescue_file_is_given_up_only_if_it_is_damaged() {
    for loses_etcd in [true, false] {
        let Some(cluster) = on_mount() else { return };
        let files = rescue(&cluster, loses_etcd);
        for file in &files {
            let path = file.strip_prefix(cluster.volumes_dir()).unwrap();
            cluster.break_mount(MountFault::Fail, Scope::volume(path.to_str().unwrap())).unwrap();
        }
        cluster.start_all_hosts().unwrap();
        cluster.fails("disk reopen vm --accept-data-loss");

        files.iter().for_each(|file| wipe(file));
        cluster.heal_mounts(None).unwrap();
        cluster.reopen_damaged("vm");
        cluster.assert_holds(2, "vm", &[1; MIB]);
    }
}

#[test]
fn a_bad_bit_in_a_rescue_files_header_costs_nothing() {
    let cluster = never_logging(Backend::Files);
    for file in rescue(&cluster, true) {
        // Blocks are stored once, and the map twice.
        if file.extension().is_some_and(|it| it == "data" || it == "map2") {
            continue;
        }
        let mut bytes = fs::read(&file).unwrap();
        bytes.get_mut(20).into_iter().for_each(|byte| *byte ^= 1);
        fs::write(file, bytes).unwrap();
    }
    cluster.start_all_hosts().unwrap();
    check(&cluster);
}

#[test]
fn a_disk_without_a_manifest_keeps_its_rescue_file() {
    let cluster = never_logging(Backend::Files);
    lose_etcd_and_the_owner(&cluster);
    let folder = cluster.volumes_dir();
    let identity = folder_in(&folder).file_name().unwrap().display().to_string();
    let manifest = folder.join(format!("_manifest.{identity}.0"));
    let sound = fs::read(&manifest).unwrap();
    fs::write(&manifest, "?").unwrap();
    assert!(cluster.ok(ABANDON).contains(&format!("{identity}; it is kept")));
    restart_hosts(&cluster);
    cluster.ok("drain");

    let snapshot = cluster.path("snapshot");
    copy_array_folder(&folder, &snapshot);
    cluster.ok(&format!("disk restore vm --identity {identity} --from {snapshot} --as again"));
    assert!(cluster.connect(1, "again").read(0, MIB) == content(), "the new disk lacks the rescued writes");

    fs::write(&manifest, sound).unwrap();
    cluster.lose_etcd();
    recover_and_check(&cluster);
}
