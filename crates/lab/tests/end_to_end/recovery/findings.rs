//! Arrays that are not as blockpool left them.

use super::{ALL_LEFT, never_logging, on_mount, restart_ended_daemons, stop_site};
use crate::harness::{Cluster, MIB, Run, assert_same, random_bytes, tool};
use blockpool_array::manifests::{self, Manifest, ManifestName, Newest};
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node};
use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

/// The newest manifest of this image or disk, and its file.
fn manifest_of(cluster: &Cluster, name: &str) -> (Manifest, PathBuf) {
    let is_it = |found: &Newest| found.content.as_ref().is_ok_and(|manifest| manifest.name() == name);
    let found = manifests::all_in(&cluster.volumes_dir()).unwrap().into_iter().find(is_it).unwrap();
    (found.content.unwrap(), cluster.volumes_dir().join(found.name.to_string()))
}

fn names(cluster: &Cluster) -> BTreeSet<PathBuf> {
    let folders = [".", ".blockpool/volumes", "_blockpool-disks"]
        .map(|folder| fs::read_dir(cluster.volumes_dir().join(folder)).unwrap());
    folders.into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn what_is_damaged_or_missing_is_reported_and_nothing_is_removed() {
    let (cluster, image) = (never_logging(Backend::Files), random_bytes(1, MIB));
    ["golden", "unlisted"].into_iter().for_each(|name| cluster.import(name, &image));
    cluster.ok("disk clone sound damaged logless --from golden");
    cluster.ok("disk clone absent --from golden --plain");
    cluster.ok("disk clone orphan --from unlisted");
    let folder_of = |disk| cluster.disk(disk)["folder"].as_str().unwrap().to_owned();
    let (stray, missing, folder) = (folder_of("damaged"), folder_of("logless"), cluster.volumes_dir());
    stop_site(&cluster);
    let damaged = manifest_of(&cluster, "damaged").1;
    [&damaged, &manifest_of(&cluster, "unlisted").1].into_iter().for_each(|path| fs::write(path, "?").unwrap());
    fs::rename(folder.join("absent"), folder.join("elsewhere")).unwrap();
    fs::remove_dir_all(folder.join(&missing)).unwrap();

    cluster.lose_etcd();
    let before = names(&cluster);
    let said = cluster.ok("recover --accept-data-loss");
    for words in [
        "images: 1, disks: 4.",
        &format!("{} is damaged", damaged.file_name().unwrap().display()),
        &format!("names the folder {stray}"),
        "absent: this machine can't use its volume",
        "logless: its folder is missing",
        "orphan: its image unlisted has no usable manifest",
    ] {
        assert!(said.contains(words) && !said.contains("sound"), "{words} is not in: {said}");
    }
    assert!(names(&cluster).is_superset(&before));
    fs::rename(folder.join("elsewhere"), folder.join("absent")).unwrap();
    cluster.start_all_hosts().unwrap();
    assert!(cluster.fails("image adopt unlisted --volume-only").contains("is the image of orphan"));
    for disk in ["sound", "absent", "orphan"] {
        assert_same(disk, &cluster.connect(0, disk).read(0, MIB), &image);
    }
}

#[test]
fn a_drain_writes_manifests_again_that_are_lost_or_damaged() {
    let cluster = never_logging(Backend::Files);
    let losses = [("newest", &[1, 2][..]), ("first", &[0]), ("all", &[0, 1, 2]), ("damaged", &[]), ("sound", &[])];
    for (disk, lost) in losses {
        cluster.ok(&format!("disk create {disk} --size 1MiB"));
        cluster.ok(&format!("disk durable-flush {disk} on"));
        let newest = manifest_of(&cluster, disk).1;
        ["1", "2"].iter().for_each(|number| _ = fs::copy(&newest, newest.with_extension(number)).unwrap());
        lost.iter().for_each(|number| fs::remove_file(newest.with_extension(format!("{number}"))).unwrap());
    }
    fs::write(manifest_of(&cluster, "damaged").1, "?").unwrap();
    let sound = manifest_of(&cluster, "sound");
    stop_site(&cluster);
    assert_eq!(manifest_of(&cluster, "sound"), sound);

    cluster.lose_etcd();
    let said = cluster.ok("recover");
    assert!(said.contains("disks: 5.") && !said.contains("Warning"), "{said}");
    losses.iter().for_each(|(disk, _)| assert_eq!(cluster.disk(disk)["durable_flush"], true, "{disk}"));
}

#[test]
fn a_drain_does_not_stop_at_a_manifest_that_it_cannot_read() {
    let Some(cluster) = on_mount() else { return };
    for disk in ["bad", "damaged"] {
        cluster.ok(&format!("disk create {disk} --size 1MiB"));
    }
    let ((sound, damaged), bad) = (manifest_of(&cluster, "damaged"), manifest_of(&cluster, "bad").1);
    fs::write(damaged, "?").unwrap();
    cluster.break_mount(MountFault::Fail, Scope::volume(bad.file_name().unwrap().to_str().unwrap())).unwrap();
    cluster.ok("drain");
    cluster.heal_mounts(None).unwrap();
    assert_eq!(manifest_of(&cluster, "damaged").0, sound);
}

#[test]
fn disks_with_one_name_both_come_back() {
    let (cluster, image) = (never_logging(Backend::Files), random_bytes(1, MIB));
    cluster.import("golden", &image);
    cluster.ok("disk clone vm other --from golden --plain");
    cluster.write(0, "vm", 0, &[1; 4096]);
    cluster.write(0, "other", 4096, &[2; 4096]);
    stop_site(&cluster);
    let (Manifest::Disk(first), (Manifest::Disk(mut second), path)) =
        (manifest_of(&cluster, "vm").0, manifest_of(&cluster, "other"))
    else {
        panic!("both are disks")
    };
    (second.name, second.home.as_mut().unwrap().name) = (first.name.clone(), first.name.clone());
    fs::write(path, Manifest::Disk(second).encode()).unwrap();
    fs::rename(cluster.volumes_dir().join("other"), cluster.volumes_dir().join("vm")).unwrap();

    let renamed = format!("vm.{}", first.identity());
    for is_first_time in [true, false] {
        cluster.lose_etcd();
        let said = cluster.ok("recover --accept-data-loss");
        assert!(said.contains("disks: 2.") && said.contains(&format!("is now {renamed}")) == is_first_time, "{said}");
        cluster.start_all_hosts().unwrap();
        assert_same(
            "the first",
            &cluster.connect(1, &renamed).read(0, 8192),
            &[&[1; 4096], &image[4096..8192]].concat(),
        );
        assert_same("the second", &cluster.connect(1, "vm").read(0, 8192), &[&image[..4096], &[2; 4096]].concat());
        assert!(cluster.fails("image delete golden").contains("2 clones"));
        stop_site(&cluster);
    }
}

#[test]
fn layered_disks_with_one_name_both_come_back() {
    let cluster = never_logging(Backend::Files);
    for (disk, byte) in [("vm", 1), ("other", 2)] {
        cluster.ok(&format!("disk create {disk} --size 1MiB --layered"));
        cluster.write(0, disk, 0, &[byte; 4096]);
    }
    stop_site(&cluster);
    let (Manifest::Disk(mut second), path) = manifest_of(&cluster, "other") else { panic!("it is a disk") };
    let identities = [manifest_of(&cluster, "vm").0.identity(), second.identity()];
    second.name = "vm".into();
    fs::write(path, Manifest::Disk(second).encode()).unwrap();
    cluster.lose_etcd();
    assert!(cluster.ok("recover").contains("disks: 2."));
    cluster.start_all_hosts().unwrap();
    for (identity, byte) in identities.into_iter().zip([1, 2]) {
        assert_eq!(cluster.connect(1, &format!("vm.{identity}")).read(0, 4096), [byte; 4096]);
    }
}

#[test]
fn an_array_that_has_lost_its_marker_is_recovered_too() {
    let cluster = never_logging(Backend::Files);
    cluster.ok("disk create vm --size 1MiB");
    stop_site(&cluster);
    cluster.lose_etcd();
    fs::remove_file(cluster.volumes_dir().join(".blockpool/marker")).unwrap();
    assert!(cluster.fails("recover").contains("`blockpool array init` first"));
    assert!(cluster.fails("array init").contains("`blockpool recover`"));
    assert!(cluster.ok("recover").contains("disks: 1."));
}

#[test]
fn daemons_that_outlive_both_etcd_and_the_marker_still_log_their_writes() {
    let cluster = never_logging(Backend::Files);
    cluster.ok("disk create vm --size 1MiB");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[7; 4096]);
    cluster.lose_etcd();
    let marker = cluster.volumes_dir().join(".blockpool/marker");
    fs::write(&marker, "?").unwrap();
    assert!(cluster.fails("recover").contains("remove .blockpool/marker there, and run `blockpool array init`"));
    fs::remove_file(marker).unwrap();
    assert!(cluster.fails("array init").contains("`blockpool recover`"));
    let said = cluster.ok("recover --accept-data-loss");
    assert!(said.contains(ALL_LEFT), "{said}");
    restart_ended_daemons(&cluster, &[0, 1, 2]);
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [7; 4096]);
}

