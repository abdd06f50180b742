//! A log keeps its age when its disk moves, so moving doesn't put off its batch (R14).

use crate::rig::Rig;
use crate::{MEMORY, write};
use blockpool_block::DiskId;
use blockpool_log::USUAL_REDO_INTERVAL;
use std::time::Duration;

/// Starts the guest on the next of two hosts, where it writes some new blocks and stays for a while. Its earlier
/// connections stay open, as during a migration, since an owner whose last client leaves soon logs anyway.
fn move_and_write(rig: &mut Rig, disk: DiskId, turn: u64, writes: u64, stay_millis: u64) {
    let host = turn as usize % 2;
    let client = rig.connect(host, disk);
    (0..writes).for_each(|n| rig.request(host, client, write((turn * writes + n) * 100)));
    rig.run_millis(stay_millis);
}

/// Whether a redo log or a volume has the content of `write(addr)`.
fn is_on_the_array(rig: &Rig, addr: u64) -> bool {
    rig.stored.values().flat_map(|blocks| blocks.values()).any(|block| **block == *(addr + 1).to_le_bytes().repeat(512))
}

#[test]
fn a_disk_that_keeps_moving_is_logged_on_time() {
    for stay_millis in [300, 3000] {
        let mut rig = Rig::new(3, MEMORY);
        let disk = rig.create("desktop");
        let turns_per_interval = (USUAL_REDO_INTERVAL.as_millis() as u64).div_ceil(stay_millis);
        for turn in 0..60_000 / stay_millis {
            move_and_write(&mut rig, disk, turn, 1, stay_millis);
            let due = turn.checked_sub(turns_per_interval);
            assert!(due.is_none_or(|due| is_on_the_array(&rig, due * 100)), "turn {turn} of {stay_millis} ms");
        }
        let logged: u64 = rig.logs.iter().map(|log| log.stats().blocks_logged).sum();
        assert!(logged <= 60_000 / stay_millis, "{logged} blocks were logged, some of them twice");
    }
}

#[test]
fn a_disk_that_moves_faster_than_its_batch_is_written_is_logged_all_the_same() {
    let mut rig = Rig { array_is_stopped: true, ..Rig::new(3, MEMORY) };
    let disk = rig.create("desktop");
    move_and_write(&mut rig, disk, 0, 8000, 30_000);
    rig.array_is_stopped = false;
    (1..100).for_each(|turn| move_and_write(&mut rig, disk, turn, 1, 100));
    let unlogged_bytes: u64 = rig.logs.iter().map(|log| log.stats().unlogged_bytes).sum();
    assert!(unlogged_bytes < 100 * 4096, "{unlogged_bytes} bytes are not logged");
}

#[test]
fn a_new_owner_reports_the_age_of_the_log_that_it_inherited() {
    for is_handover in [true, false] {
        let mut rig = Rig { array_is_stopped: true, ..Rig::new(4, MEMORY) };
        let disk = rig.create("desktop");
        move_and_write(&mut rig, disk, 0, 1, 20_000);
        // The peer that is sealed has had the log for only a moment.
        let first_peer = rig.records[&disk].record.segments[0].peers[0].host.0 as usize;
        rig.cut_off.push(first_peer);
        rig.run(3);
        rig.cut_off = if is_handover { vec![] } else { vec![0] };
        move_and_write(&mut rig, disk, 1, 1, 5000);
        let status = &rig.logs[1].disks()[0];
        assert!(
            status.serving && status.oldest_unlogged.abs_diff(Duration::from_secs(28)).as_millis() < 200,
            "{status:?}"
        );
    }
}
