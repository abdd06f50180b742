//! Files that go back in place, while no session ends and no mount changes (R34).

use crate::redo_log::{ask, kill, read_back, reopen_after_power_cut, scatter};
use crate::rig::{DISK_BYTES, Rig};
use crate::{MEMORY, write};
use blockpool_block::{ArrayOp, ArrayReply, BLOCK_BYTES, Block, BlockAddr, DiskId, Map, VolumeId};
use blockpool_log::redo::{Damage, Layout, NOTES, read_chain};
use blockpool_log::{ConnectionId, Reply, Request};
use std::collections::BTreeMap;
use std::time::Duration;

type Files = Map<VolumeId, BTreeMap<BlockAddr, Block>>;

/// A guest on host 0 that has written a hundred blocks, all of which are on the volume.
struct Scene {
    rig: Rig,
    disk: DiskId,
    client: ConnectionId,
    volume: VolumeId,
    /// From before those writes.
    old: Files,
}

impl Scene {
    fn new() -> Scene {
        let mut scene = Scene::unwritten();
        scatter(&mut scene.rig, 0, scene.client, 100);
        scene.rig.run(60);
        scene.rig.replies.clear();
        scene
    }

    fn unwritten() -> Scene {
        let mut rig = Rig::new(3, MEMORY);
        let disk = rig.create("desktop");
        let (volume, client) = (rig.records[&disk].record.volume.id, rig.connect(0, disk));
        rig.stored.entry(volume).or_default();
        let old = rig.stored.clone();
        Scene { rig, disk, client, volume, old }
    }

    /// Gives the files as they were.
    fn roll_back(&mut self, is_volume_alone: bool) -> Files {
        let right = self.rig.stored.clone();
        self.rig.stored.extend(self.old.clone().into_iter().filter(|(id, _)| *id == self.volume || !is_volume_alone));
        right
    }

    /// No host remembers anything.
    fn cut_power(self) -> Scene {
        let record = self.rig.records[&self.disk].record.clone();
        let mut rig = reopen_after_power_cut(self.rig, record);
        Scene { client: rig.connect(0, self.disk), rig, ..self }
    }

    /// Whether a read of this block is answered within a few seconds.
    fn is_answered(&mut self, host: usize, client: ConnectionId, addr: BlockAddr) -> bool {
        self.rig.replies.clear();
        self.rig.request(host, client, read(addr));
        self.rig.run(10);
        !self.rig.replies.is_empty()
    }

    fn flip_bit(&mut self, addr: BlockAddr) {
        let block = self.rig.stored.get_mut(&self.volume).unwrap().get_mut(&addr).unwrap();
        let mut bytes = **block;
        bytes[0] ^= 1;
        *block = Block::new(&bytes);
    }

    fn damage(&self, host: usize) -> Option<Damage> {
        self.rig.logs[host].disks()[0].redo_damage
    }

    fn assert_goes_on(mut self, right: Files, addr: BlockAddr) {
        self.rig.stored = right;
        self.rig.run(10);
        let Request::Write { data, .. } = write(addr) else { unreachable!() };
        assert!(matches!(&self.rig.replies[..], [Reply::Blocks(blocks)] if *blocks == Block::split(&data)));
        assert_eq!(self.rig.records[&self.disk].record.lacked_witness, None);
        read_back(&mut self.rig, 0, self.disk, 100);
    }
}

fn read(addr: BlockAddr) -> Request {
    Request::Read { offset: addr * BLOCK_BYTES as u64, length: 4096 }
}

