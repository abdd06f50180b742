//! Volumes that are not the whole disk (R24): linked clones, and volumes with leftovers of lost writes.

use crate::harness::{Cluster, Held, MIB, Run, assert_same, program, random_bytes, tool, wait_until};
use crate::redo_logs::RedoFile;
use crate::redo_logs::restoring::snapshot;
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::Backend;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::Command;

/// A cluster with the image `golden` and its linked clone `vm`, whose guest has written and set to zeros some of the
/// image's blocks. Gives what the guest sees. None on storage that can clone.
fn with_linked_clone(backend: Backend) -> Option<(Cluster, Vec<u8>)> {
    if backend == Backend::Mount && !Ability::Fuse.is_here_or_skip() {
        return None;
    }
    let cluster = Cluster::with(|spec| spec.backend = backend);
    // The image has a hole, and its last block is partial.
    let mut content = [random_bytes(1, 2 * MIB), vec![0; 4 * MIB], random_bytes(2, MIB + 512)].concat();
    cluster.import("golden", &content);
    let mut clone = tool("cp");
    if clone.current_dir(cluster.path("")).args(["--reflink", "golden.raw", "clone"]).start().finish().status.success()
    {
        eprintln!("skipped: the temporary folder's file system has reflinks");
        return None;
    }
    cluster.ok("disk clone vm --from golden");
    write(&cluster, &mut content, 5000, &[7; 6000]);
    write(&cluster, &mut content, MIB, &[0; 8192]);
    Some((cluster, content))
}

/// Leaves the disk clean.
fn write(cluster: &Cluster, content: &mut [u8], offset: usize, data: &[u8]) {
    cluster.connect(0, "vm").write(offset, data);
    content[offset..][..data.len()].copy_from_slice(data);
    wait_until("the disk is clean", || on_host(cluster, "drain").is_empty() && cluster.disk("vm")["state"] == "clean");
}

/// Runs a command through a host's mount, which a command that is held up in the operator's doesn't block.
fn on_host(cluster: &Cluster, words: &str) -> String {
    cluster.ok(&format!("--config {}/config/host-1.toml {words}", cluster.dir().display()))
}

fn file_of(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.volumes_dir().join(name)
}

fn drafts(cluster: &Cluster) -> Vec<String> {
    let names = fs::read_dir(cluster.volumes_dir()).unwrap().map(|entry| entry.unwrap().file_name());
    names.map(|name| name.into_string().unwrap()).filter(|name| name.starts_with("_blockpool-draft")).collect()
}

#[track_caller]
fn assert_released(cluster: &Cluster, content: &[u8]) {
    assert_same("the released file", &fs::read(file_of(cluster, "vm")).unwrap(), content);
    assert_eq!(drafts(cluster), [""; 0]);
}

/// Holds a release at its second write, when its draft is partly filled.
fn release_at_a_write(cluster: &Cluster) -> Held {
    Held::at(cluster, "disk release vm", "write ", 1)
}

#[test]
fn a_clone_on_plain_files_copies_nothing_and_its_release_fills_it_in() {
    let Some((cluster, content)) = with_linked_clone(Backend::Files) else { return };
    let used_bytes = || fs::metadata(file_of(&cluster, "vm")).unwrap().blocks() * 512;
    assert!(used_bytes() <= 128 << 10);
    cluster.ok("disk create blank --size 1MiB");
    assert_eq!(["vm", "blank"].map(|disk| cluster.disk(disk)["linked"].as_bool()), [Some(true), Some(false)]);
    cluster.assert_holds(1, "vm", &content);
    for command in ["image delete golden", "image release golden"] {
        assert!(cluster.fails(command).contains("1 clones"));
    }

    let line = format!("stty cols 100 rows 24; {} disk release vm", program("blockpool").display());
    let mut terminal = Command::new("script");
    terminal.args(["-qec", &line, "/dev/null"]).env("TERM", "xterm").env("BLOCKPOOL_CONFIG", cluster.config_path());
    assert!(terminal.succeeds().contains("filling ["));
    cluster.ok("image delete golden");
    assert_released(&cluster, &content);
    assert!(used_bytes() < 4 * MIB as u64, "the image's hole should stay one");
    cluster.ok("disk adopt vm");
    cluster.assert_holds(2, "vm", &content);
}

