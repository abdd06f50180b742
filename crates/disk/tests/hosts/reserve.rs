//! The array's reserve is for work that frees room or saves a last copy (D6).

use crate::MIB_BLOCKS;
use crate::rig::Rig;
use blockpool_block::{ArrayError, AttachmentChange, BLOCK_BYTES, FolderOp, FolderReply, Reserve, ReserveOp};
use blockpool_disk::{Command, Request};
use std::time::Duration;

fn reserve(rig: &Rig, op: ReserveOp) -> Reserve {
    let Ok(FolderReply::Reserve(reserve)) = rig.array.apply(FolderOp::Reserve(op)) else { panic!("no reserve") };
    reserve
}

#[test]
fn the_last_holder_serves_reads_on_a_full_array() {
    let mut rig = Rig::new(2, 64 << 20, 20_000);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.array.set_capacity(Some(rig.array.used_bytes()));
    rig.write(client, 0, 4);
    let (reader, _) = rig.attach_as(1, disk, |attachment| AttachmentChange::AttachIncoming { attachment, from: None });
    rig.assert_written(reader, 0, 4);
    rig.hosts[0] = None;
    rig.list_living_hosts();
    let cookie = rig.submit(reader, Request::Read { offset: 0, length: BLOCK_BYTES as u32 });
    rig.run_for(Duration::from_secs(60));
    let in_time = rig.take_reply(cookie);

    rig.array.set_capacity(None);
    rig.assert_written(reader, 0, 4);
    assert!(in_time.is_some(), "reads wait for room on the array");
}

#[test]
fn cleaning_frees_space_on_an_array_that_others_have_filled_to_the_last_byte() {
    let mut rig = Rig::new(3, 1 << 30, 20_000);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    for _ in 0..10 {
        rig.write(client, 0, 20 * MIB_BLOCKS);
        rig.command(0, disk, Command::Drain).unwrap();
    }
    let used = rig.array.used_bytes();
    rig.array.set_capacity(Some(used));
    rig.write(client, 0, 1);
    rig.run_for(Duration::from_secs(60));
    assert!(rig.array.used_bytes() < used, "the cleaner has no room for its checkpoint");
}

#[test]
fn hosts_end_without_etcd_on_a_full_array_and_leave_a_disk_that_needs_no_reopen() {
    let mut rig = Rig::of(2);
    let disk = rig.create_plain();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 20);
    rig.run(60);
    rig.faults.etcd_calls_left = Some(0);
    rig.array.set_capacity(Some(rig.array.used_bytes()));
    (0..2).for_each(|host| rig.leave(host));
    rig.run(30);
    assert!(rig.outlives_power_cut_and_reopen(disk, 20));
    assert!(rig.left.len() == 2 && rig.outlives_power_cut(disk, 20), "the disk waits for a reopen");
}

#[test]
fn a_drain_ends_once_a_full_array_has_room_for_its_writes() {
    let mut rig = Rig::new(3, 1 << 30, 20_000);
    let (other, disk) = (rig.create(), rig.create());
    let (neighbour, client) = (rig.attach(1, other), rig.attach(0, disk));
    rig.write(neighbour, 0, 128 * MIB_BLOCKS);
    rig.command(1, other, Command::Drain).unwrap();
    let used = rig.array.used_bytes();
    rig.array.set_capacity(Some(used));
    rig.write(client, 0, 4 * MIB_BLOCKS);
    let drain = rig.begin(0, disk, Command::Drain);
    rig.run(30);
    assert!(!matches!(rig.finished.get(&drain), Some(Ok(_))));

    let mut drains_with = |free_mib: u64| {
        rig.array.set_capacity(Some(used + (free_mib << 20)));
        rig.run(30);
        let drain = rig.begin(0, disk, Command::Drain);
        rig.run(60);
        matches!(rig.finished.get(&drain), Some(Ok(_)))
    };
    let with_twice_its_writes = drains_with(8);
    assert!(drains_with(16));
    assert!(with_twice_its_writes, "the drain waits although its writes would fit");
}

