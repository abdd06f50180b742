//! What a hostile guest makes its host allocate (R30). The allocator counts it, since the host's own accounts may lie.

use super::rig::Rig;
use super::write;
use blockpool_block::{BLOCK_BYTES, BlockRange};
use blockpool_log::redo::BlockMap;
use blockpool_log::{ConnectionId, Request, Throttled};
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

const MIB: usize = 1 << 20;
/// The block map keeps each stretch of this many blocks by itself.
const CHUNK: u64 = 1 << 16;

thread_local! {
    /// Bytes held by this thread now, and the most since that was reset.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
    static LARGEST_ALLOCATION: Cell<usize> = const { Cell::new(0) };
}

struct Watched;

#[global_allocator]
static ALLOCATOR: Watched = Watched;

fn count(bytes: isize) {
    HELD.with(|held| held.update(|(now, most)| (now + bytes, most.max(now + bytes))));
}

// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size().cast_signed());
        LARGEST_ALLOCATION.set(LARGEST_ALLOCATION.get().max(layout.size()));
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-layout.size().cast_signed());
        // SAFETY: the caller's promises are the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[track_caller]
fn assert_takes_at_most(bytes: usize, work: impl FnOnce()) {
    HELD.set((0, 0));
    work();
    let peak = HELD.get().1.cast_unsigned();
    assert!(peak <= bytes, "it took {} KiB, and may take {}", peak >> 10, bytes >> 10);
}

fn bytes_of(blocks: BlockRange) -> (u64, u32) {
    (blocks.start * BLOCK_BYTES as u64, (blocks.end - blocks.start) as u32 * BLOCK_BYTES as u32)
}

fn read(blocks: BlockRange) -> Request {
    let (offset, length) = bytes_of(blocks);
    Request::Read { offset, length }
}

fn trim(blocks: BlockRange) -> Request {
    let (offset, length) = bytes_of(blocks);
    Request::Zero { offset, length }
}

/// Returns once host 0 has answered them all.
fn carry_out(rig: &mut Rig, guest: ConnectionId, requests: impl Iterator<Item = Request>) {
    let sent = requests.map(|request| rig.request(0, guest, request)).count();
    for _ in 0..10_000 {
        rig.run_millis(10);
        if rig.replies.len() == sent {
            return rig.replies.clear();
        }
    }
    panic!("{} of {sent} requests were answered", rig.replies.len());
}

#[test]
fn a_guest_that_trims_what_it_has_read_leaves_nothing_behind() {
    let mut rig = Rig::new(2, 16 * MIB);
    let disk = rig.create("vm");
    let guest = rig.connect(0, disk);
    carry_out(&mut rig, guest, [write(1 << 30)].into_iter());
    assert_takes_at_most(4 * MIB, || {
        for start in (0..1 << 19).step_by(4096) {
            carry_out(&mut rig, guest, (start..start + 4096).step_by(128).map(|addr| read(addr..addr + 128)));
            carry_out(&mut rig, guest, [trim(start..start + 4096)].into_iter());
        }
    });
}

#[test]
fn short_trims_that_are_applied_together_take_little_memory() {
    let mut rig = Rig::new(2, 16 * MIB);
    let disk = rig.create("vm");
    let guest = rig.connect(0, disk);
    carry_out(&mut rig, guest, [write(1 << 30)].into_iter());
    assert_takes_at_most(8 * MIB, || {
        for first in [0, 128] {
            carry_out(&mut rig, guest, (first..1 << 20).step_by(256).map(|addr| trim(addr..addr + 128)));
            rig.run(6);
        }
        rig.run(120);
    });
    assert_eq!(rig.logs[0].stats().dirty_bytes, 0);
}

#[test]
fn a_block_map_of_few_runs_is_small_however_it_came_about() {
    let two_blocks = [0..1, 4352..4353];
    let many_runs = Vec::from_iter((0..2000).map(|n| 4 * n..4 * n + 3));
    for before_the_trim in [&two_blocks[..], &many_runs] {
        let mut map = BlockMap::default();
        assert_takes_at_most(2 * MIB, || {
            for start in (0..1024).map(|chunk| chunk * CHUNK) {
                before_the_trim.iter().for_each(|run| map.insert(start + run.start..start + run.end));
                map.insert(start..start + 8000);
            }
        });
        assert!(map.runs().eq((0..1024).map(|chunk| chunk * CHUNK..chunk * CHUNK + 8000)));
    }
}

