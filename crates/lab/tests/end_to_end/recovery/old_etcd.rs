//! An etcd that has gone back under its own cluster id is refused. If the array can't show that, it must cost no data (S7).

use super::restart_ended_daemons;
use crate::harness::{Cluster, MIB, Run, nbd, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::{Backend, LabSpec, Node};
use serde_json::Value;

const ETCD: Node = Node::Etcd(0);

fn copy_etcd(cluster: &Cluster) {
    cluster.pause(ETCD);
    // Its threads stop one by one.
    wait_until("etcd can be copied", || {
        _ = std::fs::remove_dir_all(cluster.path("copy"));
        let mut copy = tool("cp");
        copy.arg("-a").arg(cluster.dir().join("etcd/etcd-0")).arg(cluster.path("copy"));
        copy.start().finish().status.success()
    });
    cluster.resume(ETCD);
}

fn put_copy_back(cluster: &Cluster) {
    let folder = cluster.dir().join("etcd/etcd-0");
    cluster.kill(ETCD).unwrap();
    std::fs::remove_dir_all(&folder).unwrap();
    std::fs::rename(cluster.path("copy"), folder).unwrap();
    cluster.restart(ETCD).unwrap();
}

/// As if the array had been too full to note how far etcd had come.
fn put_copy_back_unnoticed(cluster: &Cluster) {
    let folders = std::fs::read_dir(cluster.volumes_dir().join(".blockpool/notices")).unwrap();
    let mut folders = folders.map(|folder| folder.unwrap().path());
    std::fs::remove_dir_all(folders.find(|it| it.extension().is_some_and(|it| it == "generations")).unwrap()).unwrap();
    put_copy_back(cluster);
}

fn has_identity(cluster: &Cluster) -> bool {
    !cluster.etcdctl().args(["get", "/blockpool/identity"]).succeeds().is_empty()
}

fn with_clean_disk(change: impl FnOnce(&mut LabSpec)) -> Cluster {
    let cluster = Cluster::with(change);
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(0, "vm", 0, &[1; MIB]);
    cluster.ok("drain");
    cluster.wait_for_state("vm", "clean");
    cluster
}

#[test]
fn a_copy_is_refused_until_etcd_is_emptied_and_recovered() {
    let cluster = with_clean_disk(|spec| spec.backend = Backend::Files);
    copy_etcd(&cluster);
    cluster.ok("disk create later --size 1MiB");
    super::stop_site(&cluster);
    put_copy_back(&cluster);
    cluster.start(Node::Host(0)).unwrap();
    wait_until("the daemon gives up", || !cluster.is_running(Node::Host(0)));
    for command in ["status", "disk list", "image list", "disk create new --size 1MiB", "disk delete vm", "recover"] {
        assert!(cluster.fails(command).contains("empty it and run `blockpool recover`"), "{command}");
    }
    cluster.lose_etcd();
    assert!(cluster.ok("recover").contains("disks: 2."));
    cluster.start_all_hosts().unwrap();
    cluster.assert_holds(1, "vm", &[1; MIB]);
}

#[test]
fn a_copy_that_calls_a_disk_clean_does_not_get_it_served_without_its_last_write() {
    let cluster = with_clean_disk(|_| {});
    copy_etcd(&cluster);
    let mut client = cluster.start_guest(1, "vm");
    client.write(0, &[2; 4096]);
    cluster.kill_all_hosts().unwrap();
    put_copy_back(&cluster);
    cluster.start_all_hosts().unwrap();
    for command in ["disk attach vm --host host-2 --force", "drain", "disk release vm"] {
        cluster.fails(command);
    }
    assert_eq!(cluster.disk("vm")["state"], "waiting");
}

#[test]
fn a_copy_loses_no_switch_no_attachment_and_no_rescued_write() {
    let cluster = with_clean_disk(|spec| {
        (spec.backend, spec.hosts) = (Backend::Files, 2);
        spec.settings = vec!["redo.interval='1h'".into()];
    });
    copy_etcd(&cluster);
    cluster.ok("disk durable-flush vm on");
    let export = cluster.attach_on(0, "vm").export;
    let mut guest = cluster.connect(0, &export);
    guest.write(0, &[2; 4096]);
    cluster.kill(ETCD).unwrap();
    cluster.kill(Node::Host(0)).unwrap();
    cluster.terminate(Node::Host(1)).unwrap();
    put_copy_back(&cluster);
    ["disk delete vm", "disk release vm"].into_iter().for_each(|command| _ = cluster.fails(command));
    cluster.start_all_hosts().unwrap();
    assert_eq!(cluster.connect(0, &export).read(0, 4096), [2; 4096]);
    assert_eq!(cluster.disk("vm")["durable_flush"], true);
}

#[test]
fn what_a_copy_has_forgotten_is_not_harmed_and_comes_back_with_a_recovery() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.import("golden", &[1; MIB]);
    copy_etcd(&cluster);
    cluster.ok("disk clone clone --from golden");
    cluster.ok("disk create plain --size 1MiB");
    ["clone", "plain"].into_iter().for_each(|disk| cluster.write(0, disk, 0, &[2; 4096]));
    super::stop_site(&cluster);
    put_copy_back_unnoticed(&cluster);
    cluster.start_all_hosts().unwrap();
    for command in ["image delete golden", "disk create plain --size 1MiB", "disk adopt plain"] {
        cluster.fails(command);
    }
    let status = cluster.command(&["status"]).start().finish().stdout;
    assert!(["etcd lacks it", "clone", "plain"].iter().all(|words| status.contains(words)), "{status}");
    assert!(cluster.ok("recover").contains("empty it and run this again"));
    cluster.lose_etcd();
    assert!(cluster.ok("recover").contains("images: 1, disks: 2."));
    restart_ended_daemons(&cluster, &[0, 1, 2]);
    assert_eq!(cluster.connect(1, "clone").read(0, 8192), [[2; 4096], [1; 4096]].concat());
    assert_eq!(cluster.connect(1, "plain").read(0, 4096), [2; 4096]);
}

