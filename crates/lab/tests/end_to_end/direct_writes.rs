//! New data goes to the array once, and a linked clone costs no more than a whole one (R24). Ops are counted, never timed.

use crate::harness::{Cluster, MIB, Run, assert_same, random_bytes, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node};
use std::fs;
use std::path::Path;

const BLOCK: usize = 4096;
/// The array charges one op for each of these.
const OP_BYTES: usize = 64 << 10;

fn blocks_written_directly(cluster: &Cluster) -> usize {
    (0..3).map(|host| cluster.metrics(host).sum("blockpool_directly_written_blocks_total") as usize).sum()
}

/// Counts writes, reads, flushes and discards until the stream is drained. Ops on names are left out, since idle hosts
/// on a mount make 15 a second, and counting those would time the test.
fn a_stream_is_written_once(backend: Backend) {
    const STREAM_BYTES: usize = 192 * MIB;
    let cluster = Cluster::with(|spec| spec.backend = backend);
    cluster.import("golden", &vec![1; STREAM_BYTES]);
    cluster.ok("disk clone clone --from golden");
    cluster.ok(&format!("disk create blank --size {STREAM_BYTES}"));
    let spent = || {
        let metrics = cluster.array_metrics();
        let [ops, bytes] =
            ["array_ops_total", "array_bytes_total"].map(|name| metrics.sum(name) - metrics.get(name, "other"));
        [ops, bytes, metrics.get("array_ops_total", "read")]
    };
    for (seed, disk) in [(1, "clone"), (2, "blank")] {
        let (content, before) = (random_bytes(seed, STREAM_BYTES), spent());
        cluster.write(0, disk, 0, &content);
        cluster.ok(&format!("drain {disk}"));
        let after = spent();
        let [ops, reads] = [0, 2].map(|index| (after[index] - before[index]) / (STREAM_BYTES / OP_BYTES) as f64);
        let bytes = (after[1] - before[1]) / STREAM_BYTES as f64;
        let cost = format!("{disk} took {ops:.3} times the ops and {bytes:.3} times the bytes of writing in place");
        // Each round is checked for a rollback (R34), with about as many reads as it has ops of its own.
        assert!(ops - reads <= 1.1 && reads <= 0.1 && bytes <= 1.1, "{cost}, and {reads:.3} of those ops were reads");
        cluster.assert_holds(1, disk, &content);
    }
}

#[test]
fn a_stream_of_new_data_costs_the_stand_in_little_more_than_writing_in_place() {
    a_stream_is_written_once(Backend::StandIn);
}

#[test]
fn a_stream_of_new_data_costs_a_mount_little_more_than_writing_in_place() {
    if Ability::Fuse.is_here_or_skip() {
        a_stream_is_written_once(Backend::Mount);
    }
}

#[test]
fn new_data_is_still_written_directly_after_mkfs_has_trimmed_a_blank_disk() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    for backend in [Backend::StandIn, Backend::Files] {
        let cluster = Cluster::with(|spec| spec.backend = backend);
        cluster.ok("disk create vm --size 128MiB");
        let said = make_file_system(&cluster, "vm");
        assert!(said.contains("Discarding device blocks") && !said.contains("failed"), "{said}");
        cluster.ok("drain");

        // The file system has nothing of its own in the disk's second half.
        let (mut content, before) = (cluster.content(&cluster.uri(0, "vm")), blocks_written_directly(&cluster));
        let data = random_bytes(1, 16 * MIB);
        cluster.write(0, "vm", 96 * MIB, &data);
        content[96 * MIB..][..data.len()].copy_from_slice(&data);
        cluster.ok("drain");
        let directly = blocks_written_directly(&cluster) - before;
        assert!(directly * BLOCK >= data.len() * 9 / 10, "only {directly} blocks were written directly");
        cluster.assert_holds(1, "vm", &content);
        tool("e2fsck").args(["-fn", &cluster.file("stored.raw", &cluster.stored("vm"))]).succeeds();
    }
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

#[test]
fn a_direct_write_that_a_power_cut_kept_from_being_logged_never_shows() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
    let (image, lost) = (random_bytes(1, 4 * MIB), random_bytes(2, MIB));
    cluster.import("golden", &image);
    cluster.ok("disk clone clone --from golden");
    cluster.ok("disk create blank --size 4MiB");
    // A host that has yet to time the array cuts a batch at once, which would be too small a part of the write to go directly.
    cluster.ok("disk create earlier --size 4MiB");
    cluster.write(0, "earlier", 0, &image);
    cluster.ok("drain earlier");
    let disks = [("clone", image), ("blank", vec![0; 4 * MIB])];
    let volume = |disk: &str| fs::read(cluster.volumes_dir().join(disk)).unwrap();
    let _guests = disks.each_ref().map(|(disk, _)| {
        // A new redo log has no room of its own yet, so it can't take even a header.
        let redo_log = cluster.disk(disk)["redo_log"].as_str().unwrap().to_owned();
        cluster.break_mount(MountFault::Full, Scope::volume(&redo_log)).unwrap();
        let mut guest = cluster.start_guest(0, disk);
        guest.write(MIB, &lost);
        wait_until("the write is on the volume", || volume(disk)[MIB..][..lost.len()] == lost);
        guest
    });
    cluster.cut_power();

    for (disk, content) in &disks {
        cluster.wait_for_state(disk, "waiting");
        cluster.ok(&format!("disk reopen {disk} --accept-data-loss"));
        assert_same("the reopened disk", &cluster.content(&cluster.uri(1, disk)), content);
        cluster.ok(&format!("drain {disk}"));
        assert_same("the disk on the array", &cluster.stored_after_loss(disk), content);
        let began_as = if cluster.disk(disk)["linked"] == true { &[0; MIB] } else { &content[MIB..2 * MIB] };
        assert_same("where the lost write was", &volume(disk)[MIB..][..lost.len()], began_as);

        // A backup of the volume alone must have the zeros that a guest writes where leftovers were.
        let (zeros, mut content) = (MIB..MIB + 2 * BLOCK, content.clone());
        content[zeros.clone()].fill(0);
        cluster.write(1, disk, zeros.start, &content[zeros.clone()]);
        cluster.ok(&format!("drain {disk}"));
        assert_same("the zeros on the volume", &volume(disk)[zeros.clone()], &content[zeros]);
        cluster.ok(&format!("disk release {disk}"));
        assert_same("the released volume", &volume(disk), &content);
    }
}

/// The array's read ops for a cold boot of a clone that has blocks of its own. The guest reads all of its disk, in a
/// scrambled order. How far the hosts read ahead depends on timing, and so would the count if any of that were wasted.
fn reads_to_boot(backend: Backend) -> usize {
    const STRETCHES: usize = 1024;
    let cluster = Cluster::with(|spec| spec.backend = backend);
    let mut content = random_bytes(1, STRETCHES * OP_BYTES);
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden");
    assert_eq!(cluster.disk("vm")["linked"], backend == Backend::Mount);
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
fn a_linked_clone_boots_with_no_more_reads_than_a_whole_one() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let (whole, linked) = (reads_to_boot(Backend::StandIn), reads_to_boot(Backend::Mount));
    // On a mount even idle hosts read about once a second.
    assert!(linked <= whole + whole / 50, "{linked} reads, and {whole} for a whole clone");
}