#[test]
fn a_batch_spends_the_reserve_only_if_it_trims_more_stored_blocks_than_it_writes() {
    for (trimmed_mib, is_logged) in [(0, true), (100, false)] {
        let mut rig = Rig::of(3);
        let disk = rig.create();
        let client = rig.attach(0, disk);
        rig.write(client, 0, 40 * MIB_BLOCKS);
        rig.command(0, disk, Command::Drain).unwrap();
        rig.array.set_capacity(Some(rig.array.used_bytes()));
        rig.ask(client, Request::Zero { offset: trimmed_mib << 20, length: 40 << 20 });
        rig.write(client, 50 * MIB_BLOCKS, 4 * MIB_BLOCKS);
        rig.run(60);
        assert_eq!(rig.unlogged_blocks(0, disk) == 0, is_logged, "a trim at {trimmed_mib} MiB");
        assert_eq!(rig.array.used_bytes() < 10 << 20, is_logged);
    }
}

#[test]
fn batches_leave_the_room_of_spent_files_alone_and_refill_them_first() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    // Other work has spent a file, and has yet to use most of that room.
    rig.array.set_capacity(Some(0));
    reserve(&rig, ReserveOp::Spend);
    rig.write(client, 0, 1);
    rig.run(30);
    assert_eq!(rig.unlogged_blocks(0, disk), 1);

    rig.array.set_capacity(Some(rig.array.used_bytes() + (1 << 20)));
    rig.run(10);
    assert!(rig.unlogged_blocks(0, disk) == 0 && !reserve(&rig, ReserveOp::Look).is_short);
}

#[test]
fn a_folder_that_is_over_its_quota_spends_nothing_and_holds_up_no_other_disk() {
    let mut rig = Rig::of(3);
    let (stuck, sound) = (rig.create(), rig.create());
    let (over_quota, neighbour) = (rig.attach(0, stuck), rig.attach(1, sound));
    rig.write(over_quota, 0, 4 * MIB_BLOCKS);
    rig.command(0, stuck, Command::Drain).unwrap();
    rig.fail(ArrayError::Refused("Disk quota exceeded".into()), move |it| it.is_write && it.disk == Some(stuck));
    // A trim frees room, so its batch may spend the reserve.
    rig.ask(over_quota, Request::Zero { offset: 0, length: 4 << 20 });
    for block in 0..10 {
        rig.write(neighbour, block, 1);
        rig.run(6);
        assert_eq!(rig.unlogged_blocks(1, sound), 0, "the sound disk waits for the reserve");
        assert!(!reserve(&rig, ReserveOp::Look).is_short, "nothing is left for a rescue");
    }
    assert!(rig.status(0, stuck).trouble.is_some());
}

#[test]
fn a_disk_that_has_garbage_cleans_before_it_fills_the_array() {
    let mut rig = Rig::of(3);
    rig.array.set_capacity(Some(120 << 20));
    let disk = rig.create();
    let client = rig.attach(0, disk);
    for _ in 0..50 {
        rig.write(client, 0, 8 * MIB_BLOCKS);
        let drain = rig.begin(0, disk, Command::Drain);
        let drained = rig.run_until(|rig| {
            assert!(rig.array.used_bytes() < 110 << 20, "other disks find the array full");
            rig.finished.remove(&drain)
        });
        drained.unwrap();
    }
}

#[test]
fn a_batch_that_cannot_fit_leaves_the_last_room_to_others() {
    let mut rig = Rig::of(3);
    let (large, small) = (rig.create(), rig.create());
    let (flood, trickle) = (rig.attach(0, large), rig.attach(1, small));
    let used = rig.array.used_bytes();
    rig.array.set_capacity(Some(used + (2 << 20)));
    rig.write(flood, 0, 4 * MIB_BLOCKS);
    rig.run(30);
    assert!(rig.array.used_bytes() < used + (1 << 20), "a part of the batch has taken the room");
    rig.write(trickle, 0, 1);
    rig.run(10);
    assert_eq!(rig.unlogged_blocks(1, small), 0);
}

#[test]
fn an_adopted_volume_gets_its_fingerprints_on_a_full_array_and_is_written_back() {
    let mut rig = Rig::of(3);
    let disk = rig.adopt(64 * MIB_BLOCKS);
    let client = rig.attach(0, disk);
    rig.write(client, 0, 8 * MIB_BLOCKS);
    rig.run_millis(5500);
    assert_eq!(rig.unlogged_blocks(0, disk), 0);
    rig.array.set_capacity(Some(rig.array.used_bytes()));
    rig.write(client, 8 * MIB_BLOCKS, MIB_BLOCKS);
    rig.run(60);
    assert_eq!(rig.unlogged_blocks(0, disk), 0);
}

