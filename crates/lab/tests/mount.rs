//! The lab's mount does what the file back end and the tests of its faults rely on. Needs root.

use blockpool_array::DISKS_FOLDER;
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{Loss, Lost, MountFault, Scope};
use blockpool_lab::cluster::{ArraySpec, Backend, Lab, LabSpec, Node};
use blockpool_lab::content::Image;
use rustix::fs::{AtFlags, FallocateFlags, SeekFrom, StatxFlags};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

struct Mounted {
    lab: Lab,
    /// Two hosts' mounts.
    first: PathBuf,
    second: PathBuf,
    _dir: tempfile::TempDir,
}

fn mounted(latency: Duration) -> Mounted {
    mounted_with(latency, "--store-patterns")
}

fn mounted_with(latency: Duration, array_option: &str) -> Mounted {
    let dir = tempfile::tempdir().unwrap();
    let array = ArraySpec { latency, extra_args: vec![array_option.to_owned()], ..ArraySpec::default() };
    let lab = Lab::up(dir.path(), &LabSpec { hosts: 2, backend: Backend::Mount, array, ..LabSpec::default() }).unwrap();
    // Only the test is to use the mounts.
    (0..2).for_each(|host| lab.kill(Node::Host(host)).unwrap());
    let [first, second] = [0, 1].map(|host| lab.mount_point(Some(Node::Host(host))));
    Mounted { lab, first, second, _dir: dir }
}

fn open_direct(path: &Path) -> File {
    File::options().read(true).write(true).create(true).custom_flags(libc::O_DIRECT).open(path).unwrap()
}

fn errno<T>(outcome: io::Result<T>) -> Option<i32> {
    outcome.err()?.raw_os_error()
}

fn eventually(is_so: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_so() {
        assert!(Instant::now() < deadline, "it never came about");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_disks_file_keeps_its_content_and_stores_no_generated_block() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let Mounted { lab, first, second, .. } = &mounted(Duration::from_millis(1));
    let (name, mut expected) = (format!("{DISKS_FOLDER}/a/segment"), vec![0; 1 << 20]);
    expected[8192..][..4096].fill(7);
    Image::new(1, 0).fill(0, &mut expected[65536..]);
    fs::create_dir_all(first.join(&name).parent().unwrap()).unwrap();
    let file = open_direct(&first.join(&name));
    expected
        .chunks(256 << 10)
        .zip((0..).step_by(256 << 10))
        .for_each(|(part, at)| file.write_all_at(part, at).unwrap());
    assert!(fs::read(second.join(&name)).unwrap() == expected);
    let file = File::open(lab.volumes_dir().join(name)).unwrap();
    let stored_bytes = |entry: io::Result<fs::DirEntry>| entry.unwrap().metadata().unwrap().blocks() * 512;
    let in_layers: u64 = fs::read_dir(lab.dir().join("generated")).unwrap().map(stored_bytes).sum();
    assert!(in_layers + file.metadata().unwrap().blocks() * 512 < 128 << 10);
}

#[test]
fn hosts_share_files_links_holes_and_locks() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let Mounted { first, second, .. } = &mounted(Duration::from_millis(1));
    let file = open_direct(&first.join("new"));
    file.set_len(1 << 20).unwrap();
    file.write_all_at(&[7; 8192], 65536).unwrap();
    file.sync_all().unwrap();
    fs::hard_link(first.join("new"), first.join("linked")).unwrap();
    fs::rename(first.join("new"), first.join("renamed")).unwrap();
    std::os::unix::fs::symlink("linked", first.join("pointer")).unwrap();

    let other = open_direct(&second.join("pointer"));
    assert_eq!(other.metadata().unwrap().ino(), first.join("renamed").metadata().unwrap().ino());
    assert_eq!(rustix::fs::seek(&other, SeekFrom::Data(0)), Ok(65536));
    rustix::fs::fallocate(&other, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 65536, 4096).unwrap();
    let mut bytes = [1; 8192];
    file.read_exact_at(&mut bytes, 65536).unwrap();
    assert_eq!(bytes[..], [[0; 4096], [7; 4096]].concat());

    // A size is remembered, but not past an open, and not if the server is asked.
    let size = || rustix::fs::statx(&other, "", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE);
    file.set_len(2 << 20).unwrap();
    assert_eq!(size().unwrap().stx_size, 2 << 20);
    file.set_len(3 << 20).unwrap();
    assert_eq!(open_direct(&second.join("linked")).metadata().unwrap().len(), 3 << 20);

    file.lock().unwrap();
    assert!(other.try_lock_shared().is_err());
    drop(file);
    other.lock().unwrap();

    let kept = open_direct(&first.join("linked"));
    ["linked", "renamed"].iter().for_each(|name| fs::remove_file(second.join(name)).unwrap());
    assert_eq!(errno(kept.read_at(&mut bytes, 0)), Some(libc::ESTALE));
    assert!(fs::read_dir(first).unwrap().any(|entry| entry.unwrap().file_name() == "pointer"));
}