/// The cache makes way in blocks, and a large allocation would not fit their places.
#[test]
fn a_large_block_map_is_written_and_read_in_small_pieces() {
    let (mut rig, mut scattered) = (Rig::new(2, 128 * MIB), BlockMap::default());
    (0..512 * CHUNK).step_by(16).for_each(|addr| scattered.insert(addr..addr + 1));
    LARGEST_ALLOCATION.set(0);
    let disk = rig.create_listing("vm", &scattered);
    let guest = rig.connect(0, disk);
    carry_out(&mut rig, guest, [write(1)].into_iter());
    assert!(LARGEST_ALLOCATION.get() < MIB, "{} bytes at once", LARGEST_ALLOCATION.get());
}

#[test]
fn a_disk_whose_block_map_outgrows_its_host_waits_alone_until_it_moves_to_a_larger_one() {
    let mut rig = Rig::with_memory(&[4 * MIB, 64 * MIB, 64 * MIB]);
    // This is nearly all that the small host has room for.
    let mut scattered = BlockMap::default();
    (0..19 * CHUNK).for_each(|n| scattered.insert(2 * n..2 * n + 1));
    let (hostile, calm) = (rig.create_listing("hostile", &scattered), rig.create("calm"));
    let (guest, neighbour) = (rig.connect(0, hostile), rig.connect(0, calm));
    let writes = 20_000;
    (0..writes).for_each(|n| rig.request(0, guest, write(100 * CHUNK + 32 * n as u64)));
    rig.run(300);
    assert!((1000..writes).contains(&rig.answered[&guest]), "{} were answered", rig.answered[&guest]);
    assert_eq!(rig.logs[0].stats().dirty_bytes, 0);
    let status = rig.logs[0].disks().into_iter().find(|status| status.id == hostile).unwrap();
    assert_eq!(status.throttled, Some(Throttled::BlockMapFull));

    rig.replies.clear();
    carry_out(&mut rig, neighbour, (0..2000).map(write));
    carry_out(&mut rig, guest, [read(0..1)].into_iter());

    rig.disconnect(0, guest);
    let moved = rig.connect(1, hostile);
    (0..2000).for_each(|n| rig.request(1, moved, write(2 * n + 1)));
    rig.run(60);
    assert_eq!(rig.answered[&moved], 2000);
}

/// Its packed form takes about this many times 8 KiB.
fn scattered_over(chunks: u64) -> BlockMap {
    let mut map = BlockMap::default();
    (0..chunks * CHUNK).step_by(16).for_each(|addr| map.insert(addr..addr + 1));
    map
}

#[test]
fn block_maps_that_each_take_their_share_in_turn_stop_at_half_of_the_memory() {
    let mut rig = Rig::new(2, 32 * MIB);
    let mut is_served = |name: &str, listed: &BlockMap| {
        let disk = rig.create_listing(name, listed);
        let guest = rig.connect(0, disk);
        for addr in [1, 2] {
            rig.request(0, guest, write(addr));
            rig.run(2);
        }
        rig.answered.get(&guest) == Some(&2)
    };
    // A quarter of the memory is 256 chunks, beyond the 8 that any disk may have.
    let served = [1, 2, 3, 4].map(|turn| is_served(&format!("vm-{turn}"), &scattered_over(8 + 250 / turn)));
    assert_eq!(served, [true, true, false, false]);
    assert!(is_served("calm", &scattered_over(1)));
}

/// A known issue (see the README), so this is expected to fail.
#[test]
#[should_panic(expected = "it took")]
fn a_takeover_of_a_block_map_from_a_much_larger_host_keeps_to_the_memory() {
    let mut rig = Rig::new(2, 4 * MIB);
    let disk = rig.create_listing("vm", &scattered_over(1024));
    let guest = rig.connect(0, disk);
    assert_takes_at_most(4 * MIB, || carry_out(&mut rig, guest, [read(0..1)].into_iter()));
}
