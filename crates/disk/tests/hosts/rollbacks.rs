//! Files that go back in place, or rot, under running hosts and while they are off (D1 to D3, D13).

use crate::guests::{Client, block, read_of};
use crate::rig::{Rig, volume_of};
use blockpool_block::{ArrayError, BLOCK_BYTES, DiskId, FolderOp, Volume};
use blockpool_disk::{Command, Outcome, Reply, Request, Trouble};
use blockpool_store::testing::MemoryArray;
use blockpool_store::{Description, Home, HomeOp};
use std::time::Duration;

/// A guest on host 0 has written every hundredth block, a hundred in all, and they are on the volume.
struct Scene {
    rig: Rig,
    disk: DiskId,
    client: Client,
    /// From before those writes.
    old: MemoryArray,
}

impl Scene {
    fn new() -> Scene {
        let mut rig = Rig::of(3);
        let disk = rig.create_plain();
        let (client, old) = (rig.attach(0, disk), rig.array.fork());
        rig.scatter(client, (0..100).map(|n| n * 100));
        rig.run(60);
        assert_eq!(rig.at_home(disk, (0..100).map(|n| n * 100)), 100);
        Scene { rig, disk, client, old }
    }

    /// No host remembers anything.
    fn cut_power(self) -> Scene {
        let mut rig = self.rig.after_power_cut();
        rig.reopen(self.disk);
        Scene { client: rig.attach(0, self.disk), rig, ..self }
    }

    fn change_volume(&self, op: HomeOp) {
        self.rig.array.apply_home(&volume_of(self.disk), op);
    }

    /// Whether the block is read within a few seconds. If so, it must be right.
    fn is_served(&mut self, addr: u64) -> bool {
        let cookie = self.rig.submit(self.client, read_of(addr, 1));
        self.rig.run(10);
        let Some(Reply::Blocks(blocks)) = self.rig.take_reply(cookie) else { return false };
        assert!(blocks == [block(addr + 1)], "an old block is served");
        true
    }
}

#[test]
fn old_files_are_never_served_and_the_right_ones_are_once_they_are_back() {
    for (is_volume_alone, were_hosts_off) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scene = if were_hosts_off { Scene::new().cut_power() } else { Scene::new() };
        let right = scene.rig.array.fork();
        if is_volume_alone {
            scene.change_volume(HomeOp::Zero(0..10_000))
        } else {
            scene.rig.array.roll_back_to(&scene.old)
        }
        assert!(!scene.is_served(500) || !were_hosts_off);
        scene.rig.array.roll_back_to(&right);
        assert!(scene.is_served(500));
    }
}

#[test]
fn one_block_that_is_old_or_rotten_costs_only_reads_of_it_until_it_is_written() {
    for op in [HomeOp::Zero(500..501), HomeOp::Write(500, vec![block(501 ^ 2)])] {
        let mut scene = Scene::new().cut_power();
        scene.change_volume(op);
        assert!(!scene.is_served(500) && [0, 400, 9900].into_iter().all(|addr| scene.is_served(addr)));
        scene.rig.write(scene.client, 500, 1);
        scene.rig.run(60);
        assert!(scene.cut_power().is_served(500));
    }
}

#[test]
fn a_rollback_that_is_undone_at_any_moment_of_a_read_gives_no_old_block() {
    for millis in 0..40 {
        let mut scene = Scene::new().cut_power();
        let right = scene.rig.array.fork();
        scene.change_volume(HomeOp::Zero(0..10_000));
        let cookie = scene.rig.submit(scene.client, read_of(500, 1));
        scene.rig.run_millis(millis);
        scene.rig.array.roll_back_to(&right);
        scene.rig.run(10);
        assert!(matches!(scene.rig.take_reply(cookie), Some(Reply::Blocks(blocks)) if blocks == [block(501)]));
    }
}

