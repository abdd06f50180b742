//! Sets of desktops, as an administrator runs them. `guide/desktops.rs` has libvirt's part.

use crate::harness::{Cluster, Held, Run, assert_same, random_bytes, wait_until};
use crate::releasing::on_host;
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::{Backend, Node};
use rustix::process::Signal;
use serde_json::{Value, json};

const SIZE: usize = 1 << 20;
const WORK: [u8; 4096] = [7; 4096];

/// With the images `old` and `new`.
fn site(backend: Backend) -> (Cluster, [Vec<u8>; 2]) {
    let (cluster, images) = (Cluster::with(|spec| spec.backend = backend), [1, 2].map(|seed| random_bytes(seed, SIZE)));
    cluster.import("old", &images[0]);
    cluster.import("new", &images[1]);
    (cluster, images)
}

fn sets(cluster: &Cluster) -> Value {
    serde_json::from_str(&cluster.ok("desktops list --json")).unwrap()
}

fn worked_on(image: &[u8]) -> Vec<u8> {
    [&WORK, &image[WORK.len()..]].concat()
}

#[track_caller]
fn assert_holds(cluster: &Cluster, disk: &str, content: &[u8]) {
    assert_same(disk, &cluster.content(&cluster.uri(2, disk)), content);
}

#[track_caller]
fn assert_says(said: String, words: &str) {
    assert!(said.contains(words), "{said}");
}

#[test]
fn a_push_and_a_rollback_spare_what_runs_or_is_persistent() {
    let (cluster, [old, new]) = site(Backend::Files);
    assert_says(cluster.ok("desktops create sales --image old --count 3"), "no boot trace");
    assert_says(cluster.ok("status"), "old: the image has clones and no boot trace");
    cluster.ok("desktops create own --image old --count 2 --persistent");
    assert_says(cluster.fails("desktops rollback sales"), "no other image");
    let mut running = cluster.start_guest(0, "sales-0002");
    running.write(0, &WORK);
    cluster.ok("disk auto-reset sales-0003 off");
    ["sales-0001", "sales-0003", "own-0001"].iter().for_each(|disk| cluster.write(1, disk, 0, &WORK));

    let (before, forecast) = (sets(&cluster), "1 now, 1 at shutdown, 1 persistent and left alone");
    assert_says(cluster.ok("desktops push sales --image new --dry-run"), forecast);
    assert_eq!(sets(&cluster), before);
    assert_holds(&cluster, "sales-0001", &worked_on(&old));
    assert_says(cluster.ok("desktops push sales --image new"), forecast);
    assert_says(cluster.ok("desktops push own --image new"), "0 now, 0 at shutdown, 2 persistent");
    assert_holds(&cluster, "sales-0001", &new);
    assert_eq!(cluster.disk("sales-0002")["next_image"], "new");
    let sales = &sets(&cluster)[1];
    assert_eq!([&sales["at_shutdown"], &sales["kept"], &sales["behind"]], [1, 1, 0]);

    // A repeated push resets nothing again, and neither it nor a repeated rollback changes where a rollback goes.
    cluster.write(1, "sales-0001", 0, &WORK);
    assert_says(cluster.ok("desktops push sales --image new"), "0 now, 1 at shutdown, 1 on it already");
    assert_holds(&cluster, "sales-0001", &worked_on(&new));
    assert_says(cluster.ok("desktops rollback sales"), "goes to old: 1 now, 0 at shutdown, 1 on it already");
    assert_says(cluster.ok("desktops rollback sales"), "goes to old: 0 now");
    assert_eq!(cluster.disk("sales-0002")["next_image"], Value::Null);
    running.write(0, &WORK);
    cluster.ok("desktops resize own --count 3");
    let untouched = ["sales-0002", "sales-0003", "own-0001"].map(|disk| (disk, worked_on(&old)));
    for (disk, content) in [("sales-0001", old.clone()), ("own-0002", old), ("own-0003", new)].iter().chain(&untouched)
    {
        assert_holds(&cluster, disk, content);
    }
}

