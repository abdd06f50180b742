//! A host's metrics tell the truth, and the shipped alerts and dashboard use only those.

use crate::harness::{Cluster, MIB, Run, Workload, random_bytes, repository, tool, wait_until};
use blockpool_lab::cluster::{Metrics, Node};
use serde_json::{Value, json};

fn shipped(name: &str) -> String {
    std::fs::read_to_string(repository().join(name)).unwrap()
}

fn dashboard_queries() -> Vec<String> {
    let dashboard: Value = serde_json::from_str(&shipped("packaging/monitoring/dashboard.json")).unwrap();
    let targets = dashboard["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    targets.map(|target| target["expr"].as_str().unwrap().replace("$__rate_interval", "1m")).collect()
}

/// Each metric that `text` names, with the labels that it must equal.
fn selectors(text: &str) -> Vec<(&str, Vec<&str>)> {
    let starts = text.match_indices("blockpool_").chain(text.match_indices("process_"));
    let selector = |(start, _)| {
        let rest: &str = &text[start..];
        let (name, rest) = rest.split_at(rest.find(|c: char| !c.is_ascii_lowercase() && c != '_').unwrap());
        let labels = rest.strip_prefix('{').map_or("", |rest| rest.split('}').next().unwrap());
        (name, labels.split(", ").filter(|label| label.contains("=\"")).collect())
    };
    starts.map(selector).collect()
}

/// These have a series for each disk in use, and a test of their own.
fn is_by_disk(metric: &str) -> bool {
    metric.starts_with("blockpool_disk_")
}

#[test]
fn each_disk_has_exact_series_up_to_a_bound() {
    let cluster = Cluster::start();
    cluster.import("golden", &[1; 65536]);
    let names = Vec::from_iter((0..130).map(|number| format!("vm{number}")));
    cluster.ok(&format!("disk clone {} --from golden", names.join(" ")));
    let mut guest = cluster.start_guest(0, "vm99");
    guest.write(0, &[2; 8192]);
    guest.flush();
    (0..3).for_each(|_| drop(cluster.connect(0, "vm99").read(0, 512)));
    guest.start_write(MIB, &[2; 512]);
    assert_ne!(guest.reply().unwrap(), 0);
    let _idle = Vec::from_iter(names.iter().map(|name| cluster.connect(0, name)));
    wait_until("the host counts every client", || cluster.metrics(0).sum("blockpool_disks_without_series") == 2.0);

    let metrics = cluster.metrics(0);
    let of =
        |metric: &str, op: &str| metrics.get(&format!("blockpool_disk_{metric}_total"), &format!("disk=\"vm99\"{op}"));
    let ops = [",op=\"read\"", ",op=\"write\"", ",op=\"flush\""];
    assert_eq!(ops.map(|op| of("requests", op)), [3.0, 1.0, 1.0]);
    assert_eq!(
        [of("request_bytes", ops[0]), of("request_bytes", ops[1]), of("request_errors", "")],
        [1536.0, 8192.0, 1.0]
    );
    assert_eq!(metrics.series("blockpool_disk_request_errors_total").count(), 128);
    assert!(metrics.0.lines().filter(|line| is_by_disk(line)).count() <= 128 * 11);
    for (name, _) in selectors(&dashboard_queries().join("\n")).into_iter().filter(|(name, _)| is_by_disk(name)) {
        assert!(metrics.sum(name) > 0.0, "the dashboard's {name} is missing");
    }
}

#[test]
fn top_puts_the_busiest_first_and_names_a_missing_host() {
    let cluster = Cluster::start();
    cluster.import("golden", &random_bytes(1, 4 * MIB));
    cluster.ok("disk clone asleep busy closed --from golden");
    cluster.kill(Node::Host(2)).unwrap();
    let _asleep = cluster.start_guest(0, "asleep");
    let busy = Workload::start(cluster.start_guest(1, "busy"), random_bytes(1, 4 * MIB), 2);
    busy.goes_on();
    let mut top = Value::Null;
    wait_until("top has seen reads and writes", || {
        top = serde_json::from_str(&cluster.ok("top --json")).unwrap();
        ["read", "write"].iter().all(|op| top["disks"][0][op]["bytes_per_second"].as_f64() > Some(0.0))
            && top["hosts"].as_array().unwrap().len() == 2
    });
    let names =
        |rows: &str| Vec::from_iter(top[rows].as_array().unwrap().iter().map(|row| row["name"].as_str().unwrap()));
    assert_eq!((names("disks"), names("hosts")), (vec!["busy", "asleep"], vec!["host-1", "host-0"]), "{top}");
    assert!(top["hosts"][0]["write"] == top["disks"][0]["write"] && top["missing_hosts"] == json!(["host-2"]), "{top}");
    assert!(top["disks"][1]["read"]["mean_seconds"].is_null(), "{top}");
    wait_until("the table has only the busy disk", || {
        let table = cluster.ok("top --limit 1 --sort bytes");
        table.contains("\nbusy ") && !table.contains("asleep")
    });
    busy.stop();

    let status: Value = serde_json::from_str(&cluster.command(&["status", "--json"]).start().finish().stdout).unwrap();
    let totals = &status["totals"];
    assert!(totals["reads_local"] != 0 && totals["recent_reads"]["local"] == totals["reads_local"], "{totals}");
    assert!(cluster.fails("top --sort size").contains("possible values"));
}

#[test]
fn the_alerts_fire_when_they_should_and_each_is_explained() {
    let dir = repository().join("packaging/monitoring");
    tool("promtool").current_dir(&dir).args(["check", "rules", "alerts.yml"]).succeeds();
    tool("promtool").current_dir(&dir).args(["test", "rules", "alerts.test.yml"]).succeeds();

    let rules = shipped("packaging/monitoring/alerts.yml");
    let alerts: Vec<&str> = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")).collect();
    assert!(!alerts.is_empty());
    for file in ["packaging/monitoring/alerts.test.yml", "docs/alerts.md"] {
        alerts.iter().for_each(|alert| assert!(shipped(file).contains(alert), "{file} leaves out {alert}"));
    }
}

#[test]
fn the_alerts_and_the_dashboard_name_only_what_a_host_exports() {
    let cluster = Cluster::start();
    let queries = dashboard_queries();
    let rules: Vec<Value> =
        queries.iter().enumerate().map(|(n, query)| json!({"record": format!("q{n}"), "expr": query})).collect();
    let rules = cluster
        .file("dashboard.yml", json!({"groups": [{"name": "dashboard", "rules": rules}]}).to_string().as_bytes());
    tool("promtool").args(["check", "rules", &rules]).succeeds();

    // Of a host that has done nothing yet: a series that appears only with its first event hides that event from `rate`.
    let metrics = cluster.metrics(0);
    let text = queries.join("\n") + &shipped("packaging/monitoring/alerts.yml");
    let is_exported = |(name, labels): &(&str, Vec<&str>)| {
        metrics.series(name).any(|(found, _)| labels.iter().all(|label| found.contains(label)))
    };
    let (exported, missing): (Vec<_>, Vec<_>) = selectors(&text).into_iter().partition(is_exported);
    // These have a series for each case of their trouble. The tests of the fence agent and of attachments look at them.
    let by_case = ["blockpool_unfenced_disks", "blockpool_handover_wait_seconds", "blockpool_stranded_attachments"];
    let missing: Vec<_> =
        missing.into_iter().filter(|(name, _)| !by_case.contains(name) && !is_by_disk(name)).collect();
    assert!(missing.is_empty() && exported.len() > 30, "missing: {missing:?}");
}

#[test]
fn metrics_say_where_reads_were_served_from() {
    const SIZE: f64 = (8 * MIB) as f64;
    let cluster = Cluster::start();
    cluster.import("golden", &random_bytes(1, 8 * MIB));
    let total = |name: &str, label: &str| (0..3).map(|host| cluster.metrics(host).get(name, label)).sum::<f64>();
    let from = |source: &str| total("blockpool_read_bytes_total", &format!("source=\"{source}\""));
    let all_array_bytes = || cluster.array_metrics().get("array_bytes_total", "op=\"read\"");
    let of_import = all_array_bytes();
    let array_bytes = || all_array_bytes() - of_import;

    for (n, host) in [0, 1, 2, 1, 1, 1, 1, 1].into_iter().enumerate() {
        cluster.ok(&format!("disk clone vm-{n} --from golden"));
        cluster.content(&cluster.uri(host, &format!("vm-{n}")));
    }
    wait_until("all reads are counted", || total("blockpool_read_bytes_total", "") == 8.0 * SIZE);
    assert!(from("array") > 0.0 && from("remote") > 0.0 && from("local") + from("remote") > 6.0 * SIZE);
    assert!((SIZE..2.0 * SIZE).contains(&array_bytes()), "eight clones read {} bytes of the array", array_bytes());
    assert_eq!(total("blockpool_request_bytes_total", "op=\"read\""), 8.0 * SIZE);
    assert_eq!(
        total("blockpool_request_seconds_count", "op=\"read\""),
        total("blockpool_requests_total", "op=\"read\"")
    );
    assert!(total("blockpool_request_seconds_sum", "op=\"read\"") > 0.0);
    // It errs low, as one pair of disks in 31 is taken for one disk. Host 1 has six, and host 2 has one.
    let dedup_ratio = |host| cluster.metrics(host).sum("blockpool_dedup_ratio");
    assert!((1.5..=6.0).contains(&dedup_ratio(1)) && dedup_ratio(2) == 1.0, "{:?}", [1, 2].map(dedup_ratio));
}

#[test]
fn metrics_follow_dirty_data_to_the_array() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 4MiB");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[1; 4096]);
    cluster.pause(Node::Array);
    client.write(0, &random_bytes(1, MIB));
    let on = |hosts: &[usize], name| {
        hosts.iter().map(|host| cluster.metrics(*host)).map(|m: Metrics| m.sum(name)).sum::<f64>()
    };
    let held = || [on(&[0], "blockpool_dirty_bytes"), on(&[1, 2], "blockpool_mirrored_bytes")];

    // These two count memory, in which each block has an entry of 128 bytes.
    wait_until("the write is counted as dirty and as mirrored", || held() == [(MIB + MIB / 32) as f64; 2]);
    assert_eq!(on(&[0, 1, 2], "blockpool_unlogged_bytes"), MIB as f64);
    assert_eq!(cluster.disk("vm")["dirty_bytes"], MIB);
    cluster.resume(Node::Array);
    cluster.ok("drain");
    wait_until("nothing is dirty or mirrored", || held() == [0.0; 2]);
    assert!(cluster.array_metrics().get("array_bytes_total", "op=\"write\"") >= MIB as f64);
}
