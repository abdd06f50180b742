//! One bad bit or sector in a redo log costs that block at most (R32).

use crate::redo_log::{ask, kill, reopen_after_power_cut, scatter};
use crate::rig::{DISK_BYTES, Rig};
use crate::{MEMORY, READ, write};
use blockpool_block::{Block, BlockAddr, BlockRange, DiskId, Volume};
use blockpool_log::redo::{self, Damage, NOTES};
use blockpool_log::{ConnectionId, Record, Reply, Request};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const RING_START: BlockAddr = 16;

/// What happens to a disk of host 0 once its redo log is damaged.
#[derive(Clone, Copy, Debug)]
enum Sequel {
    Drain,
    Crash,
    PowerCut,
}

/// Host 0 has logged these many writes, each in a batch of its own, and applied none. Host 2 has none in memory.
fn logged_singly(writes: u64) -> (Rig, DiskId, ConnectionId) {
    let mut rig = Rig { volumes_hang: true, ..Rig::new(3, MEMORY) };
    let disk = rig.create("desktop");
    rig.switch_durable_flush_on(disk);
    let client = rig.connect(0, disk);
    for n in 0..writes {
        ask(&mut rig, 0, client, write(n * 100));
        ask(&mut rig, 0, client, Request::Flush);
    }
    (rig, disk, client)
}

fn redo_log(rig: &mut Rig, disk: DiskId) -> &mut BTreeMap<BlockAddr, Block> {
    rig.stored.get_mut(&rig.records[&disk].record.redo_log.as_ref().unwrap().id).unwrap()
}

fn content(n: u64) -> Block {
    let Request::Write { data, .. } = write(n * 100) else { unreachable!() };
    Block::split(&data).remove(0)
}

/// Where the redo log has the data of this write.
fn place_of(rig: &mut Rig, disk: DiskId, n: u64) -> BlockAddr {
    redo_log(rig, disk).iter().find(|(_, block)| **block == content(n)).map(|(addr, _)| *addr).unwrap()
}

fn flip(rig: &mut Rig, disk: DiskId, addr: BlockAddr) {
    flip_at(rig, disk, addr, 2000);
}

fn flip_at(rig: &mut Rig, disk: DiskId, addr: BlockAddr, byte: usize) {
    let block = redo_log(rig, disk).get_mut(&addr).unwrap();
    let mut bytes = **block;
    bytes[byte] ^= 1;
    *block = Block::new(&bytes);
}

fn cut_power(rig: Rig, disk: DiskId) -> Rig {
    let (record, unreadable_block) = (rig.records[&disk].record.clone(), rig.unreadable_block);
    Rig { unreadable_block, ..reopen_after_power_cut(rig, record) }
}

/// Lets the disk be applied for a while. Returns the writes that its volume then lacks, and what its owner reports.
fn drain(mut rig: Rig, disk: DiskId, writes: u64, sequel: Sequel) -> (Vec<u64>, Option<Damage>) {
    let host = match sequel {
        Sequel::Drain => 0,
        Sequel::Crash => {
            kill(&mut rig, 0);
            rig.array_queue.clear();
            2
        }
        Sequel::PowerCut => {
            rig = cut_power(rig, disk);
            0
        }
    };
    rig.volumes_hang = false;
    rig.connect(host, disk);
    rig.logs[host].handle_drain(0, &rig.records[&disk]);
    rig.run(60);
    (
        lacking(&mut rig, disk, writes),
        rig.logs.iter().skip(host.min(1)).flat_map(|log| log.disks()).find_map(|disk| disk.redo_damage),
    )
}

#[test]
fn a_bad_bit_in_the_first_note_loses_nothing() {
    for (slot, sequel) in [0, 8].into_iter().flat_map(|slot| [(slot, Sequel::Crash), (slot, Sequel::PowerCut)]) {
        let (mut rig, disk, _) = logged_singly(10);
        flip(&mut rig, disk, slot);
        assert_eq!(drain(rig, disk, 10, sequel), (vec![], None), "slot {slot}, {sequel:?}");
    }
}

#[test]
fn a_note_that_is_alone_is_copied_before_its_disk_is_served() {
    let (mut rig, disk, _) = logged_singly(1);
    rig.unfenceable.push(0);
    kill(&mut rig, 0);
    let client = rig.connect(1, disk);
    ask(&mut rig, 1, client, write(100));
    ask(&mut rig, 1, client, Request::Flush);
    // As if the owner that opened the second ring had got its note into only one slot.
    redo_log(&mut rig, disk).remove(&9).unwrap();
    let mut rig = Rig { volumes_hang: true, ..cut_power(rig, disk) };
    let client = rig.connect(0, disk);
    assert!(matches!(ask(&mut rig, 0, client, READ), Reply::Blocks(_)));
    flip(&mut rig, disk, 1);
    assert_eq!(drain(rig, disk, 2, Sequel::PowerCut), (vec![], None));
}

#[test]
fn a_bad_sector_among_the_notes_loses_nothing() {
    for (bad, sequel) in NOTES.flat_map(|bad| [Sequel::Drain, Sequel::Crash, Sequel::PowerCut].map(|it| (bad, it))) {
        let (mut rig, disk, _) = logged_singly(10);
        rig.unreadable_block = Some(bad);
        assert_eq!(drain(rig, disk, 10, sequel), (vec![], None), "block {bad}, {sequel:?}");
    }
}

#[test]
fn a_bad_sector_of_data_costs_only_that_block() {
    for (bad, sequel) in
        [5, 19].into_iter().flat_map(|n| [Sequel::Drain, Sequel::Crash, Sequel::PowerCut].map(|it| (n, it)))
    {
        let (mut rig, disk, _) = logged_singly(20);
        rig.unreadable_block = Some(place_of(&mut rig, disk, bad));
        let outcome = drain(rig, disk, 20, sequel);
        // A host may still have the block in memory.
        assert!(outcome == (vec![bad], Some(Damage::BadBlock)) || outcome == (vec![], None), "{sequel:?}: {outcome:?}");
    }
}

