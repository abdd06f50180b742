//! What `blockpool status` tells an operator, and what they can do about it.

use crate::harness::{Cluster, MIB, Run, nbd, program, random_bytes, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::Node;
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

/// Its exit code and its output.
fn status(cluster: &Cluster) -> (i32, String) {
    let finished = cluster.command(&["status"]).start().finish();
    (finished.status.code().unwrap(), finished.stdout)
}

fn wait_for_status(cluster: &Cluster, code: i32, words: &str) {
    wait_until(&format!("the status is {code}, with {words:?}"), || {
        let (found, text) = status(cluster);
        found == code && text.contains(words)
    });
}

#[test]
fn the_exit_code_follows_the_cluster() {
    let cluster = Cluster::start();
    wait_for_status(&cluster, 0, "OK: 3 of 3 hosts up");
    cluster.kill(Node::Host(2)).unwrap();
    wait_for_status(&cluster, 1, "host-2: down");
    cluster.ok("forget host-2");
    wait_for_status(&cluster, 0, "OK: 2 of 2 hosts up");
    cluster.kill(Node::Host(1)).unwrap();
    wait_for_status(&cluster, 2, "start more hosts");
    cluster.kill(Node::Etcd(0)).unwrap();
    assert_eq!(status(&cluster).0, 3);
}

#[test]
fn a_forgotten_host_that_was_only_paused_counts_again() {
    let cluster = Cluster::start();
    cluster.pause(Node::Host(2));
    wait_for_status(&cluster, 1, "host-2: down");
    cluster.ok("forget host-2 --keep-certificate");
    cluster.resume(Node::Host(2));
    wait_for_status(&cluster, 0, "OK: 3 of 3 hosts up");
}

#[test]
fn a_host_is_forgotten_right_after_its_evacuation() {
    let cluster = Cluster::with(|spec| spec.hosts = 8);
    for host in 2..8 {
        cluster.ok(&format!("evacuate host-{host}"));
        cluster.ok(&format!("forget host-{host}"));
    }
    wait_for_status(&cluster, 0, "OK: 2 of 2 hosts up");
}

#[test]
fn a_dead_member_of_etcd_is_named_until_it_is_back() {
    let cluster = Cluster::with(|spec| spec.etcd_members = 3);
    wait_for_status(&cluster, 0, "OK");
    cluster.kill(Node::Etcd(1)).unwrap();
    wait_for_status(&cluster, 1, &format!("{}: this member of etcd doesn't answer", cluster.etcd()[1].endpoint));
    cluster.restart(Node::Etcd(1)).unwrap();
    wait_for_status(&cluster, 0, "OK");
}

#[test]
fn copies_that_share_a_domain_while_another_is_up_are_a_warning() {
    if !Ability::Namespaces.is_here_or_skip() {
        return;
    }
    let cluster =
        Cluster::with(|it| (it.hosts, it.replicas, it.failure_domains, it.namespaces) = (5, 2, Some(3), true));
    cluster.ok("disk create vm --size 1MiB");
    // Host 2 is alone in its domain, and stays a member.
    cluster.cut(&[Node::Host(0)], &[Node::Host(2)]).unwrap();
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(0, &[1; 4096]);
    wait_for_status(&cluster, 1, "vm: copies of its writes share a failure domain");
    cluster.heal().unwrap();
    wait_for_status(&cluster, 0, "OK");
    assert!(cluster.disk("vm")["peers"].as_array().unwrap().contains(&"host-2".into()));
}

#[test]
fn a_guest_whose_write_hangs_is_critical_until_that_is_answered() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 1MiB");
    cluster.ok("disk write-through vm on");
    let mut guest = cluster.start_guest(0, "vm");
    cluster.pause(Node::Array);
    guest.start_write(0, &[1; 4096]);
    wait_for_status(&cluster, 2, "[critical] vm: a guest on host-0 has waited");
    cluster.resume(Node::Array);
    assert_eq!(guest.reply().unwrap(), 0);
    wait_for_status(&cluster, 0, "OK");
}