#[test]
fn a_name_is_remembered_until_its_folder_is_seen_to_have_changed() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let Mounted { first, second, .. } = &mounted(Duration::from_millis(1));
    fs::write(second.join("name"), "old").unwrap();
    assert_eq!(fs::read(first.join("name")).unwrap(), b"old");
    fs::rename(second.join("name"), second.join("moved")).unwrap();
    fs::write(second.join("name"), "new").unwrap();
    assert_eq!(fs::read(first.join("name")).unwrap(), b"old");
    File::open(first).unwrap();
    assert_eq!(fs::read(first.join("name")).unwrap(), b"new");
}

#[test]
fn requests_take_the_arrays_time_and_ops_but_do_not_wait_for_each_other() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let latency = Duration::from_millis(10);
    let Mounted { lab, first, .. } = &mounted(latency);
    let file = open_direct(&first.join("volume"));
    file.set_len(16 << 20).unwrap();
    let written = || lab.metrics(Node::Array).unwrap().get("array_ops_total", "write");
    let (before, began) = (written(), Instant::now());
    file.write_all_at(&vec![1; 68 << 10], 0).unwrap();
    assert!(began.elapsed() >= latency);
    assert_eq!(written() - before, 2.0);

    // All sixteen reach the server while it holds the first.
    lab.break_mount(MountFault::Hang, Scope::volume("volume")).unwrap();
    let arrived = || lab.metrics(Node::Array).unwrap().sum("array_busy_seconds_total") * 20_000.0;
    let (before, file) = (arrived(), &file);
    std::thread::scope(|scope| {
        for offset in (0..8).map(|index| index << 20) {
            scope.spawn(move || file.write_all_at(&[2; 4096], offset).unwrap());
            scope.spawn(move || file.read_exact_at(&mut [0; 4096], offset + 4096).unwrap());
        }
        let all_arrive =
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| eventually(|| arrived() - before > 15.5)));
        lab.heal_mounts(None).unwrap();
        assert!(all_arrive.is_ok());
    });
}

#[test]
fn a_fault_strikes_only_its_mount_and_its_volume() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let Mounted { lab, first, second, .. } = &mounted(Duration::from_millis(1));
    let [file, neighbour, elsewhere] = [first.join("a"), first.join("b"), second.join("a")].map(|it| open_direct(&it));
    let write = |file: &File, offset| errno(file.write_at(&[1; 4096], offset));
    lab.break_mount(MountFault::Fail, Scope { volume: Some("a".into()), ..Scope::mount("host-0") }).unwrap();
    assert_eq!([&file, &neighbour, &elsewhere].map(|file| write(file, 0)), [Some(libc::EREMOTEIO), None, None]);
    lab.heal_mounts(Some("host-0")).unwrap();

    lab.break_mount(MountFault::Full, Scope::default()).unwrap();
    assert_eq!([write(&file, 0), write(&file, 4096)], [None, Some(libc::ENOSPC)]);
    assert_eq!(errno(fs::create_dir(second.join("folder"))), Some(libc::ENOSPC));
    assert_eq!(rustix::fs::statvfs(first).unwrap().f_bavail, 0);
    lab.heal_mounts(None).unwrap();

    lab.break_mount(MountFault::Vanish, Scope::mount("host-0")).unwrap();
    lab.break_mount(MountFault::Detach, Scope::mount("host-1")).unwrap();
    assert_eq!([first, second].map(|path| fs::read_dir(path).unwrap().count()), [0, 0]);
    lab.heal_mounts(None).unwrap();
    assert_eq!([write(&file, 0), write(&elsewhere, 0)], [Some(libc::ESTALE), None]);
    assert_eq!(write(&open_direct(&first.join("a")), 0), None);
}

