//! `disk restore`, and what `disk adopt` does with the files of a disk that this cluster doesn't know (R26).

use super::{BLOCK, RedoFile, names_in, on_files, redo_logs};
use crate::harness::{Cluster, MIB, Run, assert_same, copy_array_folder, random_bytes, tool, wait_until};
use blockpool_array::manifests::{self, DiskManifest, Manifest};
use blockpool_cluster::etcd::Fate;
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, OPERATORS_MOUNT};
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

/// Leaves `content` in the disk's redo log, and not in its volume.
fn log(cluster: &Cluster, disk: &str, content: &[u8]) -> RedoFile {
    let redo_log = RedoFile::of(cluster, disk);
    redo_log.write(&redo_log.next_batch(content));
    redo_log
}

/// Copies only the visible files, as `cp FOLDER/* SNAPSHOT` does.
pub fn snapshot(cluster: &Cluster) -> String {
    let snapshot = cluster.path("snapshot");
    fs::create_dir(&snapshot).unwrap();
    let files = names_in(cluster, ".").into_iter().filter(|name| !name.starts_with('.'));
    tool("cp").current_dir(cluster.volumes_dir()).arg("-P").args(files).arg(&snapshot).succeeds();
    snapshot
}

/// Leaves files on the array that etcd doesn't know, as a command does that was paused across `blockpool recover`.
fn forget_all(cluster: &Cluster) {
    for prefix in ["names", "records", "clones"] {
        cluster.etcdctl().args(["del", "--prefix", &format!("/blockpool/{prefix}/")]).succeeds();
    }
}

fn identity_of(cluster: &Cluster, disk: &str) -> String {
    cluster.disk(disk)["redo_log"].as_str().unwrap().rsplit('.').nth(1).unwrap().to_owned()
}

fn write_and_drain(cluster: &Cluster, disk: &str, content: &[u8]) {
    cluster.write(0, disk, 0, content);
    cluster.ok(&format!("drain {disk}"));
}

#[track_caller]
fn assert_holds(cluster: &Cluster, disk: &str, expected: &[u8]) {
    assert_same(disk, &cluster.content(&cluster.uri(1, disk)), expected);
    cluster.ok(&format!("drain {disk}"));
    assert_same(disk, &cluster.stored(disk), expected);
}

fn in_snapshot(snapshot: &str, file: &Path) -> PathBuf {
    Path::new(snapshot).join(file.file_name().unwrap())
}

#[test]
fn a_disk_is_restored_with_its_logged_writes_its_settings_and_its_image_and_no_other_disk_changes() {
    let cluster = on_files();
    // The last block is partial, and much of the image is zeros.
    let mut then = [random_bytes(1, 2 * MIB), vec![0; 30 * MIB], vec![9; 512]].concat();
    cluster.import("golden", &then);
    cluster.ok("disk clone vm1 vm1.data --from golden");
    cluster.ok("disk durable-flush vm1 on");
    let mut neighbour = then.clone();
    then[..MIB].copy_from_slice(&random_bytes(2, MIB));
    then[65536..2 * 65536].fill(0);
    log(&cluster, "vm1", &then[..MIB]);
    log(&cluster, "vm1.data", &[1; 8192]);
    let snapshot = snapshot(&cluster);
    let listing = || tool("ls").args(["-lA", "--full-time", &snapshot]).succeeds();
    let (before, mut now) = (listing(), then.clone());
    for (disk, content) in [("vm1", &mut now), ("vm1.data", &mut neighbour)] {
        content[..16384].fill(2);
        write_and_drain(&cluster, disk, &content[..16384]);
    }

    assert!(cluster.fails(&format!("disk restore vm1 --from {snapshot}")).contains("already exists"));
    assert!(cluster.fails(&format!("disk restore vm2 --from {snapshot}")).contains("no manifest"));
    cluster.ok(&format!("disk restore vm1 --from {snapshot} --as old"));
    assert_holds(&cluster, "vm1", &now);
    cluster.ok("disk delete vm1");
    cluster.ok(&format!("disk restore vm1 --from {snapshot}"));
    for disk in ["old", "vm1"] {
        assert!(fs::metadata(cluster.volumes_dir().join(disk)).unwrap().blocks() * 512 < 3 * MIB as u64);
        assert_holds(&cluster, disk, &then);
        assert_eq!(cluster.disk(disk)["durable_flush"], true);
        assert_eq!(cluster.disk(disk)["write_through"], false);
    }
    assert!(cluster.ok("image list --json").contains("\"clones\":3"));
    assert_holds(&cluster, "vm1.data", &neighbour);
    assert_eq!(listing(), before);
}

