//! `disk reset` (D12, D15).

use crate::harness::{Cluster, MIB, Run, assert_same, nbd, random_bytes, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::MountFault;
use blockpool_lab::cluster::Backend;

/// With the images `old`, of 1 MiB, and `new`, of 2.
fn with_images() -> (Cluster, Vec<u8>, Vec<u8>) {
    with_images_on(Backend::Files)
}

fn with_images_on(backend: Backend) -> (Cluster, Vec<u8>, Vec<u8>) {
    let cluster = Cluster::with(|spec| spec.backend = backend);
    let (old, new) = (random_bytes(1, MIB), random_bytes(2, 2 * MIB));
    cluster.import("old", &old);
    cluster.import("new", &new);
    (cluster, old, new)
}

#[track_caller]
/// A copy must not go on into other content (D16).
fn assert_fails_to_read(reader: &mut nbd::Client) {
    reader.send(&nbd::request(nbd::READ, 0, 4096)).unwrap();
    assert_eq!(reader.reply().unwrap(), libc::EIO as u32);
}

fn assert_reads(cluster: &Cluster, disk: &str, expected: &[u8]) {
    (0..3).for_each(|host| assert_same(disk, &cluster.content(&cluster.uri(host, disk)), expected));
}

#[test]
fn a_clone_goes_back_to_its_image_and_on_to_a_larger_one() {
    let (cluster, old, new) = with_images();
    cluster.ok("disk clone vm other --from old");
    cluster.write(0, "other", 0, &[3; 4096]);
    cluster.write(0, "vm", 0, &[1; 8192]);
    cluster.ok("drain");
    cluster.write(1, "vm", 4096, &[2; 8192]);
    let mut reader = cluster.connect(2, "vm");
    assert_eq!(reader.read(4096, 4096), [2; 4096]);

    cluster.ok("disk reset vm");
    assert_fails_to_read(&mut reader);
    assert_reads(&cluster, "vm", &old);
    assert_eq!(cluster.connect(1, "other").read(0, 4096), [3; 4096]);

    cluster.write(2, "vm", 0, &[4; 4096]);
    cluster.ok("disk reset vm --to new");
    assert_reads(&cluster, "vm", &new);
    let row = cluster.disk("vm");
    assert!(row["image"] == "new" && row["size_bytes"] == 2 * MIB && row["next_image"].is_null(), "{row}");
    assert!(cluster.fails("image delete new").contains("1 clones"));
    assert!(cluster.fails("image delete old").contains("1 clones"));
    cluster.ok("disk delete other");
    cluster.ok("image delete old");
    assert_fails_to_read(&mut reader);
    cluster.ok("drain");
    assert_same("its folder", &cluster.exported("vm"), &new);
    cluster.ok("disk delete vm --force");
    cluster.ok("image delete new");
}

#[test]
fn what_is_discarded_is_not_written() {
    // A host that is short of memory would log at once.
    let cluster = Cluster::with(|spec| spec.memory_bytes = 1 << 30);
    cluster.import("golden", &random_bytes(1, 16 * MIB));
    cluster.ok("disk clone vm --from golden");
    let written = || cluster.array_metrics().get("array_bytes_total", "op=\"write\"") as usize;
    // Writes are logged after 5 s whatever happens, so a round on a busy machine may prove nothing.
    wait_until("a reset has come before its disk's writes were due", || {
        let (before, began) = (written(), std::time::Instant::now());
        cluster.start_guest(0, "vm").write(0, &random_bytes(rand::random(), MIB));
        cluster.ok("disk reset vm --force");
        let is_in_time = began.elapsed().as_secs() < 4;
        cluster.ok("drain");
        assert!(!is_in_time || written() - before < MIB / 4, "{} bytes were written", written() - before);
        is_in_time
    });
}

#[test]
fn a_rollout_leaves_running_vms_alone() {
    let (cluster, old, new) = with_images();
    cluster.ok("disk clone idle pooled personal --from old");
    cluster.ok("disk clone plain --from old --plain");
    cluster.ok("disk auto-reset idle pooled on");
    let (mut pooled, mut personal) = (cluster.start_guest(0, "pooled"), cluster.start_guest(1, "personal"));
    pooled.write(0, &[1; 4096]);
    personal.write(0, &[2; 4096]);

    for force in ["", " --force"] {
        let refusal = cluster.fails(&format!("disk reset --clones-of old --to new{force}"));
        assert!(refusal.contains("disk personal is in use") && !refusal.contains("more failed"), "{refusal}");
    }
    assert_reads(&cluster, "idle", &new);
    assert_reads(&cluster, "plain", &old);
    for (guest, byte) in [(&mut pooled, 1), (&mut personal, 2)] {
        guest.write(4096, &[byte; 4096]);
        assert_same("a running VM", &guest.read(0, MIB), &[&[byte; 8192], &old[8192..]].concat());
    }
    assert!(cluster.disk("pooled")["next_image"] == "new" && cluster.disk("personal")["next_image"].is_null());
    cluster.ok("disk delete idle");
    assert!(cluster.fails("image delete new").contains("pooled"));

    cluster.ok("disk reset --clones-of new --to old");
    assert!(cluster.disk("pooled")["next_image"].is_null());
    cluster.ok("disk reset pooled --to new");
    cluster.ok("disk auto-reset pooled off");
    assert!(cluster.disk("pooled")["next_image"].is_null());
    cluster.ok("disk auto-reset pooled on");
    cluster.ok("disk reset pooled --to new");
    cluster.stop_guest(pooled, "pooled");
    cluster.ok("disk reset pooled");
    assert_reads(&cluster, "pooled", &new);
}

#[test]
fn a_rollout_names_the_written_clones_that_it_skips() {
    let (cluster, old, new) = with_images();
    cluster.ok("disk clone fresh idle wiped pooled drained dirty reverted --from old");
    cluster.ok("disk auto-reset pooled on");
    cluster.stop_guest(cluster.start_guest(0, "idle"), "idle");
    let last = MIB - 4096;
    ["wiped", "pooled", "drained", "reverted"].iter().for_each(|disk| cluster.write(0, disk, last, &[1; 4096]));
    cluster.ok("disk snapshot reverted work");
    cluster.ok("disk reset wiped reverted");
    cluster.ok("disk revert reverted work");
    cluster.ok("drain");
    cluster.write(1, "dirty", last, &[1; 4096]);

    let rollout = cluster.command(&["disk", "reset", "--clones-of", "old", "--to", "new"]).start().finish();
    assert!(!rollout.status.success() && rollout.stderr.contains("skipped 3 disks"), "{rollout:?}");
    for disk in ["drained", "dirty", "reverted"] {
        assert!(rollout.stdout.contains(&format!("skipped {disk}: disk {disk} has been written")), "{rollout:?}");
        assert!(rollout.stdout.contains(&format!("`blockpool disk reset {disk} --to new`")), "{rollout:?}");
        assert_reads(&cluster, disk, &[&old[..last], &[1; 4096]].concat());
    }
    ["fresh", "idle", "wiped", "pooled"].iter().for_each(|disk| assert_reads(&cluster, disk, &new));

    cluster.ok("disk reset drained --to new");
    cluster.ok("disk reset --clones-of old --to new --force");
    ["drained", "dirty", "reverted"].iter().for_each(|disk| assert_reads(&cluster, disk, &new));
}

#[test]
fn a_forced_rollout_leaves_an_attached_desktop_to_its_next_boot() {
    let (cluster, old, _) = with_images();
    cluster.ok("disk clone pooled --from old");
    cluster.ok("disk auto-reset pooled on");
    cluster.attach_on(0, "pooled");
    assert!(cluster.fails("disk reset --clones-of old --force").contains("next boots"));
    cluster.ok("disk reset --clones-of old --to new --force");
    cluster.ok("disk reset pooled --to new --force");
    assert_eq!(cluster.disk("pooled")["next_image"], "new");
    assert_reads(&cluster, "pooled", &old);
}

#[test]
fn a_delete_takes_snapshots_only_if_it_is_forced() {
    let (cluster, old, _) = with_images();
    cluster.ok("disk clone vm other --from old");
    cluster.ok("disk snapshot vm monday");
    let refusal = cluster.fails("disk delete vm other");
    assert!(refusal.contains("disk vm has snapshots (monday)") && !refusal.contains("more failed"), "{refusal}");
    assert_reads(&cluster, "vm/monday", &old);
    cluster.ok("disk delete vm --force");
    cluster.ok("image delete old");
}

#[test]
fn a_refused_reset_changes_nothing() {
    let (cluster, old, _) = with_images();
    cluster.ok("disk clone vm --from old");
    cluster.ok("disk clone plain --from old --plain");
    cluster.ok("disk create blank --size 1MiB --layered");
    let disks = ["vm", "plain", "blank"];
    disks.iter().for_each(|disk| cluster.write(0, disk, 0, &[1; 4096]));
    for (command, why) in [
        ("reset vm typo", "no disk named \"typo\""),
        ("reset vm old", "old is an image"),
        ("reset vm --to typo", "no image named \"typo\""),
        ("reset vm --to plain", "plain is a disk"),
        ("reset --clones-of typo", "no image named \"typo\""),
        ("reset vm --clones-of old", "cannot be used with"),
        ("reset --to new", "required"),
        ("reset plain", "only a layered disk"),
        ("reset blank", "no image to go back to"),
        ("auto-reset plain on", "only a layered disk"),
        ("auto-reset blank on", "no image to go back to"),
    ] {
        let refusal = cluster.fails(&format!("disk {command}"));
        assert!(refusal.contains(why), "{command}: {refusal}");
    }
    let export = format!("vm@{}", cluster.attach_on(1, "vm").token);
    assert!(cluster.fails("disk reset vm --to new").contains("--force"));
    disks.iter().for_each(|disk| assert_eq!(cluster.connect(2, disk).read(0, 4096), [1; 4096]));

    cluster.ok("disk reset vm vm --force");
    assert!(!cluster.is_exported(1, &export));
    assert_reads(&cluster, "vm", &old);
}

#[test]
fn a_recovery_finds_the_new_image_and_the_mark() {
    let (cluster, _, mut new) = with_images();
    cluster.ok("disk clone closed open --from old");
    cluster.ok("disk auto-reset closed on");
    cluster.ok("disk snapshot closed before");
    cluster.ok("disk reset --clones-of old --to new");
    cluster.ok("drain closed");
    let _guest = cluster.start_guest(0, "open");
    cluster.kill_all_hosts().unwrap();
    cluster.lose_etcd();
    cluster.ok("recover");
    cluster.start_all_hosts().unwrap();

    for (disk, auto_reset) in [("closed", true), ("open", false)] {
        let row = cluster.disk(disk);
        assert!(row["image"] == "new" && row["size_bytes"] == 2 * MIB && row["auto_reset"] == auto_reset, "{row}");
    }
    assert!(cluster.fails("image delete new").contains("2 clones"));
    cluster.ok("disk reopen open --accept-data-loss");
    assert!(cluster.fails("image delete old").contains("a snapshot"));
    cluster.ok("disk delete-snapshot closed before");
    cluster.ok("image delete old");
    assert_reads(&cluster, "closed", &new);
    cluster.write(0, "open", MIB, &[1; 4096]);
    new[MIB..][..4096].fill(1);
    assert_reads(&cluster, "open", &new);
}

/// Kills a rollout from `old` to `new`, whose reset of `vm` lands only after `meanwhile`.
fn interrupt_rollout(meanwhile: impl Fn(&Cluster)) -> Option<Cluster> {
    let (cluster, _, new) = Ability::Fuse.is_here_or_skip().then(|| with_images_on(Backend::Mount))?;
    cluster.ok("disk clone vm --from old");
    let at_first = cluster.disk("vm")["epoch"].clone();
    cluster.break_mount(MountFault::Full, cluster.segments_of("vm")).unwrap();
    let reset = cluster.command(&["disk", "reset", "--clones-of", "old", "--to", "new"]).start();
    wait_until("a host has begun the reset", || cluster.disk("vm")["epoch"] != at_first);
    reset.signal(rustix::process::Signal::STOP);
    meanwhile(&cluster);
    cluster.heal_mounts(None).unwrap();
    wait_until("the reset has landed", || cluster.connect(0, "vm").read(0, 4096) == new[..4096]);
    Some(cluster)
}

#[test]
fn both_images_are_held_while_an_interrupted_reset_may_still_land() {
    let Some(cluster) = interrupt_rollout(|cluster| {
        assert!(cluster.fails("image delete new").contains("unfinished reset of vm"));
        assert!(cluster.fails("image delete old").contains("1 clones"));
    }) else {
        return;
    };
    cluster.ok("image delete old");
    assert!(cluster.fails("image delete new").contains("1 clones"));
}

#[test]
fn a_repeated_rollout_spares_a_disk_that_the_first_has_reset() {
    let Some(cluster) = interrupt_rollout(|_| {}) else { return };
    cluster.write(0, "vm", 0, &[1; 4096]);
    cluster.ok("disk reset --clones-of old --to new");
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [1; 4096]);
    assert_eq!(cluster.disk("vm")["image"], "new");
}

#[test]
fn an_image_is_not_deleted_although_etcd_has_missed_a_reset_to_it() {
    let (cluster, _, new) = with_images();
    cluster.ok("disk clone vm --from old");
    let record = cluster.etcdctl().args(["get", "--print-value-only", "/blockpool/names/vm"]).succeeds();
    cluster.ok("disk reset vm --to new");
    cluster.etcdctl().args(["put", "/blockpool/names/vm", record.trim()]).succeeds();
    cluster.etcdctl().args(["del", "--prefix", "/blockpool/clones/"]).succeeds();
    assert!(cluster.fails("image delete new").contains("1 clones"));
    assert_reads(&cluster, "vm", &new);
}
