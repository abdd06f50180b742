//! What commands and hosts ask of etcd, by etcd's own counts. Hosts ask a little all the time, so the limits leave room.

use crate::harness::{Cluster, MIB, Run, random_bytes, wait_until};
use blockpool_block::{DiskId, DiskRecord};
use blockpool_cluster::etcd::{Etcd, Named};
use blockpool_disk::Witness;
use blockpool_lab::cluster::{Backend, Node};
use futures::future::try_join_all;
use std::time::Duration;
use tokio::time::timeout;

/// More than fit into one page of a listing.
const OTHER_DISKS: usize = 4500;

fn requests_for(cluster: &Cluster, work: impl FnOnce()) -> usize {
    let count = || cluster.etcd_metrics().get("grpc_server_started_total", "grpc_method=\"Txn\"") as usize;
    let before = count();
    work();
    count() - before
}

fn sent_bytes(cluster: &Cluster) -> usize {
    cluster.etcd_metrics().sum("etcd_network_client_grpc_sent_bytes_total") as usize
}

/// Gives etcd the records of many clones like this one. The array has none of them.
async fn add_clones_like(etcd: &Etcd, disk: &str, with_heads: bool) {
    let Named::Disk(record) = etcd.name(disk).await.unwrap().unwrap().named else { panic!("{disk} is no disk") };
    let witness: Witness = etcd.witness(record.id).await.unwrap().unwrap();
    for first in (0..OTHER_DISKS).step_by(100) {
        let add = async |number| {
            let (id, name) = (DiskId(rand::random()), format!("other-{number}").as_str().into());
            etcd.add_disk(&DiskRecord { id, name, ..record.clone() }).await?;
            if with_heads { etcd.raise_witness(id, witness.clone()).await.map(drop) } else { Ok(()) }
        };
        try_join_all((first..first + 100).map(add)).await.unwrap();
    }
}

#[test]
fn commands_on_many_disks_share_their_requests() {
    const DISKS: usize = 200;
    let cluster = Cluster::start();
    ["old", "new"].iter().for_each(|image| cluster.import(image, &random_bytes(1, MIB)));
    cluster.ok(&format!("desktops create d --image old --count {DISKS}"));
    // One by one, these take 7 and 22 requests for each disk.
    for (command, most_each) in [("drain", 4), ("desktops push d --image new", 11)] {
        let requests = requests_for(&cluster, || drop(cluster.ok(command)));
        assert!(requests < most_each * DISKS, "{command}: {requests}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn work_on_one_disk_or_one_host_reads_little_of_the_others() {
    let cluster = Cluster::with(|spec| (spec.backend, spec.prewarm) = (Backend::Files, true));
    cluster.import("golden", &random_bytes(1, MIB));
    cluster.ok("desktops create d --image golden --count 2");
    let etcd = cluster.connect_etcd().await;
    add_clones_like(&etcd, "d-0001", true).await;
    let before = sent_bytes(&cluster);
    let names = etcd.names().await.unwrap();
    let all_names = sent_bytes(&cluster) - before;
    assert!(names.len() == OTHER_DISKS + 3 && names.is_sorted_by(|one, next| one.name < next.name));

    // A host's sweeper may read all heads meanwhile, so one of a few tries must do.
    let is_cheap = |work: &dyn Fn(usize)| {
        (0..3).any(|turn| {
            let before = sent_bytes(&cluster);
            work(turn);
            sent_bytes(&cluster) - before < all_names / 2
        })
    };
    assert!(is_cheap(&|turn| drop(cluster.ok(&format!("disk clone vm-{turn} --from golden")))));
    assert!(is_cheap(&|_| drop(cluster.ok("desktops push d --image golden"))));
    // A host that starts tells etcd how far such a disk had come.
    cluster.ok("disk durable-flush vm-0 on");
    let mut guest = cluster.start_guest(0, "vm-0");
    guest.write(0, &[7; 4096]);
    guest.flush();
    assert!(is_cheap(&|_| cluster.restart(Node::Host(0)).unwrap()));
}

#[tokio::test(flavor = "multi_thread")]
async fn hosts_learn_of_a_new_image_without_reading_all_names_again() {
    let cluster = Cluster::with(|spec| (spec.backend, spec.prewarm) = (Backend::Files, true));
    let await_images = |count: f64| {
        let has_all = |host| cluster.metrics(host).sum("blockpool_prewarmed_images") == count;
        wait_until("every host has prewarmed them", || (0..3).all(has_all))
    };
    cluster.import("first", &random_bytes(1, MIB));
    await_images(1.0);
    cluster.ok("disk clone vm --from first");
    add_clones_like(&cluster.connect_etcd().await, "vm", false).await;
    cluster.import("second", &random_bytes(2, MIB));
    let before = sent_bytes(&cluster);
    await_images(2.0);
    let sent = sent_bytes(&cluster) - before;
    assert!(sent < 100 * OTHER_DISKS, "{sent}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_that_meets_a_compaction_and_a_watch_that_is_far_behind_begin_anew() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.import("golden", &random_bytes(1, MIB));
    cluster.ok("disk clone vm --from golden");
    let etcd = cluster.connect_etcd().await;
    add_clones_like(&etcd, "vm", false).await;

    let mut is_compacted = false;
    let note = |names: &mut Vec<String>, name, _| {
        names.push(name);
        if !std::mem::replace(&mut is_compacted, true) {
            let deleted = cluster.etcdctl().args(["del", "/blockpool/names/other-0", "-w", "json"]).succeeds();
            let deleted: serde_json::Value = serde_json::from_str(&deleted).unwrap();
            cluster.etcdctl().args(["compact", &deleted["header"]["revision"].to_string()]).succeeds();
        }
    };
    let (names, revision) = etcd.read_names(note).await.unwrap();
    assert!(names.len() == OTHER_DISKS + 1 && names.is_sorted() && !names.contains(&"other-0".into()));

    // As many bytes as a push to some thousand desktops writes.
    let record = etcd.disks().await.unwrap().remove(0);
    for letter in ["a", "b", "c", "d", "e", "f", "g", "h"] {
        etcd.add_disk(&DiskRecord { name: letter.repeat(MIB / 3).as_str().into(), ..record.clone() }).await.unwrap();
    }
    let follow = etcd.follow_names(revision, |_, _| {});
    timeout(Duration::from_secs(60), follow).await.expect("it tries the same watch again and again");
}
