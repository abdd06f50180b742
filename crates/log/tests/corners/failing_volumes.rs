//! Volumes whose writes keep failing, beside a sound one on the same host.

use crate::rig::Rig;
use crate::shutdown::{array_has, reopen_if_it_waits};
use crate::{MEMORY, write};
use blockpool_block::{ArrayError, DiskId};
use blockpool_log::{ConnectionId, Record, Throttled};
use std::time::Duration;

const FAILING_DISKS: u64 = 30;

/// Gives how many sessions the host opened while the sound disk was destaged, over two minutes.
fn sessions_opened_beside(error: ArrayError) -> u64 {
    let failing_volumes = Some(("failing", error));
    let mut rig = Rig { failing_volumes, array_latency: Duration::from_millis(50), ..Rig::new(2, MEMORY) };
    // One after another, so that their retries are spread out.
    for number in 0..FAILING_DISKS {
        let disk = rig.create(&format!("failing-{number}"));
        let client = rig.connect(0, disk);
        (0..64).for_each(|addr| rig.request(0, client, write(addr)));
        rig.run_millis(170);
    }
    let sound = rig.create("sound");
    let client = rig.connect(0, sound);
    rig.run(30);
    let dirty_bytes = |rig: &Rig| rig.logs[0].disks().iter().find(|disk| disk.id == sound).map(|disk| disk.dirty_bytes);
    let sessions_before = rig.logs[0].stats().sessions_opened;
    (0..1000).for_each(|n| rig.request(0, client, write(n * 100)));
    rig.run(120);
    assert_eq!(dirty_bytes(&rig), Some(0), "the sound disk is not destaged");
    let sessions = rig.logs[0].stats().sessions_opened - sessions_before;

    rig.failing_volumes = None;
    rig.run(30);
    assert_eq!(rig.logs[0].stats().dirty_bytes, 0, "the volumes are mended, and still not destaged");
    sessions
}

#[test]
fn full_volumes_cost_the_host_no_session() {
    assert_eq!(sessions_opened_beside(ArrayError::Refused("no space left".into())), 0);
}

#[test]
fn writes_of_unknown_outcome_cost_a_session_only_now_and_then() {
    let sessions = sessions_opened_beside(ArrayError::Failed("I/O error".into()));
    assert!((1..=25).contains(&sessions), "{sessions} sessions");
}

#[test]
fn writes_that_are_known_to_be_over_cost_no_session() {
    assert_eq!(sessions_opened_beside(ArrayError::Ended("I/O error".into())), 0);
}

/// While etcd is down, the array fails one disk's batches for a while, and both disks are written afterwards. Gives
/// whether those writes are logged 10 s later: that disk's, and the other's. One that isn't must wait for its answer.
fn logged_without_etcd_after(fault: impl Fn(&mut Rig)) -> [bool; 2] {
    let mut rig = Rig::new(2, MEMORY);
    let disks = ["failing", "sound"].map(|name| rig.create(name));
    let clients = disks.map(|disk| rig.connect(0, disk));
    clients.into_iter().for_each(|client| rig.request(0, client, write(0)));
    rig.run(20);
    rig.etcd_calls_left = Some(0);
    fault(&mut rig);
    rig.request(0, clients[0], write(1));
    rig.run(10);
    let is_logged =
        |rig: &Rig, disk: DiskId| rig.logs[0].disks().iter().any(|it| it.id == disk && it.unlogged_bytes == 0);
    assert!(!is_logged(&rig, disks[0]), "no batch has failed");
    (rig.failing_volumes, rig.flushes_fail) = (None, false);
    clients.into_iter().for_each(|client| rig.request(0, client, write(2)));
    rig.run(10);
    let is_answered = [rig.answered[&clients[0]] == 3, rig.answered[&clients[1]] == 2];
    let logged = [0, 1].map(|index| is_answered[index] && is_logged(&rig, disks[index]));
    assert_eq!(is_answered, logged, "a write is acknowledged although it can't be logged");

    rig.etcd_calls_left = None;
    rig.run(10);
    assert!(disks.iter().all(|disk| is_logged(&rig, *disk)), "etcd is back, and a disk is still not logged");
    assert_eq!(rig.replies.len(), 5);
    logged
}

