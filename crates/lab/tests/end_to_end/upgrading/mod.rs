//! `blockpool upgrade`, on what the real programs of version 0.2.0 have left. `make-0.2.0` says what that is.

mod first_version;
mod preview;
mod refusals;

use crate::harness::{Cluster, Run, assert_same, program, tool};
use blockpool_lab::cluster::Backend;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

pub const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/upgrading/cluster-0.2.0.tar.gz");
const IDENTITY: &str = "/blockpool/identity";
const IMAGES: [&str; 2] = ["gold", "small"];
const WHOLE: [&str; 3] = ["adopted", "plain", "whole"];

/// Ends the program at the start of the change with the number `DIE_AT`.
const DIE: &str = r#"
#include <dlfcn.h>
#include <stdlib.h>
static _Atomic int changes;
#define CHANGE(name) int name(long a, long b, long c, long d, long e) { \
    if (++changes == atoi(getenv("DIE_AT"))) _Exit(9); \
    return ((int (*)(long, long, long, long, long))dlsym(RTLD_NEXT, #name))(a, b, c, d, e); }
CHANGE(fsync) CHANGE(fdatasync) CHANGE(rename) CHANGE(unlink) CHANGE(linkat) CHANGE(mkdir) CHANGE(rmdir)
"#;

fn unpacked() -> Cluster {
    unpacked_from(ARCHIVE)
}

fn unpacked_from(archive: &str) -> Cluster {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    tool("tar").args(["-xzf", archive, "-C", &cluster.path("")]).succeeds();
    cluster
}

/// Stops the hosts, and gives the array and etcd what they had at these moments of the old cluster.
fn go_back_to(cluster: &Cluster, array: &str, etcd: Option<&str>) {
    cluster.kill_all_hosts().unwrap();
    fs::remove_dir_all(cluster.volumes_dir()).unwrap();
    tool("cp").args(["-a", &cluster.path(array)]).arg(cluster.volumes_dir()).succeeds();
    let emptied = cluster.etcdctl().args(["del", "--prefix", "/blockpool/", "-w", "json"]).succeeds();
    let Some(etcd) = etcd else { return };
    let mut keys: BTreeMap<String, String> = serde_json::from_slice(&read(cluster, &format!("{etcd}.json"))).unwrap();
    let mut identity: Value = serde_json::from_str(&keys[IDENTITY]).unwrap();
    identity["cluster_id"] = serde_json::from_str::<Value>(&emptied).unwrap()["header"]["cluster_id"].clone();
    keys.insert(IDENTITY.into(), identity.to_string());
    let puts = Vec::from_iter(keys.iter().map(|(key, value)| cluster.etcdctl().args(["put", key, value]).start()));
    puts.into_iter().for_each(|mut put| _ = put.succeeds());
}

fn read(cluster: &Cluster, path: &str) -> Vec<u8> {
    fs::read(cluster.path(path)).unwrap()
}

fn names_in(folder: impl AsRef<Path>) -> Vec<String> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

fn old_disks(cluster: &Cluster) -> Vec<String> {
    names_in(cluster.path("read")).into_iter().filter(|name| !IMAGES.contains(&&**name)).collect()
}

fn redo_log(folder: impl AsRef<Path>, disk: &str) -> PathBuf {
    folder.as_ref().join(names_in(&folder).iter().find(|name| name.starts_with(&format!("_redo.{disk}."))).unwrap())
}

fn overwrite(file: impl AsRef<Path>, offset: u64, length: usize) {
    fs::File::options().write(true).open(file).unwrap().write_all_at(&vec![0xee; length], offset).unwrap();
}

/// Changes with anything that is written to the array or to etcd.
fn everything(cluster: &Cluster) -> [String; 2] {
    let files = tool("find").arg(cluster.volumes_dir()).args(["-printf", "%p %s %C@\n"]).succeeds();
    [files, cluster.etcdctl().args(["get", "--prefix", "/"]).succeeds()]
}

#[track_caller]
fn assert_is_refused(cluster: &Cluster, command: &str, reason: &str) {
    let (before, refusal) = (everything(cluster), cluster.fails(command));
    assert!(refusal.contains(reason), "{refusal}");
    assert!(everything(cluster) == before, "`{command}` has changed something: {refusal}");
}

#[track_caller]
fn assert_is_as_it_was(cluster: &Cluster, disk: &str) {
    cluster.assert_holds(1, disk, &read(cluster, &format!("read/{disk}")));
    let row = cluster.disk(disk);
    assert_eq!(row["layout"], if WHOLE.contains(&disk) { "plain" } else { "layered" }, "{disk}");
    assert!(WHOLE.contains(&disk) || row["image"] == "gold", "{row}");
    assert!(row["write_through"] == (disk == "plain") && row["durable_flush"] == (disk == "durable"), "{row}");
}

#[track_caller]
fn start_and_assert_all_is_whole(cluster: &Cluster) {
    cluster.start_all_hosts().unwrap();
    for image in IMAGES {
        assert_same(image, &cluster.content(&cluster.uri(0, image)), &read(cluster, &format!("read/{image}")));
    }
    let disks = old_disks(cluster);
    assert_eq!((disks.len(), cluster.disks().unwrap().len()), (9, 9));
    disks.iter().for_each(|disk| assert_is_as_it_was(cluster, disk));
    cluster.ok(&format!("disk check {}", disks.join(" ")));
    let is_old = |name: &String| name.starts_with("_redo.") || disks.contains(name) && !WHOLE.contains(&&**name);
    assert_eq!(names_in(cluster.volumes_dir()).into_iter().find(is_old), None);
}

#[test]
fn every_disk_image_index_and_boot_trace_opens_whole_and_every_command_works_on_them() {
    let cluster = unpacked();
    go_back_to(&cluster, "drained", Some("drained"));
    assert!(cluster.ok("upgrade").contains("Upgraded disks: 9"));
    let upgraded = everything(&cluster);
    assert!(cluster.ok("upgrade").contains("already") && everything(&cluster) == upgraded);
    for name in names_in(cluster.path("drained")) {
        if name.starts_with("_blockpool-") || IMAGES.contains(&&*name) || WHOLE.contains(&&*name) {
            assert_same(&name, &cluster.volume(&name), &read(&cluster, &format!("drained/{name}")));
        }
    }
    let boots = |name: &String| {
        let image = u64::from_str_radix(name.strip_prefix("_blockpool-trace-")?, 16).unwrap();
        blockpool_pool::boot_trace::decode(blockpool_block::VolumeId(image), &cluster.volume(name)).ok()
    };
    assert!(names_in(cluster.volumes_dir()).iter().filter_map(boots).any(|boots| !boots.is_empty()));
    assert_same("the old volume", &cluster.volume("_blockpool-0.2.0/linked"), &read(&cluster, "drained/linked"));
    fs::remove_dir_all(cluster.volumes_dir().join("_blockpool-0.2.0")).unwrap();
    start_and_assert_all_is_whole(&cluster);

    assert!(cluster.fails("image delete gold").contains("clone"));
    for disk in ["linked", "plain"] {
        let mut content = read(&cluster, &format!("read/{disk}"));
        content[5000..15000].fill(7);
        cluster.write(2, disk, 5000, &content[5000..15000]);
        cluster.ok(&format!("disk release {disk}"));
        assert_same(disk, &cluster.volume(disk), &content);
    }
    cluster.ok("disk clone new --from gold");
    cluster.ok("disk delete scattered whole");
    cluster.ok("image delete small");
    cluster.ok("status");
}

#[test]
fn the_new_programs_refuse_an_old_etcd_and_an_old_array_and_name_the_step() {
    let cluster = unpacked();
    let commands = ["disk create vm --size 1M", "array init --take-over", "recover"];
    go_back_to(&cluster, "drained", Some("drained"));
    commands.iter().for_each(|command| assert_is_refused(&cluster, command, "`blockpool upgrade`"));
    let mut daemon = Command::new(program("blockpool"));
    daemon.arg("--config").arg(cluster.dir().join("config/host-0.toml")).arg("host");
    assert!(daemon.start().finish().stderr.contains("`blockpool upgrade`"));

    go_back_to(&cluster, "drained", None);
    let [array, _] = everything(&cluster);
    commands[1..].iter().for_each(|command| assert!(cluster.fails(command).contains("`blockpool upgrade`")));
    assert_eq!(everything(&cluster)[0].lines().skip(1).find(|line| !array.contains(line)), None);
    assert!(Cluster::start().ok("upgrade").contains("already"));
}

#[test]
fn a_cluster_that_is_undrained_running_damaged_or_old_is_refused_with_nothing_changed() {
    let (cluster, upgrade, alone) = (unpacked(), "upgrade", "upgrade --without-etcd");
    let array = cluster.volumes_dir();
    go_back_to(&cluster, "running", Some("running"));
    assert_is_refused(&cluster, upgrade, "still run");
    cluster.etcdctl().args(["del", "--prefix", "/blockpool/members/"]).succeeds();
    [upgrade, alone].iter().for_each(|command| assert_is_refused(&cluster, command, "not drained: durable"));
    go_back_to(&cluster, "running", Some("drained"));
    assert_is_refused(&cluster, upgrade, "disk durable");

    go_back_to(&cluster, "running", None);
    assert_is_refused(&cluster, upgrade, "--without-etcd");
    assert_is_refused(&cluster, alone, "has not stopped in order");
    tool("find").arg(&array).args(["-name", "host.host-*", "-delete"]).succeeds();
    assert_is_refused(&cluster, alone, "disk durable: its volume lacks writes");
    go_back_to(&cluster, "drained", None);
    fs::write(array.join("_blockpool-saved-1"), "").unwrap();
    assert_is_refused(&cluster, alone, "may have the last writes");

    // The first slot of the second ring. Each ring has 1.5 GiB, and each slot six blocks.
    let map_slots = ((16 + 2 * 6) << 12) + (3 << 30);
    for (file, offset, reason) in [
        (redo_log(&array, "linked"), 0, "no sound note"),
        (redo_log(&array, "scattered"), map_slots, "block map is damaged"),
        (array.join("adopted"), 0, "of another time or disk"),
    ] {
        go_back_to(&cluster, "drained", Some("drained"));
        overwrite(file, offset, 12 << 12);
        assert_is_refused(&cluster, upgrade, reason);
    }
    let marker = fs::File::open(array.join(".blockpool/marker")).unwrap();
    marker.lock().unwrap();
    assert_is_refused(&cluster, upgrade, "another `blockpool upgrade`");
}

#[test]
fn an_upgrade_that_is_killed_again_and_again_is_finished_by_the_next_run() {
    let cluster = unpacked();
    let (source, library) = (cluster.file("die.c", DIE.as_bytes()), cluster.path("die.so"));
    tool("cc").args(["-shared", "-fPIC", "-D_GNU_SOURCE", "-o", &library, &source]).succeeds();
    for (etcd, step) in [(Some("drained"), 1), (Some("drained"), 17), (None, 5)] {
        go_back_to(&cluster, "drained", etcd);
        let is_killed = |at: &usize| {
            let mut upgrade = cluster.command(&["upgrade"]);
            upgrade.args(etcd.is_none().then_some("--without-etcd"));
            let ended = upgrade.env("LD_PRELOAD", &library).env("DIE_AT", at.to_string()).start().finish();
            assert!(matches!(ended.status.code(), Some(0 | 9)), "{ended:?}");
            !ended.status.success()
        };
        let assert_all_are_locked_out = |at: &usize| {
            let marker = fs::read_to_string(cluster.volumes_dir().join(".blockpool/marker")).unwrap();
            assert!(marker.starts_with("{\"version\":5,") && !everything(&cluster)[1].contains("number_in_format_2"));
            if etcd.is_some() || *at == 1 {
                assert!(cluster.fails("recover").contains("blockpool upgrade"));
            }
        };
        let kills = (1..).step_by(step).take_while(is_killed).inspect(assert_all_are_locked_out).count();
        assert!(kills > 3, "only {kills} runs were killed");
        println!("runs that were killed: {kills}");
        etcd.is_none().then(|| cluster.ok("recover"));
        start_and_assert_all_is_whole(&cluster);
    }
}

#[test]
fn a_drained_array_whose_etcd_is_lost_is_upgraded_and_recovered_without_writes_that_were_given_up() {
    let cluster = unpacked();
    go_back_to(&cluster, "drained", None);
    // What a power cut had left in blocks that no map lists.
    for disk in ["plain", "whole", "linked"] {
        overwrite(cluster.volumes_dir().join(disk), 3 << 20, 5 << 12);
    }
    assert_is_refused(&cluster, "upgrade --without-etcd", "--trust-files");
    assert!(cluster.ok("upgrade --without-etcd --trust-files").contains("`blockpool recover`"));
    cluster.ok("recover");
    start_and_assert_all_is_whole(&cluster);
}

#[test]
fn a_backup_is_exported_and_restored_without_an_upgrade_also_if_its_disk_was_in_use() {
    let cluster = unpacked();
    let (drained, running) = (cluster.path("drained"), cluster.path("running"));
    fs::remove_dir_all(format!("{drained}/.blockpool")).unwrap();
    assert!(read(&cluster, "running/durable")[..1 << 20] != read(&cluster, "drained/durable")[..1 << 20]);
    for disk in old_disks(&cluster) {
        cluster.ok(&format!("disk export {disk} {} --from {running}", cluster.path(&disk)));
        assert_same(&disk, &read(&cluster, &disk), &read(&cluster, &format!("read/{disk}")));
        cluster.ok(&format!("disk restore {disk} --from {drained}"));
        assert_is_as_it_was(&cluster, &disk);
    }

    let export = |disk: &str| cluster.fails(&format!("disk export {disk} {} --from {running}", cluster.path("out")));
    fs::copy(format!("{running}/unwritten"), format!("{running}/linked")).unwrap();
    assert!(export("linked").contains("of another time or disk"));
    let (mut start, log) = (vec![0; 1 << 20], redo_log(&running, "durable"));
    fs::File::open(&log).unwrap().read_exact_at(&mut start, 0).unwrap();
    let data = start.chunks(4096).position(|block| block.starts_with(b"logged 5\n")).unwrap() as u64;
    for (block, reason) in [(data, "at byte 20480 are lost"), (data - 1, "it has lost writes")] {
        overwrite(&log, block << 12, 100);
        assert!(export("durable").contains(reason));
    }
}