#[test]
fn a_drain_does_not_rest_on_a_note_that_went_back_while_it_waited_for_etcd() {
    for millis in (0..300).step_by(10) {
        let Scene { mut rig, disk, client, .. } = Scene::unwritten();
        rig.request(0, client, write(0));
        rig.run(1);
        let redo_log = rig.records[&disk].record.redo_log.as_ref().unwrap().id;
        // With no lease, a note counts only once etcd has answered.
        (rig.cut_off, rig.array_is_stopped) = (vec![1, 2], true);
        rig.run(1);
        rig.array_is_stopped = false;
        rig.logs[0].handle_drain(0, &rig.records[&disk]);
        rig.run_millis(millis);
        rig.etcd_calls_left = Some(0);
        let old_notes = Vec::from_iter(rig.stored[&redo_log].range(NOTES).map(|(addr, note)| (*addr, note.clone())));
        rig.run(2);
        rig.stored.get_mut(&redo_log).unwrap().retain(|addr, _| !NOTES.contains(addr));
        rig.stored.get_mut(&redo_log).unwrap().extend(old_notes);
        rig.drains.clear();
        rig.logs[0].handle_drain(1, &rig.records[&disk]);
        rig.run(1);
        (rig.etcd_calls_left, rig.cut_off) = (None, Vec::new());
        while !rig.drains.contains(&Ok(())) {
            rig.run_millis(10);
            assert!(rig.now.since(Default::default()).as_secs() < 90, "not drained, with etcd lost at {millis} ms");
        }
        let block = |addr| rig.stored[&redo_log].get(&addr).cloned().unwrap_or(Block::ZERO);
        let chain = read_chain(Layout::for_disk(DISK_BYTES), DISK_BYTES / 4096, |range| range.map(block).collect());
        assert!(chain.unwrap().unapplied.is_empty(), "the drain's note is missing, with etcd lost at {millis} ms");
    }
}

#[test]
fn a_connected_guest_waits_for_the_right_files() {
    for (is_volume_alone, damage) in [(false, Damage::EndsEarly), (true, Damage::OldVolume)] {
        let mut scene = Scene::new().cut_power();
        assert!(scene.is_answered(0, scene.client, 0));
        let right = scene.roll_back(is_volume_alone);
        assert!(!scene.is_answered(0, scene.client, 500));
        assert_eq!(scene.damage(0), Some(damage));
        scene.assert_goes_on(right, 500);
    }
}

#[test]
fn a_volume_that_went_back_while_the_hosts_were_off_is_not_served() {
    let mut scene = Scene::new().cut_power();
    let right = scene.roll_back(true);
    assert!(!scene.is_answered(0, scene.client, 500));
    assert_eq!(scene.damage(0), Some(Damage::OldVolume));
    scene.assert_goes_on(right, 500);
}

#[test]
fn writing_on_top_of_old_files_hides_nothing_from_a_drain() {
    for is_volume_alone in [false, true] {
        let mut scene = Scene::new();
        scene.roll_back(is_volume_alone);
        for addr in 1..5 {
            scene.rig.request(0, scene.client, write(addr));
            scene.rig.run(40);
        }
        scene.rig.logs[0].handle_drain(0, &scene.rig.records[&scene.disk]);
        scene.rig.run(60);
        assert!(scene.rig.drains.is_empty() && scene.damage(0).is_some());
    }
}

/// The log then has every witness, so a new owner can't tell by them what the volume should hold.
#[test]
fn a_disk_goes_on_waiting_after_its_owners_crash_although_its_witnesses_have_been_written_again() {
    let mut scene = Scene::new();
    (0..100).filter(|n| *n != 5).for_each(|n| scene.rig.request(0, scene.client, write(n * 100)));
    scene.rig.run(1);
    scene.roll_back(true);
    assert!(!scene.is_answered(0, scene.client, 500));
    kill(&mut scene.rig, 0);
    let client = scene.rig.connect(1, scene.disk);
    assert!(!scene.is_answered(1, client, 500));
    assert_eq!(scene.damage(1), Some(Damage::OldVolume));
}

