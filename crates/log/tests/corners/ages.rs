//! A log keeps its age when its disk moves, so moving doesn't put off its batch (R14).

use crate::rig::Rig;
use crate::{MEMORY, write};
use blockpool_block::{Block, DiskId, Random};
use blockpool_log::{Reply, Request, USUAL_REDO_INTERVAL};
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

/// Host 3 is a former owner that can't be fenced, and 8,000 writes are long overdue.
fn overdue_log_before_a_fence() -> (Rig, DiskId) {
    let mut rig = Rig { unfenceable: vec![3], ..Rig::new(4, MEMORY) };
    let disk = rig.create("desktop");
    let first = rig.connect(3, disk);
    rig.request(3, first, write(7));
    rig.run(10);
    rig.cut_off = vec![3];
    rig.set_members(0..3, 0);
    move_and_write(&mut rig, disk, 0, 1, 10_000);
    assert!(!rig.records[&disk].record.former_owners.is_empty());
    rig.hung_volume = Some("desktop");
    move_and_write(&mut rig, disk, 0, 8000, 30_000);
    rig.hung_volume = None;
    rig.replies.clear();
    (rig, disk)
}

#[test]
fn a_crash_amid_logging_before_the_fence_loses_nothing() {
    for millis in [0, 30, 300] {
        let (mut rig, disk) = overdue_log_before_a_fence();
        let has_flag = |turn| {
            move_and_write(&mut rig, disk, turn, 1, 100);
            rig.records[&disk].record.fence_first
        };
        assert!((1..100).any(has_flag));
        rig.run_millis(millis);
        let owner = rig.records[&disk].record.owner.unwrap().host.0 as usize;
        rig.cut_off.push(owner);
        rig.array_queue.retain(|(host, ..)| *host != owner);
        rig.set_members([1 - owner, 2], 0);
        rig.run(10);
        rig.unfenceable.clear();
        rig.run(60);
        assert!(
            rig.logs
                .iter()
                .enumerate()
                .all(|(host, log)| host == owner || host == 3 || log.stats().unlogged_bytes == 0)
        );
        let client = rig.connect(2, disk);
        for addr in (0..8000).step_by(499).map(|n| n * 100) {
            rig.replies.clear();
            rig.request(2, client, Request::Read { offset: addr * 4096, length: 4096 });
            rig.run(2);
            let is_written = |block: &Block| **block == *(addr + 1).to_le_bytes().repeat(512);
            let is_read = |reply: &Reply| matches!(reply, Reply::Blocks(blocks) if is_written(&blocks[0]));
            assert!(rig.replies.iter().any(is_read), "block {addr}, with a crash after {millis} ms");
        }
    }
}

#[test]
fn a_disk_that_moves_that_fast_is_also_logged_before_its_former_owner_is_fenced() {
    let (mut rig, disk) = overdue_log_before_a_fence();
    (1..100).for_each(|turn| move_and_write(&mut rig, disk, turn, 1, 100));
    let unlogged_bytes: u64 = rig.logs.iter().map(|log| log.stats().unlogged_bytes).sum();
    assert!(unlogged_bytes < 100 * 4096, "{unlogged_bytes} bytes are not logged");
    assert!(rig.replies.len() > 50, "{} writes were answered", rig.replies.len());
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

/// The greatest age of an unlogged write in the first 15 s, and in the minute after. The array gets 4 MiB/s. It takes
/// 10 ms at first, and then either of `latencies`.
fn oldest_before_and_after_slowdown(hosts: usize, latencies: [u64; 2]) -> [Duration; 2] {
    let mut rig = Rig::new(hosts, 1 << 30);
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    let (mut oldest, mut random) = ([Duration::ZERO; 2], Random::new(1));
    for step in 0..7500 {
        let is_slower = step >= 1500;
        let millis = if is_slower { latencies[random.below(2) as usize] } else { 0 };
        rig.array_latency = Duration::from_millis(millis);
        (0..10).for_each(|n| rig.request(0, client, write(step * 16 + n)));
        rig.run_millis(10);
        let oldest = &mut oldest[usize::from(is_slower)];
        *oldest = rig.logs[0].stats().oldest_unlogged.max(*oldest);
    }
    oldest
}

#[test]
fn an_idle_array_that_becomes_slower_still_gets_every_write_within_ten_seconds() {
    let mut failures = Vec::new();
    for (hosts, latencies) in [(3, [50, 50]), (16, [30, 30]), (16, [20, 80]), (48, [50, 50])] {
        let [before, after] = oldest_before_and_after_slowdown(hosts, latencies);
        // The first batch among many hosts has a test of its own, below.
        let oldest = if hosts < 48 { before.max(after) } else { after };
        failures.extend((oldest.as_secs() >= 10).then(|| format!("{oldest:?} on {hosts} hosts at {latencies:?} ms")));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// A queue could explain these excesses.
#[test]
fn an_idle_array_that_becomes_a_little_slower_still_gets_every_write_within_ten_seconds() {
    let cases = [(16, 20), (48, 30), (100, 50)];
    let oldest = cases.map(|(hosts, millis)| oldest_before_and_after_slowdown(hosts, [millis; 2])[1]);
    assert!(oldest.iter().all(|oldest| oldest.as_secs() < 10), "{oldest:?} after a small slowdown");
}

/// A known issue: jitter passes for a queue until the batch is half an interval late (R29).
#[test]
#[should_panic(expected = "with jitter")]
fn an_idle_array_that_becomes_a_little_slower_and_jitters_still_gets_every_write_within_ten_seconds() {
    let oldest = [(16, [10, 30]), (100, [40, 60])].map(|(hosts, it)| oldest_before_and_after_slowdown(hosts, it)[1]);
    assert!(oldest.iter().all(|oldest| oldest.as_secs() < 12), "{oldest:?} is worse than it is known to be");
    assert!(oldest.iter().all(|oldest| oldest.as_secs() < 10), "{oldest:?} with jitter");
}

/// The same issue at its worst: the usual answer takes over 2.1 times as long as the quickest, so there is no hurry at all.
#[test]
#[should_panic(expected = "with wide jitter")]
fn so_does_one_that_jitters_widely() {
    let oldest = oldest_before_and_after_slowdown(48, [10, 50])[1];
    assert!(oldest.as_secs() < 10, "{oldest:?} with wide jitter");
}

/// The floor of a window is low among many hosts.
#[test]
fn a_first_batch_is_logged_within_ten_seconds_among_many_hosts() {
    let oldest = [48, 100].map(|hosts| oldest_before_and_after_slowdown(hosts, [10, 10])[0]);
    assert!(oldest.iter().all(|oldest| oldest.as_secs() < 10), "{oldest:?} for the first batch");
}
