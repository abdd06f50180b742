//! What a power cut of all hosts would lose, and how durable flush bounds it.

use crate::harness::nbd::{Client, FLUSH, request};
use crate::harness::{Cluster, MIB, PATIENCE, assert_same, random_bytes, wait_until};
use blockpool_lab::cluster::{Backend, Node};
use serde_json::Value;
use std::io::Read;
use std::time::Duration;

/// No timer logs anything, so only what a test asks for is.
fn without_timer(backend: Backend) -> Cluster {
    Cluster::with(|spec| {
        spec.backend = backend;
        spec.array.extra_args = vec!["--volatile-cache".into()];
        spec.settings = vec!["redo.interval='1h'".into()];
    })
}

#[track_caller]
fn assert_unanswered(client: &mut Client) {
    client.stream.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    assert!(client.stream.read(&mut [0]).is_err(), "it was answered with the array paused");
    client.stream.set_read_timeout(Some(PATIENCE)).unwrap();
}

#[test]
fn a_flush_and_a_fua_write_wait_for_the_array_only_with_durable_flush() {
    let cluster = without_timer(Backend::StandIn);
    cluster.import("golden", &[1; 4096]);
    cluster.connect(0, "golden").flush();
    cluster.ok("disk create vm --size 4MiB");
    let mut writer = cluster.start_guest(0, "vm");
    let mut other = cluster.connect(1, &cluster.attach_incoming(1, "vm").export);
    writer.write(0, &[1; 4096]);

    for switch in ["on", "off"] {
        // Both hosts have their clients already, and must learn of the switch.
        cluster.ok(&format!("disk durable-flush vm {switch}"));
        assert_eq!(cluster.disk("vm")["durable_flush"], switch == "on");
        cluster.pause(Node::Array);
        writer.write(0, &random_bytes(1, 8192));
        other.send(&request(FLUSH, 0, 0)).unwrap();
        writer.start_fua_write(8192, &[2; 4096]);
        if switch == "on" {
            assert_unanswered(&mut other);
            assert_unanswered(&mut writer);
            cluster.resume(Node::Array);
        }
        assert_eq!((other.reply().unwrap(), writer.reply().unwrap()), (0, 0));
        cluster.resume(Node::Array);
    }

    cluster.ok("disk durable-flush vm on");
    writer.write(0, &[3; 4096]);
    writer.send(&request(FLUSH, 0, 0).repeat(500)).unwrap();
    (0..500).for_each(|_| assert_eq!(writer.reply().unwrap(), 0));
}

#[test]
fn what_a_guest_has_flushed_outlives_every_host() {
    for backend in [Backend::StandIn, Backend::Files] {
        let cluster = without_timer(backend);
        let content = random_bytes(1, MIB);
        let write = |name: &str| {
            cluster.ok(&format!("disk create {name} --size 1MiB"));
            cluster.ok(&format!("disk durable-flush {name} on"));
            let mut client = cluster.start_guest(0, name);
            client.write(0, &content[..MIB - 4096]);
            client
        };
        let (mut flushed, mut fua) = (write("flushed"), write("fua"));
        flushed.write(MIB - 4096, &content[MIB - 4096..]);
        flushed.flush();
        fua.start_fua_write(MIB - 4096, &content[MIB - 4096..]);
        assert_eq!(fua.reply().unwrap(), 0);
        cluster.cut_power();
        for name in ["flushed", "fua"] {
            cluster.wait_for_state(name, "waiting");
            let said = cluster.ok(&format!("disk reopen {name} --accept-data-loss"));
            let [outcome, witnesses] = Vec::from_iter(said.lines())[..] else { panic!("{said}") };
            assert_eq!(outcome, format!("{name}: it returns to its last logged moment, as after a power cut"));
            assert!(witnesses.contains("are checked against") && witnesses.ends_with("nobody can tell"), "{said}");
            assert_same(name, &cluster.connect(1, name).read(0, MIB), &content);
        }
    }
}

#[test]
fn status_and_the_metrics_say_what_a_power_cut_would_lose() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 4MiB");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[1; 4096]);
    cluster.pause(Node::Array);
    client.write(0, &random_bytes(1, MIB));
    let metric = |name| cluster.metrics(0).sum(name);
    wait_until("the write has aged", || metric("blockpool_oldest_unlogged_seconds") >= 1.0);
    assert_eq!(metric("blockpool_unlogged_bytes"), MIB as f64);
    let row = cluster.disk("vm");
    assert!(row["unlogged_bytes"] == MIB && row["oldest_unlogged_seconds"].as_f64() >= Some(1.0), "{row}");
    // It exits with an error once the array counts as hung.
    let status = |arguments: &[&str]| String::from_utf8(cluster.command(arguments).output().unwrap().stdout).unwrap();
    assert!(status(&["status"]).contains("a power cut now would lose 1.0 MiB"));
    let totals = &serde_json::from_str::<Value>(&status(&["status", "--json"])).unwrap()["totals"];
    assert_eq!(totals["unlogged_bytes"], MIB);
    let limit = metric("blockpool_unlogged_limit_seconds");
    wait_until("the write is late", || metric("blockpool_oldest_unlogged_seconds") > limit);
    assert!(status(&["status"]).contains(&format!("host-0: writes have been unlogged for over {limit:.0} s")));

    cluster.resume(Node::Array);
    wait_until("the timer has logged it", || metric("blockpool_unlogged_bytes") == 0.0);
    assert_eq!(metric("blockpool_oldest_unlogged_seconds"), 0.0);
    let said = status(&["status"]);
    assert!(said.contains("a power cut now would lose nothing") && !said.contains("have been unlogged"), "{said}");
}