#[test]
fn a_damaged_redo_log_is_never_applied_and_the_volume_alone_must_be_asked_for() {
    let cluster = on_files();
    let disks = ["rotten", "unreadable", "missing"];
    let [rotten, unreadable, missing] = disks.map(|disk| {
        cluster.ok(&format!("disk create {disk} --size 1MiB"));
        write_and_drain(&cluster, disk, &[5; MIB]);
        cluster.wait_for_state(disk, "clean");
        RedoFile::of(&cluster, disk).path
    });
    let snapshot = snapshot(&cluster);
    cluster.ok("disk delete rotten unreadable missing");
    RedoFile::at(in_snapshot(&snapshot, &rotten), MIB).log_with_bad_block(&random_bytes(1, MIB), 5);
    RedoFile::at(in_snapshot(&snapshot, &unreadable), MIB).overwrite_notes();
    fs::remove_file(in_snapshot(&snapshot, &missing)).unwrap();

    for (disk, reason) in disks.into_iter().zip(["not what was logged", "no readable note", "can't read"]) {
        let before = names_in(&cluster, ".").len();
        let refusal = cluster.fails(&format!("disk restore {disk} --from {snapshot}"));
        assert!(refusal.contains(reason) && refusal.contains("--volume-only"), "{refusal}");
        assert_eq!(names_in(&cluster, ".").len(), before);
        cluster.ok(&format!("disk restore {disk} --from {snapshot} --volume-only"));
        assert_holds(&cluster, disk, &[5; MIB]);
    }
}

#[test]
fn a_bad_block_in_a_snapshot_costs_only_itself_once_the_operator_has_been_told() {
    let cluster = on_files();
    cluster.import("golden", &[5; MIB]);
    cluster.ok("disk clone vm --from golden");
    let (redo_log, snapshot) = (RedoFile::of(&cluster, "vm").path, snapshot(&cluster));
    let mut content = random_bytes(1, MIB);
    RedoFile::at(in_snapshot(&snapshot, &redo_log), MIB).log_with_bad_block(&content, 5);

    let restore = format!("disk restore vm --from {snapshot} --as restored");
    assert!(cluster.fails(&restore).contains("add --skip-bad-blocks"));
    let said = cluster.ok(&format!("{restore} --skip-bad-blocks"));
    assert!(said.contains("has lost the 4 KiB at byte 20480"), "{said}");
    content[5 * 4096..][..4096].fill(5);
    assert_holds(&cluster, "restored", &content);
}