/// Together the cleaners' copies are several times the reserve.
#[test]
fn disks_that_are_all_asked_for_room_dont_take_it_from_each_other() {
    for is_path_lost in [false, true] {
        let mut rig = Rig::new(3, 512 << 20, 20_000);
        rig.array.set_reserve(8, 1 << 20);
        rig.array_latency = Duration::from_millis(20);
        let disks = [(); 12].map(|()| rig.create());
        let clients = disks.map(|disk| rig.attach(0, disk));
        rig.hang(move |it| is_path_lost && it.host == 0);
        for _ in 0..4 {
            clients.iter().for_each(|client| _ = rig.write(*client, 0, 2 * MIB_BLOCKS));
            rig.run(10);
        }
        let used = rig.array.used_bytes();
        rig.array.set_capacity(Some(used));
        disks.iter().for_each(|disk| _ = rig.begin(0, *disk, Command::MakeRoom));
        rig.run(30);
        assert_ne!(reserve(&rig, ReserveOp::Look).bytes, 0, "nothing is left for a rescue");
        assert!(rig.array.used_bytes() < used / 3, "{} of {used} bytes are left", rig.array.used_bytes());
        clients.iter().for_each(|client| rig.assert_written(*client, 0, 2 * MIB_BLOCKS));
    }
}

#[test]
fn a_reserve_that_hangs_holds_up_no_batch() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.hang(|it| it.is_reserve);
    for block in 0..10 {
        rig.write(client, block, 1);
        rig.run(7);
        assert_eq!(rig.unlogged_blocks(0, disk), 0);
    }
    assert!(rig.faults.hung.len() <= 3, "more than one look is under way");
}

#[test]
fn spare_copies_leave_trims_the_reserve_that_they_need() {
    // The reserve has 16 MiB. The last copies each seem to fit.
    for backlogs_mib in [&[24][..], &[15], &[8, 8, 8]] {
        let mut rig = Rig::of(3);
        let other = rig.create();
        let neighbour = rig.attach(1, other);
        rig.write(neighbour, 0, 80 * MIB_BLOCKS);
        rig.command(1, other, Command::Drain).unwrap();
        let disks = Vec::from_iter(backlogs_mib.iter().map(|_| rig.create()));
        let clients = Vec::from_iter(disks.iter().map(|disk| rig.attach(0, *disk)));
        rig.array.set_capacity(Some(rig.array.used_bytes()));
        clients.iter().zip(backlogs_mib).for_each(|(client, mib)| _ = rig.write(*client, 0, mib * MIB_BLOCKS));
        rig.run(9);
        rig.faults.etcd_calls_left = Some(0);
        rig.cut_off([0]);
        rig.run(2);
        rig.cut_off([]);
        rig.run(5);
        rig.faults.etcd_calls_left = None;
        assert_ne!(reserve(&rig, ReserveOp::Look).bytes, 0, "{backlogs_mib:?}");
        rig.ask(neighbour, Request::Zero { offset: 0, length: 80 << 20 });
        rig.run(10);
        // As its daemon does on a full array.
        rig.begin(1, other, Command::MakeRoom);
        rig.run(50);
        assert!(disks.iter().all(|disk| rig.unlogged_blocks(0, *disk) == 0), "{backlogs_mib:?}");
    }
}

#[test]
#[should_panic(expected = "1 and 40 MiB")]
fn writes_before_a_trim_spend_the_reserve_only_if_they_fit_and_the_trim_frees_more() {
    for (written_mib, trimmed_mib, is_logged) in [(6, 4, false), (24, 40, false), (1, 40, true), (6, 40, true)] {
        let mut rig = Rig::of(3);
        let disk = rig.create();
        let client = rig.attach(0, disk);
        rig.write(client, 0, 40 * MIB_BLOCKS);
        rig.command(0, disk, Command::Drain).unwrap();
        rig.array.set_capacity(Some(rig.array.used_bytes()));
        for half in 0..2 {
            rig.write(client, (50 + 20 * half) * MIB_BLOCKS, written_mib * MIB_BLOCKS / 2);
            rig.run(8);
        }
        rig.ask(client, Request::Zero { offset: 0, length: trimmed_mib << 20 });
        rig.run(30);
        // As its daemon does on a full array.
        rig.begin(0, disk, Command::MakeRoom);
        rig.run(30);
        assert_eq!(rig.unlogged_blocks(0, disk) == 0, is_logged, "{written_mib} and {trimmed_mib} MiB");
        assert!(reserve(&rig, ReserveOp::Refill).bytes >= 15 << 20, "{written_mib} and {trimmed_mib} MiB");
    }
}