#[test]
fn writing_on_top_of_old_files_hides_nothing_from_a_drain() {
    for is_volume_alone in [false, true] {
        let mut scene = Scene::new();
        if is_volume_alone {
            scene.change_volume(HomeOp::Zero(0..10_000))
        } else {
            scene.rig.array.roll_back_to(&scene.old)
        }
        for addr in 1..5 {
            scene.rig.scatter(scene.client, [addr]);
            scene.rig.run(40);
        }
        let drain = scene.rig.begin(0, scene.disk, Command::Drain);
        scene.rig.run(60);
        assert!(scene.rig.finished.get(&drain).is_none_or(Result::is_err));
        let trouble = scene.rig.status(0, scene.disk).trouble;
        match is_volume_alone {
            true => assert_eq!(trouble, Some(Trouble::HomeDiffers(0))),
            false => assert!(matches!(trouble, Some(Trouble::Damaged(_) | Trouble::WentBack { .. })), "{trouble:?}"),
        }
    }
}

impl Scene {
    fn drains(&mut self) -> bool {
        let drain = self.rig.begin(0, self.disk, Command::Drain);
        self.rig.run(60);
        self.rig.finished.get(&drain).is_some_and(Result::is_ok)
    }
}

#[test]
fn no_drain_succeeds_until_the_last_old_block_is_written_again() {
    for (is_seen, cuts_power) in [(true, false), (false, false), (false, true)] {
        let mut scene = Scene::new();
        scene.change_volume(HomeOp::Zero(0..10_000));
        assert!(!is_seen || !scene.drains());
        scene.rig.scatter(scene.client, (0..100).filter(|n| *n != 50).map(|n| n * 100));
        scene.rig.run(60);
        scene = if cuts_power { scene.cut_power() } else { scene };
        assert!(!scene.drains(), "seen: {is_seen}, power cut: {cuts_power}");
        scene.rig.scatter(scene.client, [5000]);
        assert!(scene.drains() && scene.rig.at_home(scene.disk, (0..100).map(|n| n * 100)) == 100);
    }
}

#[test]
fn a_bad_stripe_under_the_last_write_fails_drains_but_stops_no_write_back() {
    let mut scene = Scene::new();
    scene.rig.write(scene.client, 610, 16);
    assert!(scene.drains());
    scene.change_volume(HomeOp::Write(610, vec![block(1); 16]));
    scene.rig.scatter(scene.client, [7]);
    assert!(!scene.drains() && scene.rig.at_home(scene.disk, [7]) == 1);
    scene.rig.write(scene.client, 610, 15);
    assert!(!scene.drains());
    scene.rig.write(scene.client, 625, 1);
    assert!(scene.drains());
}

#[test]
fn nothing_is_written_back_to_a_volume_that_lacks_only_the_last_write() {
    for (blocks, rewrites_witness) in [(1, false), (16, false), (16, true)] {
        let mut scene = Scene::new();
        scene.rig.write(scene.client, 610, blocks);
        assert!(scene.drains());
        scene.change_volume(HomeOp::Zero(610..626));
        if rewrites_witness {
            scene.rig.write(scene.client, 610, 15);
        }
        scene.rig.scatter(scene.client, [7]);
        assert!(!scene.drains() && scene.rig.at_home(scene.disk, [7]) == 0, "{blocks} blocks");
        scene.change_volume(HomeOp::Write(610, (610..626).take(blocks as usize).map(|at| block(at + 1)).collect()));
        assert!(scene.drains() && scene.rig.at_home(scene.disk, [7]) == 1, "{blocks} blocks");
    }
}

