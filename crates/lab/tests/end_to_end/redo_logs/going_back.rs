//! An old copy of a redo log, or of the whole array, is refused until the operator accepts it (R25).

use super::{BLOCK, RedoFile, on_files};
use crate::harness::{Cluster, MIB, Run, assert_same, copy_array_folder, nbd, random_bytes, tool, wait_until};
use blockpool_lab::cluster::Node;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

const ENDS_EARLY: &str = "the redo log ends before writes that are known to have been logged";
const SMALL: usize = 128 << 10;

/// A file is overwritten in place, and a folder's files keep their hard links.
pub(super) fn copy(from: &Path, to: &Path) {
    if from.is_dir() {
        return copy_array_folder(from, to);
    }
    tool("cp").arg("--sparse=always").arg(from).arg(to).succeeds();
}

/// Puts the folder `incoming` in the array's place, and keeps the array's as `outgoing`.
fn exchange(cluster: &Cluster, incoming: &str, outgoing: &str) {
    fs::rename(cluster.volumes_dir(), cluster.path(outgoing)).unwrap();
    fs::rename(cluster.path(incoming), cluster.volumes_dir()).unwrap();
}

fn copy_array(cluster: &Cluster) {
    copy(&cluster.volumes_dir(), cluster.path("copy").as_ref());
}

pub(super) fn write_and_drain(cluster: &Cluster, disk: &str, content: &[u8]) {
    cluster.write(0, disk, 0, content);
    wait_until("the disk is clean", || cluster.ok("drain").is_empty() && cluster.disk(disk)["state"] == "clean");
}

/// Leaves a few blocks in the redo log and not on the volume, for as long as the client stays.
fn log_without_applying(cluster: &Cluster, content: &[u8]) -> nbd::Client {
    cluster.ok("disk create vm --size 1MiB");
    cluster.ok("disk durable-flush vm on");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, content);
    client.flush();
    client
}

fn volume(cluster: &Cluster) -> Vec<u8> {
    fs::read(cluster.volumes_dir().join("vm")).unwrap()
}

#[test]
fn an_old_redo_log_is_never_replayed_over_a_drained_disk() {
    let (cluster, [old, new]) = (on_files(), [1, 2].map(|seed| random_bytes(seed, SMALL)));
    let client = log_without_applying(&cluster, &old);
    let redo_log = RedoFile::of(&cluster, "vm").path;
    copy(&redo_log, cluster.path("old").as_ref());
    cluster.stop_guest(client, "vm");
    write_and_drain(&cluster, "vm", &new);
    copy(&redo_log, cluster.path("right").as_ref());
    cluster.kill_all_hosts().unwrap();
    copy(cluster.path("old").as_ref(), &redo_log);
    cluster.start_all_hosts().unwrap();

    assert!(cluster.fails("drain").contains(ENDS_EARLY));
    assert!(cluster.fails("disk release vm").contains(ENDS_EARLY));
    assert_same("the volume", &volume(&cluster)[..SMALL], &new);
    copy(cluster.path("right").as_ref(), &redo_log);
    assert_same("the disk", &cluster.connect(1, "vm").read(0, SMALL), &new);

    cluster.ok("drain");
    cluster.wait_for_state("vm", "clean");
    copy(cluster.path("old").as_ref(), &redo_log);
    assert!(cluster.fails("drain").contains("add --volume-only"));
    assert!(cluster.ok("disk reopen vm --accept-data-loss --volume-only").contains("kept on the array"));
    assert_same("the disk", &cluster.connect(2, "vm").read(0, SMALL), &new);
}

#[test]
fn a_clone_that_waited_on_an_old_copy_has_its_own_blocks_once_the_files_are_put_back() {
    let (cluster, [image, own]) = (on_files(), [1, 2].map(|seed| random_bytes(seed, 8 * MIB)));
    cluster.import("golden", &image);
    cluster.ok("disk clone vm --from golden");
    write_and_drain(&cluster, "vm", &own[..4096]);
    copy_array(&cluster);
    write_and_drain(&cluster, "vm", &own);
    let redo_log = cluster.disk("vm")["redo_log"].as_str().unwrap().to_owned();
    cluster.kill_all_hosts().unwrap();
    copy(&cluster.volumes_dir(), cluster.path("right").as_ref());
    let put_in_place = |folder| {
        for file in ["vm", &redo_log] {
            copy(&Path::new(&cluster.path(folder)).join(file), &cluster.volumes_dir().join(file));
        }
    };
    put_in_place("copy");
    cluster.start_all_hosts().unwrap();

    let mut client = cluster.connect(0, "vm");
    std::thread::scope(|threads| {
        let read = threads.spawn(|| client.read(0, own.len()));
        cluster.wait_for_state("vm", "waiting");
        put_in_place("right");
        assert_same("the disk", &read.join().unwrap(), &own);
    });
}

