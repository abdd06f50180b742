//! What happens to disks that nobody uses (D6, D8, D11).

use crate::guests::{block, read_of};
use crate::rig::{Rig, volume_of};
use blockpool_block::{AttachmentChange, DiskId, Folder};
use blockpool_disk::{Command, Outcome, Reply, Request};
use blockpool_store::HomeOp;

const BLOCKS: u64 = 600;

/// An adopted disk whose owner has stopped before it could write anything back. Hosts 1 and 2 are left.
fn closed_in_a_hurry() -> (Rig, DiskId) {
    let mut rig = Rig::of(3);
    let disk = rig.adopt(2 * BLOCKS);
    rig.array.apply_home(&volume_of(disk), HomeOp::Write(BLOCKS, (BLOCKS + 1..=2 * BLOCKS).map(block).collect()));
    rig.array.apply_home(&volume_of(disk), HomeOp::Flush);
    rig.hang(|it| it.host == 0 && it.is_home);
    let client = rig.attach(0, disk);
    rig.write(client, 0, BLOCKS);
    rig.leave(0);
    rig.run(1);
    rig.list_living_hosts();
    assert!(rig.is_closed(disk) && rig.head(disk).needs_upkeep && rig.at_home(disk, 0..BLOCKS) == 0);
    (rig, disk)
}

#[test]
fn a_closed_disk_gets_its_upkeep_and_needs_no_reopen_at_any_moment_of_it() {
    let (mut rig, disk) = closed_in_a_hurry();
    let tidy = rig.begin(1, disk, Command::Tidy);
    while !rig.finished.contains_key(&tidy) {
        rig.run_millis(5);
        assert!(rig.is_closed(disk) && rig.outlives_power_cut(disk, 2 * BLOCKS));
    }
    assert!(rig.finish(tidy).is_ok() && rig.at_home(disk, 0..2 * BLOCKS) as u64 == 2 * BLOCKS);
    let Ok(Outcome::Found(head, description)) = rig.command(2, disk, Command::LookUp) else { panic!("no disk") };
    assert!(!head.needs_upkeep && head.home_writer.is_none() && description.home.unwrap().adopted.is_empty());
    assert!(rig.array.used_bytes() < 1 << 20);
}

#[test]
fn a_folder_with_a_short_file_keeps_its_head_so_that_its_right_copy_can_be_put_back() {
    let (mut rig, disk) = closed_in_a_hurry();
    let (right, head, folder) = (rig.array.fork(), rig.head(disk), Folder::Disk(disk));
    let files = rig.array.files(folder).into_iter().map(|name| (rig.array.file(folder, &name).unwrap(), name));
    let (bytes, largest) = files.max_by_key(|(bytes, _)| bytes.len()).unwrap();
    rig.array.set_file(folder, &largest, Some(&bytes[..bytes.len() / 4]));
    let refusal = rig.command(1, disk, Command::Tidy).unwrap_err().to_string();
    assert!(rig.head(disk) == head && refusal.contains("missing or cut short"), "{refusal}");
    rig.array.roll_back_to(&right);
    rig.command(1, disk, Command::Tidy).unwrap();
    assert_eq!(rig.at_home(disk, 0..2 * BLOCKS) as u64, 2 * BLOCKS);
}

/// A known issue: a tidy changes no byte of the disk, but it takes new epochs.
#[test]
#[should_panic(expected = "a copy that has every write counts as old")]
fn a_copy_from_before_the_upkeep_can_be_put_back() {
    let (mut rig, disk) = closed_in_a_hurry();
    let right = rig.array.fork();
    rig.command(1, disk, Command::Tidy).unwrap();
    assert!(rig.outlives_power_cut(disk, 2 * BLOCKS));
    rig.array.roll_back_to(&right);
    assert!(rig.outlives_power_cut(disk, 2 * BLOCKS), "a copy that has every write counts as old");
}

