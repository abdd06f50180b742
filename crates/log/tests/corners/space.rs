//! What a redo log takes on the array, and what still works when the array is full (R15).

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