#[test]
fn a_bad_bit_in_a_snapshots_image_costs_its_clones_only_that_block() {
    let cluster = on_files();
    let mut content = [random_bytes(1, MIB), vec![0; MIB + 512]].concat();
    cluster.import("golden", &content);
    cluster.ok("disk clone vm other --from golden");
    let mut written = content.clone();
    written[..4096].fill(7);
    write_and_drain(&cluster, "vm", &written[..4096]);
    let snapshot = snapshot(&cluster);
    cluster.ok("disk delete vm other");
    cluster.ok("image delete golden");
    let restore = |disk: &str| format!("disk restore {disk} --from {snapshot} --skip-bad-blocks");
    fs::write(format!("{snapshot}/golden"), random_bytes(2, content.len())).unwrap();
    assert!(cluster.fails(&restore("vm")).contains("doesn't hold what"));

    [&mut content, &mut written].into_iter().for_each(|bytes| bytes[20481] ^= 1);
    fs::write(format!("{snapshot}/golden"), &content).unwrap();
    assert!(cluster.fails(&format!("disk restore vm --from {snapshot}")).contains("add --skip-bad-blocks"));
    for (disk, expected) in [("vm", &written), ("other", &content)] {
        let said = cluster.ok(&restore(disk));
        assert!(said.contains("image has lost the 4 KiB at byte 20480"), "{said}");
        assert_eq!(said.matches("has lost").count(), 1, "{said}");
        assert_ne!(cluster.disk(disk)["image"], "golden");
        assert_holds(&cluster, disk, expected);
    }
}

#[test]
fn a_bad_bit_in_a_linked_clones_label_costs_nothing() {
    let cluster = on_files();
    cluster.import("golden", &[5; MIB]);
    cluster.ok("disk clone vm --from golden");
    write_and_drain(&cluster, "vm", &[7; 4096]);
    if cluster.disk("vm")["linked"] != true {
        return;
    }
    let (snapshot, mut volume) = (snapshot(&cluster), cluster.volume("vm"));
    let name = MIB + volume[MIB..].windows(6).position(|word| word == b"golden").unwrap();
    volume[name] ^= 1;
    fs::write(format!("{snapshot}/vm"), volume).unwrap();
    cluster.ok(&format!("disk restore vm --from {snapshot} --as back"));
    assert_holds(&cluster, "back", &[vec![7; 4096], vec![5; MIB - 4096]].concat());
}

/// Makes each read fail that touches the byte `AT` of a file named `vm` in the snapshot.
const BAD_SECTOR: &str = r#"
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    char link[64], path[4096] = {0};
    off64_t at = atoll(getenv("AT"));
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, 4095) > 0 && strstr(path, "/snapshot/vm") && offset <= at && at < offset + count)
        return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, count, offset);
}"#;

#[test]
fn a_bad_sector_in_a_linked_clones_volume_costs_that_block_at_most() {
    let cluster = on_files();
    cluster.import("golden", &[5; MIB]);
    cluster.ok("disk clone vm --from golden");
    write_and_drain(&cluster, "vm", &[7; 3 * 4096]);
    if cluster.disk("vm")["linked"] != true {
        return;
    }
    let (snapshot, library) = (snapshot(&cluster), cluster.path("bad-sector.so"));
    let source = cluster.file("bad-sector.c", BAD_SECTOR.as_bytes());
    tool("cc").args(["-shared", "-fPIC", "-D_GNU_SOURCE", "-o", &library, &source]).succeeds();
    let restore = |name: &str, option: &str, at: usize| {
        let words = ["disk", "restore", "vm", "--from", &snapshot, "--as", name, "--skip-bad-blocks", option];
        let ended = cluster.command(&words).env("LD_PRELOAD", &library).env("AT", at.to_string()).start().finish();
        assert!(ended.status.success(), "{}", ended.stderr);
        ended.stderr + &ended.stdout
    };
    let mut content = [vec![7; 3 * 4096], vec![5; MIB - 3 * 4096]].concat();
    restore("unlabelled", "--trust-files", MIB);
    assert_holds(&cluster, "unlabelled", &content);
    assert!(restore("alone", "--volume-only", 4096).contains("has lost the 4 KiB at byte 4096"));
    content[4096..8192].fill(0);
    assert_holds(&cluster, "alone", &content);
}

