//! What damage costs a disk that hosts serve (D1, D4). The sweep shows that it never gives wrong data.

use super::*;
use crate::harness::{LAYOUTS, MIB, assert_same, random_bytes};
use blockpool_lab::array::{Loss, MountFault};

fn unreadable(guest: &mut nbd::Client, content: &[u8]) -> Vec<usize> {
    let read = read_each_block(guest, content.len());
    assert!(fits(&read, content), "a read has given wrong data");
    Vec::from_iter((0..read.len()).filter(|block| read[*block].is_none()))
}

fn status(cluster: &Cluster) -> String {
    cluster.command(&["status"]).start().finish().stdout
}

#[test]
fn bad_bits_cost_only_their_blocks_are_reported_and_end_when_those_are_written() {
    let cluster = on_files();
    for (seed, layout) in (1..).zip(LAYOUTS) {
        // The second disk has no sound block that could vouch for its files.
        for (disk, written, bad) in [("many", 256, [0, 255]), ("few", 2, [0, 1])] {
            let disk = &format!("{disk}{layout}");
            let mut content =
                [random_bytes(seed + written as u64, written * BLOCK), vec![0; 2 * MIB - written * BLOCK]].concat();
            cluster.ok(&format!("disk create {disk} --size 2M {layout}"));
            cluster.ok(&format!("disk durable-flush {disk} on"));
            write_and_drain(&cluster, disk, &content[..written * BLOCK]);
            for offset in bad.map(|block| block * BLOCK) {
                let at_home = (cluster.volumes_dir().join(disk), offset);
                let (file, at) =
                    if at_home.0.exists() { at_home } else { place_of(cluster.folder(disk), &content[offset..]) };
                flip(file, at + 100);
            }
            empty_caches(&cluster);

            content[MIB..].copy_from_slice(&random_bytes(seed + 1000, MIB));
            let mut guest = cluster.start_guest(0, disk);
            guest.write(MIB, &content[MIB..]);
            guest.flush();
            assert_eq!(unreadable(&mut guest, &content), bad);
            wait_until("status tells of it", || status(&cluster).contains(disk));
            bad.iter().for_each(|block| guest.write(block * BLOCK, &content[block * BLOCK..][..BLOCK]));
            cluster.stop_guest(guest, disk);
            wait_until("it is drained", || cluster.run(&["drain", disk]).is_ok());
            cluster.assert_holds(2, disk, &content);
            cluster.ok(&format!("disk restore {disk} --from {} --as {disk}-back", snapshot(&cluster, disk)));
        }
    }
}

#[test]
fn one_flipped_bit_before_a_power_cut_is_not_taken_for_a_torn_tail() {
    let cluster = on_files();
    let disks = [(1, "block"), (2, "last-block"), (3, "header"), (4, "last-header")].map(|(seed, disk)| {
        let content = random_bytes(seed, 10 * BLOCK);
        cluster.ok(&format!("disk create {disk} --size 1M"));
        let guest = log(&cluster, disk, &Vec::from_iter((0..).step_by(BLOCK).zip(content.chunks(BLOCK))));
        (disk, content, if disk.starts_with("last") { 9 } else { 0 }, guest)
    });
    cluster.kill_all_hosts().unwrap();
    for (disk, content, block, _) in &disks {
        let (segment, offset) = place_of(cluster.folder(disk), &content[block * BLOCK..]);
        flip(segment, if disk.ends_with("block") { offset } else { offset - BLOCK + 90 });
    }
    cluster.start_all_hosts().unwrap();
    for (disk, content, block, _) in &disks {
        let lost = Vec::from_iter(disk.ends_with("block").then_some(*block));
        match lost.is_empty() {
            true => _ = cluster.ok(&format!("disk reopen {disk} --accept-data-loss")),
            false => assert!(cluster.reopen_damaged(disk).contains("unreadable")),
        }
        assert_eq!(unreadable(&mut cluster.connect(1, disk), content), lost, "{disk}");
    }
}