#[test]
fn a_copy_that_is_mounted_under_a_running_owner_is_not_read() {
    let (cluster, [old, new]) = (on_files(), [1, 2].map(|seed| random_bytes(seed, MIB)));
    for disk in ["vm", "unchanged"] {
        cluster.ok(&format!("disk create {disk} --size 1MiB"));
        write_and_drain(&cluster, disk, &old);
    }
    copy_array(&cluster);
    write_and_drain(&cluster, "vm", &new);
    // Its next owner has nothing in memory. The copy keeps up with the daemons' visits, as a lagging replica would.
    cluster.kill_all_hosts().unwrap();
    cluster.start_all_hosts().unwrap();
    let visits = ".blockpool/visits";
    copy(&cluster.volumes_dir().join(visits), &Path::new(&cluster.path("copy")).join(visits));
    let mut client = cluster.start_guest(1, "vm");
    assert_same("the first block", &client.read(0, 4096), &new[..4096]);

    exchange(&cluster, "copy", "real");
    cluster.wait_for_state("vm", "waiting");
    std::thread::scope(|threads| {
        let read = threads.spawn(|| client.read(0, MIB));
        assert!(cluster.fails("drain vm").contains(ENDS_EARLY));
        assert_same("the other disk", &cluster.connect(1, "unchanged").read(0, MIB), &old);
        assert!(!read.is_finished());
        exchange(&cluster, "real", "copy");
        assert_same("the disk", &read.join().unwrap(), &new);
    });
}

fn save_files(cluster: &Cluster, folder: &str) {
    fs::create_dir_all(cluster.path(folder)).unwrap();
    for file in [cluster.volumes_dir().join("vm"), RedoFile::of(cluster, "vm").path] {
        copy(&file, &Path::new(&cluster.path(folder)).join(file.file_name().unwrap()));
    }
}

/// Leaves the disk drained, and none of it in any host's memory. Returns its content. The folder `copy` has its
/// files from an earlier drain, and `right` has them as they are.
fn drain_twice(cluster: &Cluster) -> Vec<u8> {
    let [old, new] = [1, 2].map(|seed| random_bytes(seed, MIB));
    cluster.ok("disk create vm --size 1MiB");
    for (content, folder) in [(&old, "copy"), (&new, "right")] {
        write_and_drain(cluster, "vm", content);
        save_files(cluster, folder);
    }
    cluster.kill_all_hosts().unwrap();
    cluster.start_all_hosts().unwrap();
    new
}

/// Overwrites the array's files with the folder's, as a rollback to a snapshot does. The mount stays as it is.
fn overwrite_in_place(cluster: &Cluster, folder: &str) {
    // The redo log comes last, since a disk that waits goes on as soon as that is right.
    for file in [cluster.volumes_dir().join("vm"), RedoFile::of(cluster, "vm").path] {
        copy(&Path::new(&cluster.path(folder)).join(file.file_name().unwrap()), &file);
    }
}

#[test]
fn files_that_go_back_in_place_under_an_idle_owner_are_not_read_by_its_next_client() {
    let cluster = on_files();
    let content = drain_twice(&cluster);
    assert_same("the first block", &cluster.connect(0, "vm").read(0, 4096), &content[..4096]);
    cluster.wait_for_state("vm", "clean");

    overwrite_in_place(&cluster, "copy");
    let mut client = cluster.connect(0, "vm");
    std::thread::scope(|threads| {
        let read = threads.spawn(|| client.read(0, MIB));
        wait_until("the disk waits or is read", || read.is_finished() || cluster.disk("vm")["state"] == "waiting");
        overwrite_in_place(&cluster, "right");
        assert_same("the disk", &read.join().unwrap(), &content);
    });
}

#[test]
fn a_drain_refuses_files_that_have_gone_back_in_place_under_a_connected_guest() {
    let cluster = on_files();
    let content = drain_twice(&cluster);
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &content[..4096]);
    cluster.ok("drain");
    save_files(&cluster, "right");

    overwrite_in_place(&cluster, "copy");
    assert!(cluster.fails("drain").contains(ENDS_EARLY));
    overwrite_in_place(&cluster, "right");
    assert_same("the disk", &client.read(0, MIB), &content);
}

#[test]
fn after_a_power_cut_a_copy_from_before_the_last_drain_takes_a_reopen_of_its_own() {
    let (cluster, [old, new]) = (on_files(), [1, 2].map(|seed| random_bytes(seed, SMALL)));
    let mut client = log_without_applying(&cluster, &old);
    copy_array(&cluster);
    client.write(0, &new);
    cluster.ok("drain");
    cluster.kill_all_hosts().unwrap();
    exchange(&cluster, "copy", "real");
    cluster.start_all_hosts().unwrap();
    cluster.wait_for_state("vm", "waiting");

    assert!(cluster.fails("disk reopen --all --accept-data-loss").contains(ENDS_EARLY));
    assert!(cluster.fails("disk reopen --all --accept-data-loss").contains("name the disk"));
    let reopen = cluster.command(&["disk", "reopen", "vm", "--accept-data-loss"]).start().finish();
    assert!(reopen.status.success() && reopen.stdout.starts_with("vm: the redo log is whole but old"), "{reopen:?}");
    assert!(reopen.stderr.contains("only a copy from before its last drain"));
    assert_same("the disk", &cluster.connect(1, "vm").read(0, SMALL), &old);
}