/// Its peers still have those writes, but the chain has passed them, so they will not be applied again.
#[test]
fn an_old_volume_is_noticed_after_an_owner_has_applied_all_without_its_peers_knowledge() {
    let mut scene = Scene::new();
    scene.old = scene.rig.stored.clone();
    (0..100).for_each(|n| scene.rig.request(0, scene.client, write(n * 100 + 50)));
    while scene.rig.replies.len() < 100 {
        scene.rig.run_millis(10);
    }
    scene.rig.network = Some(Box::new(|_, _, now| now + Duration::from_secs(3600)));
    scene.rig.etcd_calls_left = Some(0);
    scene.rig.run(60);
    assert_eq!(scene.rig.stored[&scene.volume].len(), 200);
    scene.roll_back(true);
    (scene.rig.network, scene.rig.etcd_calls_left) = (None, None);
    scene.rig.on_the_wire.clear();
    kill(&mut scene.rig, 0);
    let client = scene.rig.connect(1, scene.disk);
    assert!(!scene.is_answered(1, client, 550));
    assert_eq!(scene.damage(1), Some(Damage::OldVolume));
}

/// As on a replica of the array that gets the redo log's writes sooner than the volume's.
#[test]
fn a_bookmark_is_not_believed_beside_a_volume_that_lacks_what_it_has_applied() {
    let mut scene = Scene::unwritten();
    scene.rig.volumes_hang = true;
    scatter(&mut scene.rig, 0, scene.client, 2000);
    scene.rig.volumes_hang = false;
    while scene.rig.logs[0].stats().dirty_bytes > 1500 * 4096 {
        scene.rig.run_millis(10);
    }
    let client = scene.rig.connect(1, scene.disk);
    scene.rig.request(1, client, write(1));
    while scene.rig.records[&scene.disk].record.owner.is_none_or(|owner| owner.host.0 != 1) {
        scene.rig.run_millis(10);
    }
    assert!(scene.rig.logs[1].stats().handovers == 0 && scene.rig.stored[&scene.volume].len() < 2000);
    scene.roll_back(true);
    scene.rig.run(120);
    assert_eq!(scene.rig.stored[&scene.volume].len(), 2001);
    assert_eq!(scene.rig.logs[1].stats().handovers, 2, "the second does without the bookmark");
}

#[test]
fn a_block_that_the_owner_remembers_is_not_served_older() {
    let mut scene = Scene::new();
    let right = scene.rig.stored.clone();
    scene.rig.stored.get_mut(&scene.volume).unwrap().remove(&500);
    assert!(!scene.is_answered(0, scene.client, 500));
    assert_eq!(scene.damage(0), Some(Damage::OldVolume));
    scene.assert_goes_on(right, 500);
}

#[test]
fn a_volume_that_lacks_only_a_trim_is_not_served() {
    let mut scene = Scene::new();
    scene.old = scene.rig.stored.clone();
    ask(&mut scene.rig, 0, scene.client, Request::Zero { offset: 500 * BLOCK_BYTES as u64, length: 4096 });
    scene.rig.run(60);
    let mut scene = scene.cut_power();
    scene.roll_back(true);
    assert!(!scene.is_answered(0, scene.client, 500));
}

#[test]
#[should_panic(expected = "an old block is served")]
fn a_rollback_that_spares_the_witnesses_is_noticed() {
    let mut scene = Scene::new().cut_power();
    scene.rig.stored.get_mut(&scene.volume).unwrap().remove(&500);
    assert!(!scene.is_answered(0, scene.client, 500), "an old block is served");
}

#[test]
#[should_panic(expected = "an old block is served")]
fn a_rollback_that_is_undone_between_a_read_and_its_check_is_noticed() {
    let mut scene = Scene::new().cut_power();
    assert!(scene.is_answered(0, scene.client, 0));
    let right = scene.roll_back(true);
    scene.rig.replies.clear();
    scene.rig.request(0, scene.client, read(500));
    scene.rig.run_millis(20);
    scene.rig.stored = right;
    scene.rig.run(10);
    assert!(!matches!(&scene.rig.replies[..], [Reply::Blocks(it)] if it[0].is_zero()), "an old block is served");
}

