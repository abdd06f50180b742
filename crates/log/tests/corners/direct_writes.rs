//! Which writes go straight to a blank disk's volume, at the thresholds of a usual ring (R24).

use crate::rig::{DISK_BYTES, Rig};
use crate::{MEMORY, write};
use blockpool_block::{ArrayError, BLOCK_BYTES, Block, BlockRange, DiskId, Time};
use blockpool_log::{ConnectionId, Record, Reply, Request, redo};
use std::pin::pin;
use std::task::{Context, Poll, Waker};

struct Guest {
    rig: Rig,
    disk: DiskId,
    client: ConnectionId,
}

impl Guest {
    fn new(mut rig: Rig) -> Guest {
        let disk = rig.create_blank("desktop");
        Guest { client: rig.connect(0, disk), rig, disk }
    }

    /// Writes these blocks, and gives them time to be logged. Returns how many went directly.
    fn write(&mut self, addrs: impl IntoIterator<Item = u64>) -> u64 {
        let before = self.rig.logs[0].stats().blocks_written_directly;
        addrs.into_iter().for_each(|addr| self.rig.request(0, self.client, write(addr)));
        self.rig.run(10);
        let stats = self.rig.logs[0].stats();
        assert_eq!(stats.unlogged_bytes, 0);
        stats.blocks_written_directly - before
    }

    fn trim(&mut self, range: BlockRange) {
        let (offset, length) = (range.start * BLOCK_BYTES as u64, (range.count() * BLOCK_BYTES) as u32);
        self.rig.request(0, self.client, Request::Zero { offset, length });
        self.rig.run(60);
    }

    /// Through the other host, which takes the disk over and so reads the redo log.
    fn read_elsewhere(&mut self, addr: u64) -> Block {
        self.rig.disconnect(0, self.client);
        let client = self.rig.connect(1, self.disk);
        self.rig.request(1, client, Request::Read { offset: addr * BLOCK_BYTES as u64, length: 4096 });
        self.rig.run(5);
        let Some(Reply::Blocks(mut blocks)) = self.rig.replies.pop() else { panic!("the read failed") };
        blocks.remove(0)
    }
}

fn written(addr: u64) -> Block {
    let Request::Write { data, .. } = write(addr) else { unreachable!() };
    Block::split(&data).remove(0)
}

#[test]
fn only_long_runs_of_blocks_that_were_never_written_go_directly() {
    let mut guest = Guest::new(Rig::new(2, MEMORY));
    assert_eq!(guest.write(0..255), 0, "too few in all");
    assert_eq!(guest.write((1000..1600).filter(|addr| addr % 16 != 0)), 0, "no run is long enough");
    assert_eq!(guest.write((2000..2240).chain(3000..3020).chain(4000..4015)), 256);
    assert_eq!(guest.write(2000..2560), 320, "240 of them are overwritten");
    for addr in [0, 2000, 2559, 3015, 3019, 4014] {
        assert_eq!(guest.read_elsewhere(addr), written(addr));
    }
}

#[test]
fn a_small_host_writes_a_smaller_total_directly() {
    let mut guest = Guest::new(Rig::new(2, 64 << 20));
    assert_eq!([guest.write(0..63), guest.write(1000..1064)], [0, 64]);
}

#[test]
fn a_flood_of_direct_writes_stays_out_of_the_pool_until_it_has_passed() {
    let mut guest = Guest::new(Rig::new(2, MEMORY));
    assert_eq!((guest.write(0..256), guest.rig.pooled_blocks), (256, 256));
    assert_eq!((guest.write(1000..2024), guest.rig.pooled_blocks), (1024, 256));
    guest.rig.run(60);
    assert_eq!((guest.write(3000..3256), guest.rig.pooled_blocks), (256, 512));
}

#[test]
fn a_blank_disk_that_was_trimmed_whole_is_still_fresh_beyond_what_it_had_written() {
    let mut guest = Guest::new(Rig::new(2, MEMORY));
    guest.write([3, 9]);
    guest.trim(0..500_000);
    assert_eq!(guest.write(780..1100), 320);
    guest.trim(1050..2000);
    assert_eq!(guest.write((1060..1070).chain(1100..1420)), 320);
    assert_eq!([9, 1049, 1099].map(|addr| guest.read_elsewhere(addr)), [Block::ZERO, written(1049), Block::ZERO]);
}

