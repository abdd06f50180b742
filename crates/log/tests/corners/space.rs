//! What a redo log takes on the array, and what still works when the array is full (R15).

use crate::redo_log::ask;
use crate::rig::Rig;
use crate::{MEMORY, write};
use blockpool_block::BLOCK_BYTES;
use blockpool_log::{ConnectionId, Request};

/// The reserve holds a batch of 256 blocks, and has the two notes beside it.
const MOST_BLOCKS_AT_REST: usize = 262;

fn write_and_wait(rig: &mut Rig, host: usize, client: ConnectionId, addrs: impl Iterator<Item = u64>) {
    addrs.for_each(|addr| rig.request(host, client, write(addr)));
    rig.run(60);
    assert_eq!(rig.logs[host].stats().dirty_bytes, 0);
}

#[test]
fn overwrites_that_fit_the_reserve_are_applied_on_a_full_array_wherever_the_ring_has_got_to() {
    let mut rig = Rig::new(2, MEMORY);
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    write_and_wait(&mut rig, 0, client, 0..1);
    let volume = rig.stored.get_mut(&rig.records[&disk].record.volume.id).unwrap();
    let block = volume[&0].clone();
    volume.extend((0..256).map(|addr| (addr, block.clone())));
    rig.is_full = true;
    for (round, blocks) in [256, 1, 256, 100, 100, 100, 255, 256, 256].into_iter().enumerate() {
        let client = rig.connect(round / 3 % 2, disk);
        write_and_wait(&mut rig, round / 3 % 2, client, 0..blocks);
    }
}

#[test]
fn a_durable_flush_on_a_full_array_does_not_wait_for_a_block_map_that_has_no_room() {
    let mut rig = Rig::new(2, MEMORY);
    let disk = rig.create_blank("database");
    rig.switch_durable_flush_on(disk);
    let client = rig.connect(0, disk);
    // These are too many for the note to list itself, and too few to use up the reserve.
    (0..240).for_each(|n| rig.request(0, client, write(n << 20)));
    ask(&mut rig, 0, client, Request::Flush);
    write_and_wait(&mut rig, 0, client, 0..0);
    (240..400).for_each(|n| rig.request(0, client, write(n << 20)));
    while rig.logs[0].stats().dirty_bytes == 0 {
        rig.run_millis(10);
    }
    while rig.logs[0].stats().dirty_bytes > 0 {
        rig.run_millis(10);
    }
    rig.is_full = true;
    rig.run(10);
    for n in 0..3 {
        ask(&mut rig, 0, client, write(n << 20));
        ask(&mut rig, 0, client, Request::Flush);
    }
    rig.is_full = false;
    rig.logs[0].handle_drain(0, &rig.records[&disk]);
    rig.run(20);
    assert!(matches!(rig.drains[..], [Ok(())]));
}

#[test]
fn holes_between_overwrites_are_not_filled_on_a_full_array() {
    let mut rig = Rig::new(2, MEMORY);
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    write_and_wait(&mut rig, 0, client, [0, 2].into_iter());
    rig.request(0, client, Request::Read { offset: 0, length: 3 * BLOCK_BYTES as u32 });
    rig.run(1);
    rig.is_full = true;
    write_and_wait(&mut rig, 0, client, [0, 2].into_iter());
}

#[test]
fn without_hole_punching_a_ring_grows_no_larger_than_its_peak() {
    let mut rig = Rig { cannot_punch: true, ..Rig::new(2, MEMORY) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    (0..10).for_each(|_| write_and_wait(&mut rig, 0, client, 0..500));
    // This guest never comes to rest.
    for step in 0..3000 {
        rig.request(0, client, write(step * 100));
        rig.run_millis(200);
    }
    assert!(rig.ring_blocks_taken(disk) < 520, "{} blocks", rig.ring_blocks_taken(disk));
}

#[test]
fn a_new_owner_frees_what_former_owners_have_left_in_the_ring() {
    // The disk moves at every stage of logging, applying and discarding a burst.
    for millis in (0..400).step_by(10).chain((400..4000).step_by(200)) {
        let mut rig = Rig::new(2, MEMORY);
        let disk = rig.create("desktop");
        let client = rig.connect(0, disk);
        (0..1000).for_each(|addr| rig.request(0, client, write(addr)));
        while rig.ring_blocks_taken(disk) < 1000 || millis < 400 && rig.logs[0].stats().dirty_bytes > 0 {
            rig.run_millis(10);
        }
        rig.run_millis(millis);
        let client = rig.connect(1, disk);
        write_and_wait(&mut rig, 1, client, 0..1);
        assert!(
            rig.ring_blocks_taken(disk) <= MOST_BLOCKS_AT_REST,
            "{} after {millis} ms",
            rig.ring_blocks_taken(disk)
        );
    }
}

/// A known issue: a redo log gives nothing back until it is applied.
#[test]
#[should_panic(expected = "the redo log has filled the array")]
fn a_redo_log_never_takes_the_room_that_applying_it_needs() {
    let mut rig = Rig { space_blocks: Some(4100), volumes_hang: true, ..Rig::new(2, MEMORY) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    for _ in 0..6 {
        (0..1000).for_each(|n| rig.request(0, client, write(n * 100)));
        rig.run(10);
    }
    rig.volumes_hang = false;
    rig.logs[0].handle_drain(0, &rig.records[&disk]);
    rig.run(300);
    assert_eq!(rig.replies.len(), 6000);
    assert!(!rig.drains.is_empty(), "the redo log has filled the array");
}