#[test]
fn a_set_deletes_only_what_is_meant_and_takes_in_no_other_disk() {
    let (cluster, [old, _]) = site(Backend::StandIn);
    for (command, refusal) in [
        ("create <a> --image old --count 1", "can't be a set's name"),
        ("create a --image old --count 1000000", "at most"),
        ("create a --image none --count 1", "no image"),
        ("resize a --count 1", "no set"),
        ("delete a", "no set"),
        ("list a", "no set"),
    ] {
        assert_says(cluster.fails(&format!("desktops {command}")), refusal);
    }
    cluster.ok("disk clone sales-0004 sales-1 --from old");
    assert_says(cluster.fails("desktops create sales --image old --count 4"), "(sales-0004)");
    cluster.ok("desktops create sales --image old --count 3 --dry-run");
    assert_eq!(sets(&cluster), json!([]));
    cluster.ok("desktops create sales --image old --count 3");
    cluster.ok("desktops create sales --image old --count 3");
    assert_says(cluster.fails("desktops create sales --image new --count 3"), "already");
    assert_says(cluster.fails("desktops resize sales --count 5"), "(sales-0004)");

    let running = cluster.start_guest(0, "sales-0002");
    assert_says(cluster.fails("desktops resize sales --count 1"), "running or saved (sales-0002)");
    cluster.stop_guest(running, "sales-0002");
    cluster.ok("disk auto-reset sales-0003 off");
    assert_says(cluster.fails("desktops delete sales"), "all their data (sales-0003)");
    assert_says(cluster.ok("desktops resize sales --count 1 --force --dry-run"), "loses 2 desktops");
    assert_eq!(sets(&cluster)[0]["disks"], json!(["sales-0001", "sales-0002", "sales-0003"]));
    cluster.write(0, "sales-0002", 0, &WORK);
    cluster.ok("desktops resize sales --count 1 --force");
    cluster.ok("desktops resize sales --count 2");
    assert_holds(&cluster, "sales-0002", &old);
    assert_eq!(cluster.disk("sales-0002")["auto_reset"], true);

    cluster.ok("desktops delete sales");
    cluster.ok("desktops delete sales");
    cluster.kill(Node::Host(1)).unwrap();
    assert_says(cluster.fails("desktops create sales --image new --count 1 --persistent"), "--reuse-name");
    cluster.ok("desktops create sales --image new --count 1 --persistent --reuse-name");
    cluster.restart(Node::Host(1)).unwrap();
    assert_says(cluster.fails("desktops resize sales --count 0"), "--force");
    cluster.ok("desktops delete sales --force");
    let disks: Vec<Value> = serde_json::from_str(&cluster.ok("disk list --json")).unwrap();
    assert_eq!(Vec::from_iter(disks.iter().map(|disk| &disk["name"])), ["sales-0004", "sales-1"]);
}

#[test]
fn sets_and_their_rollbacks_outlive_etcd() {
    let (cluster, [old, _]) = site(Backend::Files);
    cluster.ok("desktops create sales.eu --image old --count 3");
    cluster.ok("desktops resize sales.eu --count 2");
    cluster.ok("desktops push sales.eu --image new");
    cluster.ok("desktops create own --image new --count 1 --persistent");
    cluster.ok("desktops create gone --image old --count 1");
    cluster.ok("desktops delete gone");
    let before = sets(&cluster);
    cluster.ok("drain");
    (0..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    cluster.lose_etcd();
    cluster.ok("recover");
    assert_eq!(sets(&cluster), before);

    (0..3).for_each(|host| cluster.restart(Node::Host(host)).unwrap());
    wait_until("all hosts are up", || cluster.command(&["status"]).output().unwrap().status.success());
    cluster.ok("desktops rollback sales.eu");
    assert_holds(&cluster, "sales.eu-0002", &old);
    cluster.ok("desktops delete own --force");
    cluster.ok("image delete new");
}

#[test]
fn the_last_command_on_a_set_has_its_way() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let (cluster, [old, new]) = site(Backend::Mount);
    // A change that is held locks its folder in the operator's mount.
    let on_host = |words| on_host(&cluster, words);
    let held_at_disk = |command| Held::when(&cluster, command, |change| change.contains("_blockpool-disks"));
    cluster.ok("desktops create sales --image old --count 1");

    let push = Held::when(&cluster, "desktops push sales --image new", |change| change.contains("-resetting-"));
    on_host("desktops rollback sales");
    assert_says(push.resume().finish().stderr, "another command");
    assert_holds(&cluster, "sales-0001", &old);

    let growth = held_at_disk("desktops resize sales --count 2");
    on_host("desktops push sales --image new");
    growth.resume().succeeds();
    assert_holds(&cluster, "sales-0002", &new);

    cluster.ok("disk delete sales-0002");
    let delete = held_at_disk("desktops delete sales");
    on_host("desktops resize sales --count 2");
    assert_says(delete.resume().finish().stderr, "another command");
    cluster.ok("desktops delete sales");
    assert_eq!(cluster.ok("disk list --json").trim(), "[]");
}