#[test]
fn a_lost_stretch_of_a_segment_is_given_up_only_when_asked_and_the_files_are_kept() {
    let cluster = on_files();
    // The lost batch is too long for the next one to repeat its header.
    let [first, lost, last] = [(2, 200), (3, 20), (4, 1)].map(|(seed, blocks)| random_bytes(seed, blocks * BLOCK));
    let _guests = LAYOUTS.map(|layout| {
        cluster.ok(&format!("disk create {} --size 800K {layout}", &layout[2..]));
        log(&cluster, &layout[2..], &[(0, &first), (0, &lost), (0, &last)])
    });
    cluster.kill_all_hosts().unwrap();
    let damaged = LAYOUTS.map(|layout| {
        let (segment, offset) = place_of(cluster.folder(&layout[2..]), &lost);
        let file = fs::File::options().write(true).open(&segment).unwrap();
        file.write_all_at(&[0; 22 * BLOCK], (offset - BLOCK) as u64).unwrap();
        (&layout[2..], fs::read(&segment).unwrap(), segment)
    });
    cluster.start_all_hosts().unwrap();
    for (disk, bytes, segment) in damaged {
        assert!(cluster.reopen_damaged(disk).contains("earlier state"));
        cluster.assert_holds(1, disk, &first);
        let kept = cluster.folder(disk).with_extension("given-up").join(segment.file_name().unwrap());
        assert_same("the segment that was given up", &fs::read(kept).unwrap(), &bytes);
    }
}

#[test]
fn a_write_that_a_power_cut_kept_from_being_logged_never_shows() {
    let Some(cluster) = on_mount() else { return };
    let image = random_bytes(1, 4 * MIB);
    cluster.import("golden", &image);
    let _guests = LAYOUTS.map(|layout| {
        cluster.ok(&format!("disk clone {} --from golden {layout}", &layout[2..]));
        let mut guest = cluster.start_guest(0, &layout[2..]);
        cluster.break_mount(MountFault::Full, cluster.segments_of(&layout[2..])).unwrap();
        guest.write(MIB, &random_bytes(2, MIB));
        wait_until("its owner has tried to log it", || !cluster.disk(&layout[2..])["trouble"].is_null());
        guest
    });
    cluster.cut_power();
    for disk in LAYOUTS.map(|layout| &layout[2..]) {
        cluster.ok(&format!("disk reopen {disk} --accept-data-loss"));
        cluster.assert_holds(1, disk, &image);
        cluster.ok(&format!("disk release {disk}"));
        assert_same("the released volume", &cluster.volume(disk), &image);
    }
}

#[test]
fn a_new_or_restored_disk_outlasts_a_power_cut_of_the_array() {
    let Some(cluster) = on_mount() else { return };
    for (seed, layout) in (1..).zip(LAYOUTS) {
        let (disk, content) = (&layout[2..], random_bytes(seed, MIB));
        cluster.ok(&format!("disk create {disk} --size 1M {layout}"));
        cluster.cut_mounts_power(Loss::default()).unwrap();
        write_and_drain(&cluster, disk, &content);
        cluster.ok(&format!("disk restore {disk} --from {} --as {disk}-back", snapshot(&cluster, disk)));
        cluster.cut_mounts_power(Loss::default()).unwrap();
        assert_same(disk, &cluster.stored(&format!("{disk}-back")), &content);
    }
}

/// A guest chooses what its stored blocks hold. This one writes another disk's whole segment, and then both of its own
/// batch's headers are lost, so a reader has to search its blocks.
#[test]
fn a_batch_that_a_guest_has_made_is_never_served() {
    let (cluster, secret) = (on_files(), random_bytes(1, 2 * BLOCK));
    cluster.ok("disk create victim --size 1M --layered");
    cluster.ok("disk create other --size 1M --layered");
    let _other = log(&cluster, "other", &[(0, &secret)]);
    let mut forged = fs::read(place_of(cluster.folder("other"), &secret).0).unwrap();
    let _victim = log(&cluster, "victim", &[(MIB / 2, &random_bytes(2, forged.len()))]);
    cluster.kill_all_hosts().unwrap();
    forged.splice(..0, [0; BLOCK]);
    fs::write(cluster.files_of("victim", ".log").pop().unwrap(), forged).unwrap();
    cluster.start_all_hosts().unwrap();
    cluster.reopen_damaged("victim");
    assert_same("the disk", &cluster.connect(0, "victim").read(0, MIB), &[0; MIB]);
}

#[test]
fn a_bad_last_block_that_is_not_whole_is_mended_by_writing_it() {
    let (cluster, content) = (on_files(), random_bytes(1, BLOCK + 512));
    cluster.ok(&format!("disk create vm --size {}", content.len()));
    write_and_drain(&cluster, "vm", &content);
    flip(cluster.volumes_dir().join("vm"), BLOCK);
    empty_caches(&cluster);
    let mut guest = cluster.start_guest(0, "vm");
    assert_eq!(unreadable(&mut guest, &content), [1]);
    guest.write(BLOCK, &content[BLOCK..]);
    cluster.assert_holds(1, "vm", &content);
}