#[test]
fn a_clone_stays_whole_where_the_array_can_clone() {
    let (cluster, image) = (Cluster::start(), random_bytes(1, MIB));
    cluster.import("golden", &image);
    cluster.ok("disk clone vm --from golden");
    assert_eq!(cluster.disk("vm")["linked"], false);
    assert_same("the volume", &cluster.content(&cluster.array_uri("vm")), &image);
}

#[test]
fn no_copy_of_a_linked_clones_volume_is_taken_for_a_disk_or_an_image() {
    let Some((cluster, content)) = with_linked_clone(Backend::Files) else { return };
    let (copy, snapshot) = (file_of(&cluster, "copy"), snapshot(&cluster));
    fs::write(&copy, fs::read(file_of(&cluster, "vm")).unwrap()).unwrap();
    for command in [
        "disk adopt copy --volume-only --as-is".into(),
        "image adopt copy --volume-only --as-is".into(),
        format!("image import other {} --as-is", copy.display()),
        format!("disk restore vm --from {snapshot} --as other --volume-only"),
    ] {
        assert!(cluster.fails(&command).contains("linked clone"), "{command}");
    }
    cluster.ok(&format!("disk restore vm --from {snapshot} --as other"));
    assert_eq!(cluster.disk("other")["linked"], true);
    cluster.assert_holds(0, "other", &content);
}

#[test]
fn a_linked_clone_is_restored_whole_on_an_array_that_can_clone() {
    let Some((old, content)) = with_linked_clone(Backend::Files) else { return };
    let kept = tempfile::tempdir().unwrap();
    fs::rename(snapshot(&old), kept.path()).unwrap();
    drop(old);
    let cluster = Cluster::start();
    cluster.ok(&format!("disk restore vm --from {}", kept.path().display()));
    assert_eq!(cluster.disk("vm")["linked"], false);
    assert_same("the volume", &cluster.content(&cluster.array_uri("vm")), &content);
    cluster.assert_holds(0, "vm", &content);
}

#[test]
fn a_recovered_linked_clone_is_still_linked_and_still_holds_its_image() {
    let Some((cluster, content)) = with_linked_clone(Backend::Files) else { return };
    cluster.kill_all_hosts().unwrap();
    cluster.lose_etcd();
    cluster.ok("recover --abandon-hosts --accept-data-loss");
    cluster.start_all_hosts().unwrap();
    assert_eq!(cluster.disk("vm")["linked"], true);
    assert!(cluster.fails("image delete golden --ignore-overlays").contains("1 clones"));
    cluster.ok("disk release vm");
    assert_released(&cluster, &content);
}