#[test]
fn a_bad_sector_beyond_the_chain_loses_nothing() {
    let (mut rig, disk, _) = logged_singly(20);
    rig.unreadable_block = Some(place_of(&mut rig, disk, 19) + 3);
    assert_eq!(drain(rig, disk, 20, Sequel::PowerCut), (vec![], None));
}

#[test]
fn a_bad_bit_of_data_before_a_power_cut_costs_only_that_block() {
    let (mut rig, disk, _) = logged_singly(100);
    for n in [5, 70] {
        let addr = place_of(&mut rig, disk, n);
        flip(&mut rig, disk, addr);
    }
    assert_eq!(drain(rig, disk, 100, Sequel::PowerCut), (vec![5, 70], Some(Damage::BadBlock)));
}

/// Host 2 takes 200 logged writes over. Their first blocks are damaged, and it applies nothing until the test lets it.
fn taken_over_with_bad_blocks(bad: u64) -> (Rig, DiskId) {
    let mut rig = Rig { volumes_hang: true, ..Rig::new(3, MEMORY) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    scatter(&mut rig, 0, client, 200);
    rig.run(1);
    kill(&mut rig, 0);
    rig.array_queue.clear();
    for n in 0..bad {
        let addr = place_of(&mut rig, disk, n);
        flip(&mut rig, disk, addr);
    }
    let client = rig.connect(2, disk);
    ask(&mut rig, 2, client, write(1));
    (rig, disk)
}

#[test]
fn no_number_of_bad_blocks_keeps_the_others_from_being_applied() {
    let (mut rig, disk) = taken_over_with_bad_blocks(100);
    let volume = rig.records[&disk].record.volume.id;
    rig.volumes_hang = false;
    rig.run(200);
    assert_eq!(rig.stored.entry(volume).or_default().len(), 101);

    // Nor do they keep one of their number from being tried again.
    let addr = place_of(&mut rig, disk, 100) - 1;
    flip(&mut rig, disk, addr);
    rig.run(200);
    assert_eq!((rig.stored[&volume].len(), rig.logs[2].disks()[0].redo_damage), (102, Some(Damage::BadBlock)));
}

#[test]
fn a_host_that_can_read_nothing_of_a_redo_log_reports_no_bad_block() {
    let (mut rig, _) = taken_over_with_bad_blocks(0);
    (rig.volumes_hang, rig.redo_reads_fail) = (false, true);
    rig.run(60);
    let status = rig.logs[2].disks().remove(0);
    assert!(status.dirty_bytes > 0 && status.redo_damage != Some(Damage::BadBlock), "{status:?}");
    rig.redo_reads_fail = false;
    rig.run(60);
    assert_eq!((rig.logs[2].stats().dirty_bytes, rig.logs[2].disks()[0].redo_damage), (0, None));
}

#[test]
fn damage_that_crosses_stripes_is_not_taken_for_a_torn_tail() {
    // The chain has 2,000 blocks, and a stripe 96.
    for (writes, lost) in [(60, 95..97), (1000, 90..500), (1000, 0..1100)] {
        let (mut rig, disk, _) = logged_singly(writes);
        redo_log(&mut rig, disk).retain(|addr, _| !lost.contains(&addr.wrapping_sub(RING_START)));
        assert_eq!(drain(rig, disk, writes, Sequel::PowerCut).1, Some(Damage::Broken), "{lost:?}");
    }
}

#[test]
fn a_bad_bit_in_a_header_loses_nothing() {
    // In its hash, its position, the hash before it, an entry, and its padding.
    for byte in [3, 32, 40, 90, 2000] {
        for (n, sequel) in [0, 48, 59].into_iter().flat_map(|n| [(n, Sequel::Crash), (n, Sequel::PowerCut)]) {
            let (mut rig, disk, _) = logged_singly(60);
            let header = place_of(&mut rig, disk, n) - 1;
            flip_at(&mut rig, disk, header, byte);
            assert_eq!(drain(rig, disk, 60, sequel), (vec![], None), "byte {byte} of header {n}, {sequel:?}");
        }
    }
}

#[test]
fn a_bad_sector_where_the_next_header_would_go_is_overwritten_unless_the_power_was_cut() {
    let (mut rig, disk, _) = logged_singly(20);
    let next = place_of(&mut rig, disk, 19) + 1;
    redo_log(&mut rig, disk).insert(next, content(0));
    rig.unreadable_block = Some(next);
    kill(&mut rig, 0);
    let client = rig.connect(2, disk);
    assert!(matches!(ask(&mut rig, 2, client, READ), Reply::Blocks(_)));
    assert!(redo_log(&mut rig, disk)[&next].is_zero());
    rig.unreadable_block = None;
    assert_eq!(drain(rig, disk, 20, Sequel::PowerCut), (vec![], None));
}

#[test]
fn a_last_batch_with_a_bad_sector_is_written_again_without_it() {
    let mut rig = Rig { volumes_hang: true, flushes_fail: true, ..Rig::new(3, MEMORY) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    (0..200).for_each(|n| rig.request(0, client, write(n * 100)));
    while !rig.cached.values().any(|is_dropped| *is_dropped) {
        rig.run_millis(10);
    }
    rig.unreadable_block = Some(place_of(&mut rig, disk, 50));
    let cached = rig.cached.clone();
    let mut rig = Rig { volumes_hang: true, cached, ..cut_power(rig, disk) };
    let client = rig.connect(1, disk);
    assert!(matches!(ask(&mut rig, 1, client, READ), Reply::Blocks(_)));
    rig.evict_dropped_blocks();
    assert_eq!(drain(rig, disk, 200, Sequel::PowerCut), (vec![50], Some(Damage::BadBlock)));
}

/// Host 0 has logged 12,000 writes, which host 1 can take over only in ranges.
fn too_long_for_its_heir() -> (Rig, DiskId, ConnectionId) {
    let mut rig = Rig { volumes_hang: true, ..Rig::with_memory(&[MEMORY, 1 << 20]) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    scatter(&mut rig, 0, client, 12_000);
    (rig, disk, client)
}

/// Whether reopen would give the redo log up.
fn has_only_bad_blocks(rig: &Rig, host: usize) -> bool {
    rig.logs[host].disks().iter().any(|it| it.redo_damage == Some(Damage::BadBlock) && !it.applies_sound_blocks)
}

fn lacking(rig: &mut Rig, disk: DiskId, writes: u64) -> Vec<u64> {
    let volume = rig.stored.entry(rig.records[&disk].record.volume.id).or_default();
    (0..writes).filter(|n| volume.get(&(n * 100)) != Some(&content(*n))).collect()
}

#[test]
fn a_takeover_in_ranges_goes_on_past_a_bad_block_and_does_not_forget_it() {
    let (mut rig, disk, _) = too_long_for_its_heir();
    kill(&mut rig, 0);
    let bad = place_of(&mut rig, disk, 5);
    flip(&mut rig, disk, bad);
    rig.array_queue.clear();
    rig.volumes_hang = false;
    while !has_only_bad_blocks(&rig, 1) {
        rig.run_millis(10);
        assert!(rig.now.since(Default::default()).as_secs() < 2000, "the bad block is not reported");
    }
    let lost = lacking(&mut rig, disk, 12_000);
    assert!(lost == [5], "{} writes are not on the volume", lost.len());

    flip(&mut rig, disk, bad);
    rig.run(120);
    assert!(lacking(&mut rig, disk, 12_000).is_empty() && rig.records[&disk].record.is_clean());
}

#[test]
fn a_takeover_in_ranges_does_not_list_the_bad_block_that_it_takes_along() {
    let mut rig = Rig { volumes_hang: true, ..Rig::with_memory(&[MEMORY, 1 << 20]) };
    let disk = rig.create_blank("desktop");
    let layout = shorten_ring(&mut rig, disk, 32_000);
    let client = rig.connect(0, disk);
    // These take enough of the ring to be worth a note, which lists all that the last range has taken for applied.
    scatter(&mut rig, 0, client, 12_000);
    ask(&mut rig, 0, client, write(12_000 * 100));
    let data = content(20_000).to_vec().into();
    ask(&mut rig, 0, client, Request::Write { offset: 4096, data });
    rig.run(10);
    kill(&mut rig, 0);
    let bad = place_of(&mut rig, disk, 20_000);
    flip(&mut rig, disk, bad);
    rig.array_queue.clear();
    rig.volumes_hang = false;
    rig.run(1000);
    assert!(has_only_bad_blocks(&rig, 1));
    let blocks = redo_log(&mut rig, disk).clone();
    let read = async |range: BlockRange| Ok(range.map(|at| blocks.get(&at).cloned().unwrap_or(Block::ZERO)).collect());
    let listed = at_once(redo::noted_map(layout, DISK_BYTES / 4096, read)).unwrap();
    assert_eq!([0, 1].map(|addr| listed.contains(addr)), [true, false]);
}

#[test]
fn a_batch_that_only_a_later_range_can_read_is_applied_whole() {
    let (mut rig, disk, client) = too_long_for_its_heir();
    rig.run(10);
    // The peer never hears that this batch is logged.
    let (addr, redo_blocks) = (12_000 * 100, redo_log(&mut rig, disk).len());
    let overwrite = Request::Write { offset: 0, data: content(77).to_vec().into() };
    [overwrite, write(addr)].into_iter().for_each(|request| drop(ask(&mut rig, 0, client, request)));
    while redo_log(&mut rig, disk).len() == redo_blocks {
        rig.run_millis(10);
    }
    kill(&mut rig, 0);
    rig.unreadable_block = Some(place_of(&mut rig, disk, 12_000));
    rig.array_queue.clear();
    rig.volumes_hang = false;
    while rig.logs[1].stats().takeovers == 0 {
        rig.run_millis(10);
    }
    rig.unreadable_block = None;
    rig.run(600);
    let volume = &rig.stored[&rig.records[&disk].record.volume.id];
    assert!(volume[&0] == content(77) && volume[&addr] == content(12_000));
}

#[test]
fn a_successor_that_lacks_the_newest_note_waits_for_the_fence() {
    for is_unreadable in [false, true] {
        let mut rig = Rig::new(3, MEMORY);
        let disk = rig.create("desktop");
        let client = rig.connect(0, disk);
        scatter(&mut rig, 0, client, 400);
        let first_note = redo_log(&mut rig, disk)[&8].clone();
        while redo_log(&mut rig, disk)[&8] == first_note {
            rig.run_millis(10);
        }
        rig.unfenceable.push(0);
        kill(&mut rig, 0);
        rig.array_queue.clear();
        if is_unreadable {
            rig.unreadable_block = Some(8)
        } else {
            flip(&mut rig, disk, 8)
        }
        let client = rig.connect(2, disk);
        rig.request(2, client, write(1));
        rig.run(20);

        // The former owner repeats its note, and discards what that has passed.
        if !is_unreadable {
            flip(&mut rig, disk, 8);
        }
        let note = redo_log(&mut rig, disk)[&8].clone();
        redo_log(&mut rig, disk).insert(0, note);
        redo_log(&mut rig, disk).retain(|addr, _| !(RING_START + 260..RING_START + 500).contains(addr));
        rig.unfenceable.clear();
        rig.run(60);
        let status = rig.logs[2].disks().remove(0);
        assert_eq!((rig.answered.get(&client), status.dirty_bytes, status.redo_damage), (Some(&1), 0, None));
    }
}

#[test]
fn a_zeroed_second_note_hides_nothing_that_its_writer_may_discard() {
    let (mut rig, disk, _) = logged_singly(1);
    rig.unfenceable.push(0);
    kill(&mut rig, 0);
    let client = rig.connect(1, disk);
    ask(&mut rig, 1, client, write(100));
    (rig.volumes_hang, rig.unfenceable) = (false, Vec::new());
    rig.logs[1].handle_drain(0, &rig.records[&disk]);
    let layout = redo::Layout::for_disk(DISK_BYTES);
    while rig.drains.is_empty() {
        rig.run_millis(10);
        assert!(rig.now.since(Default::default()).as_secs() < 60, "the drain doesn't end");
        let stored = redo_log(&mut rig, disk);
        let chain_without = |slot: Option<BlockAddr>| {
            let block = |addr| stored.get(&addr).filter(|_| Some(addr) != slot).cloned().unwrap_or(Block::ZERO);
            redo::read_chain(layout, DISK_BYTES / 4096, |range| range.map(block).collect()).unwrap()
        };
        for chain in layout.of_ring(1).note_slots().map(|slot| chain_without(Some(slot))) {
            let is_same = chain.ring.chain_start() == chain_without(None).ring.chain_start();
            assert!(is_same || chain.may_lack_note, "the note passes for one that was never written");
        }
    }
    let stored = redo_log(&mut rig, disk);
    let has_note = |slot| stored.get(slot).is_some_and(|block| !block.is_zero());
    assert!(layout.of_ring(1).note_slots().iter().all(has_note), "the second ring was never opened");
}

#[test]
fn a_bad_block_that_holds_a_full_ring_costs_no_unlogged_write() {
    [0, 7000].into_iter().for_each(fill_ring_behind_bad_block);
}

fn shorten_ring(rig: &mut Rig, disk: DiskId, blocks: u64) -> redo::Layout {
    let (layout, record) = (redo::Layout::with_ring(blocks, DISK_BYTES / 4096).unwrap(), &rig.records[&disk].record);
    let short = record.redo_log.clone().map(|it| Volume { size_bytes: layout.volume_bytes(), ..it });
    rig.store(Record { redo_log: short, ..record.clone() });
    *redo_log(rig, disk) = BTreeMap::from_iter(redo::first_blocks(layout, redo::Key([1; 32]), &Default::default()));
    layout
}

/// The guest rests for this many milliseconds after each write.
fn fill_ring_behind_bad_block(pause: u64) {
    let mut rig = Rig { volumes_hang: true, ..Rig::new(3, MEMORY) };
    let disk = rig.create_blank("desktop");
    shorten_ring(&mut rig, disk, 256);
    let client = rig.connect(0, disk);
    scatter(&mut rig, 0, client, 1);
    rig.run(1);
    kill(&mut rig, 0);
    rig.array_queue.clear();
    let bad = place_of(&mut rig, disk, 0);
    flip(&mut rig, disk, bad);
    rig.volumes_hang = false;
    let client = rig.connect(2, disk);
    for n in 1..400 {
        rig.request(2, client, write(n * 100));
        rig.run_millis(pause);
    }
    rig.run(600);
    rig.disconnect(2, client);
    rig.run(60);
    assert!(has_only_bad_blocks(&rig, 2));
    let acknowledged = 1 + rig.answered[&client] as u64;
    let lost = lacking(&mut rig, disk, acknowledged);
    assert!(acknowledged < 400, "the ring never filled");
    assert_eq!(lost, [0], "with pauses of {pause} ms");
}

#[test]
fn damage_of_many_stripes_near_the_chains_end_is_reported() {
    let (mut rig, disk, _) = logged_singly(300);
    redo_log(&mut rig, disk).retain(|addr, _| !(96..500).contains(&addr.wrapping_sub(RING_START)));
    let (lost, damage) = drain(rig, disk, 300, Sequel::PowerCut);
    assert!(lost.is_empty() || damage.is_some(), "flushed writes are lost without a word: {}", lost.len());
}

#[test]
fn damage_to_the_batch_of_the_last_durable_flush_is_reported() {
    let (mut rig, disk, _) = logged_singly(20);
    let last = place_of(&mut rig, disk, 19);
    flip(&mut rig, disk, last);
    assert_eq!(drain(rig, disk, 20, Sequel::PowerCut), (vec![19], Some(Damage::BadBlock)));

    let (mut rig, disk, _) = logged_singly(20);
    redo_log(&mut rig, disk).remove(&(last - 1));
    assert_eq!(drain(rig, disk, 20, Sequel::PowerCut).1, Some(Damage::Broken));
}

#[test]
fn a_durable_flush_of_what_an_earlier_owner_has_logged_waits_for_a_note_too() {
    let mut rig = Rig { volumes_hang: true, ..Rig::new(3, MEMORY) };
    let disk = rig.create("desktop");
    rig.switch_durable_flush_on(disk);
    let client = rig.connect(0, disk);
    scatter(&mut rig, 0, client, 1);
    kill(&mut rig, 0);
    let client = rig.connect(2, disk);
    ask(&mut rig, 2, client, Request::Flush);
    let last = place_of(&mut rig, disk, 0);
    flip(&mut rig, disk, last);
    // A record that `blockpool recover` has made has no mark.
    rig.store(Record { logged: Default::default(), ..rig.records[&disk].record.clone() });
    assert_eq!(drain(rig, disk, 1, Sequel::PowerCut), (vec![0], Some(Damage::BadBlock)));
}

#[test]
fn damage_to_the_batch_of_the_last_write_in_write_through_mode_is_reported() {
    let outcome_without = |slot: Option<BlockAddr>| {
        let mut rig = Rig::new(3, MEMORY);
        let disk = rig.create_blank("desktop");
        rig.switch_write_through_on(disk);
        let client = rig.connect(0, disk);
        (0..5).for_each(|n| drop(ask(&mut rig, 0, client, write(n * 100))));
        let header = place_of(&mut rig, disk, 4) - 1;
        redo_log(&mut rig, disk).retain(|addr, _| *addr != header && Some(*addr) != slot);
        let (stored, layout) = (redo_log(&mut rig, disk).clone(), redo::Layout::for_disk(DISK_BYTES));
        let read = |range: BlockRange| range.map(|addr| stored.get(&addr).cloned().unwrap_or(Block::ZERO)).collect();
        let is_listed = redo::read_chain(layout, DISK_BYTES / 4096, read).is_ok_and(|it| it.listed.contains(400));
        (is_listed, drain(rig, disk, 5, Sequel::PowerCut))
    };
    // The newest note has passed the batch, and lists its block. The other only vouches for it.
    let (passed, reported) = ((true, (vec![], None)), (false, (vec![], Some(Damage::Broken))));
    assert_eq!(outcome_without(None), passed);
    let outcomes = [0, 8].map(|slot| outcome_without(Some(slot)));
    assert!(outcomes.contains(&passed) && outcomes.contains(&reported), "{outcomes:?}");
}

#[test]
fn a_note_that_vouches_needs_no_etcd() {
    for switch_on in [Rig::switch_durable_flush_on, Rig::switch_write_through_on] {
        let mut rig = Rig::new(3, MEMORY);
        let disk = rig.create("desktop");
        switch_on(&mut rig, disk);
        let client = rig.connect(0, disk);
        for n in 0..5 {
            ask(&mut rig, 0, client, write(n * 100));
            ask(&mut rig, 0, client, Request::Flush);
            rig.etcd_calls_left = Some(0);
            rig.run(20);
        }
    }
}

#[test]
fn a_bad_sector_that_hides_a_durably_flushed_batch_is_not_erased() {
    let (mut rig, disk, client) = logged_singly(5);
    ask(&mut rig, 0, client, write(500));
    // The peer never hears that this write is logged.
    rig.network = Some(Box::new(|_, _, now| now + Duration::from_secs(1000)));
    ask(&mut rig, 0, client, Request::Flush);
    rig.network = None;
    kill(&mut rig, 0);
    let header = place_of(&mut rig, disk, 5) - 1;
    rig.unreadable_block = Some(header);
    let client = rig.connect(2, disk);
    rig.request(2, client, READ);
    rig.run(3);
    assert!(!redo_log(&mut rig, disk)[&header].is_zero(), "the batch is erased, and the power may go next");
    rig.unreadable_block = None;
    assert_eq!(drain(rig, disk, 6, Sequel::PowerCut), (vec![], None));
}

fn at_once<T>(work: impl Future<Output = Result<T, ()>>) -> T {
    match std::pin::pin!(work).poll(&mut std::task::Context::from_waker(std::task::Waker::noop())) {
        std::task::Poll::Ready(outcome) => outcome.unwrap(),
        std::task::Poll::Pending => panic!("no read waits"),
    }
}

/// Cuts the power, sees the disk wait for this damage, and gives its redo log up as `disk reopen` does. Returns the
/// writes that the volume lacks after a drain.
fn lost_by_reopening(rig: Rig, disk: DiskId, writes: u64, damage: Damage) -> Vec<u64> {
    let mut rig = cut_power(rig, disk);
    rig.connect(0, disk);
    rig.logs[0].handle_drain(0, &rig.records[&disk]);
    rig.run(60);
    assert_eq!(rig.logs[0].disks()[0].redo_damage, Some(damage));

    let (old, mut record) = (std::mem::take(redo_log(&mut rig, disk)), rig.records[&disk].record.clone());
    let read = async |range: BlockRange| match rig.unreadable_block.is_some_and(|bad| range.contains(&bad)) {
        true => Err(()),
        false => Ok(range.map(|addr| old.get(&addr).cloned().unwrap_or(Block::ZERO)).collect()),
    };
    let (layout, listed) = (redo::Layout::for_disk(DISK_BYTES), redo::BlockMap::whole(record.blocks()));
    let mut new = BTreeMap::from_iter(redo::first_blocks(layout, redo::Key([2; 32]), &listed));
    let volume = rig.stored.get(&record.volume.id);
    let read_volume = async |addr| Some(volume.and_then(|it| it.get(&addr).cloned()).unwrap_or(Block::ZERO));
    if let Some(remains) = at_once(redo::salvage(layout, record.blocks(), record.logged, &read, read_volume)).remains {
        let (runs, _) = at_once(remains.carry_over((layout, redo::Key([2; 32]), &listed), &read));
        new = runs.into_iter().flat_map(|(start, blocks)| (start..).zip(blocks)).collect();
    }
    (*redo_log(&mut rig, disk), rig.unreadable_block) = (new, None);
    record.accept_going_back();
    rig.store(record);
    let (lost, damage) = drain(rig, disk, writes, Sequel::PowerCut);
    assert_eq!(damage, None);
    lost
}

/// Loses the header of this write, and its data too.
fn lose_part(rig: &mut Rig, disk: DiskId, n: u64) {
    let data = place_of(rig, disk, n);
    rig.unreadable_block = Some(data - 1);
    flip(rig, disk, data);
}

#[test]
fn a_lost_header_costs_nothing() {
    for n in [0, 10, 47, 48, 59] {
        let (mut rig, disk, _) = logged_singly(60);
        rig.unreadable_block = Some(place_of(&mut rig, disk, n) - 1);
        assert_eq!(lost_by_reopening(rig, disk, 60, Damage::Unreadable), []);
    }
}

#[test]
fn a_new_owner_outlines_the_last_header_of_the_one_before() {
    let (mut rig, disk, _) = logged_singly(10);
    kill(&mut rig, 0);
    rig.array_queue.clear();
    let client = rig.connect(2, disk);
    ask(&mut rig, 2, client, write(10 * 100));
    ask(&mut rig, 2, client, Request::Flush);
    rig.unreadable_block = Some(place_of(&mut rig, disk, 9) - 1);
    assert_eq!(lost_by_reopening(rig, disk, 11, Damage::Unreadable), []);
}

#[test]
fn a_header_that_is_lost_with_its_data_costs_only_its_own_blocks() {
    for n in [0, 10, 48, 59] {
        let (mut rig, disk, _) = logged_singly(60);
        lose_part(&mut rig, disk, n);
        assert_eq!(lost_by_reopening(rig, disk, 60, Damage::Unreadable), [n]);
    }
}

#[test]
fn damage_of_many_stripes_costs_only_what_they_held() {
    let (mut rig, disk, _) = logged_singly(1000);
    redo_log(&mut rig, disk).retain(|addr, _| !(97..1500).contains(&addr.wrapping_sub(RING_START)));
    assert_eq!(lost_by_reopening(rig, disk, 1000, Damage::Broken), Vec::from_iter(48..750));
}

#[test]
fn a_bad_sector_where_the_next_header_would_go_costs_nothing_after_a_power_cut() {
    let (mut rig, disk, _) = logged_singly(20);
    rig.unreadable_block = Some(place_of(&mut rig, disk, 19) + 1);
    assert_eq!(lost_by_reopening(rig, disk, 20, Damage::Unreadable), []);
}

#[test]
fn a_bad_bit_in_the_block_map_costs_no_logged_write() {
    let (mut rig, disk, _) = logged_singly(20);
    let record = redo::Layout::for_disk(DISK_BYTES).map_slot(false).start;
    flip(&mut rig, disk, record);
    assert_eq!(lost_by_reopening(rig, disk, 20, Damage::BadMap), []);
}

/// What a reopen would lose.
fn lost_by_small_heir(bad: BlockRange, most_seconds: u64) -> Vec<u64> {
    let (mut rig, disk) = left_to_small_heir(bad, most_seconds);
    lacking(&mut rig, disk, 12_001)
}

/// The heir of a long chain finds these writes bad, has one more that is not logged, and does all that it can.
fn left_to_small_heir(bad: BlockRange, most_seconds: u64) -> (Rig, DiskId) {
    let (mut rig, disk, client) = too_long_for_its_heir();
    rig.run(10);
    ask(&mut rig, 0, client, write(12_000 * 100));
    kill(&mut rig, 0);
    let bad = BTreeSet::from_iter(bad.map(|n| content(n).fingerprint()));
    let places = redo_log(&mut rig, disk).iter().filter(|(_, block)| bad.contains(&block.fingerprint()));
    Vec::from_iter(places.map(|(addr, _)| *addr)).into_iter().for_each(|addr| flip(&mut rig, disk, addr));
    rig.array_queue.clear();
    rig.volumes_hang = false;
    while !has_only_bad_blocks(&rig, 1) {
        rig.run_millis(10);
        assert!(rig.now.since(Default::default()).as_secs() < most_seconds, "the bad blocks are not reported");
    }
    (rig, disk)
}

#[test]
fn a_bad_block_costs_a_host_that_is_short_of_memory_no_unlogged_write() {
    for bad in [5, 7000, 11_999] {
        assert_eq!(lost_by_small_heir(bad..bad + 1, 1000), [bad]);
    }
}

#[test]
fn a_log_is_taken_in_slices_past_bad_blocks_and_may_replace_them() {
    let mut rig = Rig::with_memory(&[MEMORY, MEMORY, 1 << 20]);
    rig.set_members(0..2, 0);
    let disk = rig.create("desktop");
    rig.switch_durable_flush_on(disk);
    let client = rig.connect(0, disk);
    (0..10).for_each(|n| drop(ask(&mut rig, 0, client, write(n * 100))));
    ask(&mut rig, 0, client, Request::Flush);
    let bad = [5, 7].map(|n| place_of(&mut rig, disk, n));
    bad.into_iter().for_each(|addr| flip(&mut rig, disk, addr));
    rig.array_is_stopped = true;
    let client = rig.connect(1, disk);
    (10..2000).chain([7]).for_each(|n| rig.request(1, client, write(n * 100)));
    rig.run(1);
    assert_eq!(rig.logs[1].stats().unlogged_bytes, 1991 * 4096);
    rig.set_members(0..3, 0);
    rig.array_queue.clear();
    rig.array_is_stopped = false;
    let mover = rig.connect(2, disk);
    assert!(matches!(ask(&mut rig, 2, mover, write(1)), Reply::Written));
    assert!(rig.logs[2].stats().takeovers + rig.logs[2].stats().handovers >= 9);
    rig.run(120);
    assert!(has_only_bad_blocks(&rig, 2));
    assert_eq!(lacking(&mut rig, disk, 2000), [5]);

    flip(&mut rig, disk, bad[0]);
    assert_eq!(drain(rig, disk, 2000, Sequel::PowerCut), (vec![], None));
}

#[test]
fn damage_to_a_last_batch_that_no_guest_has_waited_for_is_reported() {
    let mut rig = Rig { volumes_hang: true, ..Rig::new(3, MEMORY) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    scatter(&mut rig, 0, client, 1);
    rig.run(10);
    let last = place_of(&mut rig, disk, 0);
    flip(&mut rig, disk, last);
    assert!(drain(rig, disk, 1, Sequel::PowerCut) != (vec![0], None), "a logged write is lost without a word");
}

/// Host 0 takes a write each second, and applies none. Nobody waits for a batch.
fn written_steadily(seconds: u64) -> (Rig, DiskId) {
    let mut rig = Rig { volumes_hang: true, ..Rig::new(3, MEMORY) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    for n in 0..seconds {
        ask(&mut rig, 0, client, write(n * 100));
        rig.run_millis(990);
    }
    (rig, disk)
}

#[test]
fn the_end_of_a_chain_is_never_lost_without_a_word_if_it_has_a_write_of_ten_seconds_ago() {
    for seconds in 10..30 {
        let (mut rig, disk) = written_steadily(seconds);
        let first_lost = place_of(&mut rig, disk, seconds - 10);
        redo_log(&mut rig, disk).retain(|addr, _| !(first_lost..first_lost + 100).contains(addr));
        assert!(drain(rig, disk, seconds, Sequel::PowerCut).1.is_some(), "after {seconds} s");
    }
}

#[test]
fn a_new_owner_vouches_for_what_it_finds_logged() {
    let (mut rig, disk) = written_steadily(6);
    kill(&mut rig, 0);
    rig.connect(2, disk);
    rig.run(4);
    let first = place_of(&mut rig, disk, 0);
    redo_log(&mut rig, disk).retain(|addr, _| !(first..first + 100).contains(addr));
    // A record that `blockpool recover` has made has no mark.
    rig.store(Record { logged: Default::default(), ..rig.records[&disk].record.clone() });
    assert!(drain(rig, disk, 6, Sequel::PowerCut).1.is_some());
}

#[test]
fn damage_to_both_the_last_batch_and_its_note_is_reported() {
    for slot in [0, 8] {
        let (mut rig, disk, _) = logged_singly(20);
        let last = place_of(&mut rig, disk, 19);
        [slot, last].into_iter().for_each(|addr| flip(&mut rig, disk, addr));
        assert!(drain(rig, disk, 20, Sequel::PowerCut) != (vec![19], None), "a flushed write is lost without a word");
    }
}

#[test]
fn damage_to_the_only_note_of_a_batch_and_to_that_batch_is_reported() {
    for slot in [0, 8] {
        let (mut rig, disk) = written_steadily(1);
        rig.run(15);
        let last = place_of(&mut rig, disk, 0);
        [slot, last].into_iter().for_each(|addr| flip(&mut rig, disk, addr));
        assert!(drain(rig, disk, 1, Sequel::PowerCut) != (vec![0], None), "a logged write is lost without a word");
    }
}

#[test]
fn a_damaged_note_hides_the_loss_of_no_write_of_ten_seconds_ago() {
    for (seconds, slot) in (10..22).flat_map(|seconds| [(seconds, 0), (seconds, 8)]) {
        let (mut rig, disk) = written_steadily(seconds);
        let first_lost = place_of(&mut rig, disk, seconds - 10);
        redo_log(&mut rig, disk).retain(|addr, _| *addr != slot && !(first_lost..first_lost + 100).contains(addr));
        assert!(drain(rig, disk, seconds, Sequel::PowerCut).1.is_some(), "after {seconds} s, slot {slot}");
    }
}

/// Host 0 has logged block 0 twice, in two batches that are too young for a note. Then `settle` has them applied.
/// Damage to either note and to the second batch must not bring the first version back unnoticed.
fn assert_overwrite_is_not_undone(settle: impl Fn(&mut Rig, DiskId, ConnectionId)) {
    for slot in [0, 8] {
        let mut rig = Rig::new(3, MEMORY);
        let disk = rig.create("desktop");
        let client = rig.connect(0, disk);
        rig.logs[0].handle_log_now(true);
        // The second batch is large enough to be applied as soon as the guest rests.
        for (n, others) in [(1, 0), (0, 100)] {
            (1..others).for_each(|other| rig.request(0, client, write(other * 100)));
            ask(&mut rig, 0, client, Request::Write { offset: 0, data: content(n).to_vec().into() });
            rig.run_millis(200);
        }
        rig.logs[0].handle_log_now(false);
        let last = place_of(&mut rig, disk, 0);
        settle(&mut rig, disk, client);
        assert_eq!(lacking(&mut rig, disk, 1), []);
        [slot, last].into_iter().for_each(|addr| flip(&mut rig, disk, addr));
        // A record that `blockpool recover` has made has no mark.
        rig.store(Record { logged: Default::default(), ..rig.records[&disk].record.clone() });
        assert!(drain(rig, disk, 1, Sequel::PowerCut) != (vec![0], None), "an applied write is undone without a word");
    }
}

fn run_until(rig: &mut Rig, is_reached: impl Fn(&Rig) -> bool) {
    while !is_reached(rig) {
        rig.run_millis(10);
        assert!(rig.now.since(Default::default()).as_secs() < 600, "it never happens");
    }
}

#[test]
fn a_drain_returns_only_once_both_notes_vouch() {
    assert_overwrite_is_not_undone(|rig, disk, _| {
        rig.logs[0].handle_drain(0, &rig.records[&disk]);
        run_until(rig, |rig| !rig.drains.is_empty());
    });
}

#[test]
fn a_record_becomes_clean_only_once_both_notes_vouch() {
    assert_overwrite_is_not_undone(|rig, disk, client| {
        rig.disconnect(0, client);
        rig.logs[0].handle_drain(0, &rig.records[&disk]);
        run_until(rig, |rig| rig.records[&disk].record.is_clean());
    });
}

#[test]
fn a_note_that_is_the_first_to_cover_the_batches_that_it_passes_is_followed_by_another() {
    assert_overwrite_is_not_undone(|rig, _, _| rig.run(4));
}

#[test]
fn damage_to_all_the_last_batches_of_a_busy_disk_is_reported() {
    let mut rig = Rig { volumes_hang: true, ..Rig::new(3, MEMORY) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    for n in 0..1000 {
        rig.request(0, client, write(n * 100));
        rig.run_millis(20);
    }
    let first = place_of(&mut rig, disk, 0);
    redo_log(&mut rig, disk).retain(|addr, _| !(first..first + 2000).contains(addr));
    assert!(drain(rig, disk, 1000, Sequel::PowerCut).1.is_some(), "logged writes are lost without a word");
}

#[test]
fn a_peak_that_has_passed_keeps_no_note_from_a_disk_that_is_still_written() {
    let mut rig = Rig { volumes_hang: true, ..Rig::new(3, 8 << 20) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    (0..400).for_each(|n| rig.request(0, client, write(n * 100)));
    for n in 400..430 {
        rig.request(0, client, write(n * 100));
        rig.run_millis(400);
    }
    let first = place_of(&mut rig, disk, 0);
    redo_log(&mut rig, disk).retain(|addr, _| !(first..first + 2000).contains(addr));
    assert!(drain(rig, disk, 430, Sequel::PowerCut).1.is_some(), "logged writes are lost without a word");
}

#[test]
fn a_lost_header_beside_a_damaged_note_costs_only_its_own_blocks() {
    for slot in [0, 8] {
        let (mut rig, disk, _) = logged_singly(20);
        flip(&mut rig, disk, slot);
        lose_part(&mut rig, disk, 10);
        assert!(lost_by_reopening(rig, disk, 20, Damage::Unreadable) == [10], "sound writes are given up");
    }
}

#[test]
fn a_lost_header_beside_a_lost_note_costs_nothing() {
    for slot in [0, 8] {
        let (mut rig, disk, _) = logged_singly(20);
        redo_log(&mut rig, disk).remove(&slot);
        rig.unreadable_block = Some(place_of(&mut rig, disk, 10) - 1);
        assert!(lost_by_reopening(rig, disk, 20, Damage::Unreadable).is_empty(), "sound writes are given up");
    }
}

#[test]
fn nor_does_the_last_header() {
    for slot in [0, 8] {
        let (mut rig, disk, _) = logged_singly(20);
        redo_log(&mut rig, disk).remove(&slot);
        rig.unreadable_block = Some(place_of(&mut rig, disk, 19) - 1);
        assert!(lost_by_reopening(rig, disk, 20, Damage::Unreadable).is_empty(), "sound writes are given up");
    }
}

#[test]
fn a_lost_part_beside_a_lost_note_costs_only_its_own_blocks() {
    for slot in [0, 8] {
        let (mut rig, disk, _) = logged_singly(20);
        redo_log(&mut rig, disk).remove(&slot);
        lose_part(&mut rig, disk, 10);
        assert!(lost_by_reopening(rig, disk, 20, Damage::Unreadable) == [10], "sound writes are given up");
    }
}

#[test]
fn over_a_thousand_bad_blocks_cost_a_host_that_is_short_of_memory_no_other() {
    assert!(lost_by_small_heir(0..1100, 10_000).len() == 1100, "a reopen would lose a sound write");
}

#[test]
fn bad_blocks_that_are_too_many_to_take_along_are_applied_once_they_are_put_right() {
    for (bad, mended_first) in [(0..1100, 0..1050), (10_900..12_000, 11_950..12_000)] {
        let (mut rig, disk) = left_to_small_heir(bad.clone(), 10_000);
        assert_eq!(lacking(&mut rig, disk, 12_001), Vec::from_iter(bad.clone()));
        let mend = |rig: &mut Rig, writes: &[u64]| {
            let spoilt = BTreeMap::from_iter(writes.iter().map(|n| (content(*n)[..8].to_vec(), content(*n))));
            redo_log(rig, disk).values_mut().for_each(|it| *it = spoilt.get(&it[..8]).unwrap_or(it).clone());
            rig.run(600);
        };
        let (first, rest): (Vec<_>, Vec<_>) = bad.partition(|n| mended_first.contains(n));
        mend(&mut rig, &first);
        assert!(has_only_bad_blocks(&rig, 1));
        mend(&mut rig, &rest);
        assert_eq!(lacking(&mut rig, disk, 12_001), []);
        assert!(rig.logs[1].disks().iter().all(|it| it.redo_damage.is_none()));
    }
}

// The README's known issues

/// The daemon posts the mark in etcd, and a reopen uses that. Here it is lost.
#[test]
#[should_panic(expected = "logged writes are lost without a word")]
fn damage_to_all_the_last_batches_of_a_disk_that_fills_its_hosts_buffers_is_reported() {
    let mut rig = Rig { volumes_hang: true, ..Rig::new(3, 8 << 20) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    for burst in 0..15 {
        (0..200).for_each(|n| rig.request(0, client, write((burst * 200 + n) * 100)));
        rig.run_millis(800);
    }
    let first = place_of(&mut rig, disk, 0);
    redo_log(&mut rig, disk).retain(|addr, _| !(first..first + 4000).contains(addr));
    assert!(drain(rig, disk, 3000, Sequel::PowerCut).1.is_some(), "logged writes are lost without a word");
}

#[test]
#[should_panic(expected = "sound writes are given up")]
fn two_lost_headers_beside_a_lost_note_cost_only_their_own_blocks() {
    let (mut rig, disk, _) = logged_singly(20);
    let headers = [10, 11].map(|n| place_of(&mut rig, disk, n) - 1);
    redo_log(&mut rig, disk).retain(|addr, _| *addr != 0 && !headers.contains(addr));
    assert!(lost_by_reopening(rig, disk, 20, Damage::Broken) == [10, 11], "sound writes are given up");
}
