//! What an upgrade must find out before it locks version 0.2.0 out, and an export before it reads that version's backup.

use super::*;
use blockpool_lab::abilities::Ability;

/// Block 20 of the file with the inode `BAD_FILE` can't be read.
const BAD_SECTOR: &str = r#"
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *bytes, size_t length, off64_t at) {
    struct stat file;
    int is_bad = !fstat(fd, &file) && file.st_ino == strtoull(getenv("BAD_FILE"), 0, 10);
    if (is_bad && at <= 20 << 12 && 20 << 12 < at + length) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, bytes, length, at);
}
"#;

fn drained() -> Cluster {
    let cluster = unpacked();
    go_back_to(&cluster, "drained", Some("drained"));
    cluster
}

fn identity_of(cluster: &Cluster, disk: &str) -> String {
    redo_log(cluster.volumes_dir(), disk).to_str().unwrap().rsplit('.').nth(1).unwrap().into()
}

#[test]
fn the_folders_of_an_upgrade_that_was_undone_are_not_taken_for_the_disks() {
    let cluster = drained();
    cluster.ok("upgrade");
    let (upgraded, backup) = (cluster.path("upgraded"), cluster.path("drained"));
    tool("cp").arg("-a").arg(cluster.volumes_dir()).arg(&upgraded).succeeds();
    let raised = read(&cluster, "upgraded/.blockpool/marker");
    tool("cp").args(["-aT", &backup, &upgraded]).succeeds();
    go_back_to(&cluster, "upgraded", Some("drained"));
    assert_is_refused(&cluster, "upgrade", "an upgrade that was undone");
    fs::write(cluster.volumes_dir().join(".blockpool/marker"), raised).unwrap();
    assert_is_refused(&cluster, "upgrade", "an upgrade that was undone");

    for folder in ["_blockpool-disks", "_blockpool-0.2.0"] {
        fs::remove_dir_all(cluster.volumes_dir().join(folder)).unwrap();
    }
    cluster.ok("upgrade");
    start_and_assert_all_is_whole(&cluster);
}

#[test]
fn a_bad_sector_is_found_before_anything_is_changed() {
    let cluster = unpacked();
    let (source, library) = (cluster.file("bad.c", BAD_SECTOR.as_bytes()), cluster.path("bad.so"));
    tool("cc").args(["-shared", "-fPIC", "-D_GNU_SOURCE", "-o", &library, &source]).succeeds();
    for (disk, etcd) in [("linked", Some("drained")), ("plain", None)] {
        go_back_to(&cluster, "drained", etcd);
        let inode = std::os::unix::fs::MetadataExt::ino(&cluster.volumes_dir().join(disk).metadata().unwrap());
        let (before, mut upgrade) = (everything(&cluster), cluster.command(&["upgrade"]));
        upgrade.args(etcd.is_none().then_some("--without-etcd"));
        let ended = upgrade.env("LD_PRELOAD", &library).env("BAD_FILE", inode.to_string()).start().finish();
        assert!(ended.stderr.contains(&format!("disk {disk}: a read from byte 81920 on")), "{ended:?}");
        assert!(everything(&cluster) == before, "the upgrade has changed something");
    }
}

#[test]
fn an_array_without_room_for_the_new_files_is_refused() {
    let Some(cluster) = Ability::Root.is_here_or_skip().then(drained) else { return };
    // Only the plain disks stay, for which nothing is copied.
    let keys: BTreeMap<String, String> = serde_json::from_slice(&read(&cluster, "drained.json")).unwrap();
    for (key, _) in keys.iter().filter(|(_, value)| value.contains("\"linked\":true")) {
        cluster.etcdctl().args(["del", key]).succeeds();
    }
    for disk in old_disks(&cluster).iter().filter(|disk| !WHOLE.contains(&disk.as_str())) {
        let identity = identity_of(&cluster, disk);
        tool("find").arg(cluster.volumes_dir()).args(["-name", &format!("_*.{identity}*"), "-delete"]).succeeds();
    }
    let script = r#"mkdir small; mount -t tmpfs -o size=128M none small; cp -aT "$0" small; mount --bind small "$0"
        ! cat /dev/zero >small/.filler; "$1" upgrade"#;
    let (before, mut unshare) = (everything(&cluster), tool("unshare"));
    unshare.args(["--mount", "bash", "-ec", script]).arg(cluster.volumes_dir()).arg(program("blockpool"));
    let ended = unshare.env("BLOCKPOOL_CONFIG", cluster.config_path()).current_dir(cluster.path("")).start().finish();
    assert!(ended.stderr.contains("of free space on the array"), "{ended:?}");
    assert!(everything(&cluster) == before, "the upgrade has changed etcd");
}

#[test]
fn a_clone_of_an_image_without_an_index_is_refused() {
    let cluster = drained();
    let key = "/blockpool/names/gold";
    let stored = cluster.etcdctl().args(["get", "--print-value-only", key]).succeeds();
    let mut record: Value = serde_json::from_str(&stored).unwrap();
    record["Image"]["index"] = Value::Null;
    cluster.etcdctl().args(["put", key, &record.to_string()]).succeeds();
    assert_is_refused(&cluster, "upgrade", "`blockpool image index gold`");
}

#[test]
fn a_disk_that_has_lost_its_manifest_is_not_left_behind() {
    let cluster = unpacked();
    go_back_to(&cluster, "drained", None);
    let identity = identity_of(&cluster, "linked");
    tool("find").arg(cluster.volumes_dir()).args(["-name", &format!("_manifest.{identity}.*"), "-delete"]).succeeds();
    assert_is_refused(&cluster, "upgrade --without-etcd", "_redo.linked.");
}

#[test]
fn a_backup_whose_volume_is_newer_than_its_redo_log_is_not_exported() {
    let cluster = unpacked();
    for disk in ["plain", "linked"] {
        overwrite(cluster.path(&format!("drained/{disk}")), 3 << 20, 4096);
        let export = format!("disk export {disk} {} --from {}", cluster.path(disk), cluster.path("drained"));
        assert!(cluster.fails(&export).contains("writes that its redo log lacks"));
        cluster.ok(&format!("{export} --trust-files"));
        assert_same(disk, &read(&cluster, disk), &read(&cluster, &format!("read/{disk}")));
    }
}
