//! etcd is lost, and some host can't log what it holds. `recover` then carries those writes over in saved logs.

use super::{REOPEN, never_logging, on_mount, restart_ended_daemons};
use crate::harness::{Cluster, Held, MIB, Run, copy_array_folder, nbd, random_bytes, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node, OPERATORS_MOUNT};
use rustix::process::Signal;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

const ABANDON: &str = "recover --abandon-hosts";

/// The last write, which takes two pages of a saved log. One block more would be a burst, which is logged after a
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

fn saved_files(cluster: &Cluster) -> Vec<PathBuf> {
    let found =
        tool("find").arg(cluster.volumes_dir()).args(["-maxdepth", "1", "-name", "_blockpool-saved-*"]).succeeds();
    found.lines().map(PathBuf::from).collect()
}

#[track_caller]
fn reopen_and_check(cluster: &Cluster) {
    cluster.ok(REOPEN);
    check(cluster);
}

#[track_caller]
fn check(cluster: &Cluster) {
    cluster.assert_holds(2, "vm", &content());
    assert_eq!(saved_files(cluster), [] as [PathBuf; 0]);
}

#[track_caller]
fn recover_and_check(cluster: &Cluster) {
    let said = cluster.ok("recover");
    assert!(said.contains("Every daemon has logged") && !said.contains("Warning"), "{said}");
    restart_ended_daemons(cluster, &[0, 1, 2]);
    reopen_and_check(cluster);
}

/// In the first or the second half of a disk's file.
fn flip_a_bit(file: &PathBuf, half: u64, offset: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(file).unwrap(), [0]);
    let offset = half * file.metadata().unwrap().len() / 2 + offset;
    file.read_exact_at(&mut byte, offset).and_then(|()| file.write_all_at(&[byte[0] ^ 1], offset)).unwrap();
}

#[test]
fn a_host_that_a_move_has_fenced_loses_no_write_of_its_other_disks() {
    let Some(cluster) = on_mount() else { return };
    let (mut mover, mut stayer) = (drained_disk(&cluster, "mover"), drained_disk(&cluster, "vm"));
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
    let redo_log = cluster.disk("vm")["redo_log"].as_str().unwrap().to_owned();
    cluster.lose_etcd();
    cluster.break_mount(MountFault::Fail, Scope::volume(&redo_log)).unwrap();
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
    assert!(said.contains("no answer from host-0. Every write was on 2 hosts, so none is lost"), "{said}");
    restart_hosts(&cluster);
    cluster.lose_etcd();
    assert!(cluster.ok("recover").contains("when they are reopened: 1."));
    restart_ended_daemons(&cluster, &[0, 1, 2]);
    cluster.ok(REOPEN);
    cluster.assert_holds(2, "vm", &content());
}

#[test]
fn a_daemon_that_answers_is_never_abandoned() {
    let Some(cluster) = on_mount() else { return };
    let peer = lose_etcd_and_the_owner(&cluster);
    // It has answered the first request by then, and will find no room to log or save anything.
    let held = Held::at(&cluster, ABANDON, "create .blockpool/notices/", 1);
    cluster.break_mount(MountFault::Full, Scope::mount(Node::Host(peer))).unwrap();
    let refusal = held.resume().finish().stderr;
    assert!(refusal.contains(&format!("host-{peer} can't log or save")), "{refusal}");
    assert!(cluster.is_running(Node::Host(peer)));
    cluster.heal_mounts(None).unwrap();
    cluster.ok(ABANDON);
    restart_hosts(&cluster);
    reopen_and_check(&cluster);
}

#[test]
fn a_host_that_was_forgotten_and_has_joined_again_is_waited_for() {
    let cluster = never_logging(Backend::Files);
    cluster.pause(Node::Host(0));
    wait_until("the host is forgotten", || cluster.run(&["forget", "host-0"]).is_ok());
    cluster.resume(Node::Host(0));
    let signed_in = || tool("find").arg(cluster.volumes_dir()).args(["-name", "host.host-0"]).succeeds();
    wait_until("it has signed in again", || !signed_in().is_empty());
    cluster.pause(Node::Host(0));
    cluster.lose_etcd();
    assert!(cluster.fails("recover").contains("no answer from host-0."));
    cluster.resume(Node::Host(0));
}

#[test]
fn a_host_that_could_never_sign_in_is_waited_for() {
    let Some(cluster) = on_mount() else { return };
    cluster.terminate(Node::Host(0)).unwrap();
    cluster.break_mount(MountFault::Full, Scope::mount("host-0")).unwrap();
    cluster.restart(Node::Host(0)).unwrap();
    let signed_in = || tool("find").arg(cluster.volumes_dir()).args(["-name", "host.host-0"]).succeeds();
    wait_until("another host has signed it in", || !signed_in().is_empty());
    cluster.lose_etcd();
    assert!(cluster.fails("recover").contains("no answer from host-0."));
    cluster.heal_mounts(None).unwrap();
}