#[test]
fn a_folders_fault_strikes_its_later_files_and_its_names_unless_only_its_content_is_meant() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let Mounted { lab, first, .. } = &mounted(Duration::from_millis(1));
    ["a", "ab"].iter().for_each(|folder| fs::create_dir(first.join(folder)).unwrap());
    lab.break_mount(MountFault::Fail, Scope::volume("a/*")).unwrap();
    let write = |name| errno(open_direct(&first.join(name)).write_at(&[1; 4096], 0));
    assert_eq!(["a/new", "ab/new"].map(write), [Some(libc::EREMOTEIO), None]);
    lab.break_mount(MountFault::Fail, Scope::volume("a")).unwrap();
    let remove = |name| errno(fs::remove_file(first.join(name)));
    assert_eq!(["a/new", "ab/new"].map(remove), [Some(libc::EREMOTEIO), None]);
}

#[test]
fn a_killed_process_ends_while_its_write_hangs_and_the_write_lands_only_if_so_ordered() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let Mounted { lab, first, .. } = &mounted(Duration::from_millis(1));
    let stored = lab.volumes_dir().join("volume");
    for (fault, lands) in [(MountFault::Hang, false), (MountFault::LateWrites, true)] {
        fs::write(&stored, [9; 4096]).unwrap();
        lab.break_mount(fault, Scope::volume("volume")).unwrap();
        let mut dd = Command::new("dd");
        dd.args(["if=/dev/zero", "bs=4096", "count=1", "oflag=direct", "conv=notrunc"]);
        let mut dd = dd.arg(format!("of={}", first.join("volume").display())).spawn().unwrap();
        let call = || fs::read_to_string(format!("/proc/{}/syscall", dd.id())).unwrap();
        eventually(|| call().starts_with(&format!("{} ", libc::SYS_write)));
        // Requests are taken in order, so the server has the write once it has answered this one.
        rustix::fs::statvfs(first).unwrap();
        dd.kill().unwrap();
        dd.wait().unwrap();
        assert_eq!(fs::read(&stored).unwrap(), [9; 4096]);
        let written = || lab.metrics(Node::Array).unwrap().get("array_requests_total", "write");
        let before = written();
        lab.heal_mounts(None).unwrap();
        if lands {
            eventually(|| fs::read(&stored).unwrap() == [0; 4096]);
        } else {
            std::thread::sleep(Duration::from_millis(200));
            assert_eq!((written(), fs::read(&stored).unwrap()), (before, vec![9; 4096]));
        }
    }
}

/// Every name under the folder, with a file's content.
fn tree(folder: &Path) -> BTreeMap<String, Option<Vec<u8>>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if entry.path().is_dir() {
            found.extend(tree(&entry.path()).into_iter().map(|(inner, content)| (format!("{name}/{inner}"), content)));
        }
        found.insert(name, fs::read(entry.path()).ok());
    }
    found
}

fn flush(path: &Path) {
    File::open(path).unwrap().sync_all().unwrap();
}

/// A flushed folder `test` on a mount that can lose power, with flushed files of two blocks of ones.
fn volatile_with(files: &[&str]) -> Mounted {
    let mounted = mounted_with(Duration::ZERO, "--volatile-cache");
    let folder = mounted.first.join("test");
    fs::create_dir(&folder).unwrap();
    for name in files {
        fs::write(folder.join(name), [1; 8192]).unwrap();
        flush(&folder.join(name));
    }
    [&folder, &mounted.first].into_iter().for_each(|folder| flush(folder));
    mounted.lab.cut_mounts_power(Loss::default()).unwrap();
    mounted
}

