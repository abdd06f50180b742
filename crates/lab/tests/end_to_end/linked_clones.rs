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
    cluster.write(0, "vm", offset, data);
    content[offset..][..data.len()].copy_from_slice(data);
    wait_until("the disk is clean", || on_host(cluster, "drain").is_empty() && cluster.disk("vm")["state"] == "clean");
}

/// Runs a command through a host's mount, which a command that is held up in the operator's doesn't block.
pub fn on_host(cluster: &Cluster, words: &str) -> String {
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

/// Holds a release whose draft is filled. An earlier rename has pinned the draft.
fn release_at_a_rename(cluster: &Cluster, renames_done: usize) -> Held {
    Held::at(cluster, "disk release vm", "rename ", 1 + renames_done)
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
    ] {
        assert!(cluster.fails(&command).contains("linked clone"), "{command}");
    }
    cluster.ok(&format!("disk restore vm --from {snapshot} --as other"));
    assert_eq!(cluster.disk("other")["linked"], true);
    cluster.assert_holds(0, "other", &content);
}

#[test]
fn nor_is_a_copy_whose_size_has_been_rounded_up() {
    let Some((cluster, _)) = with_linked_clone(Backend::Files) else { return };
    let (converted, padded) = (file_of(&cluster, "converted"), file_of(&cluster, "padded"));
    tool("qemu-img").args(["convert", "-f", "raw", "-O", "raw"]).arg(file_of(&cluster, "vm")).arg(converted).succeeds();
    let mut bytes = cluster.volume("vm");
    bytes.resize(bytes.len().next_multiple_of(4096), 0);
    fs::write(padded, bytes).unwrap();
    let assert_refused = |option: &str| {
        for copy in ["converted", "padded"] {
            let import = format!("image import other {}", file_of(&cluster, copy).display());
            for command in [format!("disk adopt {copy}"), format!("image adopt {copy}"), import] {
                assert!(cluster.fails(&format!("{command}{option}")).contains("linked clone"), "{command}");
            }
        }
    };
    assert_refused(" --as-is");
    cluster.ok("disk delete vm");
    cluster.ok("image delete golden");
    assert_refused("");
}

#[test]
fn nor_is_a_copy_that_has_been_grown() {
    let Some((cluster, _)) = with_linked_clone(Backend::Files) else { return };
    let mut bytes = cluster.volume("vm");
    bytes.resize(bytes.len().next_multiple_of(MIB) + MIB, 0);
    fs::write(file_of(&cluster, "grown"), bytes).unwrap();
    let import = format!("image import other {}", file_of(&cluster, "grown").display());
    for command in ["disk adopt grown", "image adopt grown", &import] {
        assert!(cluster.fails(&format!("{command} --as-is")).contains("linked clone"), "{command}");
    }
}

#[test]
fn nor_is_a_copy_that_has_been_grown_by_a_hole_once_its_image_is_gone() {
    let Some((cluster, _)) = with_linked_clone(Backend::Files) else { return };
    let grown = file_of(&cluster, "grown");
    fs::write(&grown, cluster.volume("vm")).unwrap();
    fs::File::options().write(true).open(&grown).unwrap().set_len(1 << 30).unwrap();
    cluster.ok("disk delete vm");
    cluster.ok("image delete golden");
    for command in ["disk adopt grown", "image adopt grown", &format!("image import other {}", grown.display())] {
        assert!(cluster.fails(command).contains("linked clone"), "{command}");
    }
}

