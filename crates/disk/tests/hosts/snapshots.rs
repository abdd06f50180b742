//! Snapshots that are lost, are asked for twice, or fill the array.

use crate::MIB_BLOCKS;
use crate::damage::with_snapshot;
use crate::rig::Rig;
use blockpool_block::{DiskId, Folder};
use blockpool_disk::{Command, CommandError, Outcome};
use blockpool_store::{Change, Snapshot};
use std::ops::Range;
use std::time::Duration;

fn alter(rig: &mut Rig, disk: DiskId, change: Change) -> Result<Outcome, CommandError> {
    rig.command(0, disk, Command::Alter { change, seen: rig.head(disk).attachments_since })
}

fn snapshots(rig: &mut Rig, disk: DiskId) -> Vec<Snapshot> {
    let Ok(Outcome::Found(_, description)) = rig.command(0, disk, Command::LookUp) else { panic!("it is not found") };
    description.snapshots
}

#[test]
fn a_disk_with_a_lost_snapshot_still_deletes_what_it_has_discarded() {
    let (mut rig, disk, client, files) = with_snapshot();
    files.iter().for_each(|file| rig.array.set_file(Folder::Disk(disk), file, None));
    alter(&mut rig, disk, Change::DeleteSnapshot { name: "now".into() }).unwrap();
    rig.write(client, 0, 8 * MIB_BLOCKS);
    rig.command(0, disk, Command::Drain).unwrap();
    alter(&mut rig, disk, Change::Reset { origin: None }).unwrap();
    rig.run_for(Duration::from_secs(60));
    let used = rig.array.used_bytes();

    alter(&mut rig, disk, Change::DeleteSnapshot { name: "then".into() }).unwrap();
    rig.run_for(Duration::from_secs(60));
    assert!(rig.array.used_bytes() < 1 << 20);
    assert!(used < 1 << 20, "a snapshot that can't be opened keeps all files from being deleted");
}

#[test]
fn a_lost_snapshot_is_whole_again_once_its_headers_are_put_back() {
    let mut rig = Rig::new(3, 64 << 20, 20_000);
    let disk = rig.create();
    // Each owner has files of its own, so the blocks are in another than the snapshot's header.
    let client = rig.attach(1, disk);
    rig.write(client, 0, 4);
    rig.command(1, disk, Command::Drain).unwrap();
    let earlier = rig.array.files(Folder::Disk(disk));
    let client = rig.attach(0, disk);
    rig.write(client, 4, 1);
    alter(&mut rig, disk, Change::Snapshot { name: "then".into(), id: 1, unix_seconds: 0 }).unwrap();
    let mut files = rig.array.files(Folder::Disk(disk));
    alter(&mut rig, disk, Change::Reset { origin: None }).unwrap();
    rig.run_for(Duration::from_secs(60));

    files.retain(|file| !earlier.contains(file) && (file.ends_with(".log") || file.ends_with(".header")));
    let saved = Vec::from_iter(files.iter().map(|file| rig.array.file(Folder::Disk(disk), file)));
    files.iter().for_each(|file| rig.array.set_file(Folder::Disk(disk), file, None));
    let revert = || Change::Revert { name: "then".into() };
    assert!(matches!(alter(&mut rig, disk, revert()), Err(CommandError::Invalid(_))));
    alter(&mut rig, disk, Change::Reset { origin: None }).unwrap();
    rig.run_for(Duration::from_secs(60));

    files.iter().zip(saved).for_each(|(file, bytes)| rig.array.set_file(Folder::Disk(disk), file, bytes.as_deref()));
    alter(&mut rig, disk, revert()).unwrap();
    let client = rig.attach(2, disk);
    rig.assert_written(client, 0, 5);
    rig.disconnect(client);
    rig.command(2, disk, Command::Drain).unwrap();
    assert!(rig.outlives_power_cut(disk, 5));
}

#[test]
fn a_change_that_is_sent_again_touches_no_other_snapshot() {
    let (mut rig, disk, client, _) = with_snapshot();
    let (before, take) = (snapshots(&mut rig, disk), |id| Change::Snapshot { name: "now".into(), id, unix_seconds: 9 });
    rig.write(client, 4, 4);
    alter(&mut rig, disk, take(before[1].id)).unwrap();
    assert!(matches!(alter(&mut rig, disk, take(3)), Err(CommandError::Invalid(_))));
    assert_eq!(snapshots(&mut rig, disk), before);

    let delete = || Change::DeleteSnapshot { name: before[1].pinned_name() };
    [delete(), take(3), delete()].into_iter().for_each(|change| _ = alter(&mut rig, disk, change).unwrap());
    assert_eq!(Vec::from_iter(snapshots(&mut rig, disk).iter().map(|snapshot| snapshot.id)), [1, 3]);
}

#[test]
fn deleting_a_snapshot_makes_room_for_writes_that_wait_for_it() {
    let mut rig = Rig::new(3, 1 << 30, 20_000);
    rig.array.set_capacity(Some(256 << 20));
    let disk = rig.create();
    let (client, take) = (rig.attach(0, disk), |id| Change::Snapshot { name: format!("{id}"), id, unix_seconds: 0 });
    let write =
        |rig: &mut Rig, mibs: Range<u64>| mibs.for_each(|mib| _ = rig.write(client, mib * MIB_BLOCKS, MIB_BLOCKS));
    write(&mut rig, 0..100);
    alter(&mut rig, disk, take(1)).unwrap();
    write(&mut rig, 0..100);
    rig.command(0, disk, Command::Drain).unwrap();
    write(&mut rig, 100..160);
    let seen = rig.head(disk).attachments_since;
    let waiting = rig.begin(0, disk, Command::Alter { change: take(2), seen });
    rig.run_for(Duration::from_secs(30));
    assert_eq!(snapshots(&mut rig, disk).len(), 1, "the second snapshot waits for room");

    alter(&mut rig, disk, Change::DeleteSnapshot { name: "1".into() }).unwrap();
    rig.finish(waiting).unwrap();
    (0..160).for_each(|mib| rig.assert_written(client, mib * MIB_BLOCKS, MIB_BLOCKS));
}