#[test]
fn a_batch_that_the_snapshot_has_torn_is_left_out_whole() {
    let cluster = on_files();
    cluster.ok("disk create vm --size 2MiB");
    let whole = random_bytes(1, 2 * MIB);
    let redo_log = log(&cluster, "vm", &whole);
    let torn = redo_log.next_batch(&random_bytes(2, 2 * MIB));
    redo_log.write(&torn);
    redo_log.file.write_all_at(&[0; 512], redo_log.layout.address(torn.start + 300) * BLOCK).unwrap();
    cluster.ok(&format!("disk restore vm --from {} --as restored", snapshot(&cluster)));
    assert_holds(&cluster, "restored", &whole);
}

#[test]
fn a_disk_whose_manifest_is_damaged_or_gone_is_restored_by_naming_its_redo_log() {
    let cluster = on_files();
    let (folder, disks) = (cluster.volumes_dir(), ["vm", "vm.data"]);
    cluster.import("golden", &[5; 2 * MIB]);
    cluster.ok("disk clone vm --from golden");
    fs::write(folder.join("vm.data"), vec![5; 2 * MIB]).unwrap();
    cluster.ok("disk adopt vm.data");
    let logged = [1, 2].map(|seed| random_bytes(seed, MIB));
    let logs = [0, 1].map(|it| log(&cluster, disks[it], &logged[it]).path.file_name().unwrap().display().to_string());
    let manifests = disks.map(|disk| folder.join(format!("_manifest.{}.0", identity_of(&cluster, disk))));
    fs::write(&manifests[0], "?").and_then(|()| fs::remove_file(&manifests[1])).unwrap();
    forget_all(&cluster);

    for (it, disk) in disks.into_iter().enumerate() {
        let restore = format!("disk restore {disk} --from {} --as saved{it}", folder.display());
        assert!(cluster.fails(&restore).contains("--redo-log"));
        assert!(
            cluster.fails(&format!("{restore} --redo-log {}", logs[1 - it])).contains("not the name of a redo log")
        );
        cluster.ok(&format!("{restore} --redo-log {}", logs[it]));
        _ = fs::remove_file(&manifests[it]);
        assert_holds(&cluster, &format!("saved{it}"), &[&logged[it][..], &[5; MIB]].concat());
    }
}

#[test]
fn an_image_that_is_gone_is_restored_with_its_clone_or_the_clone_is_refused() {
    let cluster = on_files();
    let content = random_bytes(1, MIB);
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden");
    let snapshot = snapshot(&cluster);
    cluster.ok("disk delete vm");
    cluster.ok("image delete golden");

    let (image, hidden) = (format!("{snapshot}/golden"), cluster.path("hidden"));
    fs::rename(&image, &hidden).unwrap();
    assert!(cluster.fails(&format!("disk restore vm --from {snapshot}")).contains("image golden is gone"));
    fs::rename(&hidden, &image).unwrap();
    cluster.ok(&format!("disk restore vm --from {snapshot}"));
    assert_same("the image", &cluster.content(&cluster.uri(0, "golden")), &content);
    assert_holds(&cluster, "vm", &content);

    // Another image has the name now, and none of its blocks may show.
    cluster.ok("disk delete vm");
    cluster.ok("image delete golden");
    cluster.import_anew("golden", &random_bytes(2, MIB));
    cluster.ok(&format!("disk restore vm --from {snapshot}"));
    assert_holds(&cluster, "vm", &content);

    // The image that has just been restored beside it serves the next clone too.
    fs::rename(&image, &hidden).unwrap();
    assert!(cluster.fails(&format!("disk restore vm --from {snapshot} --as next")).contains("--image"));
    cluster.ok(&format!("disk restore vm --from {snapshot} --as next --image {hidden}"));
    assert_holds(&cluster, "next", &content);
    assert_eq!(cluster.disk("next")["image"], cluster.disk("vm")["image"]);
}