#[test]
fn an_array_that_fills_during_the_merge_or_the_takeover_loses_nothing() {
    let Some(cluster) = on_mount() else { return };
    lose_etcd_and_the_owner(&cluster);
    let held = Held::at(&cluster, ABANDON, "create .blockpool/volumes/", 0);
    cluster.break_mount(MountFault::Full, Scope::mount(OPERATORS_MOUNT)).unwrap();
    let refusal = held.resume().finish().stderr;
    assert!(refusal.contains("none is lost, so run this again"), "{refusal}");
    cluster.heal_mounts(None).unwrap();
    cluster.ok("recover --accept-data-loss");
    restart_hosts(&cluster);

    let redo_log = cluster.disk("vm")["redo_log"].as_str().unwrap().to_owned();
    cluster.break_mount(MountFault::Full, Scope::volume(&redo_log)).unwrap();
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
    let Some(cluster) = on_mount() else { return };
    let mut client = drained_disk(&cluster, "vm");
    client.write(0, &[2; WRITTEN]);
    cluster.lose_etcd();
    cluster.break_mount(MountFault::Vanish, Scope::mount("host-0")).unwrap();
    cluster.heal_mounts(None).unwrap();
    let held = Held::at(&cluster, "recover", "create .blockpool/notices/", 2);
    held.run.signal(Signal::STOP);
    // All have saved. Their files are set aside here, to appear again when the disk has newer writes.
    let (late, folder) = (cluster.path("late"), cluster.volumes_dir());
    copy_array_folder(&folder, &late);
    let files = saved_files(&cluster);
    assert_eq!(files.len(), 3);
    held.run.signal(Signal::CONT);
    held.resume().succeeds();
    restart_ended_daemons(&cluster, &[0, 1, 2]);
    cluster.ok(REOPEN);
    write(&mut cluster.start_guest(1, "vm"));

    for file in files {
        let name = file.file_name().unwrap().to_str().unwrap();
        fs::copy(format!("{late}/{name}"), &file).unwrap();
        fs::hard_link(&file, folder.join(".blockpool/volumes").join(name.split('-').nth(3).unwrap())).unwrap();
    }
    cluster.lose_etcd();
    recover_and_check(&cluster);
}

#[test]
fn a_saved_log_is_given_up_only_if_it_is_damaged() {
    let Some(cluster) = on_mount() else { return };
    lose_etcd_and_the_owner(&cluster);
    cluster.ok(ABANDON);
    restart_hosts(&cluster);
    let [file] = saved_files(&cluster).try_into().unwrap();
    let name = file.file_name().unwrap().to_str().unwrap();
    for host in (0..3).map(Node::Host) {
        cluster.break_mount(MountFault::Fail, Scope { volume: Some(name.into()), ..Scope::mount(host) }).unwrap();
    }
    assert!(cluster.fails(REOPEN).contains("saved when etcd was lost can't be read"));
    assert!(cluster.fails(REOPEN).contains("this machine can read the saved writes"));
    cluster.break_mount(MountFault::Fail, Scope::volume(name)).unwrap();
    assert!(cluster.fails(REOPEN).contains("give it up by removing it"));

    fs::remove_file(&file).unwrap();
    cluster.heal_mounts(None).unwrap();
    assert!(cluster.fails(REOPEN).contains("name the disk"));
    cluster.ok("disk reopen vm --accept-data-loss");
    cluster.assert_holds(2, "vm", &[1; MIB]);
}

#[test]
fn a_bad_bit_in_a_disks_saved_log_costs_nothing() {
    let cluster = never_logging(Backend::Files);
    lose_etcd_and_the_owner(&cluster);
    cluster.ok(ABANDON);
    let (snapshot, [file]) = (cluster.path("snapshot"), saved_files(&cluster).try_into().unwrap());
    // The first page's header in one copy, and a block of the second page in the other.
    flip_a_bit(&file, 0, 100);
    flip_a_bit(&file, 1, 62 * 4096);
    restart_hosts(&cluster);
    copy_array_folder(cluster.volumes_dir(), &snapshot);
    reopen_and_check(&cluster);
    cluster.ok(&format!("disk restore vm --from {snapshot} --as again"));
    assert!(cluster.connect(1, "again").read(0, MIB) == content(), "the new disk lacks the saved writes");
}

#[test]
fn a_restore_applies_the_saved_log_or_refuses() {
    let cluster = never_logging(Backend::Files);
    lose_etcd_and_the_owner(&cluster);
    cluster.ok(ABANDON);
    restart_hosts(&cluster);
    let (snapshot, [file]) = (cluster.path("snapshot"), saved_files(&cluster).try_into().unwrap());
    copy_array_folder(cluster.volumes_dir(), &snapshot);
    cluster.ok(&format!("disk restore vm --from {snapshot} --as again"));
    assert!(cluster.connect(1, "again").read(0, MIB) == content(), "the new disk lacks the saved writes");

    (0..2).for_each(|half| flip_a_bit(&PathBuf::from(&snapshot).join(file.file_name().unwrap()), half, 10_000));
    assert!(cluster.fails(&format!("disk restore vm --from {snapshot} --as third")).contains("is damaged"));
    reopen_and_check(&cluster);
}