fn failing_with(error: ArrayError) -> impl Fn(&mut Rig) {
    move |rig| rig.failing_volumes = Some(("failing.redo", error.clone()))
}

#[test]
fn without_etcd_logging_goes_on_after_a_write_that_is_known_to_be_over() {
    assert_eq!(logged_without_etcd_after(failing_with(ArrayError::Ended("I/O error".into()))), [true, true]);
}

#[test]
fn without_etcd_a_write_of_unknown_outcome_holds_up_only_its_own_volume() {
    assert_eq!(logged_without_etcd_after(failing_with(ArrayError::Failed("timed out".into()))), [false, true]);
}

#[test]
fn without_etcd_a_failed_flush_holds_up_no_other_volume() {
    assert!(logged_without_etcd_after(|rig| rig.flushes_fail = true)[1]);
}

#[test]
fn without_etcd_logging_goes_on_after_a_failed_flush() {
    assert!(logged_without_etcd_after(|rig| rig.flushes_fail = true)[0], "the disk is not logged until etcd is back");
}

#[test]
fn without_etcd_what_a_failed_flush_has_dropped_is_written_again() {
    let mut rig = Rig { volumes_hang: true, ..Rig::new(2, MEMORY) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    rig.request(0, client, write(0));
    rig.run(10);
    (rig.etcd_calls_left, rig.flushes_fail) = (Some(0), true);
    rig.request(0, client, write(1));
    rig.run(10);
    assert!(rig.cached.values().any(|is_dropped| *is_dropped), "no flush has failed");
    rig.flushes_fail = false;
    rig.run(10);
    assert_eq!(rig.logs[0].stats().unlogged_bytes, 0);
    rig.evict_dropped_blocks();
    assert!(array_has(&rig, disk, 2, Record::accept_data_loss));
}

#[test]
fn without_etcd_writes_wait_after_the_end_of_a_session() {
    assert_eq!(logged_without_etcd_after(failing_with(ArrayError::Fenced)), [false, false]);
}

#[test]
fn no_write_is_acknowledged_and_left_unlogged_wherever_in_a_change_of_session_etcd_stops() {
    for calls in (1..8).chain([1000]) {
        let mut rig = Rig::new(2, MEMORY);
        let disks = ["failing", "idle"].map(|name| rig.create(name));
        let clients = disks.map(|disk| rig.connect(0, disk));
        clients.into_iter().for_each(|client| rig.request(0, client, write(0)));
        rig.run(120);
        rig.etcd_calls_left = Some(calls);
        failing_with(ArrayError::Fenced)(&mut rig);
        rig.request(0, clients[0], write(1));
        for _ in 0..1000 {
            rig.run_millis(10);
            if !rig.fenced.is_empty() {
                rig.failing_volumes = None;
            }
        }
        assert!(!rig.fenced.is_empty(), "the session has not ended");
        rig.etcd_calls_left = Some(0);
        rig.request(0, clients[1], write(1));
        rig.run(10);
        let status = rig.logs[0].disks().into_iter().find(|disk| disk.id == disks[1]).unwrap();
        assert_eq!(status.unlogged_bytes, 0, "with etcd lost at call {calls}");
        assert_eq!(status.throttled == Some(Throttled::NoEtcd), rig.answered[&clients[1]] == 1);
        assert!(calls < 1000 || status.throttled.is_none(), "it waits although etcd had outlasted the change");
    }
}

/// The guest's second write is acknowledged while etcd is down, and its batch fails. The array then works again.
fn strand_a_write(error: ArrayError) -> (Rig, DiskId, ConnectionId) {
    let mut rig = Rig::new(2, MEMORY);
    let disk = rig.create("failing");
    let guest = rig.connect(0, disk);
    rig.request(0, guest, write(0));
    rig.run(20);
    rig.etcd_calls_left = Some(0);
    failing_with(error)(&mut rig);
    rig.request(0, guest, write(1));
    rig.run(7);
    rig.failing_volumes = None;
    rig.run(3);
    assert_eq!(rig.answered[&guest], 2);
    assert_ne!(rig.logs[0].stats().unlogged_bytes, 0, "no batch has failed");
    (rig, disk, guest)
}

fn outlives_power_cut(rig: &Rig, disk: DiskId, writes: usize) -> bool {
    array_has(rig, disk, writes as u64, reopen_if_it_waits)
}

#[test]
fn a_write_that_cannot_be_logged_without_etcd_outlives_a_power_cut_after_ten_seconds() {
    for error in [ArrayError::Fenced, ArrayError::Failed("timed out".into())] {
        let (rig, disk, _) = strand_a_write(error.clone());
        assert!(outlives_power_cut(&rig, disk, 2), "a write is lost after {error}");
    }
}

#[test]
fn a_stranded_log_is_posted_although_a_later_write_waits_for_its_peer() {
    for guest_stays in [false, true] {
        let mut rig = Rig::new(2, MEMORY);
        let disk = rig.create("failing");
        let guest = rig.connect(0, disk);
        rig.request(0, guest, write(0));
        rig.run(20);
        rig.etcd_calls_left = Some(0);
        failing_with(ArrayError::Fenced)(&mut rig);
        rig.request(0, guest, write(1));
        rig.run_millis(100);
        rig.cut_off.push(1);
        rig.request(0, guest, write(2));
        rig.run(10);
        assert!(outlives_power_cut(&rig, disk, 2), "a write is lost");
        (rig.failing_volumes, rig.cut_off) = (None, Vec::new());
        rig.run(10);
        assert_eq!(rig.answered[&guest], 2, "a write is acknowledged that the file lacks");

        if !guest_stays {
            rig.disconnect(0, guest);
        }
        rig.store(rig.with_parting_logs(disk));
        rig.etcd_calls_left = None;
        rig.run(120);
        assert!(if guest_stays { rig.answered[&guest] == 3 } else { rig.records[&disk].record.is_clean() });
        assert!(outlives_power_cut(&rig, disk, 2 + usize::from(guest_stays)));
    }
}

/// The file stands in for its host, so it must not be trusted beyond a write that is acknowledged later.
#[test]
fn a_disk_whose_stranded_log_is_posted_goes_on_once_etcd_is_back() {
    for (is_named, guest_returns) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut rig, disk, mut guest) = strand_a_write(ArrayError::Fenced);
        assert_eq!(rig.logs[0].disks()[0].throttled, Some(Throttled::NoEtcd));
        if is_named {
            rig.store(rig.with_parting_logs(disk));
        }
        if guest_returns {
            rig.disconnect(0, guest);
            rig.etcd_calls_left = None;
            rig.run(120);
            assert!(rig.records[&disk].record.is_clean());
            guest = rig.connect(0, disk);
        }
        rig.request(0, guest, write(2));
        rig.etcd_calls_left = None;
        rig.run(2);
        assert_eq!((rig.replies.len(), rig.posted.len()), (3, 1));
        assert!(!rig.with_parting_logs(disk).waits_for(|_| false).is_empty(), "the file still stands in");
        rig.run(8);
        assert!(outlives_power_cut(&rig, disk, 3));
    }
}

/// A known issue: etcd must record the next session. On NFS a write that may still land ends the writer process, and its session.
#[test]
#[should_panic(expected = "no disk is logged until etcd is back")]
fn without_etcd_logging_goes_on_after_the_end_of_a_session() {
    assert!(logged_without_etcd_after(failing_with(ArrayError::Fenced))[1], "no disk is logged until etcd is back");
}