#[test]
fn leftovers_of_lost_writes_are_neither_served_nor_restored_nor_released() {
    for backend in [Backend::StandIn, Backend::Files] {
        let (cluster, image) = (Cluster::with(|spec| spec.backend = backend), [[5; MIB], [0; MIB]].concat());
        cluster.import("golden", &image);
        cluster.ok("disk clone clone --from golden");
        cluster.ok("disk create blank --size 2MiB");
        let mut disks = [("clone", image), ("blank", vec![0; 2 * MIB])];
        let _guests = disks.each_mut().map(|(disk, content)| {
            let mut guest = cluster.connect(0, disk);
            content[..4096].fill(7);
            guest.write(0, &content[..4096]);
            guest
        });
        cluster.ok("drain");
        cluster.kill_all_hosts().unwrap();
        let volume = |disk: &str| match backend {
            Backend::StandIn => cluster.array_uri(disk),
            _ => file_of(&cluster, disk).display().to_string(),
        };
        for (disk, _) in &disks {
            // What a direct write leaves if its batch is never logged. It spans both halves of the image.
            tool("qemu-io").args(["-f", "raw", "-c", "write -P 9 768k 512k", &volume(disk)]).succeeds();
        }
        cluster.start_all_hosts().unwrap();
        disks.iter().for_each(|(disk, _)| cluster.wait_for_state(disk, "waiting"));
        cluster.ok("disk reopen --all --accept-data-loss");

        let snapshot = (backend == Backend::Files).then(|| snapshot(&cluster));
        for (disk, content) in &disks {
            assert_same(disk, &cluster.content(&cluster.uri(1, disk)), content);
            cluster.ok(&format!("disk release {disk}"));
            assert_same(disk, &cluster.content(&volume(disk)), content);
            if let Some(snapshot) = &snapshot {
                cluster.ok(&format!("disk restore {disk} --from {snapshot} --as {disk}2"));
                cluster.ok(&format!("disk release {disk}2"));
                assert_same(disk, &cluster.content(&volume(&format!("{disk}2"))), content);
            }
        }
        assert_eq!(drafts(&cluster), [""; 0]);
    }
}

#[test]
fn a_guest_that_comes_during_the_filling_loses_nothing() {
    let Some((cluster, mut content)) = with_linked_clone(Backend::Mount) else { return };
    let (release, guest) = (release_at_a_write(&cluster), cluster.connect(2, "vm"));
    assert!(release.resume().finish().stderr.contains("in use on host-2"));
    assert_eq!(drafts(&cluster), [""; 0]);
    drop(guest);

    let release = release_at_a_write(&cluster);
    write(&cluster, &mut content, 0, &random_bytes(3, 2 * MIB));
    assert_eq!(release.resume().finish().stderr, "");
    assert_released(&cluster, &content);
}

#[test]
fn a_late_write_of_the_filling_lands_on_nothing_that_a_guest_has_written() {
    let Some((cluster, mut content)) = with_linked_clone(Backend::Mount) else { return };
    let first = release_at_a_write(&cluster);
    on_host(&cluster, "disk release vm");
    on_host(&cluster, "disk adopt vm");
    let newer = random_bytes(3, content.len());
    write(&cluster, &mut content, 0, &newer);
    assert_ne!(first.resume().finish().stderr, "");
    cluster.assert_holds(1, "vm", &newer);
    assert_eq!(drafts(&cluster), [""; 0]);
}

#[test]
fn a_release_that_wakes_after_a_recovery_replaces_nothing() {
    // The draft takes first the volume's name, and then its identity.
    for renames_done in 0..2 {
        let Some((cluster, mut content)) = with_linked_clone(Backend::Mount) else { return };
        let release = Held::at(&cluster, "disk release vm", "rename ", renames_done);
        cluster.kill_all_hosts().unwrap();
        cluster.lose_etcd();
        on_host(&cluster, "recover --abandon-hosts --accept-data-loss");
        cluster.start_all_hosts().unwrap();
        write(&cluster, &mut content, 0, &random_bytes(3, MIB));
        assert_ne!(release.resume().finish().stderr, "");
        cluster.assert_holds(1, "vm", &content);
        cluster.ok("disk release vm");
        assert_released(&cluster, &content);
    }
}

#[test]
fn a_release_that_finds_no_room_leaves_the_disk_as_it_was() {
    let Some((cluster, content)) = with_linked_clone(Backend::Mount) else { return };
    let release = release_at_a_write(&cluster);
    cluster.break_mount(MountFault::Full, Scope::default()).unwrap();
    assert!(release.resume().finish().stderr.contains("stays a disk"));
    assert_eq!(drafts(&cluster), [""; 0]);
    cluster.heal_mounts(None).unwrap();
    cluster.assert_holds(1, "vm", &content);
}

