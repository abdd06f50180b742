//! What reading a disk's own blocks costs the array, and that no shortcut gives a wrong byte.

use crate::guests::{Client, block, read_of};
use crate::rig::Rig;
use blockpool_block::{AttachmentChange, BLOCK_BYTES, DiskId, FileName, Folder, FolderOp, FolderReply, Random};
use blockpool_disk::{Command, Reply, Request};
use blockpool_store::Change;
use std::time::Duration;

const BLOCKS: u64 = 8192;
const BLOCK: u64 = BLOCK_BYTES as u64;
const OP_BYTES: u64 = 64 << 10;
const MISALIGNMENT: u64 = 63 * 512;
const BOOT_READS: u64 = 200;

fn filled(create: fn(&mut Rig) -> DiskId) -> (Rig, DiskId) {
    let mut rig = Rig::of(2);
    let disk = create(&mut rig);
    let client = rig.attach(0, disk);
    rig.write(client, 0, BLOCKS);
    (after_a_night(rig, disk, client), disk)
}

/// The guest ends, its disk closes by itself, and all hosts restart.
fn after_a_night(mut rig: Rig, disk: DiskId, client: Client) -> Rig {
    rig.disconnect(client);
    rig.change(0, disk, AttachmentChange::Detach(rig.head(disk).attachments.current.unwrap().token));
    rig.run_until(|rig| rig.is_closed(disk).then_some(()));
    rig.run(1);
    let mut rig = rig.restarted(2);
    rig.keeps_blocks = true;
    rig
}

fn started(rig: &mut Rig, disk: DiskId) -> Client {
    let client = rig.attach(0, disk);
    rig.run(1);
    client
}

fn boot_blocks() -> impl Iterator<Item = u64> {
    (0..BOOT_READS).map(|nth| nth * 77 % BOOT_READS * 40)
}

/// Gives the array's ops. Blocks at the `changed` addresses must hold the greatest number.
fn boot(rig: &mut Rig, client: Client, changed: &[u64]) -> u64 {
    let before = rig.array.ops();
    for addr in boot_blocks() {
        let expected = block(if changed.contains(&addr) { u64::MAX } else { addr + 1 });
        assert!(matches!(rig.ask(client, read_of(addr, 1)), Reply::Blocks(found) if found == [expected]));
    }
    rig.array.ops() - before
}

fn packs(rig: &Rig, disk: DiskId) -> Vec<FileName> {
    let Ok(FolderReply::Files(files)) = rig.array.apply(FolderOp::ListFiles { folder: Folder::Disk(disk) }) else {
        panic!("the folder can't be listed");
    };
    files.into_iter().filter(|file| file.ends_with(".pack")).collect()
}

fn packed(create: fn(&mut Rig) -> DiskId) -> (Rig, DiskId) {
    let (mut rig, disk) = filled(create);
    let client = started(&mut rig, disk);
    assert!(packs(&rig, disk).is_empty() && boot(&mut rig, client, &[]) >= BOOT_READS);
    (after_a_night(rig, disk, client), disk)
}

/// Keeps so many requests in flight, each sent a moment after an answer. Gives the ops and the time.
fn stream(rig: &mut Rig, client: Client, depth: usize, requests: impl Iterator<Item = Request>) -> (u64, Duration) {
    let (ops, began, answered) = (rig.array.ops(), rig.now, rig.answered(client));
    let mut sent = 0;
    for request in requests {
        rig.run_until(|rig| (sent < rig.answered(client) - answered + depth).then_some(()));
        rig.run_for(Duration::from_micros(20));
        rig.submit(client, request);
        sent += 1;
    }
    rig.run_until(|rig| (rig.answered(client) - answered == sent).then_some(()));
    (rig.array.ops() - ops, rig.now.since(began))
}

#[test]
fn an_unaligned_file_is_read_ahead_for_about_the_bare_arrays_ops() {
    for (create, depth) in [(Rig::create as fn(&mut Rig) -> DiskId, 1), (Rig::create_plain, 4)] {
        let (mut rig, disk) = filled(create);
        let client = started(&mut rig, disk);
        let read = |nth| Request::Read { offset: MISALIGNMENT + nth * OP_BYTES, length: OP_BYTES as u32 };
        let (ops, took) = stream(&mut rig, client, depth, (0..400).map(read));
        assert!(ops < 440 && took < rig.array_latency * 400 / depth as u32 / 2, "{ops} ops in {took:?}");
        rig.assert_written(client, 0, BLOCKS);
    }
}

#[test]
fn a_guest_and_its_read_ahead_fetch_each_block_from_other_hosts_once() {
    for (blocks, depth) in [(1, 1), (16, 4), (256, 8)] {
        let (mut rig, disk) = filled(Rig::create);
        rig.in_pool = (1..=BLOCKS).map(block).map(|block| (block.fingerprint(), block)).collect();
        let client = started(&mut rig, disk);
        stream(&mut rig, client, depth, (0..BLOCKS / blocks).map(|nth| read_of(nth * blocks, blocks)));
        assert_eq!(rig.fetched_blocks, BLOCKS as usize, "{depth} reads of {blocks} blocks at once");
        rig.assert_written(client, 0, BLOCKS);
    }
}