/// Takes the next write of several blocks off this volume as soon as it has landed.
fn lose_first_long_write(rig: &mut Rig, wanted: VolumeId) {
    let awaited = |rig: &Rig| {
        rig.array_queue.iter().find_map(|(.., op)| match op {
            ArrayOp::Write { volume, start, blocks, .. } if volume.id == wanted && blocks.len() > 1 => {
                Some(*start..start + blocks.len() as u64)
            }
            _ => None,
        })
    };
    let mut step = || {
        let before = awaited(rig);
        rig.run_millis(10);
        before.filter(|range| awaited(rig).as_ref() != Some(range))
    };
    let landed = (0..2000).find_map(|_| step()).expect("no such write comes");
    rig.stored.get_mut(&wanted).unwrap().retain(|addr, _| !landed.contains(addr));
}

/// One write of a round lands before the rollback and one after it, so neither file has both.
#[test]
#[should_panic(expected = "a logged write is lost")]
fn a_rollback_in_the_middle_of_a_round_loses_nothing() {
    let mut scene = Scene::new();
    [50, 5050].into_iter().for_each(|addr| scene.rig.request(0, scene.client, write(addr)));
    while scene.rig.stored.get_mut(&scene.volume).unwrap().remove(&50).is_none() {
        scene.rig.run_millis(10);
    }
    scene.rig.run(60);
    assert!(scene.is_answered(0, scene.client, 50), "a logged write is lost");
}

/// The same for direct writes, which no chain could bring back once their batch has counted.
#[test]
fn nor_does_one_in_the_middle_of_direct_writes() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create_blank("desktop");
    let (volume, client) = (rig.records[&disk].record.volume.id, rig.connect(0, disk));
    (0..512).for_each(|addr| rig.request(0, client, write(addr)));
    lose_first_long_write(&mut rig, volume);
    assert_eq!(rig.logs[0].stats().blocks_logged + rig.logs[0].stats().blocks_written_directly, 0);
    rig.run(60);
    assert!((0..512).all(|addr| rig.stored[&volume].contains_key(&addr)), "an acknowledged write is lost");
}

/// The batch is written in several requests, and the copy has the header that the round's check looks for.
#[test]
#[should_panic(expected = "a logged batch is lost")]
fn nor_does_one_in_the_middle_of_a_batch() {
    let mut scene = Scene::new();
    let redo_log = scene.rig.records[&scene.disk].record.redo_log.clone().unwrap().id;
    scene.rig.volumes_hang = true;
    (0..200).for_each(|n| scene.rig.request(0, scene.client, write(2 * n + 1)));
    lose_first_long_write(&mut scene.rig, redo_log);
    scene.rig.run(20);
    assert_eq!(scene.rig.logs[0].disks()[0].unlogged_bytes, 0);
    let mut scene = scene.cut_power();
    for addr in (0..200).step_by(7).map(|n| 2 * n + 1) {
        let Request::Write { data, .. } = write(addr) else { unreachable!() };
        let is_right = scene.is_answered(0, scene.client, addr)
            && matches!(&scene.rig.replies[..], [Reply::Blocks(blocks)] if *blocks == Block::split(&data));
        assert!(is_right, "a logged batch is lost");
    }
}

/// One of the two is a witness that only its owner's memory makes.
#[test]
fn a_reopen_gives_up_only_the_block_that_has_rotted() {
    for (addr, has_forgotten) in [(9900, true), (500, false)] {
        let mut scene = if has_forgotten { Scene::new().cut_power() } else { Scene::new() };
        scene.flip_bit(addr);
        assert!(!scene.is_answered(0, scene.client, addr));
        scene.rig.request(0, scene.client, write(50));
        scene.rig.run(10);
        let mut record = scene.rig.records[&scene.disk].record.clone();
        record.accept_bad_block();
        scene.rig.store(record);
        for host in [0, 1] {
            let client = scene.rig.connect(host, scene.disk);
            assert!([addr, 600, 50].into_iter().all(|addr| scene.is_answered(host, client, addr)));
            let Request::Write { data, .. } = write(50) else { unreachable!() };
            assert!(matches!(&scene.rig.replies[..], [Reply::Blocks(blocks)] if *blocks == Block::split(&data)));
        }
    }
}

