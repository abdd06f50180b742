//! `disk restore`, and what `disk adopt` does with the files of a disk that this cluster doesn't know (R26).

use super::*;
use crate::harness::{Held, LAYOUTS, MIB, assert_same, random_bytes};
use blockpool_lab::cluster::Node;
use std::os::unix::fs::symlink;

fn identity_of(cluster: &Cluster, disk: &str) -> String {
    cluster.disk(disk)["folder"].as_str().unwrap().split('/').nth(1).unwrap().to_owned()
}

fn count_files(cluster: &Cluster) -> [usize; 2] {
    [".", "_blockpool-disks"].map(|folder| fs::read_dir(cluster.volumes_dir().join(folder)).unwrap().count())
}

/// Leaves files on the array that etcd doesn't know, as a command does that was paused across `blockpool recover`.
fn forget_all(cluster: &Cluster) {
    for prefix in ["names", "clones"] {
        cluster.etcdctl().args(["del", "--prefix", &format!("/blockpool/{prefix}/")]).succeeds();
    }
}

#[test]
fn a_disk_is_restored_with_its_logged_writes_its_settings_and_its_image_and_no_other_disk_changes() {
    LAYOUTS.into_iter().for_each(restore_beside_and_in_place);
}

fn restore_beside_and_in_place(layout: &str) {
    let cluster = on_files();
    // The last block is partial, and much of the image is zeros.
    let mut then = [random_bytes(1, 2 * MIB), vec![0; 30 * MIB], vec![9; 512]].concat();
    cluster.import("golden", &then);
    cluster.ok(&format!("disk clone vm1 vm1.data --from golden {layout}"));
    let mut neighbour = then.clone();
    then[..MIB].copy_from_slice(&random_bytes(2, MIB));
    then[65536..2 * 65536].fill(0);
    let guests = [log(&cluster, "vm1", &[(0, &then[..MIB])]), log(&cluster, "vm1.data", &[(0, &[1; 8192])])];
    let snapshot = snapshot(&cluster, "snapshot");
    drop(guests);
    let listing = || tool("ls").args(["-lAR", "--full-time", &snapshot]).succeeds();
    let (before, mut now) = (listing(), then.clone());
    for (disk, content) in [("vm1", &mut now), ("vm1.data", &mut neighbour)] {
        content[..16384].fill(2);
        write_and_drain(&cluster, disk, &content[..16384]);
    }

    assert!(cluster.fails(&format!("disk restore vm1 --from {snapshot}")).contains("already exists"));
    assert!(cluster.fails(&format!("disk restore vm2 --from {snapshot}")).contains("no manifest"));
    cluster.ok(&format!("disk restore vm1 --from {snapshot} --as old"));
    cluster.assert_holds(1, "vm1", &now);
    cluster.ok("disk delete vm1");
    cluster.ok(&format!("disk restore vm1 --from {snapshot}"));
    for disk in ["old", "vm1"] {
        assert!(bytes_taken(&cluster, disk) < 3 * MIB);
        assert_eq!(cluster.disk(disk)["layout"], layout[2..]);
        cluster.assert_holds(1, disk, &then);
        assert_eq!(cluster.disk(disk)["durable_flush"], true);
        assert_eq!(cluster.disk(disk)["write_through"], false);
    }
    assert!(cluster.ok("image list --json").contains("\"clones\":3"));
    cluster.assert_holds(1, "vm1.data", &neighbour);
    assert_eq!(listing(), before);
}

