//! The operator's side of redo logs (R18): they come and go with their disks, and bring a disk back without etcd.

mod damage;
mod going_back;
pub mod restoring;
mod space;

use crate::harness::{Cluster, MIB, nbd, random_bytes};
use blockpool_block::{BLOCK_BYTES, Block};
use blockpool_lab::cluster::Backend;
use blockpool_log::redo::{Chain, Encoded, Ending, Layout, read_chain};
use blockpool_log::{Epoch, Version};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

const BLOCK: u64 = BLOCK_BYTES as u64;

fn on_files() -> Cluster {
    Cluster::with(|spec| spec.backend = Backend::Files)
}

fn names_in(cluster: &Cluster, folder: &str) -> Vec<String> {
    let entries = fs::read_dir(cluster.volumes_dir().join(folder)).unwrap();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

/// The stand-in too has an entry of each volume's name in its folder.
fn redo_logs(cluster: &Cluster) -> Vec<String> {
    names_in(cluster, ".").into_iter().filter(|name| name.starts_with("_redo.")).collect()
}

/// A disk's redo log on the file back end, for a test to read and write while no host does.
pub struct RedoFile {
    pub path: PathBuf,
    layout: Layout,
    disk_blocks: u64,
    file: File,
}

impl RedoFile {
    pub fn of(cluster: &Cluster, disk: &str) -> RedoFile {
        let row = cluster.disk(disk);
        let path = cluster.volumes_dir().join(row["redo_log"].as_str().unwrap());
        RedoFile::at(path, row["size_bytes"].as_u64().unwrap() as usize)
    }

    fn at(path: PathBuf, disk_bytes: usize) -> RedoFile {
        let file = File::options().read(true).write(true).open(&path).unwrap();
        let disk_blocks = disk_bytes.div_ceil(BLOCK_BYTES) as u64;
        let layout = Layout::of_volume(file.metadata().unwrap().len(), disk_blocks).unwrap();
        RedoFile { path, layout, disk_blocks, file }
    }

    fn chain(&self) -> Chain {
        let read = |range: std::ops::Range<u64>| {
            let mut bytes = vec![0; (range.end - range.start) as usize * BLOCK_BYTES];
            self.file.read_exact_at(&mut bytes, range.start * BLOCK).unwrap();
            Block::split(&bytes)
        };
        read_chain(self.layout, self.disk_blocks, read).unwrap()
    }

    /// The batch that would come next, with this content from the disk's start.
    fn next_batch(&self, content: &[u8]) -> Encoded {
        let (ring, blocks) = (self.chain().ring, Block::split(content));
        let through = Version { epoch: Epoch(ring.end().version.epoch.0 + 100), sequence: 1 };
        ring.encode(&[], (0..).map(|addr| addr..addr + 1).zip(&blocks), through, Ending::Whole)
    }

    fn write(&self, batch: &Encoded) {
        for (position, block) in (batch.start..).zip(&batch.blocks) {
            self.file.write_all_at(&block[..], self.layout.address(position) * BLOCK).unwrap();
        }
        self.file.sync_all().unwrap();
    }

    /// Logs this content, with a note that vouches for it so that a reader checks only headers, and spoils one block.
    pub fn log_with_bad_block(&self, content: &[u8], bad: u64) {
        self.log(content);
        let (_, place) = self.chain().unapplied.get(bad).unwrap();
        self.spoil(self.layout.address(place.position));
    }

    /// Logs a batch with this content, and gives the address of its first header.
    pub fn log(&self, content: &[u8]) -> u64 {
        let batch = self.next_batch(content);
        self.write(&batch);
        self.layout.address(batch.start)
    }

    /// Writes a note that vouches for the whole chain, and then spoils this block.
    pub fn spoil(&self, addr: u64) {
        let chain = self.chain();
        let (note, _) = chain.ring.next_note(Default::default(), &chain.listed);
        self.file.write_all_at(&note.encode()[..], chain.ring.next_note_address() * BLOCK).unwrap();
        self.file.write_all_at(b"rot", addr * BLOCK).unwrap();
        self.file.sync_all().unwrap();
    }

    pub fn overwrite_notes(&self) {
        self.file.write_all_at(&vec![0xee; (self.layout.address(0) * BLOCK) as usize], 0).unwrap();
        self.file.sync_all().unwrap();
    }
}

#[test]
fn a_redo_log_comes_and_goes_with_its_disk_and_no_client_or_command_can_name_it() {
    for backend in [Backend::StandIn, Backend::Files] {
        let cluster = Cluster::with(|spec| spec.backend = backend);
        cluster.import("golden", &random_bytes(1, MIB));
        cluster.ok("disk create plain --size 40GiB");
        cluster.ok("disk clone clone --from golden");
        assert_eq!(redo_logs(&cluster).len(), 2);
        let name = cluster.disk("plain")["redo_log"].as_str().unwrap().to_owned();
        assert!(redo_logs(&cluster).contains(&name));
        assert!(fs::metadata(cluster.volumes_dir().join(&name)).unwrap().blocks() * 512 <= 64 << 10);
        assert_ne!(nbd::Client::negotiating(&cluster.socket(0)).go(name.as_bytes()).unwrap(), nbd::REPLY_ACK);
        for command in ["disk adopt", "image adopt", "disk delete", "disk release"] {
            cluster.fails(&format!("{command} {name}"));
        }

        cluster.write(0, "clone", 0, &[7; 4096]);
        cluster.ok("disk release clone");
        assert_eq!(redo_logs(&cluster), [name]);
        cluster.ok("disk adopt clone");
        assert_eq!(redo_logs(&cluster).len(), 2);
        assert_eq!(cluster.connect(1, "clone").read(0, 4096), [7; 4096]);
        cluster.ok("disk delete plain clone");
        assert_eq!(redo_logs(&cluster), [""; 0]);
    }
}

/// That is what a delete leaves if it overtakes the command that is making the redo log, and is then killed.
#[test]
fn a_redo_log_that_has_lost_its_bin_does_not_block_its_disks_name() {
    let cluster = on_files();
    cluster.ok("disk create vm --size 1MiB");
    let path = RedoFile::of(&cluster, "vm").path;
    fs::remove_dir(cluster.volumes_dir().join(".blockpool/bins").join(path.extension().unwrap())).unwrap();
    cluster.ok("disk release vm");
    assert_eq!((redo_logs(&cluster), names_in(&cluster, ".blockpool/volumes").len()), (vec![], 0));
}

/// A guest chooses what its blocks in the ring hold, and they may still lie where the next header goes a lap later.
/// This one knows the format, the position, the hash before it, and even the key of another disk.
#[test]
fn a_batch_that_a_guest_has_made_is_never_served() {
    let cluster = on_files();
    cluster.ok("disk create victim --size 1MiB");
    cluster.ok("disk create other --size 1MiB");
    let forged = RedoFile::of(&cluster, "other").next_batch(&[0x66; 8192]);
    for disk in ["victim", "other"] {
        RedoFile::of(&cluster, disk).write(&forged);
    }
    // Under its own key the very same blocks count, so nothing else is wrong with them.
    assert_eq!(cluster.connect(0, "other").read(0, 8192), [0x66; 8192]);
    assert_eq!(cluster.connect(0, "victim").read(0, 8192), [0; 8192]);
}
