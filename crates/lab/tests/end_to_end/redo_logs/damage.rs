//! A disk whose redo log is damaged or gone waits, until the operator repairs it or gives it up.

use super::{BLOCK, RedoFile, names_in, on_files, redo_logs};
use crate::harness::{Cluster, MIB, Run, assert_same, nbd, random_bytes, wait_until};
use std::fs;
use std::os::unix::fs::FileExt;

fn status(cluster: &Cluster) -> String {
    cluster.command(&["status"]).start().finish().stdout
}

/// Gives its content.
fn drained_disk(cluster: &Cluster, name: &str) -> Vec<u8> {
    let content = random_bytes(1, MIB);
    cluster.ok(&format!("disk create {name} --size 1MiB"));
    cluster.connect(0, name).write(0, &content);
    wait_until("the disk is clean", || cluster.ok("drain").is_empty() && cluster.disk(name)["state"] == "clean");
    content
}

fn remove(cluster: &Cluster, redo_log: RedoFile) {
    let id = redo_log.path.extension().unwrap();
    fs::remove_file(cluster.volumes_dir().join(".blockpool/volumes").join(id)).unwrap();
    fs::remove_file(&redo_log.path).unwrap();
}

#[test]
fn a_damaged_redo_log_is_reported_and_reopen_says_so_and_starts_a_new_one() {
    let cluster = on_files();
    let content = drained_disk(&cluster, "vm");
    let damaged = RedoFile::of(&cluster, "vm");
    damaged.overwrite_notes();
    let mut client = cluster.connect(1, "vm");
    client.start_write(0, &content[..4096]);
    cluster.wait_for_state("vm", "waiting");
    assert!(status(&cluster).contains("[critical] vm: waiting because the redo log has no readable note"));
    assert!(cluster.disk("vm")["redo_log_damage"].is_string());
    assert_eq!(cluster.metrics(1).sum("blockpool_damaged_redo_logs"), 1.0);
    assert!(cluster.fails("drain").contains("disk reopen vm --accept-data-loss"));

    assert!(cluster.ok("disk reopen vm --accept-data-loss").contains("vm: the redo log has no readable note"));
    assert_eq!(client.reply().unwrap(), 0);
    assert_same("the disk", &client.read(0, MIB), &content);
    assert!(!damaged.path.exists() && redo_logs(&cluster).len() == 1);
    assert_eq!(cluster.metrics(1).sum("blockpool_damaged_redo_logs"), 0.0);
}

#[test]
fn reopen_finds_out_about_damage_that_came_with_a_power_cut() {
    let cluster = on_files();
    let names = ["damaged", "gone", "sound"];
    let contents = names.map(|name| drained_disk(&cluster, name));
    let clients: [nbd::Client; 3] = names.map(|name| cluster.connect(0, name));
    let _clients = clients.map(|mut client| {
        client.write(0, &contents[0][..4096]);
        client
    });
    let (damaged, gone) = (RedoFile::of(&cluster, "damaged"), RedoFile::of(&cluster, "gone"));
    cluster.kill_all_hosts().unwrap();
    damaged.overwrite_notes();
    remove(&cluster, gone);
    cluster.start_all_hosts().unwrap();
    names.iter().for_each(|name| cluster.wait_for_state(name, "waiting"));

    let said = cluster.ok("disk reopen --all --accept-data-loss");
    let mut warned: Vec<&str> = said.lines().filter_map(|line| line.split(':').next()).collect();
    warned.sort_unstable();
    assert_eq!(warned, ["damaged", "gone"]);
    for (name, content) in names.iter().zip(&contents) {
        assert_same(name, &cluster.connect(1, name).read(0, MIB), content);
    }
    assert_eq!(redo_logs(&cluster).len(), 3);
}

#[test]
fn one_bad_block_in_the_ring_is_never_served_is_reported_and_costs_no_other_block() {
    let cluster = on_files();
    cluster.ok("disk create vm --size 1MiB");
    let (redo_log, mut content) = (RedoFile::of(&cluster, "vm"), random_bytes(1, MIB));
    redo_log.write(&redo_log.next_batch(&content));
    // A note vouches for the batch, so a takeover reads only its headers.
    let chain = redo_log.chain();
    redo_log
        .file
        .write_all_at(&chain.ring.next_note(Default::default()).encode()[..], chain.ring.next_note_address() * BLOCK)
        .unwrap();
    let (_, place) = chain.unapplied.get(5).unwrap();
    redo_log.file.write_all_at(b"rot", redo_log.layout.address(place.position) * BLOCK).unwrap();
    redo_log.file.sync_all().unwrap();

    let mut client = cluster.connect(0, "vm");
    client.write(0, &content[..4096]);
    client.send(&nbd::request(nbd::READ, 5 * BLOCK, 4096)).unwrap();
    assert_ne!(client.reply().unwrap(), 0, "the bad block was served");
    assert!(cluster.fails("drain vm").contains("disk reopen vm --accept-data-loss"));
    assert!(status(&cluster).contains("[critical] vm: "));
    assert_eq!(cluster.metrics(0).sum("blockpool_damaged_redo_logs"), 1.0);

    assert!(cluster.fails("disk reopen --all --accept-data-loss").contains("in use on host-0"));
    drop(client);
    assert!(cluster.ok("disk reopen vm --accept-data-loss").starts_with("vm: "));
    content[5 * 4096..][..4096].fill(0);
    assert_same("the disk", &cluster.connect(1, "vm").read(0, MIB), &content);
    cluster.ok("drain vm");
}

#[test]
fn a_disk_whose_redo_log_is_gone_can_be_reopened_or_deleted() {
    let cluster = on_files();
    let content = drained_disk(&cluster, "vm");
    assert!(cluster.fails("disk reopen vm --accept-data-loss").contains("nothing to reopen"));
    cluster.ok("disk create doomed --size 1MiB");
    cluster.connect(2, "doomed").write(0, &content);
    for name in ["vm", "doomed"] {
        remove(&cluster, RedoFile::of(&cluster, name));
    }
    let mut client = cluster.connect(1, "vm");
    client.start_write(0, &content[..4096]);
    wait_until("status names the redo log", || {
        status(&cluster).lines().any(|line| line.contains("vm") && line.contains("its redo log fails"))
    });
    assert!(cluster.ok("disk reopen vm --accept-data-loss").contains("vm: the disk has no redo log"));
    assert_eq!(client.reply().unwrap(), 0);
    assert_same("the disk", &client.read(0, MIB), &content);

    drop(client);
    cluster.ok("disk delete vm doomed");
    assert_eq!((redo_logs(&cluster), names_in(&cluster, ".blockpool/bins").len()), (vec![], 1));
}
