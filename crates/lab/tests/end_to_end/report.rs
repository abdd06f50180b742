//! `blockpool report` and `disk show` agree with what guests have done and waited for.

use crate::harness::{Cluster, MIB, assert_same, random_bytes, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::{Backend, Node};
use serde_json::Value;
use std::time::{Duration, Instant};

const ARRAY_LATENCY: Duration = Duration::from_millis(50);

fn json(cluster: &Cluster, words: &str) -> Value {
    serde_json::from_str(&cluster.ok(&format!("{words} --json"))).unwrap()
}

/// What the disk has lately read from its own host, from others, and from the array.
fn sources(cluster: &Cluster, disk: &str) -> [usize; 3] {
    let read_from = json(cluster, &format!("disk show {disk}"))["recent"]["read_from"].take();
    ["same_host", "other_hosts", "array"].map(|it| read_from[format!("{it}_bytes")].as_u64().unwrap() as usize)
}

#[test]
fn boots_are_measured_and_outlive_their_daemons() {
    let (cluster, content) = (Cluster::with(|spec| spec.array.latency = ARRAY_LATENCY), random_bytes(1, 32 * MIB));
    cluster.import("golden", &content);
    cluster.ok("disk clone cold warm --from golden");
    assert_eq!(json(&cluster, "report")["boots"], 0);

    // It reads backwards, which no guess foresees.
    let boot = |host, disk| {
        let mut guest = cluster.start_guest(host, disk);
        for offset in (0..16).rev().map(|step| 2 * step * MIB) {
            assert_same("a read", &guest.read(offset, MIB / 2), &content[offset..][..MIB / 2]);
        }
        guest
    };
    let (began, mut guest) = (Instant::now(), boot(0, "cold"));
    let (shown, latency) = (json(&cluster, "disk show cold"), ARRAY_LATENCY.as_secs_f64());
    let (recent, waited) = (&shown["recent"], shown["last_boot"]["wait_s"].as_f64().unwrap());
    let for_array = recent["waited_for_s"]["array"].as_f64().unwrap();
    assert!(8.0 * latency < for_array && for_array < waited && waited < began.elapsed().as_secs_f64(), "{shown:#}");
    assert!(recent["reads"]["median_s"].as_f64().unwrap() > 0.85 * latency, "{shown:#}");
    assert_eq!([&shown["image"], &recent["host"]], ["golden", "host-0"]);
    let [same_host, other_hosts, array] = sources(&cluster, "cold");
    assert!(same_host + other_hosts + array == 8 * MIB && array > 4 * MIB, "{shown:#}");

    // Every hit counts, in the image and in the disk's own blocks.
    guest.write(MIB, &random_bytes(2, MIB));
    cluster.ok("drain cold");
    (0..10).for_each(|_| [(0, MIB / 2), (MIB, MIB)].into_iter().for_each(|(at, length)| _ = guest.read(at, length)));
    assert_eq!(sources(&cluster, "cold"), [same_host + 15 * MIB, other_hosts, array]);
    assert!(cluster.ok("disk show cold").contains("reads from the array"));
    cluster.stop_guest(guest, "cold");
    let _guest = boot(1, "warm");
    let [same_host, other_hosts, array] = sources(&cluster, "warm");
    assert!(same_host + other_hosts + array == 8 * MIB && other_hosts > 0, "{same_host} {other_hosts} {array}");

    let report = json(&cluster, "report --since 1h");
    assert_eq!([&report["boots"], &report["boots_under_way"]], [2, 1], "{report:#}");
    assert_eq!(report["wait_s"]["p99"], report["slowest"][0]["wait_s"]);
    assert_eq!(report["saved"]["guest_ops"], 2 * 128 + 16 + 240);
    assert!(report["saved"]["array_ops"].as_u64() >= Some(128 + 16) && report["array_peak"].is_object(), "{report:#}");

    cluster.terminate(Node::Host(0)).unwrap();
    let partial = json(&cluster, "report");
    assert!(partial["boots"] == 1 && partial["missing_hosts"]["host-0"].is_string(), "{partial:#}");
    cluster.start(Node::Host(0)).unwrap();
    cluster.kill(Node::Host(1)).unwrap();
    cluster.restart(Node::Host(1)).unwrap();
    wait_until("every host gives its figures", || json(&cluster, "report")["hosts"] == 3);
    cluster.connect(1, &cluster.attached_export("warm")).read(0, 4096);
    let page = cluster.path("report.html");
    let later = json(&cluster, &format!("report --html {page}"));
    assert_eq!([&later["boots"], &later["boots_cut_short"]], [2, 1], "{later:#}");
    assert_eq!(later["wait_s"], report["wait_s"]);
    assert!(std::fs::read_to_string(page).unwrap().contains("<td>cold</td>"));
    assert!(cluster.fails("report --since 31d").contains("30d") && cluster.fails("disk show golden").contains("image"));
}

#[test]
fn a_stopped_host_is_named_and_its_boots_are_cut_short() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.ok("disk create vm --size 1M --layered");
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(0, &random_bytes(1, 4096));
    cluster.terminate(Node::Host(0)).unwrap();
    let shown = json(&cluster, "disk show vm");
    assert!(shown["missing_hosts"]["host-0"].is_string(), "{shown:#}");
    cluster.start(Node::Host(0)).unwrap();
    wait_until("every host gives its figures", || json(&cluster, "report")["hosts"] == 3);
    let report = json(&cluster, "report");
    assert_eq!([&report["boots"], &report["boots_cut_short"]], [1, 1], "{report:#}");
}