#[test]
fn a_release_does_not_fill_a_clone_in_from_an_image_that_has_changed() {
    let Some((cluster, content)) = with_linked_clone(Backend::Files) else { return };
    let image = File::options().write(true).open(file_of(&cluster, "golden")).unwrap();
    image.write_all_at(b"change", 6 * MIB as u64).unwrap();
    assert!(cluster.fails("disk release vm").contains("golden has changed"));
    assert_eq!(drafts(&cluster), [""; 0]);
    image.write_all_at(&content[6 * MIB..][..4096], 6 * MIB as u64).unwrap();
    cluster.ok("disk release vm");
    assert_released(&cluster, &content);
}

#[test]
fn a_release_whose_draft_has_been_removed_keeps_all_that_the_disk_is_restored_from() {
    let Some((cluster, content)) = with_linked_clone(Backend::Mount) else { return };
    assert!(!Held::at(&cluster, "disk release vm", "rename ", 0).refuse().finish().status.success());
    let draft = drafts(&cluster).remove(0);
    for name in [format!(".blockpool/volumes/{}", draft.rsplit('-').next().unwrap()), draft] {
        fs::remove_file(cluster.mount_point(None).join(name)).unwrap();
    }
    assert!(cluster.fails("disk release vm").contains("restore it under another name"));
    cluster.ok(&format!("disk restore vm --from {} --as saved", cluster.volumes_dir().display()));
    cluster.assert_holds(0, "saved", &content);
}

#[test]
fn a_linked_clone_that_gives_up_its_chain_keeps_its_block_map_and_all_that_was_applied() {
    let Some((cluster, mut content)) = with_linked_clone(Backend::Files) else { return };
    // The blocks beside the bad one are applied, and no note will ever list them.
    let (mut logged, before) = (random_bytes(3, MIB / 2), content.clone());
    logged[8 * 4096..9 * 4096].fill(0);
    RedoFile::of(&cluster, "vm").log_with_bad_block(&logged, 5);
    content[..logged.len()].copy_from_slice(&logged);
    content[5 * 4096..6 * 4096].copy_from_slice(&before[5 * 4096..6 * 4096]);
    assert!(cluster.fails("drain vm").contains("not what was logged"));
    cluster.ok("disk reopen vm --accept-data-loss");
    cluster.assert_holds(1, "vm", &content);
    cluster.ok("disk release vm");
    assert_released(&cluster, &content);
}

#[test]
fn a_linked_clone_without_a_current_block_map_waits_and_is_never_filled_in() {
    let Some((cluster, mut content)) = with_linked_clone(Backend::Files) else { return };
    let redo_log = RedoFile::of(&cluster, "vm");
    let put = |bytes: &[u8]| File::options().write(true).open(&redo_log.path).unwrap().write_all_at(bytes, 0).unwrap();
    let head = || {
        let mut bytes = vec![0; 4 * MIB];
        File::open(&redo_log.path).unwrap().read_exact_at(&mut bytes, 0).unwrap();
        bytes
    };
    let old = head();
    write(&cluster, &mut content, MIB / 2, &[0; 8192]);
    let (right, volume) = (head(), fs::read(file_of(&cluster, "vm")).unwrap());
    for (wrong, damage) in [(&old, "ends before"), (&vec![0xee; MIB], "no readable note")] {
        put(wrong);
        assert!(cluster.fails("disk release vm").contains(damage));
        let refusal = cluster.fails("disk reopen vm --accept-data-loss --volume-only");
        assert!(refusal.contains("goes on waiting") && refusal.contains("restore"), "{refusal}");
        assert_same("the volume", &fs::read(file_of(&cluster, "vm")).unwrap(), &volume);
        put(&right);
        assert_same("the disk", &cluster.content(&cluster.uri(1, "vm")), &content);
        wait_until("it is clean", || cluster.ok("drain").is_empty() && cluster.disk("vm")["state"] == "clean");
    }
}