#[test]
fn a_bad_bit_in_a_snapshots_image_costs_its_clones_only_that_block() {
    let cluster = on_files();
    let mut content = [random_bytes(1, MIB), vec![0; MIB + 512]].concat();
    cluster.import("golden", &content);
    cluster.ok("disk clone vm other --from golden");
    let mut written = content.clone();
    written[..4096].fill(7);
    write_and_drain(&cluster, "vm", &written[..4096]);
    let snapshot = snapshot(&cluster, "snapshot");
    cluster.ok("disk delete vm other");
    cluster.ok("image delete golden");
    let restore = |disk: &str| format!("disk restore {disk} --from {snapshot} --skip-bad-blocks");
    fs::write(format!("{snapshot}/golden"), random_bytes(2, content.len())).unwrap();
    assert!(cluster.fails(&restore("vm")).contains("doesn't hold what"));

    content[20481] ^= 1;
    fs::write(format!("{snapshot}/golden"), &content).unwrap();
    [&mut content, &mut written].into_iter().for_each(|bytes| bytes[20480..][..BLOCK].fill(0));
    assert!(cluster.fails(&format!("disk restore vm --from {snapshot}")).contains("add --skip-bad-blocks"));
    for (disk, expected) in [("vm", &written), ("other", &content)] {
        let said = cluster.ok(&restore(disk));
        assert!(said.contains("4096 bytes at byte 20480 are lost"), "{said}");
        assert_eq!(said.matches("are lost").count(), 1, "{said}");
        assert_ne!(cluster.disk(disk)["image"], "golden");
        cluster.assert_holds(1, disk, expected);
    }
}

#[test]
fn an_image_that_is_gone_is_restored_with_its_clone_or_the_clone_is_refused() {
    let cluster = on_files();
    let content = random_bytes(1, MIB);
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden");
    let snapshot = snapshot(&cluster, "snapshot");
    cluster.ok("disk delete vm");
    cluster.ok("image delete golden");

    let (image, hidden) = (format!("{snapshot}/golden"), cluster.path("hidden"));
    fs::rename(&image, &hidden).unwrap();
    assert!(cluster.fails(&format!("disk restore vm --from {snapshot}")).contains("image golden is gone"));
    fs::rename(&hidden, &image).unwrap();
    cluster.ok(&format!("disk restore vm --from {snapshot}"));
    assert_same("the image", &cluster.content(&cluster.uri(0, "golden")), &content);
    cluster.assert_holds(1, "vm", &content);

    // Another image has the name now, and none of its blocks may show.
    cluster.ok("disk delete vm");
    cluster.ok("image delete golden");
    cluster.import_anew("golden", &random_bytes(2, MIB));
    cluster.ok(&format!("disk restore vm --from {snapshot}"));
    cluster.assert_holds(1, "vm", &content);

    // The image that has just been restored beside it serves the next clone too.
    fs::rename(&image, &hidden).unwrap();
    assert!(cluster.fails(&format!("disk restore vm --from {snapshot} --as next")).contains("--image"));
    cluster.ok(&format!("disk restore vm --from {snapshot} --as next --image {hidden}"));
    cluster.assert_holds(1, "next", &content);
    assert_eq!(cluster.disk("next")["image"], cluster.disk("vm")["image"]);
}

#[test]
fn a_clone_is_restored_on_no_other_image_than_its_own() {
    let cluster = on_files();
    let (content, other) = ([random_bytes(1, MIB), vec![0; MIB]].concat(), random_bytes(2, 2 * MIB));
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden");
    let snapshot = snapshot(&cluster, "snapshot");
    let (restore, image) = (format!("disk restore vm --from {snapshot} --as back"), format!("{snapshot}/golden"));
    let damaged = [&content[..2 * MIB - 1], &[1]].concat();
    fs::File::options()
        .write(true)
        .open(cluster.volumes_dir().join("golden"))
        .unwrap()
        .write_all_at(&damaged, 0)
        .unwrap();
    assert!(cluster.fails(&restore).contains("golden has changed"));
    cluster.ok("disk delete vm");
    cluster.ok("image delete golden");

    let named = format!("{restore} --image {}", cluster.file("other", &other));
    for (in_snapshot, command) in [(&other, &restore), (&damaged, &restore), (&content, &named)] {
        fs::write(&image, in_snapshot).unwrap();
        assert!(cluster.fails(&format!("{command} --reuse-name --trust-files")).contains("doesn't hold what"));
        assert_eq!(cluster.ok("image list --json").trim(), "[]");
    }
    // Without the image's manifest, the clone's has the digest.
    let files = fs::read_dir(&snapshot).unwrap().map(|entry| entry.unwrap().path());
    let is_images = |file: &PathBuf| {
        file.to_str().unwrap().contains("/_manifest.") && !fs::read_to_string(file).unwrap().contains("\"disk\"")
    };
    files.filter(is_images).for_each(|file| fs::remove_file(file).unwrap());
    assert!(cluster.fails(&format!("{named} --reuse-name --trust-files")).contains("doesn't hold what"));
    cluster.ok(&restore);
    cluster.assert_holds(1, "back", &content);
}