#[test]
fn a_disks_own_blocks_from_another_host_count_once() {
    let (cluster, mut tries) = (Cluster::with(|spec| spec.backend = Backend::Files), 0);
    let counted = || {
        let read_from = json(&cluster, "report")["saved"]["read_from"].take();
        ["other_hosts_bytes", "array_bytes"].map(|it| read_from[it].as_u64().unwrap() as usize)
    };
    // The directory may hear of the blocks only after they are read.
    wait_until("all of a disk comes from another host", || {
        tries += 1;
        let (disk, content) = (format!("vm{tries}"), random_bytes(tries, MIB / 2));
        cluster.ok(&format!("disk create {disk} --size 512K --layered"));
        let mut guest = cluster.start_guest(0, &disk);
        guest.write(0, &content);
        cluster.ok(&format!("drain {disk}"));
        cluster.stop_guest(guest, &disk);
        let (before, mut guest) = (counted(), cluster.start_guest(2 - tries as usize % 2, &disk));
        assert_same("what it reads", &guest.read(0, content.len()), &content);
        let after = counted();
        cluster.stop_guest(guest, &disk);
        let [other_hosts, array] = [0, 1].map(|it| after[it] - before[it]);
        assert!(array > 0 || other_hosts <= content.len(), "{other_hosts} bytes were counted");
        array == 0 && other_hosts == content.len()
    });
}

#[test]
fn df_says_which_hosts_have_no_room_for_the_boots() {
    const READS: usize = 1280;
    const STRIDE_BYTES: usize = 64 << 10;
    let cluster = Cluster::with(|spec| (spec.backend, spec.memory_bytes) = (Backend::Files, 64 << 20));
    let boot = |image: &str, seed, read_bytes| {
        cluster.import(image, &random_bytes(seed, READS * STRIDE_BYTES));
        let mut client = cluster.connect(0, image);
        (0..READS).for_each(|step| _ = client.read(step * 337 % READS * STRIDE_BYTES, read_bytes));
    };
    boot("small", 1, 4096);
    wait_until("every host has the small boot", || {
        let memory = json(&cluster, "df")["memory"].take();
        let has_it = |host: &Value| host["boot_bytes"] == READS * 4096;
        memory["holds_all_boots"] == true && memory["hosts"].as_array().unwrap().iter().all(has_it)
    });
    boot("large", 2, STRIDE_BYTES);
    wait_until("no host has room for the large boot", || {
        cluster.ok("df").contains("fit in the memory of 3 of 3 hosts")
    });
}

#[test]
fn the_arrays_ops_include_what_a_mount_is_asked_while_nothing_happens() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
    let reported = || json(&cluster, "report")["saved"]["array_ops"].as_f64().unwrap();
    let counted = || cluster.array_metrics().sum("array_ops_total");
    let (reported_before, counted_before) = (reported(), counted());
    wait_until("the hosts have polled", || counted() >= counted_before + 200.0);
    let (counted, reported) = (counted() - counted_before, reported() - reported_before);
    assert!(2.0 * reported >= counted, "the report has {reported} of {counted} ops");
}