#[test]
fn a_block_that_was_given_up_is_a_witness_again_once_it_is_written_back() {
    let mut scene = Scene::new().cut_power();
    scene.flip_bit(9900);
    assert!(!scene.is_answered(0, scene.client, 9900));
    let mut record = scene.rig.records[&scene.disk].record.clone();
    record.accept_bad_block();
    scene.rig.store(record);
    let client = scene.rig.connect(0, scene.disk);
    assert!(scene.is_answered(0, client, 9900));
    scene.rig.run(60);
    assert_eq!(scene.rig.records[&scene.disk].record.waived_witnesses, []);
    let mut scene = scene.cut_power();
    assert!(scene.is_answered(0, scene.client, 500), "the note still names the block");
    scene.rig.request(0, scene.client, write(9900));
    scene.rig.run(60);
    let mut scene = scene.cut_power();
    scene.flip_bit(9900);
    assert!(!scene.is_answered(0, scene.client, 9900));
}

/// A reopen tells rot from an old volume by them.
#[test]
fn the_record_keeps_the_other_witnesses_of_the_owner_that_missed_one() {
    let mut scene = Scene::new();
    scene.roll_back(true);
    assert!(!scene.is_answered(0, scene.client, 550));
    let others = |scene: &Scene| scene.rig.records[&scene.disk].record.lacked_witness.clone().unwrap().others;
    let found = others(&scene);
    assert!(found.iter().any(|other| !other.is_zeros()));
    let mut scene = scene.cut_power();
    assert!(!scene.is_answered(0, scene.client, 550));
    assert_eq!(others(&scene), found);
}

/// A copy from just before the round's last writes can look the same, so only the operator can end the wait.
#[test]
#[should_panic(expected = "the whole disk waits")]
fn a_bad_bit_in_a_witness_holds_up_only_that_block() {
    let mut scene = Scene::new().cut_power();
    scene.flip_bit(9900);
    assert!(scene.is_answered(0, scene.client, 500), "the whole disk waits");
}

/// No mark shows that the redo log is old, but the volume no longer has the witness that its note names.
#[test]
fn the_right_redo_log_can_be_put_back_after_a_reopen_has_met_an_old_one() {
    let mut first = Rig::new(2, MEMORY);
    let disk = first.create("desktop");
    let redo_log = first.records[&disk].record.redo_log.as_ref().unwrap().id;
    let client = first.connect(0, disk);
    let mut copies = Vec::new();
    for byte in [1, 2] {
        first.request(0, client, Request::Write { offset: 0, data: vec![byte; 4096].into() });
        first.run(600);
        copies.push(first.stored[&redo_log].clone());
    }
    let mut rig = Rig { stored: first.stored.clone(), last_number: first.last_number, ..Rig::new(4, MEMORY) };
    (rig.cut_off, rig.array_latency) = (vec![0, 1], Duration::from_millis(100));
    rig.set_members(2..4, 0);
    rig.stored.insert(redo_log, copies[0].clone());
    let mut record = first.records[&disk].record.clone();
    record.accept_data_loss();
    rig.store(record);
    let client = rig.connect(2, disk);
    rig.request(2, client, Request::Read { offset: 0, length: 4096 });
    rig.run(10);
    assert!(rig.replies.is_empty() && rig.records[&disk].record.lacked_witness.is_some(), "the old copy passes");
    assert!(rig.stored[&redo_log] == copies[0], "the old copy has been continued");

    rig.stored.insert(redo_log, copies[1].clone());
    rig.logs[2].handle_remount();
    rig.run(20);
    assert!(matches!(&rig.replies[..], [Reply::Blocks(blocks)] if blocks[0][0] == 2));
}

