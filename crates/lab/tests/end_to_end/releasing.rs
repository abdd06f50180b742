//! `disk release` leaves a volume that is the whole disk, or else leaves the disk as it was.

use crate::harness::{
    Cluster, Held, LAYOUTS, MIB, Run, assert_same, copy_array_folder, program, random_bytes, tool, wait_until,
};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::Backend;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::Command;

/// A cluster with the image `golden` and its clone `vm`, whose guest has written and set to zeros some of the image's
/// blocks. Gives what the guest sees.
fn with_clone(backend: Backend, layout: &str) -> Option<(Cluster, Vec<u8>)> {
    if backend == Backend::Mount && !Ability::Fuse.is_here_or_skip() {
        return None;
    }
    let cluster = Cluster::with(|spec| spec.backend = backend);
    // The image has a hole, and its last block is partial.
    let mut content = [random_bytes(1, 2 * MIB), vec![0; 4 * MIB], random_bytes(2, MIB + 512)].concat();
    cluster.import("golden", &content);
    cluster.ok(&format!("disk clone vm --from golden {layout}"));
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

/// Holds a release at its second write, when its draft is partly filled.
fn release_at_a_write(cluster: &Cluster) -> Held {
    Held::at(cluster, "disk release vm", "write ", 1)
}

/// Holds a release whose volume is ready, just before the disk gets its last head.
fn release_at_the_last_head(cluster: &Cluster) -> Held {
    Held::when(cluster, "disk release vm", |change| change.starts_with("rename ") && change.contains("/head/"))
}

/// Holds a release at the first change to the array's names after the last head.
fn release_after_the_last_head(cluster: &Cluster) -> Held {
    let mut has_ended = false;
    Held::when(cluster, "disk release vm", move |change| {
        let is_next = has_ended && !change.starts_with("flush ");
        has_ended |= change.starts_with("rename ") && change.contains("/head/");
        is_next
    })
}

fn lose_etcd_and_recover(cluster: &Cluster) {
    cluster.kill_all_hosts().unwrap();
    cluster.lose_etcd();
    on_host(cluster, "recover --abandon-hosts");
    cluster.start_all_hosts().unwrap();
}

#[test]
fn a_layered_clone_copies_nothing_and_its_release_fills_it_in() {
    let Some((cluster, content)) = with_clone(Backend::Files, "--layered") else { return };
    let used_bytes = || fs::metadata(file_of(&cluster, "vm")).unwrap().blocks() * 512;
    let in_folder: u64 =
        cluster.files_of("vm", "").iter().flat_map(|file| file.metadata()).map(|it| it.blocks() * 512).sum();
    assert!(in_folder <= 256 << 10 && !file_of(&cluster, "vm").exists(), "{in_folder}");
    cluster.ok("disk create blank --size 1MiB");
    assert_eq!(["vm", "blank"].map(|disk| cluster.disk(disk)["layout"].clone()), ["layered", "plain"]);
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
fn a_recovered_clone_still_holds_its_image() {
    let Some((cluster, content)) = with_clone(Backend::Files, "--layered") else { return };
    lose_etcd_and_recover(&cluster);
    assert_eq!(cluster.disk("vm")["layout"], "layered");
    assert!(cluster.fails("image delete golden --ignore-overlays").contains("1 clones"));
    cluster.ok("disk release vm");
    assert_released(&cluster, &content);
}

#[test]
fn a_guest_that_comes_during_the_filling_loses_nothing() {
    let Some((cluster, mut content)) = with_clone(Backend::Mount, "--layered") else { return };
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
    let Some((cluster, mut content)) = with_clone(Backend::Mount, "--layered") else { return };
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
fn a_release_that_finds_no_room_leaves_the_disk_as_it_was() {
    let Some((cluster, content)) = with_clone(Backend::Mount, "--layered") else { return };
    let release = release_at_a_write(&cluster);
    cluster.break_mount(MountFault::Full, Scope::default()).unwrap();
    assert!(release.resume().finish().stderr.contains("stays a disk"));
    assert_eq!(drafts(&cluster), [""; 0]);
    cluster.heal_mounts(None).unwrap();
    cluster.assert_holds(1, "vm", &content);
}

#[test]
fn a_release_does_not_fill_a_clone_in_from_an_image_that_has_changed() {
    let Some((cluster, content)) = with_clone(Backend::Files, "--layered") else { return };
    let image = File::options().write(true).open(file_of(&cluster, "golden")).unwrap();
    image.write_all_at(b"change", 6 * MIB as u64).unwrap();
    assert!(cluster.fails("disk release vm").contains("image golden"));
    assert_eq!(drafts(&cluster), [""; 0]);
    image.write_all_at(&content[6 * MIB..][..4096], 6 * MIB as u64).unwrap();
    cluster.ok("disk release vm");
    assert_released(&cluster, &content);
}

#[test]
fn a_write_just_before_the_last_head_is_in_the_released_volume() {
    for layout in LAYOUTS {
        let Some((cluster, mut content)) = with_clone(Backend::Mount, layout) else { return };
        let release = release_at_the_last_head(&cluster);
        content[..MIB].copy_from_slice(&random_bytes(3, MIB));
        cluster.write(0, "vm", 0, &content[..MIB]);
        release.resume().succeeds();
        assert_released(&cluster, &content);
    }
}

#[test]
fn a_release_that_wakes_after_a_recovery_ends_no_disk_that_has_been_used_since() {
    for layout in LAYOUTS {
        let Some((cluster, mut content)) = with_clone(Backend::Mount, layout) else { return };
        let release = release_at_the_last_head(&cluster);
        lose_etcd_and_recover(&cluster);
        write(&cluster, &mut content, 0, &random_bytes(3, MIB));
        assert_ne!(release.resume().finish().stderr, "");
        cluster.assert_holds(1, "vm", &content);
        cluster.ok("disk release vm");
        assert_released(&cluster, &content);
    }
}

#[test]
fn a_release_that_has_ended_its_disk_is_finished_after_a_recovery_and_no_delete_takes_its_volume() {
    for (layout, command) in LAYOUTS.into_iter().flat_map(|layout| [(layout, "release"), (layout, "delete")]) {
        let Some((cluster, content)) = with_clone(Backend::Mount, layout) else { return };
        let release = release_after_the_last_head(&cluster);
        release.run.signal(rustix::process::Signal::KILL);
        release.refuse().finish();
        lose_etcd_and_recover(&cluster);
        cluster.ok(&format!("disk {command} vm"));
        assert_released(&cluster, &content);
        cluster.ok("image delete golden");
    }
}

#[test]
fn a_release_whose_draft_has_been_removed_keeps_the_disks_files() {
    let Some((cluster, content)) = with_clone(Backend::Mount, "--layered") else { return };
    assert!(!release_after_the_last_head(&cluster).refuse().finish().status.success());
    let draft = drafts(&cluster).remove(0);
    for name in [format!(".blockpool/volumes/{}", draft.rsplit('-').next().unwrap()), draft] {
        fs::remove_file(cluster.mount_point(None).join(name)).unwrap();
    }
    assert!(cluster.fails("disk release vm").contains("disk delete vm"));
    cluster.ok(&format!("disk restore vm --from {} --as saved --allow-older", cluster.volumes_dir().display()));
    cluster.assert_holds(0, "saved", &content);
}

#[test]
fn a_plain_disk_is_not_released_while_any_block_of_its_volume_differs() {
    let Some((cluster, content)) = with_clone(Backend::Files, "--plain") else { return };
    cluster.ok(&format!("disk create blank --size {}", content.len()));
    // Blocks that the guest has written, has set to zeros, has from the image, and has from the image's hole.
    for (disk, content) in [("vm", &content), ("blank", &vec![0; content.len()])] {
        let volume = File::options().write(true).open(file_of(&cluster, disk)).unwrap();
        for at in [6000, MIB, 3 * MIB / 2, 4 * MIB, content.len() - 1] {
            volume.write_all_at(&[!content[at]], at as u64).unwrap();
            let refusal = cluster.fails(&format!("disk release {disk}"));
            assert!(refusal.contains("volume"), "byte {at} of {disk}: {refusal}");
            volume.write_all_at(&content[at..=at], at as u64).unwrap();
        }
        cluster.ok(&format!("disk release {disk}"));
        assert_same(disk, &cluster.volume(disk), content);
    }
}

#[test]
fn a_disk_whose_folder_is_old_or_damaged_is_not_released() {
    let Some((cluster, mut content)) = with_clone(Backend::Files, "--layered") else { return };
    let (folder, old, right) = (cluster.folder("vm"), cluster.path("old"), cluster.path("right"));
    copy_array_folder(&folder, &old);
    write(&cluster, &mut content, MIB / 2, &[0; 8192]);
    // Hosts tidy closed disks 10 s after they have joined. That changes the head, and would make this copy old too.
    std::thread::sleep(std::time::Duration::from_secs(15));
    copy_array_folder(&folder, &right);
    let put_back = |copy: &str| fs::remove_dir_all(&folder).map(|()| copy_array_folder(copy, &folder)).unwrap();
    let damage = || cluster.files_of("vm", "").iter().for_each(|file| fs::write(file, vec![0xee; MIB]).unwrap());
    let harms: [&dyn Fn(); 2] = [&|| put_back(&old), &damage];
    for harm in harms {
        harm();
        cluster.fails("disk release vm");
        assert!(drafts(&cluster).is_empty() && !file_of(&cluster, "vm").exists());
        put_back(&right);
        cluster.assert_holds(1, "vm", &content);
    }
}

#[test]
fn a_layered_disk_is_not_released_over_a_file_that_has_its_name() {
    let Some((cluster, content)) = with_clone(Backend::Files, "--layered") else { return };
    fs::write(file_of(&cluster, "vm"), "stranger").unwrap();
    assert!(cluster.fails("disk release vm").contains("another file"));
    cluster.assert_holds(0, "vm", &content);
    cluster.ok("disk delete vm");
    assert_eq!(fs::read(file_of(&cluster, "vm")).unwrap(), b"stranger");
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
    let Some((cluster, mut content)) = with_clone(Backend::Files, "--plain") else { return };
    write(&cluster, &mut content, MIB / 2, &[3; 3 * 4096]);
    let (snapshot, bad) = (cluster.path("snapshot"), MIB / 2 + 4096);
    copy_array_folder(cluster.volumes_dir(), &snapshot);
    let [source, library] = ["bad.c", "bad.so"].map(|name| cluster.path(name));
    fs::write(&source, BAD_SECTOR).unwrap();
    let inode = fs::metadata(format!("{snapshot}/vm")).unwrap().ino();
    let place = [format!("-DINODE={inode}UL"), format!("-DBYTE={bad}")];
    tool("cc").args(["-shared", "-fPIC", "-o", &library, &source]).args(place).succeeds();
    let mut restore = cluster.command(&["disk", "restore", "vm", "--from", &snapshot, "--as", "back"]);
    assert!(restore.env("LD_PRELOAD", &library).fails().contains("--skip-bad-blocks"));
    let said = restore.arg("--skip-bad-blocks").succeeds();
    assert!(said.contains(&format!("{bad}")), "{said}");
    content[bad..][..4096].fill(0);
    cluster.assert_holds(1, "back", &content);
}
