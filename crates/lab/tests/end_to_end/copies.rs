//! `disk list` and `status` show only copies that their holders have just confirmed.

use crate::harness::{Cluster, Run, nbd, wait_until};
use blockpool_lab::cluster::Node;
use serde_json::{Value, json};

/// With the array paused, nothing can take the disk from host 0. Gives its client and the name of its peer.
fn dirty_disk(cluster: &Cluster) -> (nbd::Client, String) {
    cluster.ok("disk create vm --size 1MiB");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[1; 4096]);
    cluster.ok("drain");
    cluster.pause(Node::Array);
    client.write(0, &[2; 4096]);
    wait_until("vm has all its copies", || cluster.disk("vm")["short_of_copies"] == false);
    let row = cluster.disk("vm");
    assert_eq!((&row["owner"], &row["unconfirmed"]), (&json!("host-0"), &json!([])));
    (client, row["peers"][0].as_str().unwrap().to_owned())
}

fn shows(row: &Value, host: &str) -> bool {
    row["owner"] == host || row["peers"].as_array().unwrap().contains(&json!(host))
}

#[test]
fn a_crashed_owner_is_no_copy_from_the_first_moment() {
    let cluster = Cluster::start();
    let _client = dirty_disk(&cluster);
    cluster.kill(Node::Host(0)).unwrap();
    let row = cluster.disk("vm");
    assert!(row["short_of_copies"] == true && !shows(&row, "host-0"), "{row}");
    assert_eq!(row["unconfirmed"], json!(["host-0"]));
    let status = cluster.command(&["status"]).start().finish();
    assert!(!status.status.success() && !status.stdout.contains("the array has every write"), "{status:?}");
}

#[test]
fn a_paused_or_restarted_peer_is_no_copy() {
    let cluster = Cluster::with(|spec| spec.hosts = 2);
    let (_client, peer) = dirty_disk(&cluster);
    cluster.pause(Node::Host(1));
    let row = cluster.disk("vm");
    assert!(row["short_of_copies"] == true && !shows(&row, &peer), "{row}");

    // It answers again under the same name, with an empty memory, and its owner can't fill it.
    cluster.pause(Node::Host(0));
    cluster.restart(Node::Host(1)).unwrap();
    let row = cluster.disk("vm");
    assert!(row["short_of_copies"] == true && !shows(&row, &peer) && !shows(&row, "host-0"), "{row}");
}