#[test]
fn an_earlier_version_of_the_last_write_is_not_taken_for_damage() {
    for lost_rounds in [1, 2] {
        let mut scene = Scene::new();
        for content in (1..=lost_rounds).map(block) {
            scene
                .rig
                .ask(scene.client, Request::WriteBlocks { offset: 500 * BLOCK_BYTES as u64, blocks: [content].into() });
            assert!(scene.drains());
        }
        scene.change_volume(HomeOp::Write(500, vec![block(501)]));
        scene.rig.scatter(scene.client, [7]);
        assert!(!scene.drains() && scene.rig.at_home(scene.disk, [7]) == 0, "{lost_rounds} rounds");
    }
}

#[test]
fn a_closed_disk_whose_folder_is_old_is_reported_until_the_right_one_is_back() {
    let Scene { mut rig, disk, client, old } = Scene::new();
    rig.disconnect(client);
    rig.command(0, disk, Command::Drain).unwrap();
    let right = rig.array.fork();
    rig.array.roll_back_to(&old);
    assert!(rig.command(1, disk, Command::LookUp).is_err());
    rig.run(300);
    assert!(matches!(rig.status(1, disk).trouble, Some(Trouble::WentBack { .. })));
    rig.array.roll_back_to(&right);
    rig.run(10);
    assert_eq!(rig.status(1, disk).trouble, None);
}

#[test]
fn a_write_back_that_an_arrays_restart_undoes_is_not_called_damage() {
    let Scene { mut rig, disk, client, .. } = Scene::new();
    rig.hang(|it| it.is_home && it.is_flush);
    rig.scatter(client, [1]);
    rig.run_until(|rig| rig.faults.hung.first().map(drop));
    assert_eq!(rig.at_home(disk, [1]), 1);
    rig.array.apply_home(&volume_of(disk), HomeOp::Zero(1..2));
    rig.mend_array();
    let trouble = rig.run_until(|rig| rig.status(0, disk).trouble);
    assert!(matches!(trouble, Trouble::Array(_)), "{trouble:?}");
    rig.run(10);
    assert_eq!((rig.at_home(disk, [1]), rig.status(0, disk).trouble), (1, None));
}

#[test]
fn without_etcd_what_a_failed_flush_has_dropped_is_written_back_again() {
    let Scene { mut rig, disk, client, .. } = Scene::new();
    rig.faults.etcd_calls_left = Some(0);
    rig.fail(ArrayError::Ended("I/O error".into()), |it| it.is_home && it.is_flush);
    rig.scatter(client, 1..50);
    rig.run_until(|rig| rig.status(0, disk).trouble.filter(|it| matches!(it, Trouble::Array(_))));
    rig.array.apply_home(&volume_of(disk), HomeOp::Zero(1..50));
    rig.mend_array();
    rig.run(10);
    assert_eq!(rig.at_home(disk, 1..50), 49);
}

#[test]
fn a_volume_that_lacks_only_a_trim_does_not_bring_the_block_back() {
    let mut scene = Scene::new();
    scene.rig.ask(scene.client, Request::Zero { offset: 500 * BLOCK_BYTES as u64, length: 4096 });
    scene.rig.run(60);
    let mut scene = scene.cut_power();
    scene.change_volume(HomeOp::Write(500, vec![block(501)]));
    assert!(matches!(scene.rig.ask(scene.client, read_of(500, 1)), Reply::Blocks(blocks) if blocks[0].is_zero()));
}

#[test]
fn a_rollback_in_the_middle_of_a_write_back_loses_nothing() {
    let mut scene = Scene::new();
    scene.rig.scatter(scene.client, [50, 5050]);
    scene.rig.run_until(|rig| (rig.at_home(scene.disk, [50]) == 1).then_some(()));
    scene.change_volume(HomeOp::Zero(50..51));
    scene.rig.run(60);
    assert!(scene.cut_power().is_served(50), "a logged write is lost");
}