#[test]
fn a_clone_is_restored_on_no_other_image_than_its_own() {
    let cluster = on_files();
    let (content, other) = ([random_bytes(1, MIB), vec![0; MIB]].concat(), random_bytes(2, 2 * MIB));
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden");
    let snapshot = snapshot(&cluster);
    let (restore, image) = (format!("disk restore vm --from {snapshot} --as back"), format!("{snapshot}/golden"));
    let damaged = [&content[..2 * MIB - 1], &[1]].concat();
    fs::File::options()
        .write(true)
        .open(cluster.volumes_dir().join("golden"))
        .unwrap()
        .write_all_at(&damaged, 0)
        .unwrap();
    assert!(cluster.fails(&restore).contains("golden has changed"));
    cluster.ok("disk delete vm");
    cluster.ok("image delete golden");

    let named = format!("{restore} --image {}", cluster.file("other", &other));
    for (in_snapshot, command) in [(&other, &restore), (&damaged, &restore), (&content, &named)] {
        fs::write(&image, in_snapshot).unwrap();
        assert!(cluster.fails(&format!("{command} --reuse-name --trust-files")).contains("doesn't hold what"));
        assert_eq!(cluster.ok("image list --json").trim(), "[]");
    }
    // Without the image's manifest, the clone's has the digest.
    let files = fs::read_dir(&snapshot).unwrap().map(|entry| entry.unwrap().path());
    let is_images = |file: &PathBuf| {
        file.to_str().unwrap().contains("/_manifest.") && !fs::read_to_string(file).unwrap().contains("redo_log")
    };
    files.filter(is_images).for_each(|file| fs::remove_file(file).unwrap());
    assert!(cluster.fails(&format!("{named} --reuse-name --trust-files")).contains("doesn't hold what"));
    cluster.ok(&restore);
    assert_holds(&cluster, "back", &content);

    // An earlier version's has none, and then only the operator can vouch for the file.
    cluster.ok("disk delete back");
    cluster.ok("image delete golden");
    for newest in manifests::all_in(Path::new(&snapshot)).unwrap() {
        let Ok(Manifest::Disk(disk)) = newest.content else { panic!("only the clone has a manifest") };
        let older = Manifest::Disk(DiskManifest { origin_index: None, ..disk });
        fs::write(format!("{snapshot}/{}", newest.name), older.encode()).unwrap();
    }
    let restore = format!("disk restore vm --from {snapshot} --as older");
    assert!(cluster.fails(&restore).contains("--trust-files"));
    cluster.ok(&format!("{restore} --trust-files"));
    assert_holds(&cluster, "older", &content);
}

#[test]
fn a_disk_is_not_restored_from_a_volume_that_is_not_its_own() {
    let cluster = on_files();
    cluster.import("golden", &[1; MIB]);
    cluster.ok("disk clone clone sibling --from golden");
    ["vm", "twin"].iter().for_each(|disk| _ = cluster.ok(&format!("disk create {disk} --size 1MiB")));
    write_and_drain(&cluster, "vm", &[5; MIB]);
    let older = cluster.file("older", &cluster.volume("vm"));
    for (disk, byte) in [("vm", 7), ("twin", 8), ("clone", 9), ("sibling", 10)] {
        write_and_drain(&cluster, disk, &[byte; MIB]);
    }
    let (snapshot, grown) = (snapshot(&cluster), cluster.file("grown", &[7; 2 * MIB]));
    let restore =
        |disk: &str, volume: &str| format!("disk restore {disk} --from {snapshot} --as back --volume {volume}");
    assert!(cluster.fails(&restore("vm", &older)).contains("leave --volume out"));

    let is_linked = cluster.disk("clone")["linked"] == true;
    ["vm", "clone"].iter().for_each(|disk| fs::remove_file(format!("{snapshot}/{disk}")).unwrap());
    assert!(cluster.fails(&restore("vm", &format!("{snapshot}/twin"))).contains("another volume"));
    assert!(cluster.fails(&restore("vm", &grown)).contains("larger"));
    if is_linked {
        assert!(cluster.fails(&restore("clone", &older)).contains("lacks the label"));
        // A backup that keeps old files may have the next disk of the name.
        for disk in ["vm", "clone"] {
            fs::copy(format!("{snapshot}/sibling"), format!("{snapshot}/{disk}")).unwrap();
            let refusal = cluster.fails(&format!("disk restore {disk} --from {snapshot} --as back --trust-files"));
            assert!(refusal.contains("another disk"), "{refusal}");
        }
    }
    cluster.ok(&format!("{} --trust-files", restore("vm", &grown)));
    assert_holds(&cluster, "back", &[7; MIB]);
}