#[test]
fn a_power_cut_undoes_every_change_that_was_not_flushed() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let Mounted { lab, first, .. } = &volatile_with(&["written", "punched", "cut", "removed", "moved", "replaced"]);
    let at = |name: &str| first.join("test").join(name);
    fs::create_dir(at("folder")).unwrap();
    fs::hard_link(at("removed"), at("folder/link")).unwrap();
    ["folder", "."].into_iter().for_each(|folder| flush(&at(folder)));
    let before = tree(&at("."));

    let written = open_direct(&at("written"));
    written.write_all_at(&[2; 8192], 4096).unwrap();
    let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    rustix::fs::fallocate(open_direct(&at("punched")), hole, 0, 4096).unwrap();
    open_direct(&at("cut")).set_len(100).unwrap();
    fs::write(at("removed"), "short").unwrap();
    fs::remove_file(at("removed")).unwrap();
    fs::remove_dir_all(at("folder")).unwrap();
    fs::rename(at("moved"), at("replaced")).unwrap();
    // Flushing a file doesn't flush its name, nor flushing a folder the folder's own.
    fs::create_dir(at("new")).unwrap();
    fs::hard_link(at("cut"), at("new/link")).unwrap();
    fs::write(at("created"), "x").unwrap();
    ["new", "created"].into_iter().for_each(|name| flush(&at(name)));

    lab.cut_mounts_power(Loss::default()).unwrap();
    assert_eq!(errno(written.sync_all()), Some(libc::ESTALE));
    assert!(tree(&at(".")) == before);
    assert_eq!(at("removed").metadata().unwrap().ino(), at("folder/link").metadata().unwrap().ino());
}

#[test]
fn a_power_cut_keeps_what_was_flushed_and_can_spare_other_mounts() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let Mounted { lab, first, second, .. } = &volatile_with(&["flushed", "moved", "other"]);
    let at = |name: &str| first.join("test").join(name);
    fs::write(at("flushed"), "new").unwrap();
    fs::create_dir(at("aside")).unwrap();
    fs::rename(at("moved"), at("aside/moved")).unwrap();
    flush(&second.join("test/flushed"));
    flush(&at("aside"));
    let (flushed, other) = (tree(&at(".")), open_direct(&second.join("test/other")));
    other.write_all_at(&[2; 4096], 0).unwrap();

    assert_eq!(lab.cut_mounts_power(Loss { mount: Some("host-0".into()), seed: None }).unwrap(), Lost::default());
    other.write_all_at(&[2; 4096], 4096).unwrap();
    assert_eq!(fs::read(at("other")).unwrap(), [2; 8192]);
    assert_eq!(lab.cut_mounts_power(Loss::default()).unwrap(), Lost { written_blocks: 2, ..Lost::default() });
    assert!(tree(&at(".")) == flushed);
}

#[test]
fn no_flush_through_a_detached_mount_vouches_for_what_a_power_cut_has_undone() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let Mounted { lab, first, second, .. } = &volatile_with(&["written"]);
    let [bare, mounted_again] = [first, second].map(|mount| open_direct(&mount.join("test/written")));
    lab.break_mount(MountFault::Detach, Scope::default()).unwrap();
    lab.heal_mounts(Some("host-1")).unwrap();
    [&bare, &mounted_again].iter().for_each(|file| file.write_all_at(&[2; 4096], 0).unwrap());
    lab.cut_mounts_power(Loss::default()).unwrap();
    assert_eq!([bare, mounted_again].map(|file| errno(file.sync_all())), [Some(libc::ESTALE); 2]);
}

#[test]
fn a_seed_picks_the_part_that_a_power_cut_loses() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let Mounted { lab, first, .. } = &volatile_with(&["volume"]);
    let path = first.join("test/volume");
    let kept_blocks = |seed| {
        fs::write(&path, [1; 64 * 4096]).unwrap();
        flush(&path);
        open_direct(&path).write_all_at(&[2; 64 * 4096], 0).unwrap();
        lab.cut_mounts_power(Loss { mount: None, seed: Some(seed) }).unwrap();
        Vec::from_iter(fs::read(&path).unwrap().chunks(4096).map(|block| block == [2; 4096]))
    };
    let kept = kept_blocks(1);
    assert!(kept.contains(&true) && kept.contains(&false));
    assert!(kept == kept_blocks(1) && kept != kept_blocks(2));
}