#[test]
fn a_copy_does_not_get_a_deleted_disk_served() {
    let cluster = with_clean_disk(|spec| spec.backend = Backend::Files);
    ["busy", "unread"].into_iter().for_each(|disk| _ = cluster.ok(&format!("disk create {disk} --size 1MiB")));
    let mut guest = cluster.start_guest(0, "busy");
    guest.write(0, &[1; 4096]);
    copy_etcd(&cluster);
    cluster.fails("disk delete vm unread busy");
    assert!(!cluster.ok("disk list").contains("vm"));
    cluster.kill_all_hosts().unwrap();
    put_copy_back_unnoticed(&cluster);
    cluster.start_all_hosts().unwrap();
    // It waits for its folder, and so does a reader, until the name is deleted again.
    let mut reader = nbd::Client::negotiating(&cluster.socket(1));
    let handshake = std::thread::spawn(move || reader.go(b"vm").unwrap());
    cluster.wait_for_state("vm", "waiting");
    cluster.ok("disk delete unread");
    cluster.ok("disk delete vm --force");
    assert_ne!(handshake.join().unwrap(), nbd::REPLY_ACK, "a deleted disk is served");
}

#[test]
fn a_copy_that_lacks_a_killed_imports_claim_does_not_get_its_half_served() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    (0..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    copy_etcd(&cluster);
    // The import claims its name, and is killed long before it has copied and indexed so much.
    std::fs::File::create(cluster.path("huge")).unwrap().set_len(64 << 30).unwrap();
    let import = cluster.command(&["image", "import", "base", &cluster.path("huge")]).start();
    wait_until("the import has begun", || cluster.volumes_dir().join("base").exists());
    drop(import);
    put_copy_back_unnoticed(&cluster);
    assert!(!cluster.ok("image list").contains("base"));
    assert!(cluster.fails("disk create base --size 1MiB").contains("on the array"));
}

#[test]
fn an_owner_does_not_go_on_beside_a_successor_that_etcd_has_forgotten() {
    if !Ability::Namespaces.is_here_or_skip() {
        return;
    }
    let cluster = with_clean_disk(|spec| spec.namespaces = true);
    let mut old = cluster.start_guest(0, "vm");
    assert_eq!(old.read(0, 4096), [1; 4096]);
    cluster.cut(&[Node::Host(0)], &[Node::Host(1), Node::Host(2)]).unwrap();
    cluster.pause(Node::Host(0));
    copy_etcd(&cluster);
    let mut new = cluster.start_guest(1, "vm");
    new.write(0, &[2; MIB]);
    // Only the array can tell host 0 now.
    (1..3).for_each(|host| cluster.pause(Node::Host(host)));
    put_copy_back(&cluster);
    old.send(&nbd::request(nbd::READ, 0, 4096)).unwrap();
    cluster.resume(Node::Host(0));
    assert!(old.is_refused(), "the former owner has answered a read");

    (1..3).for_each(|host| cluster.resume(Node::Host(host)));
    cluster.heal().unwrap();
    cluster.lose_etcd();
    cluster.ok("recover");
    restart_ended_daemons(&cluster, &[0, 1, 2]);
    cluster.wait_for_all_hosts().unwrap();
    cluster.assert_holds(2, "vm", &[2; MIB]);
}

#[test]
fn restarts_elections_compaction_and_a_lagging_member_stop_nothing() {
    let cluster = Cluster::with(|spec| spec.etcd_members = 3);
    cluster.ok("disk create vm --size 1MiB");
    let mut moves = 0;
    let mut move_disk = || {
        moves += 1;
        cluster.write(moves % 3, "vm", moves * 4096, &[1; 4096]);
    };
    for member in (0..3).map(Node::Etcd) {
        cluster.kill(member).unwrap();
        move_disk();
        cluster.restart(member).unwrap();
        move_disk();
    }
    cluster.pause(Node::Etcd(1));
    move_disk();
    cluster.resume(Node::Etcd(1));
    move_disk();
    cluster.ok("drain");
    let answer = cluster.etcdctl().args(["get", "nothing", "--write-out=json"]).succeeds();
    let revision = serde_json::from_str::<Value>(&answer).unwrap()["header"]["revision"].to_string();
    cluster.etcdctl().args(["compact", &revision, "--physical"]).succeeds();
    cluster.etcdctl().arg("defrag").succeeds();
    cluster.restart(Node::Host(0)).unwrap();
    move_disk();
    assert!(has_identity(&cluster));
    assert_eq!(cluster.connect(1, "vm").read(4096, moves * 4096), vec![1; moves * 4096]);
}

#[test]
fn an_owner_finds_peers_while_the_array_is_silent_and_etcd_has_restarted() {
    let cluster = with_clean_disk(|_| {});
    let attached = cluster.attach_on(0, "vm");
    cluster.pause(Node::Array);
    cluster.restart(ETCD).unwrap();
    let mut client = cluster.connect(0, &attached.export);
    client.write(0, &[2; 4096]);
    cluster.resume(Node::Array);
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [2; 4096]);
}
