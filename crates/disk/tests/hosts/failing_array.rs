//! Disks whose files hang or fail, beside a sound one on the same host.

use crate::faults::{Access, io_error};
use crate::guests::{Client, block, read_of, write_of};
use crate::rig::Rig;
use blockpool_block::{ArrayError, BLOCK_BYTES, DiskId};
use blockpool_disk::{Command, Reply, Request};
use std::time::Duration;

fn spread(count: u64) -> impl Iterator<Item = u64> {
    (0..count).map(|n| n * 100)
}

fn guests(rig: &mut Rig, count: usize) -> Vec<(DiskId, Client)> {
    let disks = Vec::from_iter((0..count).map(|_| rig.create_plain()));
    disks.into_iter().map(|disk| (disk, rig.attach(0, disk))).collect()
}

/// Every write hangs, except those of the sound disk, which is given first.
fn beside_hung_disks(rig: &mut Rig, count: usize, blocks: u64) -> ((DiskId, Client), Vec<(DiskId, Client)>) {
    let (sound, hung) = (guests(rig, 1)[0], guests(rig, count));
    rig.hang(move |it| it.is_write && it.disk != Some(sound.0));
    hung.iter().for_each(|(disk, client)| rig.scatter(*client, spread(blocks).map(|addr| disk.0 << 20 | addr)));
    (sound, hung)
}

#[test]
fn a_volume_that_is_missing_or_hangs_does_not_stop_the_hosts_write_back() {
    for hangs in [false, true] {
        let mut rig = Rig::of(2);
        let disks = guests(&mut rig, 2);
        let broken = disks[0].0;
        let rule = move |it: &Access| it.is_home && it.disk == Some(broken);
        if hangs {
            rig.hang(rule)
        } else {
            rig.fail(io_error(), rule)
        }
        for (_, client) in &disks {
            rig.scatter(*client, spread(200));
            rig.run(40);
        }
        rig.run(60);
        let at_home = |rig: &Rig| Vec::from_iter(disks.iter().map(|(disk, _)| rig.at_home(*disk, spread(200))));
        assert_eq!(at_home(&rig), [0, 200]);
        rig.mend_array();
        rig.run(120);
        assert_eq!(at_home(&rig), [200, 200]);
    }
}

#[test]
fn thirty_disks_that_hang_at_once_hold_up_a_write_through_disk_only_briefly() {
    let mut rig = Rig::of(2);
    let ((sound, client), _) = beside_hung_disks(&mut rig, 30, 200);
    rig.switch_write_through(sound, true);
    for n in 0..600 {
        assert!(rig.write(client, n, 1) <= Duration::from_millis(1500), "write {n} has waited too long");
        assert_eq!(rig.at_home(sound, [n]), 1);
        rig.run_millis(50);
    }
    assert!(rig.faults.hung.len() >= 30, "not all of the disks were tried");
}

#[test]
fn a_backlog_behind_thirty_hung_disks_is_logged_and_theirs_once_they_answer() {
    let mut rig = Rig::of(2);
    let ((sound, client), _) = beside_hung_disks(&mut rig, 30, 200);
    rig.run_millis(100);
    rig.scatter(client, 0..64);
    // It is due after 5 s.
    rig.run_millis(6500);
    assert_eq!((rig.answered(client), rig.unlogged_blocks(0, sound)), (64, 0));
    rig.mend_array();
    rig.run(120);
    assert_eq!(rig.stats(0).dirty_bytes, 0);
}

#[test]
fn writers_to_hung_disks_leave_room_for_the_others() {
    let mut rig = Rig::with_memory(&[32 << 20; 2]);
    let (_, light) = guests(&mut rig, 1)[0];
    let ((_, client), _) = beside_hung_disks(&mut rig, 1, 5000);
    rig.run(600);
    for n in 0..300 {
        rig.submit(light, write_of(2 << 24 | n, 1));
        rig.run_millis(100);
    }
    rig.scatter(client, (0..200).map(|addr| 3 << 24 | addr));
    rig.run(5);
    assert_eq!(rig.answered(client), 200);
}

/// Gives how many sessions the host opens in two minutes.
fn sessions_opened_beside(error: ArrayError) -> u64 {
    let mut rig = Rig::of(2);
    let ((sound, client), failing) = (guests(&mut rig, 1)[0], guests(&mut rig, 30));
    rig.array_latency = Duration::from_millis(50);
    rig.fail(error, move |it| it.is_home && it.is_write && it.disk != Some(sound));
    // One after another, so that their retries are spread out.
    for (_, client) in &failing {
        rig.scatter(*client, 0..64);
        rig.run_millis(170);
    }
    // Write-back begins after 25 s.
    rig.run(25 + 30);
    rig.scatter(client, spread(1000));
    rig.run(120);
    assert_eq!(rig.at_home(sound, spread(1000)), 1000, "the sound disk is not written back");
    // By now each failing disk has ended the usual session once.
    let before = rig.stats(0).sessions_opened;
    rig.run(120);
    let sessions = rig.stats(0).sessions_opened - before;
    rig.mend_array();
    rig.run(30);
    assert!(failing.iter().all(|(disk, _)| rig.at_home(*disk, 0..64) == 64), "a mended volume is not written");
    sessions
}