#[test]
fn a_restored_disk_gets_nothing_of_an_earlier_disk_of_its_name() {
    let cluster = on_files();
    cluster.ok("disk create vm1 --size 1MiB");
    write_and_drain(&cluster, "vm1", &[0xaa; MIB]);
    let manifest = cluster.volumes_dir().join(format!("_manifest.{}.0", identity_of(&cluster, "vm1")));
    let files = [(manifest, cluster.path("manifest")), (cluster.folder("vm1"), cluster.path("folder"))];
    forget_all(&cluster);
    fs::remove_file(cluster.volumes_dir().join("vm1")).unwrap();
    // A backup that keeps old files has both disks.
    files.iter().for_each(|(file, aside)| fs::rename(file, aside).unwrap());
    cluster.ok("disk create vm1 --size 1MiB");
    files.iter().for_each(|(file, aside)| fs::rename(aside, file).unwrap());
    write_and_drain(&cluster, "vm1", &[0xbb; MIB]);
    assert_same("the disk whose volume has the name", &cluster.exported("vm1"), &[0xbb; MIB]);
    let (flat, identity) = (snapshot(&cluster, "snapshot"), identity_of(&cluster, "vm1"));
    cluster.ok("disk delete vm1");

    assert!(cluster.fails(&format!("disk restore vm1 --from {flat}")).contains(&identity));
    cluster.ok(&format!("disk restore vm1 --from {flat} --as second --identity {identity}"));
    cluster.assert_holds(1, "second", &[0xbb; MIB]);

    // A damaged manifest doesn't leave the earlier disk as the only one.
    fs::write(format!("{flat}/_manifest.{identity}.0"), "").unwrap();
    assert!(cluster.fails(&format!("disk restore vm1 --from {flat} --as third")).contains("several"));
    cluster.ok(&format!("disk restore vm1 --from {flat} --as third --identity {identity}"));
    cluster.assert_holds(1, "third", &[0xbb; MIB]);
}

#[test]
fn a_link_in_a_snapshot_is_not_taken_for_the_volume_as_it_was() {
    let cluster = on_files();
    let (lun, mut then) = (cluster.file("lun", &[1; MIB]), vec![1; MIB]);
    symlink(&lun, cluster.volumes_dir().join("vm")).unwrap();
    cluster.ok("disk adopt vm");
    then[..8192].fill(2);
    let _guest = log(&cluster, "vm", &[(0, &then[..8192])]);
    let (snapshot, luns_snapshot) = (snapshot(&cluster, "snapshot"), cluster.file("lun-then", &[1; MIB]));
    write_and_drain(&cluster, "vm", &[3; MIB]);

    // The refusal depends on whether the LUN had its fingerprints yet.
    for (option, reason) in [(String::new(), "--volume"), (format!(" --volume {lun}"), "today")] {
        let refusal = cluster.fails(&format!("disk restore vm --from {snapshot} --as old{option}"));
        assert!(refusal.contains(reason) || refusal.contains("not what was written there"), "{refusal}");
    }
    cluster.ok(&format!("disk restore vm --from {snapshot} --as old --volume {luns_snapshot} --trust-files"));
    cluster.assert_holds(1, "old", &then);
    cluster.assert_holds(1, "vm", &[3; MIB]);
}

