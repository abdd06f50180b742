//! Writes are acknowledged from memory, on N peers, and wait when that is full.

use crate::harness::{Cluster, MIB, assert_same, random_bytes, wait_until};
use blockpool_lab::cluster::Node;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

#[test]
fn full_buffers_delay_writes_and_never_fail_them() {
    const MEMORY: usize = 32 * MIB;
    let cluster = Cluster::with(|spec| spec.memory_bytes = MEMORY as u64);
    cluster.ok("disk create vm --size 96MiB");
    let content = random_bytes(1, 3 * MEMORY);
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &content[..4096]);
    cluster.pause(Node::Array);

    let acknowledged = AtomicUsize::new(0);
    let stalled_at = std::thread::scope(|scope| {
        scope.spawn(|| {
            for part in content.chunks(64 << 10) {
                client.write(acknowledged.load(Relaxed), part);
                acknowledged.fetch_add(part.len(), Relaxed);
            }
        });
        let mut last = 0;
        wait_until("the writer stalls", || {
            std::thread::sleep(Duration::from_secs(2));
            let before = std::mem::replace(&mut last, acknowledged.load(Relaxed));
            last > 0 && last == before
        });
        cluster.resume(Node::Array);
        last
    });
    assert!(stalled_at <= MEMORY, "{stalled_at} bytes were acknowledged with nowhere to keep them");
    cluster.assert_holds(1, "vm", &content);
}

#[test]
fn with_two_peers_writes_outlive_the_owner_and_one_of_them() {
    let cluster = Cluster::with(|spec| (spec.hosts, spec.replicas) = (5, 2));
    cluster.ok("disk create vm --size 4MiB");
    let content = random_bytes(1, 4 * MIB);
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[1; 4096]);
    // So that memory is the only place where the writes can be.
    cluster.pause(Node::Array);
    client.write(0, &content);

    let disk = cluster.disk("vm");
    assert_eq!((&disk["state"], &disk["owner"]), (&"dirty".into(), &"host-0".into()));
    let index = |peer: &serde_json::Value| cluster.hosts().iter().position(|host| *peer == host.name).unwrap();
    let peers: Vec<usize> = disk["peers"].as_array().unwrap().iter().map(index).collect();
    assert!(peers.len() == 2 && peers[0] != peers[1] && !peers.contains(&0), "{disk}");
    cluster.kill(Node::Host(0)).unwrap();
    cluster.kill(Node::Host(peers[0])).unwrap();
    cluster.resume(Node::Array);

    let survivor = (1..5).find(|host| !peers.contains(host)).unwrap();
    assert_same("the disk", &cluster.connect(survivor, "vm").read(0, content.len()), &content);
    cluster.assert_holds(survivor, "vm", &content);
}