#[test]
fn a_slow_read_does_not_bring_back_a_block_that_was_trimmed_meanwhile() {
    let mut scene = Scene::new().cut_power();
    assert!(scene.is_served(9900));
    let latency = std::mem::replace(&mut scene.rig.array_latency, std::time::Duration::from_secs(61));
    scene.rig.submit(scene.client, read_of(500, 1));
    scene.rig.run_millis(10);
    scene.rig.array_latency = latency;
    scene.rig.ask(scene.client, Request::Zero { offset: 0, length: 9000 * BLOCK_BYTES as u32 });
    scene.rig.run(62);
    assert!(matches!(scene.rig.ask(scene.client, read_of(500, 1)), Reply::Blocks(blocks) if blocks[0].is_zero()));
}

#[test]
fn a_drain_notices_an_old_volume_although_half_of_its_blocks_have_been_written_again() {
    let mut scene = Scene::new();
    scene.change_volume(HomeOp::Zero(0..10_000));
    scene.rig.scatter(scene.client, (0..25).chain(75..100).map(|n| n * 100));
    scene.rig.run(1);
    let drain = scene.rig.begin(0, scene.disk, Command::Drain);
    scene.rig.run(60);
    assert!(scene.rig.finished.get(&drain).is_none_or(Result::is_err));
}

/// A takeover can't wait for a folder that hangs, so it may rename the head of one that has gone back.
#[test]
fn a_new_head_in_an_old_folder_costs_no_write_once_the_right_folder_is_back() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let (client, old) = (rig.attach(0, disk), rig.array.fork());
    rig.write(client, 0, 2);
    rig.run(30);
    rig.write(client, 2, 2);
    let right = rig.array.fork();
    rig.array.roll_back_to(&old);
    rig.array_latency = Duration::from_secs(6);
    let (before, client) = (rig.head(disk), rig.attach(1, disk));
    rig.array_latency = Duration::from_millis(5);
    assert!(rig.head(disk) != before && !rig.reads_within(30, client, 4));

    rig.array.roll_back_to(&right);
    rig.disconnect(client);
    rig.reopen(disk);
    let client = rig.attach(2, disk);
    rig.assert_written(client, 0, 4);
}

/// The simulator judges a reopen by `undoes_strays`: a disk that stays open without it must have every write.
#[test]
fn a_reopen_after_the_head_has_gone_back_keeps_a_living_holders_log() {
    let mut rig = Rig::of(3);
    // A survey reads all of it.
    let (disk, size_bytes) = (DiskId(rig.serial()), 1 << 20);
    let home = Some(Home { volume: Volume { size_bytes, ..volume_of(disk) }, adopted: 0..0 });
    rig.command(0, disk, Command::Create(Description { home, ..Description::blank(size_bytes) })).unwrap();
    rig.attach(1, disk);
    let from = rig.head(disk).name();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 4);
    rig.run(10);
    rig.write(client, 4, 4);
    rig.array.apply(FolderOp::SwapHead { disk, from: rig.head(disk).name(), to: from }).unwrap();
    let Ok(Outcome::Prospect(prospect)) = rig.command(2, disk, Command::Survey) else { panic!("no survey") };
    assert!(prospect.witnessed.is_some());
    let position = prospect.position;
    let Ok(Outcome::Done(head)) = rig.command(2, disk, Command::Reopen(prospect)) else { panic!("no reopen") };
    assert!(head.base == position && head.owner().is_some() && !head.undoes_strays, "{head:?}");
    let client = rig.attach(2, disk);
    rig.assert_written(client, 0, 8);
}

#[test]
fn a_long_write_that_is_trimmed_again_hides_no_lost_short_one() {
    let mut scene = Scene::new();
    scene.rig.write(scene.client, 610, 1);
    for start in (20_000..24_096).step_by(256) {
        scene.rig.write(scene.client, start, 256);
    }
    assert!(scene.drains());
    scene.rig.ask(scene.client, Request::Zero { offset: 20_000 * BLOCK_BYTES as u64, length: 16 << 20 });
    assert!(scene.drains());
    scene.change_volume(HomeOp::Zero(610..611));
    assert!(!scene.drains());
}