#[test]
fn daemons_that_have_started_since_a_power_cut_do_not_pass_for_proof_that_nothing_is_lost() {
    let cluster = never_logging(Backend::Files);
    cluster.ok("disk create vm --size 1MiB");
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[7; 4096]);
    cluster.kill_all_hosts().unwrap();
    (0..3).for_each(|host| cluster.restart(Node::Host(host)).unwrap());
    cluster.lose_etcd();
    let said = cluster.ok("recover");
    assert!(said.contains("These disks wait") && said.contains("gone: vm."), "{said}");
}

#[test]
fn a_copy_of_the_array_without_hard_links_keeps_its_writes_through_a_reopen() {
    for has_hidden_names in [true, false] {
        let cluster = never_logging(Backend::Files);
        cluster.ok("disk create vm --size 1MiB");
        cluster.ok("disk durable-flush vm on");
        let mut client = cluster.start_guest(0, "vm");
        client.write(0, &[7; 4096]);
        client.flush();
        cluster.kill_all_hosts().unwrap();
        for link in fs::read_dir(cluster.volumes_dir().join(".blockpool/volumes")).unwrap() {
            let (link, copy) = (link.unwrap().path(), cluster.path("copy"));
            tool("mv").arg(&link).arg(&copy).succeeds();
            if has_hidden_names {
                tool("cp").arg(&copy).arg(&link).succeeds();
            }
            fs::remove_file(copy).unwrap();
        }
        cluster.lose_etcd();
        assert!(cluster.ok("recover --abandon-hosts").contains("vm: this machine can't use its volume"));
        cluster.start_all_hosts().unwrap();

        let before = names(&cluster);
        _ = cluster.run(&["disk", "reopen", "--all", "--accept-data-loss"]);
        assert_eq!(names(&cluster), before);
        cluster.ok(&format!("disk restore vm --from {} --as saved", cluster.volumes_dir().display()));
        assert_eq!(cluster.connect(1, "saved").read(0, 4096), [7; 4096]);
    }
}

