//! What the real programs of 0.3.0's preview have left must open for ever. `make-preview` says what that is.

use super::{assert_is_refused, go_back_to, read, unpacked_from};
use crate::harness::{Cluster, Run, assert_same, tool};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/upgrading/cluster-preview.tar.gz");
const LAYERED: [&str; 3] = ["durable", "layered", "unwritten"];
const PLAIN: [&str; 3] = ["adopted", "plain", "whole"];

fn start_and_assert_all_is_whole(cluster: &Cluster) {
    cluster.start_all_hosts().unwrap();
    let disks = [LAYERED, PLAIN].concat();
    for export in disks.iter().chain(&["gold", "layered/monday"]) {
        let expected = read(cluster, &format!("read/{}", export.replace('/', "+")));
        assert_same(export, &cluster.content(&cluster.uri(0, export)), &expected);
    }
    assert_eq!(cluster.disks().unwrap().len(), disks.len());
    for &disk in &disks {
        let row = cluster.disk(disk);
        assert_eq!(row["layout"], if PLAIN.contains(&disk) { "plain" } else { "layered" }, "{disk}");
        let switches = ["write_through", "durable_flush", "auto_reset"].map(|switch| row[switch] == true);
        assert_eq!(switches, ["plain", "durable", "unwritten"].map(|name| name == disk), "{row}");
        assert_eq!(row["attachments"].as_array().unwrap().len(), usize::from(disk == "durable"), "{row}");
    }
    assert!(cluster.fails("disk create gone --size 1M").contains("--reuse-name"));

    for disk in ["layered", "whole"] {
        let mut content = read(cluster, &format!("read/{disk}"));
        content[5000..15000].fill(7);
        cluster.write(2, disk, 5000, &content[5000..15000]);
        cluster.ok(&format!("drain {disk}"));
        cluster.assert_holds(1, disk, &content);
    }
}

#[test]
fn a_stopped_cluster_starts_again_with_its_array_and_its_etcd() {
    let cluster = unpacked_from(ARCHIVE);
    go_back_to(&cluster, "stopped", Some("stopped"));
    // The hosts had other addresses.
    cluster.etcdctl().args(["del", "--prefix", "/blockpool/hosts/"]).succeeds();
    assert!(cluster.fails("array init").contains("`blockpool upgrade`"));
    cluster.ok("upgrade");
    assert!(cluster.ok("upgrade").contains("already"));
    start_and_assert_all_is_whole(&cluster);
}

#[test]
fn daemons_that_are_signed_in_stop_the_upgrade_although_they_are_no_members() {
    let cluster = unpacked_from(ARCHIVE);
    go_back_to(&cluster, "running", Some("stopped"));
    for _ in 0..3 {
        assert_is_refused(&cluster, "upgrade", "a daemon has not stopped in order");
        let refusal = cluster.fails("upgrade");
        std::fs::remove_file(refusal.rsplit_once("remove ").unwrap().1.trim()).unwrap();
    }
    cluster.ok("upgrade");
}

#[test]
fn a_copy_with_no_record_is_not_called_damaged() {
    let cluster = unpacked_from(ARCHIVE);
    let folder = cluster.path("running");
    tool("find").args([&folder, "-name", "*.counted", "-delete"]).succeeds();
    let export = format!("disk export durable {folder}.raw --from {folder}");
    cluster.ok(&export);
    assert_same("durable", &read(&cluster, "running.raw"), &read(&cluster, "read/durable-running"));

    // If any one file is missing too, an export is refused or right. But without the last epoch's only file, this is
    // a sound snapshot from before that epoch's first batch.
    std::fs::remove_file(format!("{folder}.raw")).unwrap();
    let own = format!("{folder}/_blockpool-disks/2bbf561b631ed3c7");
    let files = tool("find").args([&own, "-type", "f", "!", "-name", "00000009-*.log"]).succeeds();
    for file in files.lines() {
        std::fs::rename(file, cluster.path("aside")).unwrap();
        if cluster.run(&Vec::from_iter(export.split(' '))).is_ok() {
            assert_same(file, &read(&cluster, "running.raw"), &read(&cluster, "read/durable-running"));
            std::fs::remove_file(format!("{folder}.raw")).unwrap();
        }
        std::fs::rename(cluster.path("aside"), file).unwrap();
    }

    // A slow copy that lacks later files lacks the header that was deleted before them too.
    tool("find").args([&folder, "-name", "*.header", "-delete"]).succeeds();
    let refusal = cluster.fails(&export);
    assert!(refusal.contains("sound snapshot") && !refusal.contains("is damaged"), "{refusal}");
    cluster.ok(&format!("{export} --allow-older"));
    assert_same("durable", &read(&cluster, "running.raw"), &read(&cluster, "read/durable-running"));
}

#[test]
fn its_array_alone_is_sound_and_is_recovered() {
    let cluster = unpacked_from(ARCHIVE);
    go_back_to(&cluster, "stopped", None);
    for (backup, content) in [("stopped", "read/durable"), ("running", "read/durable-running")] {
        let folder = cluster.path(backup);
        cluster.ok(&format!("disk export durable {folder}.raw --from {folder}"));
        assert_same(backup, &read(&cluster, &format!("{backup}.raw")), &read(&cluster, content));
    }
    cluster.ok(&format!("disk check {} --from {}", [LAYERED, PLAIN].concat().join(" "), cluster.path("stopped")));
    assert!(cluster.fails("upgrade").contains("--without-etcd"));
    cluster.ok("upgrade --without-etcd");
    cluster.ok("recover");
    start_and_assert_all_is_whole(&cluster);
}

#[test]
fn a_volume_that_was_released_before_the_upgrade_is_adopted_again() {
    let cluster = unpacked_from(ARCHIVE);
    // As if that disk had been released, and not deleted.
    let rename = ["-name", "*.deleted", "-exec", "sh", "-c", r#"mv "$0" "${0%.*}.released""#, "{}", ";"];
    tool("find").arg(cluster.path("stopped")).args(rename).succeeds();
    cluster.file("stopped/gone", &[7; 65536]);
    go_back_to(&cluster, "stopped", Some("stopped"));
    cluster.etcdctl().args(["put", "/blockpool/former-disks/gone", r#"{"was_released":true}"#]).succeeds();
    cluster.etcdctl().args(["del", "--prefix", "/blockpool/hosts/"]).succeeds();
    cluster.ok("upgrade");
    cluster.start_all_hosts().unwrap();
    cluster.ok("disk adopt gone");
    cluster.assert_holds(1, "gone", &[7; 65536]);
}