/// Runs the command on a machine that has this folder for the array.
#[track_caller]
fn assert_reopen_doubts_the_owner(cluster: &Cluster, folder: &str) {
    let visits = ".blockpool/visits";
    copy(&cluster.volumes_dir().join(visits), &Path::new(&cluster.path(folder)).join(visits));
    let config = fs::read_to_string(cluster.config_path()).unwrap();
    let config = config.replace(cluster.volumes_dir().to_str().unwrap(), &cluster.path(folder));
    let config = cluster.file("elsewhere.toml", config.as_bytes());
    let said = cluster.command(&["disk", "reopen", "vm", "--accept-data-loss"]).env("BLOCKPOOL_CONFIG", config).fails();
    assert!(said.contains("check its owner's path to the array"), "{said}");
}

#[test]
fn an_old_copy_is_accepted_only_if_the_operators_machine_sees_it_too() {
    let (cluster, [old, new]) = (on_files(), [1, 2].map(|seed| random_bytes(seed, SMALL)));
    let mut client = log_without_applying(&cluster, &old);
    copy_array(&cluster);
    client.write(0, &new);
    client.flush();
    // This tells the peer of a mark that the record doesn't have.
    client.write(0, &new[..4096]);
    cluster.kill(Node::Host(0)).unwrap();
    copy(&cluster.volumes_dir(), cluster.path("right").as_ref());
    let redo_log = RedoFile::of(&cluster, "vm").path;
    copy(&Path::new(&cluster.path("copy")).join(redo_log.file_name().unwrap()), &redo_log);
    cluster.restart(Node::Host(0)).unwrap();
    assert!(cluster.fails("drain").contains(ENDS_EARLY));

    assert_reopen_doubts_the_owner(&cluster, "right");
    assert!(cluster.ok("disk reopen vm --accept-data-loss").contains("whole but old"));
    assert_same("the disk", &cluster.connect(1, "vm").read(0, SMALL), &old);
}

#[test]
fn a_chain_that_is_broken_only_for_the_hosts_is_not_given_up() {
    let (cluster, [old, new]) = (on_files(), [1, 2].map(|seed| random_bytes(seed, SMALL)));
    let mut client = log_without_applying(&cluster, &old);
    client.write(0, &new);
    client.flush();
    let redo_log = RedoFile::of(&cluster, "vm");
    cluster.kill_all_hosts().unwrap();
    copy_array(&cluster);
    redo_log.file.write_all_at(b"rot", redo_log.layout.address(0) * BLOCK + 100).unwrap();
    cluster.start_all_hosts().unwrap();
    cluster.wait_for_state("vm", "waiting");
    assert!(cluster.fails("disk reopen vm --accept-data-loss").contains("has lost writes that were flushed to it"));

    assert_reopen_doubts_the_owner(&cluster, "copy");
    copy(&Path::new(&cluster.path("copy")).join(redo_log.path.file_name().unwrap()), &redo_log.path);
    assert_same("the disk", &cluster.connect(1, "vm").read(0, SMALL), &new);
}

#[test]
fn a_block_that_is_bad_only_for_the_owner_is_not_given_up() {
    let (cluster, content) = (on_files(), random_bytes(1, MIB));
    cluster.ok("disk create vm --size 1MiB");
    let redo_log = RedoFile::of(&cluster, "vm");
    let header = redo_log.log(&content);
    copy_array(&cluster);
    redo_log.spoil(header + 1);
    assert!(cluster.fails("drain").contains("not what was logged"));

    assert_reopen_doubts_the_owner(&cluster, "copy");
    redo_log.file.write_all_at(&content[..4096], (header + 1) * BLOCK).unwrap();
    assert_same("the disk", &cluster.connect(1, "vm").read(0, MIB), &content);
}

#[test]
fn a_drain_applies_what_a_copy_has_only_in_its_redo_log_although_the_record_is_clean() {
    let (cluster, content) = (on_files(), random_bytes(1, SMALL));
    let client = log_without_applying(&cluster, &content);
    copy_array(&cluster);
    cluster.stop_guest(client, "vm");
    wait_until("the disk is clean", || cluster.ok("drain").is_empty() && cluster.disk("vm")["state"] == "clean");
    cluster.kill_all_hosts().unwrap();
    exchange(&cluster, "copy", "real");
    cluster.start_all_hosts().unwrap();
    assert!(volume(&cluster)[..SMALL] != content, "the copy was made too late");

    cluster.ok("drain");
    assert_same("the volume", &volume(&cluster)[..SMALL], &content);
}