#[test]
fn a_restored_disk_gets_nothing_of_an_earlier_disk_of_its_name() {
    let cluster = on_files();
    cluster.ok("disk create vm1 --size 1MiB");
    log(&cluster, "vm1", &[0xaa; MIB]);
    forget_all(&cluster);
    fs::remove_file(cluster.volumes_dir().join("vm1")).unwrap();
    cluster.ok("disk create vm1 --size 1MiB");
    write_and_drain(&cluster, "vm1", &[0xbb; MIB]);
    let (flat, whole, identity) = (snapshot(&cluster), cluster.path("whole"), identity_of(&cluster, "vm1"));
    copy_array_folder(cluster.volumes_dir(), &whole);
    cluster.ok("disk delete vm1");

    assert!(cluster.fails(&format!("disk restore vm1 --from {flat}")).contains(&identity));
    cluster.ok(&format!("disk restore vm1 --from {flat} --identity {identity}"));
    cluster.ok(&format!("disk restore vm1 --from {whole} --as second"));
    ["vm1", "second"].iter().for_each(|disk| assert_holds(&cluster, disk, &[0xbb; MIB]));

    // A damaged manifest doesn't leave the earlier disk as the only one.
    fs::write(format!("{flat}/_manifest.{identity}.0"), "").unwrap();
    assert!(cluster.fails(&format!("disk restore vm1 --from {flat} --as third")).contains("several"));
    let refusal = cluster.fails(&format!("disk restore vm1 --from {flat} --as third --identity {identity}"));
    assert!(refusal.contains("damaged"), "{refusal}");
}

#[test]
fn a_link_in_a_snapshot_is_not_taken_for_the_volume_as_it_was() {
    let cluster = on_files();
    let (lun, mut then) = (cluster.file("lun", &[1; MIB]), vec![1; MIB]);
    symlink(&lun, cluster.volumes_dir().join("vm")).unwrap();
    cluster.ok("disk adopt vm");
    then[..8192].fill(2);
    log(&cluster, "vm", &then[..8192]);
    let (snapshot, luns_snapshot) = (snapshot(&cluster), cluster.file("lun-then", &[1; MIB]));
    write_and_drain(&cluster, "vm", &[3; MIB]);

    assert!(cluster.fails(&format!("disk restore vm --from {snapshot} --as old")).contains("--volume"));
    assert!(cluster.fails(&format!("disk restore vm --from {snapshot} --as old --volume {lun}")).contains("today"));
    cluster.ok(&format!("disk restore vm --from {snapshot} --as old --volume {luns_snapshot}"));
    assert_holds(&cluster, "old", &then);
    assert_holds(&cluster, "vm", &[3; MIB]);
}

