//! A boot trace outlives the hosts, with no step by the operator, and not its image.

use crate::harness::{Cluster, MIB, assert_same, random_bytes, wait_until};
use blockpool_lab::cluster::{Backend, Node};
use std::fs;
use std::path::PathBuf;

const PAGE: usize = MIB / 2;
const PAGES: usize = 128;
const READ: usize = 4096;

fn total(cluster: &Cluster, name: &str, label: &str) -> f64 {
    (0..3).map(|host| cluster.metrics(host).get(name, label)).sum()
}

/// Reads one block of each of these pages of a fixed order, in which no page follows its neighbour.
fn boot(client: &mut crate::harness::nbd::Client, content: &[u8], pages: std::ops::Range<usize>) {
    for offset in pages.map(|step| step * 37 % PAGES * PAGE) {
        assert_same("a read", &client.read(offset, READ), &content[offset..offset + READ]);
    }
}

fn restart_all(cluster: &Cluster) {
    (0..3).for_each(|host| cluster.kill(Node::Host(host)).unwrap());
    (0..3).for_each(|host| cluster.restart(Node::Host(host)).unwrap());
}

/// After a restart of all hosts, a new desktop's first reads must bring in the rest of its boot.
fn restart_and_expect_the_trace(cluster: &Cluster, content: &[u8]) {
    let saved = || (0..3).map(|host| cluster.metrics(host).sum("blockpool_boot_traces_saved_total")).sum::<f64>();
    wait_until("the trace is saved", || saved() > 0.0);
    // That save may have come before the boot's end.
    wait_until("the whole trace is saved", || {
        let images: serde_json::Value = serde_json::from_str(&cluster.ok("image list --json")).unwrap();
        images[0]["boot_bytes"] == PAGES * READ
    });
    restart_all(cluster);

    let mut client = cluster.connect(1, "golden");
    boot(&mut client, content, 0..32);
    let prefetched = || total(cluster, "blockpool_prefetched_bytes_total", "\"array\"");
    wait_until("the rest of the boot is read", || prefetched() >= (96 * (64 << 10)) as f64);
    boot(&mut client, content, 32..PAGES);
    let used = total(cluster, "blockpool_prefetched_used_bytes_total", "\"array\"");
    assert!(used >= (96 * (64 << 10)) as f64, "{used} bytes were prefetched and used");
}

fn learn(backend: Backend) -> (Cluster, Vec<u8>) {
    let cluster = Cluster::with(|spec| spec.backend = backend);
    let content = random_bytes(1, PAGES * PAGE);
    cluster.import("golden", &content);
    boot(&mut cluster.connect(0, "golden"), &content, 0..PAGES);
    restart_and_expect_the_trace(&cluster, &content);
    (cluster, content)
}

#[test]
fn a_boot_is_foreseen_after_every_host_has_been_killed() {
    learn(Backend::StandIn);
}

#[test]
fn on_files_a_damaged_trace_is_learned_again_and_goes_with_its_image() {
    let (cluster, content) = learn(Backend::Files);
    let traces = || -> Vec<PathBuf> {
        let paths = fs::read_dir(cluster.volumes_dir()).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.to_string_lossy().contains("_blockpool-trace-")).collect()
    };
    (0..3).for_each(|host| cluster.kill(Node::Host(host)).unwrap());
    fs::write(&traces()[0], random_bytes(2, 20 * MIB)).unwrap();
    restart_all(&cluster);
    boot(&mut cluster.connect(2, "golden"), &content, 0..PAGES);
    restart_and_expect_the_trace(&cluster, &content);

    assert_same("the image", &fs::read(cluster.volumes_dir().join("golden")).unwrap(), &content);
    cluster.ok("image delete golden");
    assert_eq!(traces(), Vec::<PathBuf>::new());
}

#[test]
fn an_image_that_is_made_from_a_disk_starts_with_that_disks_boot() {
    let (cluster, content) = (Cluster::with(|spec| spec.backend = Backend::Files), random_bytes(1, PAGES * PAGE));
    cluster.ok("disk create master --size 64MiB --layered");
    let mut guest = cluster.start_guest(0, "master");
    content.chunks(MIB).enumerate().for_each(|(number, bytes)| guest.write(number * MIB, bytes));
    boot(&mut guest, &content, 0..PAGES);
    cluster.stop_guest(guest, "master");
    cluster.ok("image create golden --from-disk master");

    let images: serde_json::Value = serde_json::from_str(&cluster.ok("image list --json")).unwrap();
    assert_eq!(images[0]["boot_bytes"], PAGES * READ);
    // Otherwise the pool still has all the content, under the disk.
    restart_all(&cluster);
    boot(&mut cluster.connect(2, "golden"), &content, 0..32);
    let prefetched = || total(&cluster, "blockpool_prefetched_bytes_total", "\"array\"");
    wait_until("the rest of the boot is read", || prefetched() >= (96 * (64 << 10)) as f64);
}