#[test]
fn a_machine_that_cannot_see_a_lun_deletes_neither_its_link_nor_its_folder() {
    let cluster = on_files();
    let (lun, path, link) = (cluster.file("lun", &[0; MIB]), cluster.path("wwn-1"), cluster.volumes_dir().join("vm"));
    symlink(&lun, &path).and_then(|()| symlink(&path, &link)).unwrap();
    cluster.ok("disk adopt vm");
    cluster.write(0, "vm", 0, &[7; MIB]);
    fs::remove_file(&path).unwrap();
    assert!(cluster.fails("disk delete vm").contains("can't see"));
    symlink(&lun, &path).unwrap();
    cluster.assert_holds(1, "vm", &[7; MIB]);

    // Only the operator can say that it is gone for good.
    fs::remove_file(&path).and_then(|()| fs::remove_file(&link)).unwrap();
    cluster.ok("disk delete vm");
    assert_eq!(count_files(&cluster)[1], 0);
}

#[test]
fn a_damaged_snapshot_is_refused_with_nothing_made_and_what_is_left_must_be_asked_for() {
    let (cluster, [first, second]) = (on_files(), [1, 2].map(|seed| random_bytes(seed, MIB)));
    for (disk, option) in [("rotten", "--skip-bad-blocks"), ("cut", "--allow-older"), ("missing", "--allow-older")] {
        cluster.ok(&format!("disk create {disk} --size 1M"));
        write_and_drain(&cluster, disk, &first);
        let _guest = log(&cluster, disk, &[(0, &second)]);
        let (snapshot, mut expected) = (snapshot(&cluster, disk), first.clone());
        let (segment, offset) = place_of(folder_in(&cluster, &snapshot, disk), &second[5 * BLOCK..]);
        match disk {
            "cut" => fs::File::options().write(true).open(segment).unwrap().set_len(offset as u64).unwrap(),
            "missing" => fs::remove_file(segment).unwrap(),
            _ => {
                flip(segment, offset);
                expected = [&second[..5 * BLOCK], &[0; BLOCK], &second[6 * BLOCK..]].concat();
            }
        }
        let (restore, before) =
            (format!("disk restore {disk} --from {snapshot} --as {disk}-back"), count_files(&cluster));
        assert!(cluster.fails(&restore).contains(option));
        assert_eq!(count_files(&cluster), before);
        let said = cluster.ok(&format!("{restore} {option}"));
        assert!(said.contains(if disk == "rotten" { "at byte 20480 are lost" } else { "lacks writes" }), "{said}");
        cluster.assert_holds(1, &format!("{disk}-back"), &expected);
    }
}

#[test]
fn a_batch_that_the_snapshot_has_torn_is_left_out_whole() {
    let (cluster, [whole, torn]) = (on_files(), [1, 2].map(|seed| random_bytes(seed, MIB)));
    cluster.ok("disk create vm --size 1M");
    let mut guest = log(&cluster, "vm", &[(0, &whole)]);
    let snapshot = snapshot(&cluster, "snapshot");
    guest.write(0, &torn);
    guest.flush();
    let (segment, offset) = place_of(cluster.folder("vm"), &torn[100 * BLOCK..]);
    let copy = folder_in(&cluster, &snapshot, "vm").join(segment.file_name().unwrap());
    fs::copy(segment, &copy).unwrap();
    flip(copy, offset);
    cluster.ok(&format!("disk restore vm --from {snapshot} --as restored"));
    cluster.assert_holds(1, "restored", &whole);
    // The holders that the snapshot's head names have not been sealed.
    let epoch = cluster.disk("vm")["epoch"].clone();
    guest.write(0, &whole);
    assert_eq!(cluster.disk("vm")["epoch"], epoch);
}