#[test]
fn adoption_refuses_a_volume_that_a_manifest_or_a_redo_log_claims_and_never_applies_or_removes_one() {
    let cluster = on_files();
    let (folder, image, logged) = (cluster.volumes_dir(), random_bytes(1, MIB), random_bytes(2, MIB));
    cluster.import("golden", &image);
    for disk in ["idle", "renamed", "copied", "bare", "unreadable"] {
        fs::write(folder.join(disk), &image).unwrap();
        cluster.ok(&format!("disk adopt {disk}"));
    }
    let logs = ["renamed", "copied", "bare", "unreadable"].map(|disk| log(&cluster, disk, &logged));
    logs[3].overwrite_notes();
    for disk in ["bare", "unreadable"] {
        fs::remove_file(folder.join(format!("_manifest.{}.0", identity_of(&cluster, disk)))).unwrap();
    }
    fs::remove_file(folder.join(format!("_manifest.{}.0", identity_of(&cluster, "copied")))).unwrap();
    forget_all(&cluster);
    fs::rename(folder.join("renamed"), folder.join("new-name")).unwrap();
    // As when both are put back from a snapshot, file by file.
    for path in [&folder.join("copied"), &logs[1].path] {
        tool("cp").arg(path).arg(folder.join("copy")).succeeds();
        fs::rename(folder.join("copy"), path).unwrap();
    }

    let before = names_in(&cluster, ".").len();
    let disks = ["idle", "new-name", "copied", "bare", "unreadable"];
    for command in disks.map(|disk| format!("disk adopt {disk}")).into_iter().chain(["image adopt golden".into()]) {
        let refusal = cluster.fails(&command);
        assert!(["disk restore", "--volume-only"].iter().all(|it| refusal.contains(it)), "{refusal}");
    }
    assert_eq!(names_in(&cluster, ".").len(), before);
    cluster.ok("image adopt golden --volume-only");
    for disk in disks {
        cluster.ok(&format!("disk adopt {disk} --volume-only"));
        assert_holds(&cluster, disk, &image);
    }
    cluster.ok("disk delete idle new-name copied bare unreadable");
    cluster.ok("image delete golden");
    assert!(!names_in(&cluster, ".").iter().any(|name| name.starts_with("_manifest.")));
    for redo_log in &logs[..3] {
        let id = redo_log.path.extension().unwrap().to_str().unwrap();
        let kept = names_in(&cluster, ".").into_iter().find(|name| name.ends_with(id)).expect("it should be kept");
        assert!(!RedoFile::at(folder.join(kept), MIB).chain().ring.is_empty());
    }
}

#[test]
fn adopting_a_disk_leaves_the_redo_log_of_a_copy_beside_it_alone() {
    let cluster = on_files();
    cluster.ok("disk create vm1 --size 1MiB");
    let (folder, original) = (cluster.volumes_dir(), log(&cluster, "vm1", &[0x11; MIB]).path);
    let snapshot = snapshot(&cluster);
    write_and_drain(&cluster, "vm1", &[0x22; MIB]);
    forget_all(&cluster);
    let copy = original.file_name().unwrap().to_str().unwrap().replace(".vm1.", ".vm1-old.");
    fs::copy(format!("{snapshot}/vm1"), folder.join("vm1-old")).unwrap();
    tool("cp").arg(in_snapshot(&snapshot, &original)).arg(folder.join(&copy)).succeeds();

    cluster.ok("disk adopt vm1 --volume-only");
    assert_holds(&cluster, "vm1", &[0x22; MIB]);
    assert!(redo_logs(&cluster).contains(&copy));
    assert!(cluster.fails("disk adopt vm1-old").contains("disk restore"));
    cluster.ok(&format!("disk restore vm1 --from {snapshot} --as restored"));
    assert_holds(&cluster, "restored", &[0x11; MIB]);
}

#[tokio::test]
async fn a_release_reads_the_chain_whatever_the_record_says() {
    let cluster = on_files();
    let (folder, content) = (cluster.volumes_dir(), random_bytes(1, MIB));
    // A clean record beside a chain is what etcd and a snapshot of the array make together.
    cluster.ok("disk create vm --size 1MiB");
    log(&cluster, "vm", &content);
    cluster.ok("disk release vm");
    assert_same("the released volume", &fs::read(folder.join("vm")).unwrap(), &content);
    assert!(cluster.ok("disk release vm").contains("released already"));

    // The same, after a release has been killed just after its swap.
    cluster.ok("disk create half --size 1MiB");
    log(&cluster, "half", &content);
    let etcd = cluster.connect_etcd().await;
    let Some(blockpool_host::Export::Disk(disk)) = etcd.lookup("half").await.unwrap() else { panic!("it is gone") };
    etcd.claim_disk(&disk, Fate::Kept).await.unwrap().unwrap();
    let said = cluster.ok("disk release half");
    assert!(!RedoFile::at(folder.join(said.split_whitespace().last().unwrap()), MIB).chain().ring.is_empty(), "{said}");

    // And after one has been killed when it had emptied the redo log's file, and not yet removed its hidden name.
    cluster.ok("disk create emptied --size 1MiB");
    let redo_log = RedoFile::of(&cluster, "emptied");
    let Some(blockpool_host::Export::Disk(disk)) = etcd.lookup("emptied").await.unwrap() else { panic!("it is gone") };
    etcd.claim_disk(&disk, Fate::Kept).await.unwrap().unwrap();
    fs::remove_file(&redo_log.path).and_then(|()| redo_log.file.set_len(0)).unwrap();
    assert_eq!(cluster.ok("disk release emptied"), "");
}

