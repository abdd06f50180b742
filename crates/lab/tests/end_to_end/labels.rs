//! The volume of a linked clone of version 0.2.0 holds only what its guest has written, so no copy of it is a disk.

use crate::harness::{Cluster, MIB, Run, random_bytes, tool};
use blockpool_cluster::etcd::Named;
use blockpool_lab::cluster::Backend;
use serde_json::json;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

/// As that version wrote it, for a clone of 1 MiB.
fn labelled(image_volume: u64) -> Vec<u8> {
    let title = "This file is not a whole disk. It is the volume of a blockpool linked clone of";
    let volume = json!({"name": "victim", "id": image_volume, "size_bytes": MIB});
    let label = format!("{title}\n{}", json!({"image": 1, "volume": volume, "linked": true, "clone": 2}));
    [vec![7; 4096], vec![0; MIB - 4096], format!("{label:\n<1000}").into()].concat()
}

#[tokio::test]
async fn no_copy_is_taken_for_a_disk_or_an_image_however_it_has_been_padded() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.import("golden", &random_bytes(1, MIB));
    let Named::Image(image) = cluster.connect_etcd().await.name("golden").await.unwrap().unwrap().named else {
        panic!()
    };
    let path = |name: &str| cluster.volumes_dir().join(name);
    for (name, size) in [
        ("exact", MIB + 1000),
        ("padded", MIB + 4096),
        ("grown", 24 * MIB),
        ("sparse", MIB + 1000),
        ("holed", 24 * MIB),
    ] {
        let mut bytes = labelled(image.volume.id.0);
        bytes.resize(size, 0);
        fs::write(path(name), bytes).unwrap();
    }
    tool("qemu-img").args(["convert", "-f", "raw", "-O", "raw"]).args([path("exact"), path("converted")]).succeeds();
    File::options().write(true).open(path("sparse")).unwrap().set_len(1 << 30).unwrap();
    File::options().write(true).open(path("holed")).unwrap().write_all_at(&[0; 512], 1 << 30).unwrap();
    let assert_refused = |copy: &str, option: &str| {
        let import = format!("image import other {}", path(copy).display());
        for command in [format!("disk adopt {copy} --volume-only"), format!("image adopt {copy}"), import] {
            assert!(cluster.fails(&format!("{command}{option}")).contains("linked clone"), "{command}");
        }
    };
    let copies = ["exact", "converted", "padded", "grown", "sparse", "holed"];
    copies.iter().for_each(|copy| assert_refused(copy, " --as-is"));

    cluster.ok("image delete golden");
    copies.iter().for_each(|copy| assert_refused(copy, ""));
    assert_refused("exact", " --as-is");
    // A plain disk's guest could have written the same bytes.
    assert!(cluster.fails("disk adopt grown").contains("--as-is"));
    cluster.ok("disk adopt grown --as-is");
    cluster.assert_holds(1, "grown", &fs::read(path("grown")).unwrap());
}

#[test]
fn a_guest_cannot_give_its_disk_a_label_that_counts() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.ok(&format!("disk create vm --size {}", MIB + 1000));
    let content = [labelled(1), vec![0; 24]].concat();
    cluster.write(0, "vm", 0, &content);
    cluster.ok("disk release vm");
    assert!(!cluster.fails("disk adopt vm").contains("victim"));
    cluster.ok("disk adopt vm --as-is");
    cluster.assert_holds(1, "vm", &content);
}