#[test]
fn small_reads_of_one_area_share_their_ops() {
    let (mut rig, disk) = filled(Rig::create);
    let client = started(&mut rig, disk);
    let (ops, _) = stream(&mut rig, client, 1, (0..1024).map(|nth| read_of(nth * 389 % 1024, 1)));
    assert!(ops < 1024 / 8, "{ops}");
}

#[test]
fn unaligned_writes_that_follow_each_other_need_no_old_content() {
    let (mut rig, disk) = filled(Rig::create);
    let client = started(&mut rig, disk);
    let write = |nth| Request::Write { offset: MISALIGNMENT + nth * OP_BYTES, data: vec![7; OP_BYTES as usize].into() };
    let (ops, _) = stream(&mut rig, client, 2, (0..100).map(write));
    assert!(ops < 100 / 5, "{ops}");
}

#[test]
fn writes_that_meet_anywhere_leave_the_right_bytes() {
    const USED_BLOCKS: u64 = 2048;
    let ((mut rig, disk), mut random) = (filled(Rig::create), Random::new(1));
    let client = started(&mut rig, disk);
    let mut expected: Vec<u8> = (1..=USED_BLOCKS).flat_map(|number| *block(number)).collect();
    let mut end = 0;
    let writes = (0..2000).map(|nth: u64| {
        let (length, gap) = (1 + random.below(3 * BLOCK), [0, 0, 0, 1, 40 * BLOCK][random.below(5) as usize]);
        let (offset, byte) = ((end + gap) % ((USED_BLOCKS - 3) * BLOCK), (nth % 5) as u8);
        end = offset + length;
        expected[offset as usize..end as usize].fill(byte);
        match byte {
            0 => Request::Zero { offset, length: length as u32 },
            _ => Request::Write { offset, data: vec![byte; length as usize].into() },
        }
    });
    stream(&mut rig, client, 8, writes);
    let mut rig = after_a_night(rig, disk, client);
    let client = started(&mut rig, disk);
    let Reply::Blocks(found) = rig.ask(client, read_of(0, USED_BLOCKS)) else { panic!("the read has failed") };
    assert!(found.iter().flat_map(|block| **block).eq(expected));
}

#[test]
fn the_next_boot_reads_its_scattered_blocks_from_a_pack_that_is_then_kept() {
    for create in [Rig::create, Rig::create_plain] {
        let (mut rig, disk) = packed(create);
        let (client, before) = (started(&mut rig, disk), packs(&rig, disk));
        let ops = boot(&mut rig, client, &[]);
        assert!(ops < BOOT_READS / 5, "{ops}");
        assert_eq!((before.len(), packs(&after_a_night(rig, disk, client), disk)), (1, before));
    }
}

#[test]
fn an_old_pack_gives_no_old_block_and_is_replaced() {
    let (mut rig, disk) = packed(Rig::create);
    let (client, changed) = (started(&mut rig, disk), Vec::from_iter(boot_blocks().step_by(3)));
    for addr in &changed {
        rig.ask(client, Request::WriteBlocks { offset: addr * BLOCK, blocks: vec![block(u64::MAX)] });
    }
    let mut rig = after_a_night(rig, disk, client);
    let (client, old) = (started(&mut rig, disk), packs(&rig, disk));
    boot(&mut rig, client, &changed);
    let new = packs(&after_a_night(rig, disk, client), disk);
    assert!(old.len() == 1 && new.len() == 1 && new != old, "{old:?} {new:?}");
}

#[test]
fn a_pack_with_bad_sectors_costs_only_time() {
    for bad_block in [0, 20] {
        let (mut rig, disk) = packed(Rig::create);
        rig.faults.bad_sectors = vec![(packs(&rig, disk).remove(0), bad_block)];
        let client = started(&mut rig, disk);
        assert_eq!(boot(&mut rig, client, &[]) >= BOOT_READS, bad_block == 0);
    }
}

#[test]
fn a_reset_leaves_no_pack() {
    let (mut rig, disk) = packed(Rig::create);
    let reset = Command::Alter { change: Change::Reset { origin: None }, seen: rig.head(disk).attachments_since };
    rig.command(0, disk, reset).unwrap();
    rig.run_until(|rig| packs(rig, disk).is_empty().then_some(()));
}

#[test]
fn floods_go_to_the_pool_only_while_guests_come_back_for_their_writes() {
    let mut rig = Rig::new(2, 16 << 20, 200);
    rig.keeps_blocks = true;
    let disks = [(); 2].map(|()| rig.create());
    let [first, second] = disks.map(|disk| rig.attach(0, disk));
    let flood = |rig: &mut Rig, client: Client, start: u64| {
        (start..start + BLOCKS).step_by(16).for_each(|addr| _ = rig.write(client, addr, 16));
        rig.run(10);
    };
    let ops_to_read = |rig: &mut Rig, client: Client, start: u64| {
        let before = rig.array.ops();
        rig.assert_written(client, start + BLOCKS / 4, BLOCKS / 8);
        rig.array.ops() - before
    };
    flood(&mut rig, first, 0);
    assert!(rig.in_pool.is_empty() && ops_to_read(&mut rig, first, 0) > 0);
    flood(&mut rig, second, BLOCKS);
    assert_eq!(ops_to_read(&mut rig, second, BLOCKS), 0);

    rig.run(60);
    rig.in_pool.clear();
    flood(&mut rig, second, 2 * BLOCKS);
    assert!(rig.in_pool.is_empty());
}