/// The new mount lacks a block that is applied, and is no witness. The chain has it, so it is applied again. Only the host
/// that owns the disk afterwards need see that mount, or only the one that has applied the block.
#[test]
fn a_new_mount_that_spares_the_witnesses_gets_the_chain_applied_again() {
    for (remounted, owner) in [(0, 0), (0, 1), (1, 1)] {
        let mut scene = Scene::unwritten();
        scene.rig.volumes_hang = true;
        scatter(&mut scene.rig, 0, scene.client, 2000);
        scene.rig.volumes_hang = false;
        while scene.rig.logs[0].stats().dirty_bytes > 1500 * 4096 {
            scene.rig.run_millis(10);
        }
        scene.rig.stored.get_mut(&scene.volume).unwrap().remove(&100).unwrap();
        scene.rig.logs[remounted].handle_remount();
        let client = scene.rig.connect(owner, scene.disk);
        scene.rig.request(owner, client, write(1));
        scene.rig.run(120);
        assert_eq!(scene.rig.stored[&scene.volume].len(), 2001, "host {remounted} remounts, and host {owner} goes on");
    }
}

/// Both files go back during a handover, and the volume lacks no witness. Only the older note shows what to apply again.
#[test]
fn a_bookmark_is_not_believed_beside_a_note_that_has_gone_back() {
    let mut scene = Scene::unwritten();
    scene.rig.volumes_hang = true;
    scatter(&mut scene.rig, 0, scene.client, 2000);
    let redo_log = scene.rig.records[&scene.disk].record.redo_log.as_ref().unwrap().id;
    let old = scene.rig.stored[&redo_log].clone();
    scene.rig.volumes_hang = false;
    let has_old_notes = |rig: &Rig| rig.stored[&redo_log].range(NOTES).eq(old.range(NOTES));
    while scene.rig.logs[0].stats().dirty_bytes > 1500 * 4096 || has_old_notes(&scene.rig) {
        scene.rig.run_millis(10);
    }
    // Until the owner has seen the newer note flushed.
    scene.rig.run_millis(100);
    let client = scene.rig.connect(1, scene.disk);
    scene.rig.request(1, client, write(1));
    while scene.rig.records[&scene.disk].record.owner.is_none_or(|owner| owner.host.0 != 1) {
        scene.rig.run_millis(10);
    }
    scene.rig.stored.insert(redo_log, old);
    scene.rig.stored.get_mut(&scene.volume).unwrap().remove(&100).unwrap();
    scene.rig.run(120);
    assert_eq!(scene.rig.stored[&scene.volume].len(), 2001);
}

/// The owner remembers no fingerprints of so long a trim, so no check shows that the read is out of date (R16).
#[test]
fn a_slow_read_does_not_bring_back_a_block_that_was_trimmed_meanwhile() {
    let mut scene = Scene::new().cut_power();
    assert!(scene.is_answered(0, scene.client, 9900));
    let old = scene.rig.stored[&scene.volume].clone();
    scene.rig.request(0, scene.client, read(500));
    scene.rig.run_millis(10);
    let is_slow = |(.., op): &mut (_, _, _, ArrayOp)| matches!(op, ArrayOp::Read { range, .. } if range.contains(&500));
    let Some((_, tag, _, ArrayOp::Read { range, .. })) = scene.rig.array_queue.extract_if(.., is_slow).next() else {
        panic!("the volume is not read")
    };
    ask(&mut scene.rig, 0, scene.client, Request::Zero { offset: 0, length: 9000 * BLOCK_BYTES as u32 });
    scene.rig.run(60);
    assert!(!scene.rig.stored[&scene.volume].contains_key(&500));
    let blocks = range.map(|addr| old.get(&addr).cloned().unwrap_or(Block::ZERO)).collect();
    scene.rig.logs[0].handle_array(tag, Ok(ArrayReply::Blocks(blocks)));
    scene.rig.run(1);
    assert!(scene.is_answered(0, scene.client, 500));
    assert!(matches!(&scene.rig.replies[..], [Reply::Blocks(blocks)] if blocks[0].is_zero()));
}