#[test]
fn writes_that_are_refused_or_known_to_be_over_cost_no_session() {
    assert_eq!(sessions_opened_beside(ArrayError::Refused("no space left".into())), 0);
    assert_eq!(sessions_opened_beside(ArrayError::Ended("I/O error".into())), 0);
}

#[test]
fn writes_of_unknown_outcome_cost_a_session_only_now_and_then() {
    let sessions = sessions_opened_beside(io_error());
    assert!((1..=25).contains(&sessions), "{sessions} sessions");
}

#[test]
fn without_etcd_logging_goes_on_after_any_failed_write_or_flush() {
    for (error, of_flush) in [(io_error(), false), (ArrayError::Fenced, false), (io_error(), true)] {
        let mut rig = Rig::of(2);
        let disks = guests(&mut rig, 2);
        disks.iter().for_each(|(_, client)| _ = rig.write(*client, 0, 1));
        rig.run(20);
        rig.faults.etcd_calls_left = Some(0);
        let (failing, client) = disks[0];
        rig.fail(error, move |it| it.disk == Some(failing) && if of_flush { it.is_flush } else { it.is_write });
        rig.write(client, 1, 1);
        rig.write(disks[1].1, 1, 1);
        rig.run(10);
        assert_eq!([failing, disks[1].0].map(|disk| rig.unlogged_blocks(0, disk)), [1, 0]);

        // The array drops what it could not flush.
        rig.array.power_cut(&mut blockpool_block::Random::new(1));
        rig.mend_array();
        disks.iter().for_each(|(_, client)| _ = rig.write(*client, 2, 1));
        rig.run(10);
        assert!(disks.iter().all(|(disk, _)| rig.outlives_power_cut_and_reopen(*disk, 3)));
    }
}

#[test]
fn without_etcd_a_write_is_logged_although_a_later_one_waits_for_its_peer() {
    let mut rig = Rig::of(2);
    let (disk, client) = guests(&mut rig, 1)[0];
    rig.faults.etcd_calls_left = Some(0);
    rig.write(client, 0, 2);
    rig.cut_off([1]);
    rig.submit(client, write_of(2, 1));
    rig.run(10);
    assert!(rig.outlives_power_cut_and_reopen(disk, 2) && rig.answered(client) == 1);
}

#[test]
fn a_drain_is_said_to_be_long_only_if_the_array_is_slow() {
    let mut rig = Rig::of(2);
    beside_hung_disks(&mut rig, 1, 60);
    rig.run(1);
    let stats = rig.stats(0);
    assert!(stats.dirty_bytes > 0 && stats.drain_estimate.as_secs() == 0, "{stats:?}");
    rig.run(60);
    assert!(rig.stats(0).drain_estimate.as_secs() >= 10);
}

#[test]
fn a_write_that_waits_for_a_blocks_old_content_holds_up_only_those_to_its_blocks() {
    let mut rig = Rig::of(4);
    let disk = rig.create();
    let first = rig.attach(0, disk);
    rig.write(first, 0, 8);
    rig.disconnect(first);
    rig.command(0, disk, Command::Drain).unwrap();
    (0..2).for_each(|host| rig.kill(host));
    let client = rig.attach(2, disk);
    rig.write(client, 20, 1);
    rig.hang(|_| true);
    let sector = |addr: u64| Request::write(addr * BLOCK_BYTES as u64 + 512, vec![7; 512].into());
    // Each of these shares a block with the one before it.
    let held = [sector(0), write_of(0, 2), write_of(1, 2), sector(2)].map(|write| rig.submit(client, write));
    let free = [write_of(4, 2), sector(20), sector(4)].map(|write| rig.submit(client, write));
    rig.run(1);
    assert!(free.iter().all(|cookie| matches!(rig.take_reply(*cookie), Some(Reply::Written))));
    assert!(held.iter().all(|cookie| rig.take_reply(*cookie).is_none()));

    rig.mend_array();
    held.into_iter().for_each(|cookie| assert!(matches!(rig.run_until(|rig| rig.take_reply(cookie)), Reply::Written)));
    let Reply::Blocks(blocks) = rig.ask(client, read_of(0, 6)) else { panic!("the read has failed") };
    for (addr, read) in (0..).zip(blocks) {
        let mut expected = *block(addr + 1);
        expected[512..1024].fill(if [2, 4].contains(&addr) { 7 } else { 0 });
        assert!(*read == expected, "block {addr}");
    }
}