#[test]
fn nor_is_a_copy_that_has_been_grown_by_zeros_once_its_image_is_gone() {
    let Some((cluster, content)) = with_linked_clone(Backend::Files) else { return };
    let (snapshot, redo_log) = (snapshot(&cluster), cluster.disk("vm")["redo_log"].as_str().unwrap().to_owned());
    let (grown, holed) = (file_of(&cluster, "grown"), file_of(&cluster, "holed"));
    let mut bytes = cluster.volume("vm");
    bytes.resize(24 * MIB, 0);
    for path in [&grown, &holed, &format!("{snapshot}/vm").into()] {
        fs::write(path, &bytes).unwrap();
    }
    File::options().write(true).open(&holed).unwrap().write_all_at(&[0; 512], 1 << 30).unwrap();
    cluster.ok("disk delete vm");
    cluster.ok("image delete golden");
    for copy in ["grown", "holed"] {
        let import = format!("image import other {}", file_of(&cluster, copy).display());
        for command in [format!("disk adopt {copy}"), format!("image adopt {copy}"), import] {
            let refusal = cluster.fails(&command);
            assert!(refusal.contains("linked clone") && refusal.contains("--as-is"), "{command}: {refusal}");
        }
    }
    // A plain disk's guest could have written the same bytes.
    cluster.ok("disk adopt grown --as-is");
    cluster.assert_holds(1, "grown", &bytes);

    cluster.ok("disk delete grown");
    let is_manifest = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("_manifest.");
    let files = fs::read_dir(&snapshot).unwrap().map(|entry| entry.unwrap().path());
    files.filter(is_manifest).for_each(|path| fs::remove_file(path).unwrap());
    cluster.ok(&format!("disk restore vm --from {snapshot} --as back --redo-log {redo_log} --trust-files"));
    cluster.assert_holds(1, "back", &content);
}

#[test]
fn a_guest_cannot_give_its_disk_a_label_that_counts() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let size = MIB + 1000;
    cluster.import("odd", &vec![1; size]);
    fs::write(file_of(&cluster, "file"), vec![1; size]).unwrap();
    for command in [&format!("disk create vm --size {size}"), "disk clone vm --from odd", "disk adopt file"] {
        assert!(cluster.fails(command).contains("multiple of 512"), "{command}");
    }

    let origin = r#"{"image": 1, "volume": {"name": "victim", "id": 1, "size_bytes": 1048576}, "linked": true}"#;
    let title = "This file is not a whole disk. It is the volume of a blockpool linked clone of";
    let mut content = [vec![7; MIB], format!("{:1000}", format!("{title}\n{origin}")).into(), vec![0; 24]].concat();
    cluster.ok(&format!("disk create vm --size {}", content.len()));
    cluster.ok("disk create victim --size 1MiB");
    cluster.write(0, "vm", 0, &content);
    cluster.ok("drain");
    let (snapshot, redo_log) = (snapshot(&cluster), cluster.disk("vm")["redo_log"].as_str().unwrap().to_owned());
    cluster.ok("disk release vm");
    assert!(!cluster.fails("disk adopt vm").contains("victim"));
    cluster.ok("disk adopt vm --as-is");
    cluster.assert_holds(1, "vm", &content);

    // An earlier version allowed the very size, so a snapshot may have such a disk.
    content.truncate(size);
    fs::write(format!("{snapshot}/vm"), &content).unwrap();
    let refusal = cluster.fails(&format!("disk restore vm --from {snapshot} --as back --redo-log {redo_log}"));
    assert!(refusal.contains("label") && !refusal.contains("victim"), "{refusal}");
    assert!(!cluster.ok("image list").contains("victim"));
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

fn volume_of(cluster: &Cluster, backend: Backend, disk: &str) -> String {
    match backend {
        Backend::StandIn => cluster.array_uri(disk),
        _ => file_of(cluster, disk).display().to_string(),
    }
}

