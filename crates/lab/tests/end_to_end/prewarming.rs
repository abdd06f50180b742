//! Hosts load images by themselves: those that are imported while they run, and all of them after a restart.

use crate::harness::{Cluster, MIB, assert_same, random_bytes, wait_until};
use blockpool_lab::cluster::{Backend, Node};

fn expect_prewarmed(cluster: &Cluster, content: &[u8]) {
    let is_done = |host| cluster.metrics(host).sum("blockpool_prewarmed_images") == 1.0;
    wait_until("every host has prewarmed the image", || (0..3).all(is_done));
    let loaded: f64 = (0..3).map(|host| cluster.metrics(host).sum("blockpool_prewarmed_bytes_total")).sum();
    assert!(loaded >= content.len() as f64, "{loaded}");
    let mut client = cluster.connect(1, "golden");
    for offset in (0..content.len()).step_by(MIB) {
        assert_same("a read", &client.read(offset, MIB), &content[offset..offset + MIB]);
    }
}

#[test]
fn an_image_is_loaded_after_its_import_and_after_a_restart() {
    let cluster = Cluster::with(|spec| (spec.backend, spec.prewarm) = (Backend::Files, true));
    let content = random_bytes(1, 16 * MIB);
    cluster.import("golden", &content);
    expect_prewarmed(&cluster, &content);

    (0..3).for_each(|host| cluster.kill(Node::Host(host)).unwrap());
    (0..3).for_each(|host| cluster.restart(Node::Host(host)).unwrap());
    expect_prewarmed(&cluster, &content);
}

#[test]
fn with_prewarming_off_every_host_still_gets_a_boot_and_again_after_a_restart() {
    const PAGES: usize = 160;
    let (cluster, content) = (Cluster::with(|spec| spec.backend = Backend::Files), random_bytes(1, PAGES * MIB / 2));
    let boot = |host| {
        let mut client = cluster.connect(host, "golden");
        for offset in (0..PAGES).map(|step| step * 37 % PAGES * MIB / 2) {
            assert_same("a read", &client.read(offset, 8192), &content[offset..][..8192]);
        }
    };
    let await_boot = || {
        let has_all = |host| cluster.metrics(host).sum("blockpool_resident_bytes") == (PAGES * 8192) as f64;
        wait_until("every host has the boot", || (0..3).all(has_all));
        let images: serde_json::Value = serde_json::from_str(&cluster.ok("image list --json")).unwrap();
        assert_eq!(images[0]["boot_on_hosts_percent"], 100);
    };
    cluster.import("golden", &content);
    boot(0);
    await_boot();

    (0..3).for_each(|host| cluster.kill(Node::Host(host)).unwrap());
    (0..3).for_each(|host| cluster.restart(Node::Host(host)).unwrap());
    await_boot();
    let fetched = || cluster.metrics(1).sum("blockpool_prefetched_bytes_total");
    let before = fetched();
    boot(1);
    assert_eq!(fetched(), before);
}