#[test]
fn it_shows_hits_dirty_data_and_who_is_throttled() {
    let cluster = Cluster::with(|spec| spec.memory_bytes = 64 << 20);
    cluster.import("golden", &random_bytes(1, 4 * MIB));
    (0..3).for_each(|host| drop(cluster.content(&cluster.uri(host, "golden"))));
    cluster.ok("disk create vm --size 1GiB");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[1; 4096]);
    cluster.ok("drain");
    cluster.pause(Node::Array);
    std::thread::scope(|scope| {
        scope.spawn(|| client.write(0, &random_bytes(2, 128 * MIB)));
        wait_until("vm is throttled", || status(&cluster).1.contains("vm: writes are throttled"));
        let status = cluster.command(&["status", "--json"]).start().finish().stdout;
        cluster.resume(Node::Array);
        let totals = &serde_json::from_str::<Value>(&status).unwrap()["totals"];
        for figure in
            ["reads_remote", "reads_array", "cached_bytes", "dirty_bytes", "mirrored_bytes", "oldest_dirty_seconds"]
        {
            assert!(totals[figure].as_f64().unwrap() > 0.0, "{figure} in {totals}");
        }
    });
    cluster.ok("drain");
    wait_for_status(&cluster, 0, "the array has every write");
}

#[test]
fn watching_goes_on_through_a_change() {
    let cluster = Cluster::start();
    let mut watch = cluster.command(&["status", "--watch", "--json"]).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(watch.stdout.take().unwrap()).lines().take(90);
    let mut healths = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap()["health"].clone());
    assert!(healths.any(|health| health == "ok"));
    cluster.kill(Node::Host(2)).unwrap();
    assert!(healths.any(|health| health == "warning"));
    drop(healths);
    assert!(watch.wait().unwrap().success());
}

#[test]
fn a_disk_that_lost_its_log_waits_says_for_whom_and_is_reopened_only_on_the_operators_word() {
    let cluster = Cluster::with(|spec| spec.hosts = 4);
    cluster.ok("disk create vm --size 1MiB");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[1; 8192]);
    cluster.ok("drain");
    assert!(cluster.fails("disk reopen vm --accept-data-loss").contains("not waiting"));
    assert!(cluster.fails("fence host-0 --powered-off").contains("running"));
    client.write(4096, &[2; 4096]);
    let peer = cluster.disk("vm")["peers"][0].as_str().unwrap().to_owned();
    let holders = [Node::Host(0), cluster.node(&peer).unwrap()];
    holders.iter().for_each(|holder| cluster.pause(*holder));
    holders.iter().for_each(|holder| cluster.restart(*holder).unwrap());

    wait_for_status(&cluster, 2, &format!("vm: waiting for the log in the memory of host-0, {peer}"));
    assert!(cluster.fails("drain").contains("disk reopen vm --accept-data-loss"));
    let mut reader = cluster.connect(0, &cluster.attached_export("vm"));
    reader.send(&nbd::request(nbd::READ, 0, 4096)).unwrap();
    assert!(cluster.fails("disk reopen vm").contains("--accept-data-loss"));
    assert!(cluster.fails("disk reopen vm --accept-data-loss").contains("in use on host-0"));
    assert_eq!(cluster.disk("vm")["state"], "waiting");
    drop(reader);
    cluster.ok("disk reopen vm --accept-data-loss");
    let mut reader = cluster.start_guest(3, "vm");
    assert_eq!(reader.read(0, 4096), [1; 4096]);
    wait_for_status(&cluster, 0, "1 open");
    cluster.stop_guest(reader, "vm");
    wait_for_status(&cluster, 0, "1 clean");
}

#[test]
fn every_command_has_a_manual_page_and_a_completion() {
    let dir = tempfile::tempdir().unwrap();
    Command::new(program("blockpool")).arg("manual").arg(dir.path()).succeeds();
    let completions = Command::new(program("blockpool")).args(["completions", "bash"]).succeeds();
    for (page, option) in [("disk-reopen", "accept-data-loss"), ("fence", "powered-off"), ("ca-enrol", "address")] {
        let text = std::fs::read_to_string(dir.path().join(format!("blockpool-{page}.1"))).unwrap();
        assert!(text.replace('\\', "").contains(option) && completions.contains(option), "{page}");
    }
}

#[test]
fn long_commands_draw_a_bar_on_a_terminal_and_nowhere_else() {
    let cluster = Cluster::start();
    let file = cluster.file("golden.raw", &random_bytes(1, 4 * MIB));
    let on_terminal = |words: &str| {
        let line = format!("stty cols 100 rows 24; {} {words}", program("blockpool").display());
        let mut script = Command::new("script");
        script.args(["-qec", &line, "/dev/null"]).env("TERM", "xterm").env("BLOCKPOOL_CONFIG", cluster.config_path());
        script.succeeds()
    };
    assert!(on_terminal(&format!("image import golden {file}")).contains("importing ["));
    assert_eq!(cluster.command(&["image", "import", "vm", &file]).start().finish().stderr, "");
    cluster.ok("image release vm");
    cluster.ok("disk adopt vm --reuse-name");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[1; 4096]);
    assert!(on_terminal("drain").contains("draining ["));
}