/// A cluster whose hosts have all been killed, with a clone and a blank disk, and what each of those holds.
fn with_leftovers(backend: Backend) -> (Cluster, [(&'static str, Vec<u8>); 2]) {
    let (cluster, image) = (Cluster::with(|spec| spec.backend = backend), [[5; MIB], [0; MIB]].concat());
    cluster.import("golden", &image);
    cluster.ok("disk clone clone --from golden");
    cluster.ok("disk create blank --size 2MiB");
    let mut disks = [("clone", image), ("blank", vec![0; 2 * MIB])];
    let _guests = disks.each_mut().map(|(disk, content)| {
        let mut guest = cluster.start_guest(0, disk);
        content[..4096].fill(7);
        guest.write(0, &content[..4096]);
        guest
    });
    cluster.ok("drain");
    cluster.kill_all_hosts().unwrap();
    for (disk, _) in &disks {
        // What a direct write leaves if its batch is never logged. It spans both halves of the image.
        let volume = volume_of(&cluster, backend, disk);
        tool("qemu-io").args(["-f", "raw", "-c", "write -P 9 768k 512k", &volume]).succeeds();
    }
    (cluster, disks)
}

#[test]
fn a_reopen_takes_lost_writes_off_the_volume_so_that_no_later_damage_brings_them_back() {
    for backend in [Backend::StandIn, Backend::Files] {
        let (cluster, disks) = with_leftovers(backend);
        cluster.start_all_hosts().unwrap();
        disks.iter().for_each(|(disk, _)| cluster.wait_for_state(disk, "waiting"));
        cluster.ok("disk reopen --all --accept-data-loss");
        for (disk, content) in &disks {
            if cluster.disk(disk)["linked"] == false {
                assert_same(disk, &cluster.content(&volume_of(&cluster, backend, disk)), content);
            }
            if backend == Backend::Files {
                wait_until("it is clean", || cluster.disk(disk)["state"] == "clean");
                RedoFile::of(&cluster, disk).overwrite_notes();
                assert!(cluster.fails(&format!("drain {disk}")).contains("no readable note"));
                cluster.ok(&format!("disk reopen {disk} --accept-data-loss --volume-only"));
            }
            assert_same(disk, &cluster.content(&cluster.uri(1, disk)), content);
        }
    }
}

#[test]
fn leftovers_of_lost_writes_are_neither_served_nor_restored_nor_released() {
    for backend in [Backend::StandIn, Backend::Files] {
        let (cluster, disks) = with_leftovers(backend);
        let volume = |disk: &str| volume_of(&cluster, backend, disk);
        // Unlike a reopen, this leaves them on the volumes until the next drain.
        cluster.lose_etcd();
        cluster.ok("recover --abandon-hosts --accept-data-loss");
        cluster.start_all_hosts().unwrap();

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
    let (release, guest) = (release_at_a_write(&cluster), cluster.start_guest(2, "vm"));
    assert!(release.resume().finish().stderr.contains("disk detach vm"));
    assert_eq!(drafts(&cluster), [""; 0]);
    cluster.stop_guest(guest, "vm");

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
        let release = release_at_a_rename(&cluster, renames_done);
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
    assert!(!release_at_a_rename(&cluster, 0).refuse().finish().status.success());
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
        // An old copy that is reopened takes the disk back, as it does any other.
        if wrong != &old {
            let refusal = cluster.fails("disk reopen vm --accept-data-loss");
            assert!(refusal.contains("goes on waiting") && refusal.contains("restore"), "{refusal}");
        }
        assert_same("the volume", &fs::read(file_of(&cluster, "vm")).unwrap(), &volume);
        put(&right);
        assert_same("the disk", &cluster.content(&cluster.uri(1, "vm")), &content);
        wait_until("it is clean", || cluster.ok("drain").is_empty() && cluster.disk("vm")["state"] == "clean");
    }
}

#[test]
fn a_linked_clone_keeps_the_zeros_that_follow_a_bad_header() {
    let Some((cluster, mut content)) = with_linked_clone(Backend::Files) else { return };
    let redo_log = RedoFile::of(&cluster, "vm");
    let first = redo_log.log(&content[..4096]);
    content[8 * 4096..12 * 4096].fill(0);
    redo_log.log(&content[..12 * 4096]);
    redo_log.spoil(first);
    cluster.ok(&format!("disk restore vm --from {} --as saved --volume-only", snapshot(&cluster)));
    cluster.assert_holds(0, "saved", &content);
    assert!(cluster.fails("drain vm").contains("redo log"));
    cluster.ok("disk reopen vm --accept-data-loss");
    cluster.assert_holds(1, "vm", &content);
}

#[test]
fn a_linked_clone_that_does_without_its_block_map_loses_only_zeros_since_its_last_drain_and_says_so() {
    let Some((cluster, content)) = with_linked_clone(Backend::Files) else { return };
    // These reach the volume while the file has the copy of the map from before them.
    let (volume, disk_bytes) = (file_of(&cluster, "vm"), content.len().next_multiple_of(4096));
    let drained_end = fs::read(&volume).unwrap().split_off(disk_bytes);
    let mut later = content.clone();
    write(&cluster, &mut later, MIB / 2, &[0; 8192]);
    File::options().write(true).open(&volume).unwrap().write_all_at(&drained_end, disk_bytes as u64).unwrap();
    RedoFile::of(&cluster, "vm").overwrite_notes();
    assert!(cluster.fails("drain vm").contains("no readable note"));
    for (disk, command) in [
        ("saved", format!("disk restore vm --from {} --as saved --volume-only", snapshot(&cluster))),
        ("vm", "disk reopen vm --accept-data-loss --volume-only".into()),
    ] {
        assert!(cluster.ok(&command).contains("set to zeros"), "{command}");
        cluster.assert_holds(1, disk, &content);
    }
    cluster.ok("disk release vm");
    assert_released(&cluster, &content);
}

#[test]
fn a_linked_clone_that_sets_an_old_redo_log_aside_keeps_its_newer_volume() {
    let Some((cluster, mut content)) = with_linked_clone(Backend::Files) else { return };
    let (path, mut old) = (RedoFile::of(&cluster, "vm").path, vec![0; 4 * MIB]);
    File::open(&path).unwrap().read_exact_at(&mut old, 0).unwrap();
    write(&cluster, &mut content, MIB / 2, &[3; 8192]);
    File::options().write(true).open(&path).unwrap().write_all_at(&old, 0).unwrap();
    assert!(cluster.fails("drain vm").contains("ends before"));
    cluster.ok("disk reopen vm --accept-data-loss --volume-only");
    cluster.assert_holds(1, "vm", &content);
}

#[test]
fn the_copy_of_a_block_map_forgets_the_blocks_that_a_reopen_gives_up() {
    let Some((cluster, content)) = with_linked_clone(Backend::Files) else { return };
    let (path, mut old) = (RedoFile::of(&cluster, "vm").path, vec![0; 4 * MIB]);
    File::open(&path).unwrap().read_exact_at(&mut old, 0).unwrap();
    write(&cluster, &mut content.clone(), MIB / 2, &[3; 8192]);
    File::options().write(true).open(&path).unwrap().write_all_at(&old, 0).unwrap();
    assert!(cluster.fails("drain vm").contains("ends before"));
    cluster.ok("disk reopen vm --accept-data-loss");
    cluster.ok(&format!("disk restore vm --from {} --as saved --volume-only", snapshot(&cluster)));
    cluster.assert_holds(1, "saved", &content);
}

/// A library that makes every read of one byte of one file fail.
const BAD_SECTOR: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *buffer, size_t length, off64_t offset) {
  struct stat file;
  if (fstat(fd, &file) || file.st_ino != INODE || offset > BYTE || offset + (off64_t)length <= BYTE)
    return syscall(SYS_pread64, fd, buffer, length, offset);
  errno = EIO;
  return -1;
}
"#;

#[test]
fn a_bad_sector_in_a_snapshots_volume_costs_only_its_block() {
    let Some((cluster, mut content)) = with_linked_clone(Backend::Files) else { return };
    write(&cluster, &mut content, MIB / 2, &[3; 3 * 4096]);
    cluster.ok("drain vm");
    let (snapshot, bad) = (snapshot(&cluster), MIB / 2 + 4096);
    let [source, library] = ["bad.c", "bad.so"].map(|name| cluster.path(name));
    fs::write(&source, BAD_SECTOR).unwrap();
    let inode = fs::metadata(format!("{snapshot}/vm")).unwrap().ino();
    let place = [format!("-DINODE={inode}UL"), format!("-DBYTE={bad}")];
    tool("cc").args(["-shared", "-fPIC", "-o", &library, &source]).args(place).succeeds();
    let restore = |arguments: &str| {
        let mut command = cluster.command(&["disk", "restore", "vm", "--from", &snapshot]);
        command.args(arguments.split(' ')).env("LD_PRELOAD", &library).start().finish()
    };

    for (name, option) in [("whole", ""), ("alone", " --volume-only")] {
        let refused = restore(&format!("--as {name}{option}"));
        assert!(!refused.status.success() && refused.stderr.contains("add --skip-bad-blocks"), "{}", refused.stderr);
        let restored = restore(&format!("--as {name}{option} --skip-bad-blocks"));
        let said = restored.stdout + &restored.stderr;
        assert!(restored.status.success() && said.contains(&format!("lost the 4 KiB at byte {bad}")), "{said}");
        // Without the redo log, blocks of zeros are the image's again, so only the written ones are compared.
        content[bad..][..4096].fill(0);
        let range = if option.is_empty() { 0..content.len() } else { MIB / 2..MIB / 2 + 3 * 4096 };
        assert_same(name, &cluster.connect(1, name).read(range.start, range.len()), &content[range]);
    }
}