/// The last writes of `vm` are only in the file that its peer has left as it ended without etcd (R29). Gives that peer too.
fn part_from_a_dead_owner(cluster: &Cluster) -> (PathBuf, Node) {
    let mut client = drained_disk(cluster, "vm");
    write(&mut client);
    let peer = cluster.node(cluster.disk("vm")["peers"][0].as_str().unwrap()).unwrap();
    cluster.kill(Node::Etcd(0)).unwrap();
    cluster.kill(Node::Host(0)).unwrap();
    assert!(cluster.terminate(peer).unwrap().unwrap().success());
    let [file] = saved_files(cluster).try_into().unwrap();
    (file, peer)
}

#[test]
fn a_restore_applies_a_parting_log_or_refuses() {
    let cluster = never_logging(Backend::Files);
    let (file, _) = part_from_a_dead_owner(&cluster);
    let (snapshot, later) = (cluster.path("snapshot"), cluster.path("later"));
    copy_array_folder(cluster.volumes_dir(), &snapshot);
    cluster.cut_power();
    cluster.ok(&format!("disk restore vm --from {snapshot} --as again"));
    assert!(cluster.connect(1, "again").read(0, MIB) == content(), "the new disk lacks the saved writes");

    let copy = PathBuf::from(&snapshot).join(file.file_name().unwrap());
    for offset in [10_000, 10] {
        flip_a_bit(&copy, 0, offset);
        assert!(cluster.fails(&format!("disk restore vm --from {snapshot} --as third")).contains("is damaged"));
        flip_a_bit(&copy, 0, offset);
    }

    // A file whose writes have been logged since counts for nothing, even if they are damaged.
    cluster.write(1, "vm", 0, &[2; MIB]);
    cluster.ok("drain");
    copy_array_folder(cluster.volumes_dir(), &later);
    flip_a_bit(&copy, 0, 10_000);
    tool("cp").arg(&copy).arg(&later).succeeds();
    cluster.ok(&format!("disk restore vm --from {later} --as fourth"));
    assert!(cluster.connect(1, "fourth").read(0, MIB) == [2; MIB], "older writes are back");
}

#[test]
fn a_parting_log_is_given_up_only_if_it_is_damaged() {
    let Some(cluster) = on_mount() else { return };
    let (file, peer) = part_from_a_dead_owner(&cluster);
    // No host can read the log, although the record comes to name it.
    flip_a_bit(&file, 0, 10_000);
    [Node::Etcd(0), peer, Node::Host(0)].into_iter().for_each(|node| cluster.restart(node).unwrap());
    wait_until("a takeover has found the damage", || {
        let disk = cluster.disk("vm");
        disk["state"] == "waiting" && disk["owner"].is_string()
    });
    let name = file.file_name().unwrap().to_str().unwrap();
    for host in (0..3).map(Node::Host) {
        cluster.break_mount(MountFault::Fail, Scope { volume: Some(name.into()), ..Scope::mount(host) }).unwrap();
    }
    flip_a_bit(&file, 0, 10_000);
    assert!(cluster.fails(REOPEN).contains("this machine can read the saved writes"));
    cluster.break_mount(MountFault::Fail, Scope::volume(name)).unwrap();
    assert!(cluster.fails(REOPEN).contains("give it up by removing it"));

    flip_a_bit(&file, 0, 10_000);
    cluster.heal_mounts(None).unwrap();
    cluster.ok("disk reopen vm --accept-data-loss");
    cluster.assert_holds(2, "vm", &[1; MIB]);
}

#[test]
fn a_disk_without_a_manifest_keeps_its_saved_log() {
    let cluster = never_logging(Backend::Files);
    lose_etcd_and_the_owner(&cluster);
    let folder = cluster.volumes_dir();
    let find = |name| tool("find").arg(&folder).args(["-maxdepth", "1", "-name", name, "-printf", "%f"]).succeeds();
    let (manifest, redo_log) = (folder.join(find("_manifest.*")), find("_redo.*"));
    let sound = fs::read(&manifest).unwrap();
    fs::write(&manifest, "?").unwrap();
    assert!(cluster.ok(ABANDON).contains("its last writes are kept in"));
    restart_hosts(&cluster);
    cluster.ok("drain");

    let snapshot = cluster.path("snapshot");
    copy_array_folder(&folder, &snapshot);
    let restore = format!("disk restore vm --from {snapshot} --as again --redo-log {redo_log}");
    let refusal = cluster.fails(&restore);
    let names = refusal.split(' ').filter(|word| word.starts_with("_blockpool-saved-"));
    tool("mv").current_dir(&snapshot).args(names).succeeds();
    cluster.ok(&restore);
    assert!(cluster.connect(1, "again").read(0, MIB) == content(), "the new disk lacks the saved writes");

    fs::write(&manifest, sound).unwrap();
    cluster.lose_etcd();
    recover_and_check(&cluster);
}