#[test]
fn a_machine_that_cannot_see_a_lun_deletes_neither_its_link_nor_its_redo_log() {
    let cluster = on_files();
    let (lun, path, link) = (cluster.file("lun", &[0; MIB]), cluster.path("wwn-1"), cluster.volumes_dir().join("vm"));
    symlink(&lun, &path).and_then(|()| symlink(&path, &link)).unwrap();
    cluster.ok("disk adopt vm");
    log(&cluster, "vm", &[7; MIB]);
    fs::remove_file(&path).unwrap();
    assert!(cluster.fails("disk delete vm").contains("can't see"));
    symlink(&lun, &path).unwrap();
    assert_holds(&cluster, "vm", &[7; MIB]);

    // Only the operator can say that it is gone for good.
    fs::remove_file(&path).and_then(|()| fs::remove_file(&link)).unwrap();
    cluster.ok("disk delete vm");
    assert_eq!(redo_logs(&cluster), [""; 0]);
}

#[tokio::test]
async fn status_never_advises_one_names_interrupted_delete_for_another_name() {
    let cluster = on_files();
    let etcd = cluster.connect_etcd().await;
    for (name, fate) in [("doomed", Fate::Deleted), ("kept", Fate::Kept)] {
        cluster.ok(&format!("disk create {name} --size 1MiB"));
        let Some(blockpool_host::Export::Disk(disk)) = etcd.lookup(name).await.unwrap() else { panic!("it is gone") };
        etcd.claim_disk(&disk, fate).await.unwrap().unwrap();
    }
    let status = cluster.command(&["status"]).start().finish().stdout;
    for (name, command) in [("doomed", "disk delete"), ("kept", "disk release")] {
        let next_step = status.lines().skip_while(|line| !line.contains(name)).nth(1).unwrap();
        assert!(next_step.contains(command), "{status}");
    }
}

#[test]
fn a_volume_that_is_cut_short_or_still_changes_is_no_snapshot() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
    cluster.ok("disk create vm --size 1MiB");
    write_and_drain(&cluster, "vm", &[7; MIB]);
    let snapshot = snapshot(&cluster);
    let restore = format!("disk restore vm --from {snapshot} --as restored");
    let volume = fs::File::options().write(true).open(format!("{snapshot}/vm")).unwrap();
    cluster.break_mount(MountFault::Hang, Scope::mount(OPERATORS_MOUNT)).unwrap();
    let mut run = cluster.command(&restore.split(' ').collect::<Vec<_>>()).start();
    // The redo log is opened after the volume.
    let open_files = || tool("ls").args(["-l", &format!("/proc/{}/fd", run.pid())]).start().finish().stdout;
    wait_until("the snapshot is open", || open_files().contains("snapshot/_redo."));
    volume.write_all_at(&[8; 4096], 0).unwrap();
    cluster.heal_mounts(None).unwrap();
    assert!(run.finish().stderr.contains("has changed while it was read"));
    volume.set_len(4096).unwrap();
    assert!(cluster.fails(&restore).contains("smaller than the disk was"));
}
