//! An etcd that has gone back under its own cluster id is told by what it lacks, and no other is taken for one (R35).

use super::{REOPEN, keys, restart_ended_daemons};
use crate::harness::{Cluster, MIB, Run, nbd, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, LabSpec, Node, OPERATORS_MOUNT};
use serde_json::Value;
use std::path::PathBuf;

const ETCD: Node = Node::Etcd(0);
const ADVICE: &str = "empty it and run `blockpool recover`";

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

fn has_identity(cluster: &Cluster) -> bool {
    !cluster.etcdctl().args(["get", "/blockpool/identity"]).succeeds().is_empty()
}

/// Oldest first.
fn commands_notices(cluster: &Cluster) -> Vec<PathBuf> {
    let search = ["-ignore_readdir_race", "-path", "*.progress/*.commands"];
    let mut notices =
        Vec::from_iter(tool("find").arg(cluster.volumes_dir()).args(search).succeeds().lines().map(PathBuf::from));
    notices.sort();
    notices
}

/// `vm` is clean, and host 0 owns it.
fn with_clean_disk(change: impl FnOnce(&mut LabSpec)) -> Cluster {
    let cluster = Cluster::with(change);
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(0, "vm", 0, &[1; MIB]);
    cluster.ok("drain");
    cluster.wait_for_state("vm", "clean");
    cluster
}

#[test]
fn a_copy_that_lacks_only_the_swaps_before_the_last_write_is_refused_by_a_daemon_that_starts() {
    let cluster = with_clean_disk(|_| {});
    copy_etcd(&cluster);
    let mut client = cluster.start_guest(1, "vm");
    client.write(0, &[2; 4096]);
    cluster.kill_all_hosts().unwrap();
    put_copy_back(&cluster);
    cluster.start(Node::Host(2)).unwrap();
    wait_until("etcd is refused", || !has_identity(&cluster));
    assert!(cluster.fails("status").contains(ADVICE));
}

#[test]
fn a_copy_that_lacks_only_what_a_command_has_done_is_refused_by_the_next_command() {
    for command in ["disk release vm", "drain", "recover"] {
        let cluster = with_clean_disk(|spec| spec.backend = Backend::Files);
        (0..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
        copy_etcd(&cluster);
        cluster.ok("disk durable-flush vm on");
        put_copy_back(&cluster);
        assert!(cluster.fails(command).contains(ADVICE), "{command}");
    }
}

#[test]
fn a_copy_that_lacks_only_what_a_failed_command_has_done_is_refused() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.ok("disk create vm --size 1MiB");
    cluster.ok("disk create busy --size 1MiB");
    let mut guest = cluster.start_guest(0, "busy");
    guest.write(0, &[1; 4096]);
    copy_etcd(&cluster);
    let notices = commands_notices(&cluster);
    cluster.fails("disk delete vm busy");
    assert!(!cluster.ok("disk list").contains("vm"));
    assert!(commands_notices(&cluster).last() > notices.last());
    cluster.kill_all_hosts().unwrap();
    put_copy_back(&cluster);
    assert!(cluster.fails("disk create other --size 1MiB").contains(ADVICE));
}

#[test]
fn a_copy_that_lacks_only_what_a_killed_command_has_done_is_refused() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    (0..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    copy_etcd(&cluster);
    // The import claims its name, and is killed long before it has copied and indexed so much.
    std::fs::File::create(cluster.path("huge")).unwrap().set_len(64 << 30).unwrap();
    let import = cluster.command(&["image", "import", "base", &cluster.path("huge")]).start();
    wait_until("the import has begun", || cluster.volumes_dir().join("base").exists());
    drop(import);
    put_copy_back(&cluster);
    assert!(cluster.fails("disk create other --size 1MiB").contains(ADVICE));
}

#[test]
fn a_command_posts_the_notice_that_an_earlier_one_did_not_get_to() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    (0..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    copy_etcd(&cluster);
    cluster.ok("disk create vm --size 1MiB");
    commands_notices(&cluster).iter().for_each(|notice| std::fs::remove_file(notice).unwrap());
    cluster.fails("disk release absent");
    put_copy_back(&cluster);
    assert!(cluster.fails("disk create other --size 1MiB").contains(ADVICE));
}