#[test]
fn a_set_that_is_deleted_while_it_grows_leaves_no_disk_behind() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let (cluster, _) = site(Backend::Mount);
    // It makes 128 at a time, so the last two have no claim while the first are held.
    let create = "desktops create sales --image old --count 130";
    let growth = Held::when(&cluster, create, |change| change.contains("_blockpool-disks"));
    let claims = || cluster.etcdctl().args(["get", "--prefix", "--keys-only", "/blockpool/names/sales-"]).succeeds();
    wait_until("the first are claimed", || claims().split_whitespace().count() >= 128);
    on_host(&cluster, "desktops delete sales");
    let said = growth.resume().finish().stderr;
    assert_eq!((sets(&cluster), claims().trim()), (json!([]), ""), "{said}");
}

#[test]
fn a_set_loses_no_desktop_if_one_must_stay_and_a_dry_run_says_so() {
    let (cluster, _) = site(Backend::Files);
    cluster.ok("desktops create sales --image old --count 2");
    cluster.ok("desktops create own --image old --count 2 --persistent");
    cluster.ok("disk snapshot sales-0002 monday");
    let (_running, before) = (cluster.start_guest(0, "own-0002"), sets(&cluster));
    for (command, refusal) in [
        ("delete sales", "has snapshots"),
        ("resize sales --count 0", "has snapshots"),
        ("delete own --force", "in use"),
    ] {
        for option in ["--dry-run", ""] {
            assert_says(cluster.fails(format!("desktops {command} {option}").trim()), refusal);
        }
    }
    assert_eq!(sets(&cluster), before);
}

#[test]
fn a_revert_withdraws_the_push_that_a_desktop_awaits() {
    let (cluster, [old, new]) = site(Backend::Files);
    cluster.ok("desktops create sales --image old --count 1");
    let mut running = cluster.start_guest(0, "sales-0001");
    running.write(0, &WORK);
    cluster.ok("disk snapshot sales-0001 monday");
    cluster.ok("desktops push sales --image new");
    cluster.stop_guest(running, "sales-0001");
    assert_eq!(cluster.disk("sales-0001")["next_image"], "new");

    cluster.ok("disk revert sales-0001 monday");
    assert_eq!(cluster.disk("sales-0001")["next_image"], Value::Null);
    assert_eq!(sets(&cluster)[0]["behind"], 1);
    assert_holds(&cluster, "sales-0001", &worked_on(&old));
    cluster.ok("desktops push sales --image new");
    assert_holds(&cluster, "sales-0001", &new);
}

#[test]
fn a_set_leaves_another_commands_claim_alone() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let (cluster, _) = site(Backend::Mount);
    cluster.ok("desktops create sales --image old --count 1");
    cluster.ok("disk delete sales-0001");
    let create = "disk create sales-0001 --size 4096 --layered --reuse-name";
    let other = Held::when(&cluster, create, |change| change.contains("_blockpool-disks"));
    for command in ["resize sales --count 2", "resize sales --count 0", "delete sales"] {
        let said =
            cluster.fails(&format!("--config {}/config/host-1.toml desktops {command}", cluster.dir().display()));
        assert_says(said, "another command is working on the name sales-0001");
    }
    other.resume().succeeds();
    assert_holds(&cluster, "sales-0001", &[0; 4096]);
    assert_eq!(sets(&cluster)[0]["disks"], json!(["sales-0001", "sales-0002"]));
}

#[test]
fn a_repeated_growth_gives_half_made_desktops_the_present_image() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let (cluster, [_, new]) = site(Backend::Mount);
    for (set, option) in [("sales", ""), ("own", " --persistent")] {
        cluster.ok(&format!("desktops create {set} --image old --count 0{option}"));
        let grow = format!("desktops resize {set} --count 1");
        // Its manifest is made, so the desktop is whole, but it has no name yet.
        let growth = Held::when(&cluster, &grow, |change| change.contains("_manifest."));
        growth.run.signal(Signal::KILL);
        growth.resume().finish();
        cluster.ok(&format!("desktops push {set} --image new"));
        cluster.ok(&grow);
        assert_holds(&cluster, &format!("{set}-0001"), &new);
    }
}