#[test]
fn a_file_that_two_manifests_describe_is_left_out_and_an_images_manifest_gets_a_successor() {
    let cluster = never_logging(Backend::Files);
    cluster.import("golden", &random_bytes(1, MIB));
    ["vm", "sound"].into_iter().for_each(|disk| _ = cluster.ok(&format!("disk create {disk} --size 1MiB")));
    stop_site(&cluster);
    let (Manifest::Disk(mut twin), _) = manifest_of(&cluster, "vm") else { panic!("it is a disk") };
    let (folder, sound) = (cluster.volumes_dir(), manifest_of(&cluster, "golden").1);
    (twin.home.as_mut().unwrap().id.0, twin.id.0) = (1, 1);
    fs::hard_link(folder.join("vm"), blockpool_array::identity_link(&folder, twin.identity())).unwrap();
    fs::write(folder.join(ManifestName::first(twin.identity()).to_string()), Manifest::Disk(twin).encode()).unwrap();

    cluster.lose_etcd();
    let said = cluster.ok("recover");
    assert!(said.contains("disks: 1.") && said.contains("vm is left out, since several manifests"), "{said}");
    // A command of the old cluster that was paused would use this number.
    assert!(sound.with_extension("1").exists());
}

#[test]
fn a_manifest_that_cannot_be_read_costs_only_its_own_disk() {
    let Some(cluster) = on_mount() else { return };
    ["bad", "vm"].into_iter().for_each(|disk| _ = cluster.ok(&format!("disk create {disk} --size 1MiB")));
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(0, &[7; 4096]);
    let file = manifest_of(&cluster, "bad").1.file_name().unwrap().display().to_string();
    cluster.break_mount(MountFault::Fail, Scope::volume(&file)).unwrap();

    cluster.lose_etcd();
    let said = cluster.ok("recover --accept-data-loss");
    assert!(said.contains("disks: 1.") && said.contains(&format!("{file} is damaged (it can't be read")), "{said}");
    restart_ended_daemons(&cluster, &[0, 1, 2]);
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [7; 4096]);

    cluster.heal_mounts(None).unwrap();
    stop_site(&cluster);
    cluster.lose_etcd();
    let said = cluster.ok("recover");
    assert!(said.contains("disks: 2.") && !said.contains("Warning"), "{said}");
}
