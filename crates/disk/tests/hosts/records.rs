//! An export ends at the newest record, so that is what "logged" means (P7, P52).

use crate::MIB_BLOCKS;
use crate::rig::Rig;
use blockpool_block::DiskId;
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

#[test]
fn a_passed_rescue_shows_until_a_record_has_all_of_the_inherited_log() {
    // The array is so slow that the log's batches outlast the wait for a record.
    let mut rig = Rig::new(3, 256 << 20, 100);
    let disk = rig.create();
    let (client, blocks) = (rig.attach(0, disk), 32 * MIB_BLOCKS);
    rig.hang(|it| it.is_write);
    rig.write(client, 0, blocks);
    let old = rig.head(disk);
    rig.start(1, disk);
    let head = rig.run_until(|rig| Some(rig.head(disk)).filter(|head| *head != old));
    // What a holder writes that is stopped while the rename is on its way.
    block_on(rescue(&rig.array, disk, old.epoch, 1, old.base, &Cut::new(0), Settings::default())).unwrap();
    assert!(head.inherits_log);

    rig.mend_array();
    let is_passed = |rig: &Rig| block_on(has_passed_rescue(&rig.array, disk, head.epoch, head.base)).unwrap();
    assert!(is_passed(&rig));
    rig.run_until(|rig| (!is_passed(rig)).then_some(()));
    assert!(is_exported(&rig, disk, blocks - 1));
}
