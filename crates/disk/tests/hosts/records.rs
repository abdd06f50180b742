//! An export ends at the newest record, so that is what "logged" means (P7, P52).

use crate::MIB_BLOCKS;
use crate::rig::Rig;
use blockpool_block::DiskId;
use blockpool_disk::{Command, Reply, Request, Switches};
use blockpool_store::{
    Content, Cut, PageCache, Purpose, Records, Settings, find_end, find_records, has_passed_rescue, open_counted,
    rescue,
};
use futures::executor::block_on;
use std::time::Duration;

/// Whether an export would have a write to this block.
fn is_exported(rig: &Rig, disk: DiskId, addr: u64) -> bool {
    let (array, head) = (&rig.array.fork(), rig.head(disk));
    block_on(async {
        let end = find_end(array, &PageCache::new(0), disk, head.epoch, head.base, None).await.unwrap().view;
        let Records::Newest(recorded) = find_records(array, &end, head.epoch).await.unwrap() else { return false };
        let view = open_counted(array, &end, recorded).await.unwrap();
        view.locate(array, addr..addr + 1, Purpose::Upkeep).await[0].content != Content::Unwritten
    })
}

#[test]
fn a_write_is_reported_as_logged_only_once_an_export_has_it_and_that_is_at_its_batch() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    for addr in 0..3 {
        rig.write(client, addr, 1);
        let written_at = rig.now;
        rig.run_until(|rig| (rig.unlogged_blocks(0, disk) == 0).then_some(()));
        assert!(is_exported(&rig, disk, addr));
        assert!(rig.now.since(written_at) < Duration::from_millis(5500));
    }
}

const INHERITED_BLOCKS: u64 = 32 * MIB_BLOCKS;

/// Host 1 has taken a log of several batches over, and has passed a stopped holder's rescue.
fn pass_rescue() -> (Rig, DiskId) {
    // The array is so slow that the log's batches outlast the wait for a record.
    let mut rig = Rig::new(3, 256 << 20, 100);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.hang(|it| it.is_write);
    rig.write(client, 0, INHERITED_BLOCKS);
    let old = rig.head(disk);
    rig.start(1, disk);
    let head = rig.run_until(|rig| Some(rig.head(disk)).filter(|head| *head != old));
    // What a holder writes that is stopped while the rename is on its way.
    block_on(rescue(&rig.array, disk, old.epoch, 1, old.base, &Cut::new(0), Settings::default())).unwrap();
    assert!(head.inherits_log);
    rig.mend_array();
    (rig, disk)
}

fn is_passed(rig: &Rig, disk: DiskId) -> bool {
    let head = rig.head(disk);
    head.inherits_log && block_on(has_passed_rescue(&rig.array, disk, head.epoch, head.base)).unwrap()
}

fn assert_passed_until_exported(rig: &mut Rig, disk: DiskId) {
    assert!(is_passed(rig, disk), "an export would not wait");
    rig.run_until(|rig| (!is_passed(rig, disk)).then_some(()));
    assert!(is_exported(rig, disk, INHERITED_BLOCKS - 1));
}

#[test]
fn a_passed_rescue_shows_until_a_record_has_all_of_the_inherited_log() {
    let (mut rig, disk) = pass_rescue();
    assert_passed_until_exported(&mut rig, disk);
}

#[test]
fn a_passed_rescue_still_shows_if_the_new_owner_dies_amid_the_inherited_log() {
    let (mut rig, disk) = pass_rescue();
    let (second, peer) = (rig.head(disk), rig.peer(disk));
    rig.run_until(|rig| (rig.unlogged_blocks(peer, disk) < INHERITED_BLOCKS).then_some(()));
    rig.kill(1);
    let third = rig.run_until(|rig| Some(rig.head(disk)).filter(|head| *head != second));
    assert!(third.inherits_log && third.base.epoch() == second.epoch);
    assert_passed_until_exported(&mut rig, disk);
}

#[test]
fn a_rescue_that_earlier_owners_have_gone_on_from_holds_no_export_up() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, MIB_BLOCKS);
    rig.faults.etcd_calls_left = Some(0);
    rig.disconnect(client);
    let peer = rig.peer(disk);
    rig.kill(0);
    rig.leave(peer);
    rig.run_until(|rig| rig.left.contains(&peer).then_some(()));

    let mut rig = rig.restarted(3);
    let client = rig.attach(0, disk);
    assert!(rig.head(disk).base.is_rescue());
    rig.write(client, MIB_BLOCKS, 1);
    // The owner dies between a batch and its record, with a further write in its log.
    let (second, peer) = (rig.head(disk), rig.peer(disk));
    rig.run_until(|rig| (rig.unlogged_blocks(peer, disk) == 0).then_some(()));
    rig.hang(|it| it.host == 0);
    rig.write(client, MIB_BLOCKS + 1, 1);
    rig.kill(0);
    let third = rig.run_until(|rig| Some(rig.head(disk)).filter(|head| *head != second));
    assert!(third.inherits_log && third.base.epoch() == second.epoch);
    assert!(!is_passed(&rig, disk));
}

/// A database appends to its log, and flushes after each block. Its write, the read-back and the record follow each other.
#[test]
fn a_durable_flush_takes_under_four_round_trips_also_on_a_plain_disk() {
    for create in [Rig::create, Rig::create_plain] {
        let mut rig = Rig::new(3, 1 << 30, 20_000);
        let disk = create(&mut rig);
        let (switches, seen) = (Switches { durable_flush: true, ..Switches::default() }, rig.head(disk).epoch.number);
        rig.command(0, disk, Command::Switch { switches, seen }).unwrap();
        let client = rig.attach(0, disk);
        let began = rig.now;
        for block in 0..400 {
            rig.write(client, block, 1);
            assert!(matches!(rig.ask(client, Request::Flush), Reply::Written));
        }
        let each = crate::show("a flush", rig.now.since(began) / 400);
        assert!(each < 4 * rig.array_latency);
    }
}