#[test]
fn a_vm_that_starts_at_any_moment_of_the_upkeep_is_not_overwritten_by_it() {
    for (host, millis) in [1, 2].into_iter().flat_map(|host| (0..600).step_by(7).map(move |millis| (host, millis))) {
        let (mut rig, disk) = closed_in_a_hurry();
        rig.begin(1, disk, Command::Tidy);
        rig.run_millis(millis);
        let client = rig.attach(host, disk);
        rig.ask(client, blockpool_disk::Request::Zero { offset: 0, length: BLOCKS as u32 * 4096 });
        rig.command(host, disk, Command::Drain).unwrap();
        rig.run(5);
        assert_eq!(rig.at_home(disk, 0..2 * BLOCKS) as u64, BLOCKS, "on host {host} after {millis} ms");
    }
}

#[test]
fn a_slow_read_of_an_adopted_disk_is_not_answered_once_that_is_deleted() {
    for is_deleted in [false, true] {
        let mut rig = Rig::of(2);
        let disk = rig.adopt(1);
        let client = rig.connect(0, disk, None);
        rig.hang(|it| it.is_home);
        let cookie = rig.submit(client, read_of(0, 1));
        rig.run(5);
        if is_deleted {
            rig.command(1, disk, Command::Delete).unwrap();
        }
        rig.mend_array();
        rig.run(1);
        assert_eq!(matches!(rig.take_reply(cookie).unwrap(), Reply::Failed), is_deleted);
    }
}

#[test]
fn a_disk_that_has_lost_its_holders_can_be_deleted_and_is_then_forgotten() {
    let mut old = Rig::of(2);
    let disk = old.create();
    let (client, token) = old.attach_as(0, disk, AttachmentChange::Attach);
    old.write(client, 0, 1);
    old.change(0, disk, AttachmentChange::Detach(token));
    let mut rig = old.after_power_cut();
    assert!(!rig.is_closed(disk));
    rig.command(0, disk, Command::Delete).unwrap();
    rig.run(60);
    assert!(rig.array.used_bytes() == 0 && rig.hosts.iter().flatten().all(|host| host.disks().is_empty()));
}

#[test]
fn a_drain_does_not_wait_for_scattered_trims_that_later_ones_have_joined() {
    // One by one, they take the array 200 s.
    const TRIMS: u64 = 40_000;
    let mut rig = Rig::new(3, 256 << 20, 200);
    let disk = rig.create_plain();
    let client = rig.attach(0, disk);
    let written = [0, 128, TRIMS * 256 - 256, TRIMS * 256 - 1];
    written.iter().for_each(|addr| _ = rig.write(client, *addr, 1));
    rig.command(0, disk, Command::Drain).unwrap();
    for (first, pause) in [(0, 7), (1, 0)] {
        let all = rig.answered(client) + TRIMS as usize;
        (0..TRIMS)
            .for_each(|n| _ = rig.submit(client, Request::Zero { offset: (2 * n + first) << 19, length: 1 << 19 }));
        rig.run_until(|rig| (rig.answered(client) == all).then_some(()));
        rig.run(pause);
    }
    let began = rig.now;
    rig.command(0, disk, Command::Drain).unwrap();
    assert!(rig.now.since(began).as_secs() < 60);
    assert_eq!(rig.at_home(disk, written), 0);
}

#[test]
fn a_drain_ends_beside_a_guest_that_outruns_the_write_back() {
    let mut rig = Rig::new(3, 256 << 20, 500);
    let disk = rig.create_plain();
    let client = rig.attach(0, disk);
    let early = || (0..1000).map(|n| (1 << 24) + n * 100);
    rig.scatter(client, early());
    rig.run_until(|rig| (rig.answered(client) == 1000).then_some(()));
    let (drain, mut tenths) = (rig.begin(0, disk, Command::Drain), 0);
    while !rig.finished.contains_key(&drain) {
        assert!(tenths < 300, "the drain waits for later writes");
        rig.scatter(client, (0..100).map(|n| (tenths * 100 + n) * 100));
        rig.run_millis(100);
        tenths += 1;
    }
    rig.finish(drain).unwrap();
    assert_eq!(rig.at_home(disk, early()), 1000);
}
