//! `blockpool df` agrees with what guests have written, and with the files on the array.

use crate::harness::{Cluster, MIB, Run, random_bytes};
use blockpool_lab::cluster::Backend;
use serde_json::Value;
use std::fs;

#[test]
fn df_tells_live_data_from_garbage_and_snapshots() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.import("golden", &random_bytes(1, 8 * MIB));
    cluster.ok("desktops create own --image golden --count 3 --persistent");
    cluster.ok("disk create plain --size 64M");
    let write = |disk: &str, data: &[u8]| {
        cluster.write(0, disk, 0, data);
        cluster.ok(&format!("drain {disk}"));
    };
    ["own-0001", "own-0002", "plain"].iter().for_each(|disk| write(disk, &random_bytes(2, 2 * MIB)));
    cluster.ok("disk snapshot own-0002 before");
    ["own-0001", "own-0002"].iter().for_each(|disk| write(disk, &random_bytes(3, MIB)));
    write("own-0003", &Vec::from_iter((0..MIB).map(|byte| (byte / 4096 + byte % 2 + 1) as u8)));

    let df: Value = serde_json::from_str(&cluster.ok("df --json")).unwrap();
    let bytes = |row: &Value, kind: &str| row[format!("{kind}_bytes")].as_u64().unwrap() as usize;
    let mib =
        |row: &Value| ["live", "compressed", "snapshot", "garbage"].map(|kind| (bytes(row, kind) + MIB / 2) / MIB);
    let disks = df["disks"].as_array().unwrap();
    assert_eq!(Vec::from_iter(disks[..3].iter().map(mib)), [[2, 2, 0, 1], [2, 2, 1, 0], [1, 0, 0, 0]], "{df:#}");
    assert_eq!([bytes(&df["sets"][0], "live"), mib(&disks[3])[0]], [5 * MIB, 2], "{df:#}");
    assert_eq!(bytes(&df, "saved_by_sharing") / MIB, 16);
    let folder = cluster.volumes_dir().join(cluster.disk("own-0002")["folder"].as_str().unwrap());
    let files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().metadata().unwrap()).filter(|it| it.is_file());
    assert_eq!(bytes(&disks[1], "stored") as u64, files.map(|file| file.len()).sum::<u64>());
    assert!(cluster.ok("df").contains("set of 3") && cluster.ok("df --all").contains("own-0003"));

    fs::remove_dir_all(folder).unwrap();
    let partly = cluster.command(&["df"]).start().finish();
    assert!(
        !partly.status.success() && partly.stderr.contains("own-0002") && partly.stdout.contains("plain"),
        "{partly:?}"
    );
}
