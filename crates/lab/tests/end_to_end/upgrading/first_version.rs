//! `blockpool upgrade FILE`, on what the real programs of 0.1.0 have left in etcd and in their metadata volume.

use crate::harness::{Cluster, MIB, assert_same, random_bytes};
use blockpool_lab::cluster::Backend;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

/// It has the image `gold` of 4 MiB, its clones `vm1` to `vm3`, the disk `blank`, and the deleted clone `gone`.
const OLD_ETCD: &str = include_str!("etcd-0.1.0.json");
/// The slots of `vm1` to `vm3`. Each marks the first 64 KiB, and 128 KiB from 512 KiB on.
const OLD_SLOTS: [&str; 3] = [
    "af75916d4623e1c2098e1f669d7d21187c26bd40162059ca32dc18da0cfbd9710f0000009c9881b2d6b4d7ae59040200010702",
    "98e7191d25e6d6774be69eec562c8cd62b50c0914dd9e4436bd6bf8a0fb9f92910000000fbcd8bc8c1d48dccfb01040200010702",
    "63b44ce09045a0ce4813882a0521341e28216704ba4266ccbaa14fc38c5afc2210000000e3e6a695c289ebbca201040200010702",
];
const CLONES: [&str; 3] = ["vm1", "vm2", "vm3"];

/// Gives the image, and what each clone's volume holds. The volumes differ from the image in unmarked blocks too, as no
/// real ones do, so that a read shows whether it came from the volume.
fn old_array(cluster: &Cluster, slots: &[&str]) -> (Vec<u8>, Vec<u8>) {
    let (folder, image, volume) = (cluster.volumes_dir(), random_bytes(1, 4 * MIB), random_bytes(2, 4 * MIB));
    fs::write(folder.join("gold"), &image).unwrap();
    fs::write(folder.join("blank"), &volume[..MIB]).unwrap();
    CLONES.iter().for_each(|clone| fs::write(folder.join(clone), &volume).unwrap());
    for (slot, hex) in (1..).zip(slots) {
        let metadata =
            File::options().write(true).create(true).truncate(false).open(folder.join("_blockpool-metadata"));
        let bytes: Vec<u8> =
            (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..][..2], 16).unwrap()).collect();
        metadata.and_then(|file| file.set_len(16 << 30).and(file.write_all_at(&bytes, slot << 16))).unwrap();
    }
    (image, volume)
}

fn served(cluster: &Cluster, disk: &str) -> Vec<u8> {
    cluster.content(&cluster.uri(0, disk))
}

#[test]
fn every_volume_is_adopted_as_it_is_whatever_its_bitmap_says() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let damaged = OLD_SLOTS[1].replace("0702", "0701");
    let (image, volume) = old_array(&cluster, &[OLD_SLOTS[0], &damaged, OLD_SLOTS[0]]);
    let upgrade = format!("upgrade {}", cluster.file("old.json", OLD_ETCD.as_bytes()));
    cluster.ok(&upgrade);
    cluster.ok(&upgrade);

    for (disk, expected) in [("vm1", &volume[..]), ("vm2", &volume), ("vm3", &volume), ("blank", &volume[..MIB])] {
        assert_same(disk, &served(&cluster, disk), expected);
        assert_eq!(cluster.disk(disk)["write_through"], disk == "vm2");
        assert_eq!(cluster.disk(disk)["layout"], "plain");
    }
    assert_same("the image", &served(&cluster, "gold"), &image);
    let images = cluster.ok("image list --json");
    assert!(images.contains("\"indexed\":true"), "{images}");
    assert!(!cluster.volumes_dir().join("_blockpool-metadata").exists());
}

#[test]
fn the_metadata_volume_is_not_needed() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let (_, volume) = old_array(&cluster, &[]);
    cluster.ok(&format!("upgrade {}", cluster.file("old.json", OLD_ETCD.as_bytes())));
    CLONES.iter().for_each(|clone| assert_same(clone, &served(&cluster, clone), &volume));
}

#[test]
fn a_disk_that_has_been_written_and_released_since_a_failed_run_keeps_its_writes() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let (_, mut volume) = old_array(&cluster, &OLD_SLOTS);
    let upgrade = format!("upgrade {}", cluster.file("old.json", OLD_ETCD.as_bytes()));
    fs::rename(cluster.volumes_dir().join("blank"), cluster.path("blank")).unwrap();
    assert!(cluster.fails(&upgrade).contains("blank"));
    volume[2 * MIB..].fill(2);
    cluster.write(0, "vm1", 2 * MIB, &volume[2 * MIB..]);
    cluster.ok("disk release vm1");
    fs::rename(cluster.path("blank"), cluster.volumes_dir().join("blank")).unwrap();
    cluster.ok(&upgrade);
    assert_same("the disk", &served(&cluster, "vm1"), &volume);
}

#[test]
fn a_cluster_that_was_not_drained_or_not_saved_whole_is_refused() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    old_array(&cluster, &OLD_SLOTS);
    let only_names: String = OLD_ETCD.lines().filter(|line| !line.contains("identity")).collect();
    for (saved, refusal) in [
        (OLD_ETCD.replacen("\"segments\":[]", "\"segments\":[{}]", 1), "was not drained"),
        (only_names, "0 records"),
        (String::new(), "no image or disk"),
    ] {
        assert!(cluster.fails(&format!("upgrade {}", cluster.file("old.json", saved.as_bytes()))).contains(refusal));
    }
    assert_eq!(cluster.ok("image list --json").trim(), "[]");
}

#[test]
fn nothing_is_adopted_while_a_daemon_of_0_1_0_may_still_write() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let (_, volume) = old_array(&cluster, &[]);
    let session = cluster.volumes_dir().join(".sessions/5be0c1d2a3f49687");
    fs::create_dir_all(&session).unwrap();
    for (file, content) in [("holder", "hv4\nmachine\nboot\n"), ("revoked", ""), ("fenced", "")] {
        fs::write(session.join(file), content).unwrap();
    }
    let upgrade = format!("upgrade {}", cluster.file("old.json", OLD_ETCD.as_bytes()));
    for command in [&upgrade, "disk adopt vm1", "image adopt vm1"] {
        assert!(cluster.fails(command).contains("may still run on hv4"), "{command}");
    }
    ["image", "disk"].iter().for_each(|kind| assert_eq!(cluster.ok(&format!("{kind} list --json")).trim(), "[]"));
    fs::write(session.join("fenced"), "yes\n").unwrap();
    cluster.ok(&upgrade);
    assert_same("the disk", &served(&cluster, "vm1"), &volume);
}