#[test]
fn writes_that_hosts_have_rescued_without_etcd_are_restored_but_never_over_later_ones() {
    let cluster =
        Cluster::with(|spec| (spec.backend, spec.settings) = (Backend::Files, vec!["redo.interval='1h'".into()]));
    let [rescued, later] = [1, 2].map(|seed| random_bytes(seed, 32 * BLOCK));
    cluster.ok("disk create vm --size 128K");
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(0, &rescued);
    [Node::Etcd(0), Node::Host(0)].into_iter().for_each(|node| cluster.kill(node).unwrap());
    (1..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    let first = snapshot(&cluster, "first");
    cluster.restart(Node::Etcd(0)).unwrap();
    cluster.start_all_hosts().unwrap();

    let _guest = log(&cluster, "vm", &[(0, &later)]);
    let second = snapshot(&cluster, "second");
    // As if the array had failed to remove them.
    let files = fs::read_dir(folder_in(&cluster, &first, "vm")).unwrap().map(|entry| entry.unwrap().path());
    let rescue = Vec::from_iter(files.filter(|it| it.is_file() && it.file_stem().unwrap().len() == 34));
    assert!(rescue.iter().any(|it| it.file_name().unwrap().as_encoded_bytes()[26] == b'f'), "{rescue:?}");
    tool("cp").args(rescue).arg(folder_in(&cluster, &second, "vm")).succeeds();
    for (snapshot, disk, content) in [(first, "rescued", rescued), (second, "later", later)] {
        cluster.ok(&format!("disk restore vm --from {snapshot} --as {disk}"));
        cluster.assert_holds(1, disk, &content);
    }
}

#[test]
fn a_disk_whose_manifest_is_damaged_or_gone_is_restored_by_its_identity() {
    let (cluster, logged) = (on_files(), random_bytes(1, MIB));
    cluster.import("golden", &[5; 2 * MIB]);
    cluster.ok("disk clone vm --from golden");
    fs::write(cluster.volumes_dir().join("vm.data"), vec![5; 2 * MIB]).unwrap();
    cluster.ok("disk adopt vm.data");
    let _guests = ["vm", "vm.data"].map(|disk| log(&cluster, disk, &[(0, &logged)]));
    let snapshot = snapshot(&cluster, "snapshot");
    let wrong = format!("disk restore vm --from {snapshot} --as back --identity {}", identity_of(&cluster, "vm.data"));
    assert!(cluster.fails(&wrong).contains("is named vm.data"));
    for disk in ["vm", "vm.data"] {
        let (identity, restore) =
            (identity_of(&cluster, disk), format!("disk restore {disk} --from {snapshot} --as {disk}2"));
        let manifest = format!("{snapshot}/_manifest.{identity}.0");
        if disk == "vm" { fs::remove_file(manifest) } else { fs::write(manifest, "?") }.unwrap();
        assert!(cluster.fails(&restore).contains("--identity"));
        cluster.ok(&format!("{restore} --identity {identity}"));
        cluster.assert_holds(1, &format!("{disk}2"), &[&logged[..], &[5; MIB]].concat());
        assert_eq!(cluster.disk(&format!("{disk}2"))["durable_flush"], true);
    }
}

#[test]
fn a_disk_is_not_restored_from_a_volume_that_is_older_newer_shorter_or_anothers() {
    let (cluster, size) = (on_files(), MIB + 512);
    ["vm", "twin"].iter().for_each(|disk| _ = cluster.ok(&format!("disk create {disk} --size {size}")));
    write_and_drain(&cluster, "twin", &vec![8; size]);
    // Only the last block differs, which is not whole.
    let [older, content, newer] = [5, 7, 9].map(|byte| [vec![7; MIB], vec![byte; 512]].concat());
    [&older, &content].iter().for_each(|content| write_and_drain(&cluster, "vm", content));
    let snapshot = snapshot(&cluster, "snapshot");
    let restore = format!("disk restore vm --from {snapshot} --as back --trust-files");
    for wrong in [&older[..], &newer, &content[..MIB], &vec![8; size]] {
        cluster.fails(&format!("{restore} --volume {}", cluster.file("wrong", wrong)));
        fs::write(format!("{snapshot}/vm"), wrong).unwrap();
        cluster.fails(&restore);
    }
    let grown = cluster.file("grown", &[&content[..], &[1; MIB]].concat());
    cluster.ok(&format!("disk restore vm --from {snapshot} --as back --volume {grown}"));
    cluster.assert_holds(1, "back", &content);
}

#[test]
fn adoption_refuses_a_volume_that_a_manifest_or_a_folder_claims_and_removes_no_segment() {
    let cluster = on_files();
    let (array, content, disks) = (cluster.volumes_dir(), random_bytes(1, MIB), ["idle", "renamed", "copied", "bare"]);
    cluster.import("golden", &content);
    for disk in disks {
        cluster.ok(&format!("disk create {disk} --size 1M"));
        write_and_drain(&cluster, disk, &content);
    }
    let identities = disks.map(|disk| identity_of(&cluster, disk));
    let segments = disks.map(|disk| cluster.files_of(disk, ".log")).concat();
    for disk in ["bare", "copied"] {
        fs::remove_file(array.join(format!("_manifest.{}.0", identity_of(&cluster, disk)))).unwrap();
    }
    forget_all(&cluster);
    fs::rename(array.join("renamed"), array.join("new-name")).unwrap();
    fs::copy(array.join("copied"), array.join("copy"))
        .and(fs::rename(array.join("copy"), array.join("copied")))
        .unwrap();

    let (before, disks) = (count_files(&cluster), ["idle", "new-name", "copied", "bare"]);
    for command in disks.map(|disk| format!("disk adopt {disk}")).into_iter().chain(["image adopt golden".into()]) {
        let refusal = cluster.fails(&command);
        assert!(["disk restore", "--volume-only"].iter().all(|it| refusal.contains(it)), "{refusal}");
    }
    assert_eq!(count_files(&cluster), before);
    cluster.ok("image adopt golden --volume-only");
    for (disk, identity) in disks.into_iter().zip(identities) {
        cluster.ok(&format!("disk adopt {disk} --volume-only"));
        cluster.assert_holds(1, disk, &content);
        // The folder that was given up must not come to undo later writes.
        write_and_drain(&cluster, disk, &[2; MIB]);
        cluster.ok(&format!("disk release {disk}"));
        if cluster.run(&["disk", "adopt", disk]).is_err() {
            let (file, from) = (cluster.path(disk), array.to_str().unwrap());
            if cluster.run(&["disk", "export", disk, &file, "--from", from, "--identity", &identity]).is_ok() {
                assert_same("the earlier disk, from its own volume,", &fs::read(file).unwrap(), &content);
            }
            cluster.ok(&format!("disk adopt {disk} --volume-only"));
        }
        cluster.assert_holds(1, disk, &[2; MIB]);
    }
    assert!(segments.iter().all(|segment| segment.exists()));
}

#[test]
fn status_never_advises_one_names_interrupted_delete_for_another_name() {
    let Some(cluster) = on_mount() else { return };
    let commands = [("doomed", "disk delete"), ("kept", "disk release")];
    for (name, command) in commands {
        cluster.ok(&format!("disk create {name} --size 1M"));
        let held = Held::when(&cluster, &format!("{command} {name}"), |change| change.contains("_manifest."));
        held.run.signal(rustix::process::Signal::KILL);
        held.refuse();
    }
    let status = cluster.command(&["status"]).start().finish().stdout;
    for (name, command) in commands {
        let next_step = status.lines().skip_while(|line| !line.contains(name)).nth(1).expect(&status);
        assert!(next_step.contains(command), "{status}");
    }
}