#[test]
fn a_command_that_cannot_list_the_notices_does_not_act_on_a_copy() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    (0..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    cluster.ok("disk create vm --size 1MiB");
    copy_etcd(&cluster);
    cluster.ok("disk durable-flush vm on");
    put_copy_back(&cluster);
    // A file in the place of their folder keeps the notices from being listed.
    let folder = commands_notices(&cluster)[0].parent().unwrap().to_owned();
    std::fs::rename(&folder, cluster.path("notices")).unwrap();
    std::fs::write(&folder, "").unwrap();
    assert!(cluster.fails("disk create other --size 1MiB").contains("can't compare etcd with the array"));
    assert!(!cluster.volumes_dir().join("other").exists());
}

#[test]
fn the_notices_of_commands_do_not_pile_up() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    (0..10).for_each(|disk| _ = cluster.ok(&format!("disk create vm{disk} --size 1MiB")));
    assert!((1..=12).contains(&commands_notices(&cluster).len()));
}

#[test]
fn a_command_that_the_array_keeps_waiting_refuses_a_copy_all_the_same() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
    (0..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    copy_etcd(&cluster);
    cluster.ok("disk create vm --size 1MiB");
    put_copy_back(&cluster);
    cluster.break_mount(MountFault::Hang, Scope::mount(OPERATORS_MOUNT)).unwrap();
    let mut create = cluster.command(&["disk", "create", "other", "--size", "1MiB"]).start();
    // Longer than a command waits before it begins.
    std::thread::sleep(std::time::Duration::from_secs(5));
    cluster.heal_mounts(None).unwrap();
    assert!(!create.finish().status.success());
    assert!(cluster.fails("status").contains(ADVICE));
}

#[test]
fn a_daemon_that_passes_parting_logs_on_before_its_first_check_covers_up_no_notice() {
    let cluster = Cluster::with(|spec| {
        (spec.backend, spec.hosts) = (Backend::Files, 2);
        spec.settings = vec!["redo.interval='1h'".into()];
    });
    cluster.ok("disk create vm --size 1MiB");
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(0, &[2; 4096]);
    cluster.kill(ETCD).unwrap();
    cluster.kill(Node::Host(0)).unwrap();
    cluster.terminate(Node::Host(1)).unwrap();
    cluster.restart(ETCD).unwrap();
    // A file in the place of their folder keeps the notices from being listed.
    let folder = tool("find").arg(cluster.volumes_dir()).args(["-name", "*.progress"]).succeeds();
    std::fs::remove_dir_all(folder.trim()).unwrap();
    std::fs::write(folder.trim(), "").unwrap();
    let own_key = || {
        let answer = cluster.etcdctl().args(["get", "/blockpool/progress/host.host-0", "--write-out=json"]).succeeds();
        serde_json::from_str::<Value>(&answer).unwrap()["kvs"][0]["mod_revision"].as_u64().unwrap()
    };
    let (revision, records) = (own_key(), keys(&cluster, "/blockpool/records/"));
    cluster.start(Node::Host(0)).unwrap();
    wait_until("the record names the logs", || keys(&cluster, "/blockpool/records/") != records);
    assert_eq!(own_key(), revision);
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
    let read = std::thread::spawn(move || old.reply().ok());
    let log = || std::fs::read_to_string(cluster.dir().join("logs/host-0.log")).unwrap();
    wait_until("etcd is refused", || read.is_finished() || log().contains("etcd has gone back"));
    assert!(!read.is_finished(), "the former owner has answered a read");

    (1..3).for_each(|host| cluster.resume(Node::Host(host)));
    cluster.heal().unwrap();
    cluster.lose_etcd();
    cluster.ok("recover");
    restart_ended_daemons(&cluster, &[0, 1, 2]);
    cluster.wait_for_all_hosts().unwrap();
    cluster.ok(REOPEN);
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
fn notices_do_not_pile_up() {
    let cluster = with_clean_disk(|spec| spec.backend = Backend::Files);
    (0..40).for_each(|moves| cluster.write(moves % 3, "vm", 0, &[2; 4096]));
    let search = ["-ignore_readdir_race", "-path", "*.progress/*"];
    let notices = || tool("find").arg(cluster.volumes_dir()).args(search).succeeds().lines().count();
    wait_until("old notices are gone", || (1..40).contains(&notices()));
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
