//! New data of a layered disk goes to the array once, and its boot costs little more than a plain disk's. Ops are counted,
//! never timed.

use super::*;
use crate::harness::{LAYOUTS, MIB, assert_same, random_bytes};
use blockpool_lab::cluster::Node;

/// The array charges one op for each of these.
const OP_BYTES: usize = 64 << 10;

/// Counts writes, reads, flushes and discards until the stream is drained. Ops on names are left out, since idle hosts
/// on a mount make 15 a second, and counting those would time the test.
fn a_stream_is_written_once(backend: Backend) {
    const STREAM_BYTES: usize = 192 * MIB;
    let cluster = Cluster::with(|spec| spec.backend = backend);
    cluster.import("golden", &vec![1; STREAM_BYTES]);
    cluster.ok("disk clone clone --from golden");
    cluster.ok(&format!("disk create blank --size {STREAM_BYTES} --layered"));
    let spent = || {
        let metrics = cluster.array_metrics();
        let [ops, bytes] =
            ["array_ops_total", "array_bytes_total"].map(|name| metrics.sum(name) - metrics.get(name, "other"));
        [ops, bytes, metrics.get("array_ops_total", "read")]
    };
    let mut most_reads = 0.0;
    for (seed, disk) in [(1, "clone"), (2, "blank")] {
        let (content, before) = (random_bytes(seed, STREAM_BYTES), spent());
        write_and_drain(&cluster, disk, 0, &content);
        let after = spent();
        let [ops, reads] = [0, 2].map(|index| (after[index] - before[index]) / (STREAM_BYTES / OP_BYTES) as f64);
        let bytes = (after[1] - before[1]) / STREAM_BYTES as f64;
        let cost = format!("{disk} took {ops:.3} times the ops and {bytes:.3} times the bytes of writing in place");
        assert!(ops - reads <= 1.1 && reads <= 0.2 && bytes <= 1.1, "{cost}, and {reads:.3} of those ops were reads");
        cluster.assert_holds(1, disk, &content);
        most_reads = reads.max(most_reads);
    }
    // A known issue: each write is checked for a rollback (D2), which alone costs an eighth.
    assert!(most_reads <= 0.1, "reading back misses the aim, with {most_reads:.3} times the ops");
}

#[test]
#[should_panic(expected = "reading back misses the aim")]
fn a_stream_of_new_data_costs_the_stand_in_little_more_than_writing_in_place() {
    a_stream_is_written_once(Backend::StandIn);
}

#[test]
#[should_panic(expected = "reading back misses the aim")]
fn a_stream_of_new_data_costs_a_mount_little_more_than_writing_in_place() {
    if Ability::Fuse.is_here_or_skip() {
        a_stream_is_written_once(Backend::Mount);
    }
}

#[test]
fn a_disk_that_mkfs_has_trimmed_takes_only_the_space_of_its_data() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    for layout in LAYOUTS {
        let cluster = on_files();
        cluster.ok(&format!("disk create vm --size 128MiB {layout}"));
        let said = make_file_system(&cluster, "vm");
        assert!(said.contains("Discarding device blocks") && !said.contains("failed"), "{said}");
        cluster.ok("drain");

        // The file system has nothing of its own in the disk's second half.
        let mut content = cluster.content(&cluster.uri(0, "vm"));
        let data = random_bytes(1, 16 * MIB);
        write_and_drain(&cluster, "vm", 96 * MIB, &data);
        content[96 * MIB..][..data.len()].copy_from_slice(&data);
        cluster.assert_holds(1, "vm", &content);
        wait_until("it is that small", || bytes_taken(&cluster, "vm") < data.len() + 2 * MIB);
        tool("e2fsck").args(["-fn", &cluster.file("stored.raw", &cluster.stored("vm"))]).succeeds();
    }
}

/// The drain comes before the detach, whose new epoch would store an unfinished batch a second time.
fn write_and_drain(cluster: &Cluster, disk: &str, offset: usize, data: &[u8]) {
    let mut guest = cluster.start_guest(0, disk);
    guest.write(offset, data);
    cluster.ok(&format!("drain {disk}"));
    cluster.stop_guest(guest, disk);
}

/// Runs `mkfs.ext4` through host 0, and gives what it printed.
fn make_file_system(cluster: &Cluster, disk: &str) -> String {
    let folder = cluster.path("fuse");
    fs::create_dir(&folder).unwrap();
    let device = format!("{folder}/nbd");
    let mut fuse = tool("nbdfuse").args([&device, &cluster.attach_multi_conn(0, disk).uri]).start();
    wait_until("nbdfuse has mounted the disk", || Path::new(&device).exists());
    let mkfs = tool("mkfs.ext4").env("LC_ALL", "C").args(["-F", "-b", "4096", &device]).start().finish();
    tool("umount").arg(&folder).succeeds();
    fuse.succeeds();
    cluster.detach_all(disk);
    assert!(mkfs.status.success(), "{mkfs:?}");
    mkfs.stdout
}

/// The array's read ops for a cold boot of a clone that has blocks of its own. The guest reads all of its disk, in a
/// scrambled order. How far the hosts read ahead depends on timing, and so would the count if any of that were wasted.
fn reads_to_boot(layout: &str) -> usize {
    const STRETCHES: usize = 1024;
    let cluster = Cluster::start();
    let mut content = random_bytes(1, STRETCHES * OP_BYTES);
    cluster.import("golden", &content);
    cluster.ok(&format!("disk clone vm --from golden {layout}"));
    let stretches = || (0..STRETCHES).map(|step| step * 37 % STRETCHES * OP_BYTES);

    let mut guest = cluster.start_guest(0, "vm");
    for offset in stretches().step_by(4).map(|stretch| stretch + BLOCK) {
        content[offset..][..BLOCK].copy_from_slice(&random_bytes(offset as u64, BLOCK));
        guest.write(offset, &content[offset..][..BLOCK]);
    }
    cluster.stop_guest(guest, "vm");
    cluster.ok("drain");
    cluster.wait_for_state("vm", "clean");
    (0..3).for_each(|host| cluster.kill(Node::Host(host)).unwrap());
    (0..3).for_each(|host| cluster.restart(Node::Host(host)).unwrap());

    let reads = || cluster.array_metrics().get("array_ops_total", "read") as usize;
    let (before, mut guest) = (reads(), cluster.start_guest(1, "vm"));
    stretches().for_each(|offset| assert_same("a read", &guest.read(offset, OP_BYTES), &content[offset..][..OP_BYTES]));
    reads() - before
}

#[test]
fn a_layered_clone_boots_with_no_more_reads_than_a_plain_one() {
    let [plain, layered] = LAYOUTS.map(reads_to_boot);
    assert!(layered <= plain + plain / 50, "{layered} reads, and {plain} for a plain clone");
}
