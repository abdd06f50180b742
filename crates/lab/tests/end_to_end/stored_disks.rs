//! The readers by which the lab and the audit check a disk on the array. They must notice damage to a volume or a map.

use crate::harness::{Cluster, MIB, Run, assert_same, random_bytes, repository, tool};
use blockpool_lab::cluster::{Backend, Node};
use blockpool_lab::stored::{self, Storage};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const BLOCK: usize = 4096;
const DISK_BYTES: usize = 32 * MIB;

fn redo_log_of(cluster: &Cluster, disk: &str) -> PathBuf {
    cluster.volumes_dir().join(cluster.disk(disk)["redo_log"].as_str().unwrap())
}

/// What the lab's reader finds while one bit of a file is wrong.
fn read_with_wrong_bit(cluster: &Cluster, disk: &str, file: &Path, offset: usize) -> anyhow::Result<Vec<u8>> {
    let (file, mut byte) = (File::options().read(true).write(true).open(file).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset as u64).unwrap();
    let found = stored::read_drained(&Storage::of_lab(cluster), disk);
    file.write_all_at(&byte, offset as u64).unwrap();
    found
}

/// The blocks that the audit's reader takes from the volume.
fn blocks_by_the_audit(redo_log: &Path) -> Vec<usize> {
    let script = "import os, sys, block_map
file = os.open(sys.argv[1], os.O_RDONLY)
listed, in_ring, *_ = block_map.read_block_map(lambda at, length: os.pread(file, length, at), os.fstat(file).st_size)
print(sorted(listed | in_ring))";
    let mut python = tool("python3");
    python.args(["-B", "-c", script]).arg(redo_log).current_dir(repository().join("audit"));
    serde_json::from_str(&python.succeeds()).unwrap()
}

#[test]
fn one_wrong_bit_of_a_volume_an_image_or_a_block_map_is_noticed() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let image = random_bytes(1, DISK_BYTES);
    cluster.import("golden", &image);
    cluster.ok("disk clone clone --from golden");
    cluster.ok(&format!("disk create blank --size {DISK_BYTES}"));
    // These blocks are too many and too scattered for a note, so the map goes to a slot.
    let written: Vec<usize> = (0..DISK_BYTES / BLOCK).step_by(2).collect();
    let mut disks = [("clone", image), ("blank", vec![0; DISK_BYTES])];
    for (disk, content) in &mut disks {
        let mut guest = cluster.start_guest(0, disk);
        for offset in written.iter().map(|block| block * BLOCK) {
            content[offset..][..BLOCK].copy_from_slice(&random_bytes(offset as u64 + 2, BLOCK));
            guest.write(offset, &content[offset..][..BLOCK]);
        }
    }
    cluster.ok("drain");
    let redo_logs = ["clone", "blank"].map(|disk| redo_log_of(&cluster, disk));
    (0..3).for_each(|host| assert!(cluster.terminate(Node::Host(host)).unwrap().unwrap().success()));

    for ((disk, content), redo_log) in disks.iter().zip(redo_logs) {
        assert_same(disk, &cluster.stored(disk), content);
        assert_eq!(blocks_by_the_audit(&redo_log), written);
        let is_noticed =
            |file: &Path, offset| read_with_wrong_bit(&cluster, disk, file, offset).ok().as_ref() != Some(content);
        let (volume, image) = (cluster.volumes_dir().join(disk), cluster.volumes_dir().join("golden"));
        let is_linked = cluster.disk(disk)["linked"] == true;
        assert!(is_noticed(&volume, 2 * BLOCK), "a listed block of {disk}");
        assert_eq!(is_noticed(&volume, 3 * BLOCK), !is_linked, "an unlisted block of {disk}");
        assert_eq!(is_noticed(&image, 3 * BLOCK), *disk == "clone", "the origin of that block");
        // The first ring is followed by its map's two slots, which for a disk this small have six blocks each.
        let first_ring_end = 16 * BLOCK + 1536 * MIB;
        let slots = [first_ring_end, first_ring_end + 6 * BLOCK];
        assert!(slots.iter().any(|slot| is_noticed(&redo_log, slot + 100)), "the block map of {disk}");
    }
}

#[test]
fn the_ring_does_not_make_up_for_a_volume_that_lacks_a_write() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let mut content = random_bytes(1, 4 * MIB);
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden");
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(BLOCK, &[7; BLOCK]);
    content[BLOCK..][..BLOCK].fill(7);
    let (redo_log, volume) = (redo_log_of(&cluster, "vm"), cluster.volumes_dir().join("vm"));

    // The redo log goes back to when it had the write in its chain, and no note had listed it.
    cluster.ok("disk durable-flush vm on");
    guest.flush();
    let logged = cluster.path("logged");
    cluster.pause(Node::Host(0));
    tool("cp").arg("--sparse=always").arg(&redo_log).arg(&logged).succeeds();
    cluster.resume(Node::Host(0));
    cluster.ok("drain");
    (0..3).for_each(|host| cluster.kill(Node::Host(host)).unwrap());
    tool("cp").args(["--sparse=always", &logged]).arg(&redo_log).succeeds();

    assert_same("the disk", &cluster.stored("vm"), &content);
    assert_eq!(blocks_by_the_audit(&redo_log), [1]);
    assert!(read_with_wrong_bit(&cluster, "vm", &volume, BLOCK).unwrap() != content);
}
