//! A disk's files on the array: what they cost, what damage and rollbacks do to them, and the commands that read them.

mod costs;
mod damage;
mod exporting;
mod going_back;
mod packs;
mod restoring;
mod snapshots;
mod space;
mod sweep;

use crate::harness::{Cluster, Run, copy_array_folder, nbd, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::Backend;
use std::fs;
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

const BLOCK: usize = 4096;

fn on_files() -> Cluster {
    Cluster::with(|spec| spec.backend = Backend::Files)
}

fn on_mount() -> Option<Cluster> {
    let start = || {
        Cluster::with(|spec| {
            spec.backend = Backend::Mount;
            spec.array.extra_args.push("--volatile-cache".into());
        })
    };
    Ability::Fuse.is_here_or_skip().then(start)
}

/// Without the hidden folders, as `cp -r FOLDER/* SNAPSHOT` makes it.
fn snapshot(cluster: &Cluster, name: &str) -> String {
    let snapshot = cluster.path(name);
    copy_array_folder(cluster.volumes_dir(), &snapshot);
    fs::remove_dir_all(format!("{snapshot}/.blockpool")).unwrap();
    snapshot
}

fn write_and_drain(cluster: &Cluster, disk: &str, content: &[u8]) {
    cluster.write(0, disk, 0, content);
    cluster.ok(&format!("drain {disk}"));
}

/// Leaves each piece in a batch of its own, with no checkpoint after it, for as long as the guest stays.
fn log(cluster: &Cluster, disk: &str, pieces: &[(usize, &[u8])]) -> nbd::Client {
    cluster.ok(&format!("disk durable-flush {disk} on"));
    let mut guest = start_settled_guest(cluster, disk);
    for (offset, bytes) in pieces {
        guest.write(*offset, bytes);
        guest.flush();
    }
    guest
}

/// A plain disk's first write has its owner named as the volume's writer, which takes a checkpoint and a write-back.
fn start_settled_guest(cluster: &Cluster, disk: &str) -> nbd::Client {
    let mut guest = cluster.start_guest(0, disk);
    let first = guest.read(0, BLOCK);
    guest.write(0, &first);
    cluster.ok(&format!("drain {disk}"));
    guest
}

/// By its folder and its home volume.
fn bytes_taken(cluster: &Cluster, disk: &str) -> usize {
    let files = cluster.files_of(disk, "").into_iter().chain([cluster.volumes_dir().join(disk)]);
    files.flat_map(fs::metadata).map(|file| file.blocks() as usize * 512).sum()
}

fn empty_caches(cluster: &Cluster) {
    cluster.kill_all_hosts().unwrap();
    cluster.start_all_hosts().unwrap();
}

fn flip(file: impl AsRef<Path>, offset: usize) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(file).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset as u64).unwrap();
    file.sync_all().unwrap();
}

/// The segment that has this block, which must not compress, and its offset there.
fn place_of(folder: impl AsRef<Path>, block: &[u8]) -> (PathBuf, usize) {
    let find = |path: PathBuf| Some((fs::read(&path).ok()?.windows(64).position(|it| *it == block[..64])?, path));
    let (offset, path) = fs::read_dir(folder).unwrap().find_map(|entry| find(entry.unwrap().path())).unwrap();
    (path, offset)
}

/// A disk's folder in a copy of the array's.
fn folder_in(cluster: &Cluster, copy: &str, disk: &str) -> PathBuf {
    Path::new(copy).join(cluster.folder(disk).strip_prefix(cluster.volumes_dir()).unwrap())
}

/// Makes a disk's files what they are in the copy, in place, as a NAS does when it reverts to a snapshot.
fn revert(cluster: &Cluster, copy: &str, disk: &str) {
    let (from, to) = (folder_in(cluster, copy, disk), cluster.folder(disk));
    if Path::new(copy).join(disk).exists() {
        tool("cp").arg(Path::new(copy).join(disk)).arg(cluster.volumes_dir()).succeeds();
    }
    tool("cp").arg("-rT").args([&from, &to]).succeeds();
    for path in [&to, &to.join("head")].into_iter().flat_map(fs::read_dir).flatten().map(|it| it.unwrap().path()) {
        if !from.join(path.strip_prefix(&to).unwrap()).exists() {
            _ = fs::remove_file(path);
        }
    }
}

/// None if the read fails.
fn try_read(guest: &mut nbd::Client, offset: usize, length: usize) -> Option<Vec<u8>> {
    guest.send(&nbd::request(nbd::READ, offset as u64, length as u32)).unwrap();
    let mut bytes = vec![0; length];
    (guest.reply().unwrap() == 0).then(|| guest.stream.read_exact(&mut bytes).unwrap()).map(|()| bytes)
}

fn read_each_block(guest: &mut nbd::Client, bytes: usize) -> Vec<Option<Vec<u8>>> {
    (0..bytes).step_by(BLOCK).map(|offset| try_read(guest, offset, BLOCK.min(bytes - offset))).collect()
}

/// Whether every block that could be read is that of this content.
fn fits(read: &[Option<Vec<u8>>], content: &[u8]) -> bool {
    read.iter().zip(content.chunks(BLOCK)).all(|(read, block)| read.as_ref().is_none_or(|read| read == block))
}

/// Reads a disk whose files are wrong, and calls `mend` once that has ended, or the disk is said to be in trouble. No
/// read may give other content, and afterwards all must succeed.
#[track_caller]
fn assert_reads_nothing_else(
    cluster: &Cluster,
    guest: &mut nbd::Client,
    disk: &str,
    content: &[u8],
    mend: impl FnOnce(),
) {
    std::thread::scope(|threads| {
        let read = threads.spawn(|| read_each_block(guest, content.len()));
        wait_until(&format!("{disk} is read or in trouble"), || {
            read.is_finished() || !cluster.disk(disk)["trouble"].is_null()
        });
        mend();
        assert!(fits(&read.join().unwrap(), content), "{disk} has given wrong data");
    });
    assert!(try_read(guest, 0, content.len()).as_deref() == Some(content), "{disk} isn't whole with its files back");
}
