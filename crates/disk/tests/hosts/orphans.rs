//! Writes whose owner is silent while etcd is down (S16).

use crate::guests::Client;
use crate::rig::Rig;
use blockpool_block::{DiskId, Folder};
use blockpool_disk::Command;
use blockpool_store::Change;

/// Block 0 is on the array, and block 1 was written 4 s ago.
fn without_etcd() -> (Rig, DiskId, Client) {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 1);
    rig.run(20);
    rig.faults.etcd_calls_left = Some(0);
    rig.write(client, 1, 1);
    rig.run(4);
    (rig, disk, client)
}

#[test]
fn a_write_is_on_the_array_in_ten_seconds_although_etcd_is_down_and_its_owner_dies() {
    let (mut rig, disk, _) = without_etcd();
    rig.hosts[0] = None;
    rig.run(6);
    assert!(rig.outlives_power_cut_and_reopen(disk, 2), "the peer has yet to copy the write");
    let peer = rig.peer(disk);
    rig.leave(peer);
    rig.run(20);
    assert!(rig.left == [peer] && rig.outlives_power_cut(disk, 2));
}

#[test]
fn an_owner_goes_on_after_each_pause_and_no_spare_copy_hides_its_later_writes() {
    let (mut rig, disk, client) = without_etcd();
    for written in 2..5 {
        let paused = rig.hosts[0].take();
        rig.run(6);
        assert!(rig.outlives_power_cut_and_reopen(disk, written));
        rig.run(3);
        rig.hosts[0] = paused;
        rig.run(1);
        rig.write(client, written, 1);
        rig.run(4);
    }
    assert!(!rig.outlives_power_cut(disk, 1), "a spare copy has stood in for the holders");
    rig.run(2);
    assert!(rig.outlives_power_cut_and_reopen(disk, 5));
}

#[test]
fn an_owner_goes_on_without_etcd_after_a_long_pause() {
    let (mut rig, disk, client) = without_etcd();
    let paused = rig.hosts[0].take();
    rig.run(26);
    assert!(rig.outlives_power_cut_and_reopen(disk, 2));
    rig.hosts[0] = paused;
    assert!(rig.reads_within(1, client, 2), "the owner waits for etcd");
    rig.write(client, 2, 1);
    rig.run(10);
    assert!(rig.outlives_power_cut_and_reopen(disk, 3));
}

/// A snapshot begins with a checkpoint. The owner dies before it has told its peer of that, which has one more write.
fn lose_owner_amid_checkpoint(mut rig: Rig, disk: DiskId, client: Client, written: u64) {
    let headers = |rig: &Rig| {
        Vec::from_iter(rig.array.files(Folder::Disk(disk)).into_iter().filter(|name| name.ends_with(".header")))
    };
    let before = headers(&rig);
    let change = Change::Snapshot { name: "last".into(), id: 1, unix_seconds: 0 };
    rig.begin(0, disk, Command::Alter { change, seen: rig.head(disk).attachments_since });
    rig.run_until(|rig| headers(rig).iter().any(|name| !before.contains(name)).then_some(()));
    rig.write(client, written, 1);
    (rig.hosts[0], rig.faults.etcd_calls_left) = (None, Some(0));
    rig.run(9);

    let mut rig = rig.after_power_cut();
    rig.reopen(disk);
    let client = rig.start(1, disk);
    assert!(rig.reads_within(5, client, written + 1), "the reopen has passed over the spare copy");
    // The next owner deletes all that it doesn't need.
    rig.write(client, written + 1, 1);
    rig.disconnect(client);
    rig.run(120);
    assert!(rig.is_closed(disk) && rig.outlives_power_cut(disk, written + 2));
}

#[test]
fn a_spare_copy_is_laid_over_a_checkpoint_that_its_peer_never_heard_of() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 1);
    rig.run(10);
    lose_owner_amid_checkpoint(rig, disk, client, 1);
}

#[test]
fn a_spare_copy_is_laid_over_the_first_checkpoint_of_an_epoch_however_long_the_one_before_was() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    (0..50).for_each(|addr| _ = rig.write(client, addr, 1));
    rig.run(10);
    rig.disconnect(client);
    let client = rig.attach(0, disk);
    lose_owner_amid_checkpoint(rig, disk, client, 50);
}

#[test]
fn spare_copies_take_room_only_until_the_owner_has_logged_their_writes() {
    let (mut rig, disk, _) = without_etcd();
    let spares =
        |rig: &Rig| rig.array.files(Folder::Disk(disk)).iter().filter(|name| name.get(25..28) == Some("-f9")).count();
    let paused = rig.hosts[0].take();
    rig.run(30);
    assert_ne!(spares(&rig), 0);
    rig.hosts[0] = paused;
    rig.run(10);
    assert_eq!(spares(&rig), 0);
}

#[test]
fn a_takeover_passes_over_a_damaged_spare_copy() {
    let (mut rig, disk, client) = without_etcd();
    let folder = blockpool_block::Folder::Disk(disk);
    rig.write(client, 2, 254);
    let earlier = rig.array.files(folder);
    rig.cut_off([0]);
    rig.run(20);
    let new = rig.array.files(folder).into_iter().filter(|file| !earlier.contains(file));
    let copies = new.filter_map(|file| Some((rig.array.file(folder, &file)?, file)));
    let (mut bytes, largest) = copies.max_by_key(|(bytes, _)| bytes.len()).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    rig.array.set_file(folder, &largest, Some(&bytes));
    rig.faults.etcd_calls_left = None;
    rig.kill(0);
    rig.run(20);
    assert!(rig.outlives_power_cut_and_reopen(disk, 256));
}

#[test]
fn writes_of_a_spare_copy_outlive_a_power_cut_at_any_moment_of_a_takeover() {
    for (is_taken_by_third, writes_again) in [(false, false), (true, false), (false, true)] {
        let (mut rig, disk, client) = without_etcd();
        rig.write(client, 2, 254);
        rig.cut_off([0]);
        rig.run(20);
        let (epoch, used, third) = (rig.head(disk).epoch, rig.array.used_bytes(), 3 - rig.peer(disk));
        if writes_again {
            // The copy then lacks a write.
            rig.hang(|it| it.host == 0);
            rig.cut_off([]);
            rig.write(client, 256, 1);
        }
        rig.faults.etcd_calls_left = None;
        if is_taken_by_third {
            rig.hosts[0] = None;
            rig.start(third, disk);
        } else {
            rig.kill(0);
        }
        let (end, mut checked) = (rig.now + std::time::Duration::from_secs(10), 0);
        while rig.now < end {
            rig.step();
            if std::mem::replace(&mut checked, rig.array_calls) != rig.array_calls {
                assert!(rig.outlives_power_cut_and_reopen(disk, 256));
            }
        }
        assert_ne!(rig.head(disk).epoch, epoch);
        assert!(writes_again || rig.array.used_bytes() < used + (512 << 10), "the blocks were written again");
    }
}