#[test]
fn a_volume_that_hangs_or_fails_leaves_its_writes_to_the_ring() {
    let refusal = ArrayError::Refused("no space left".into());
    let hangs = Rig { volumes_hang: true, ..Rig::new(2, MEMORY) };
    for rig in [hangs, Rig { failing_volume: Some(("desktop", refusal)), ..Rig::new(2, MEMORY) }] {
        let mut guest = Guest::new(rig);
        assert_eq!(guest.write(0..500) + guest.write(1000..1500), 0);
        (guest.rig.volumes_hang, guest.rig.failing_volume) = (false, None);
        guest.rig.run(120);
        assert_eq!(guest.write(2000..2512), 512);
        assert_eq!(guest.read_elsewhere(499), written(499));
    }
}

#[test]
fn a_map_that_outgrows_its_note_is_read_back_by_the_next_owner() {
    let mut guest = Guest::new(Rig::new(2, MEMORY));
    for round in 0..12 {
        guest.write((0..2000).map(|n| n * 100 + round * 2));
        guest.rig.run(60);
    }
    assert_eq!(guest.rig.logs[0].stats().dirty_bytes, 0);
    guest.rig.cut_off.push(0);
    guest.rig.set_members([1], 0);
    for addr in [0, 100_010, 199_922] {
        assert_eq!(guest.read_elsewhere(addr), written(addr));
    }
}

#[test]
fn a_drain_beside_a_busy_guest_returns_only_once_a_note_lists_its_blocks() {
    let mut guest = Guest::new(Rig::new(2, MEMORY));
    guest.write([1]);
    let Guest { mut rig, disk, client } = guest;
    rig.request(0, client, write(2));
    rig.run(1);
    rig.logs[0].handle_drain(0, &rig.records[&disk]);
    for addr in 1000..1100 {
        rig.request(0, client, write(addr));
        rig.run_millis(10 * u64::from(rig.drains.is_empty()));
    }
    assert_eq!(rig.drains, [Ok(())]);
    // Damage may take any batch, so only the notes are left.
    let stored = &rig.stored[&rig.records[&disk].record.redo_log.as_ref().unwrap().id];
    let block = |addr| stored.get(&addr).filter(|_| redo::NOTES.contains(&addr)).cloned().unwrap_or(Block::ZERO);
    let read = async |range: BlockRange| Ok::<_, ()>(range.map(block).collect());
    let map = redo::noted_map(redo::Layout::for_disk(DISK_BYTES), DISK_BYTES / BLOCK_BYTES as u64, read);
    let Poll::Ready(Ok(Ok(listed))) = pin!(map).poll(&mut Context::from_waker(Waker::noop())) else { panic!("no map") };
    assert!(listed.contains_all(&(1..3)));
}

#[test]
fn named_leftovers_leave_the_volume_and_take_no_write_of_a_guest_with_them() {
    let mut guest = Guest::new(Rig::new(2, MEMORY));
    guest.write([10]);
    guest.rig.run(60);
    guest.write([20]);
    let Guest { rig, disk, client } = &mut guest;
    let record = rig.records[disk].record.clone();
    let volume = record.volume.id;
    rig.stored.entry(volume).or_default().extend((0..101).filter(|addr| *addr != 10).map(|addr| (addr, written(999))));
    rig.store(Record { has_leftovers: true, leftovers: vec![0..50, 50..100], ..record });
    rig.request(0, *client, write(30));
    rig.logs[0].handle_drain(0, &rig.records[disk]);
    while rig.drains.is_empty() && rig.now.since(Time::default()).as_secs() < 200 {
        rig.request(0, *client, write(40));
        rig.run_millis(10);
    }
    assert_eq!(rig.drains, [Ok(())]);
    rig.run(60);
    let held = rig.stored[&volume].iter().filter(|(_, block)| !block.is_zero()).map(|(addr, it)| (*addr, it.clone()));
    let expected = [10, 20, 30, 40].map(|addr| (addr, written(addr))).into_iter().chain([(100, written(999))]);
    assert!(held.eq(expected));
}
