//! Disks whose former owners can't be fenced (R23).

use crate::rig::Rig;
use crate::write;
use blockpool_block::{BLOCK_BYTES, DiskId, HostId, Incarnation, SessionId};
use blockpool_log::{ConnectionId, Reply, Request};

fn hosts(incarnations: &[Incarnation]) -> Vec<HostId> {
    incarnations.iter().map(|it| it.host).collect()
}

/// The guest comes to this host, and writes the block of the host's number.
fn write_on(rig: &mut Rig, host: usize, disk: DiskId) -> ConnectionId {
    let client = rig.connect(host, disk);
    rig.request(host, client, write(host as u64));
    client
}

/// Hosts die in the order of their numbers.
fn kill(rig: &mut Rig, host: usize) {
    rig.cut_off.push(host);
    rig.unfenceable.push(host);
    rig.set_members(host + 1..rig.logs.len(), 0);
}

/// Whether a read through this host finds the first blocks as they were written.
fn has_blocks(rig: &mut Rig, (host, client): (usize, ConnectionId), count: u64) -> bool {
    rig.replies.clear();
    rig.request(host, client, Request::Read { offset: 0, length: count as u32 * 4096 });
    rig.run(5);
    let [Reply::Blocks(blocks)] = &rig.replies[..] else { return false };
    (0..count).all(|addr| blocks[addr as usize][..] == (addr + 1).to_le_bytes().repeat(BLOCK_BYTES / 8))
}

/// Each of the first hosts has logged a write and died, and the next has been sent one.
fn disk_with_dead_owners(dead: usize) -> (Rig, DiskId, ConnectionId) {
    let mut rig = Rig::new(dead + 3, 64 << 20);
    let disk = rig.create("desktop");
    for host in 0..dead {
        write_on(&mut rig, host, disk);
        rig.run(10);
        kill(&mut rig, host);
    }
    let client = write_on(&mut rig, dead, disk);
    rig.run(4);
    (rig, disk, client)
}

fn applied_blocks(rig: &Rig, disk: DiskId) -> usize {
    rig.stored.get(&rig.records[&disk].record.volume.id).map_or(0, |blocks| blocks.len())
}

#[test]
fn a_disk_is_served_and_logged_without_the_fence_and_drained_after_it() {
    let (mut rig, disk, client) = disk_with_dead_owners(1);
    assert_eq!(rig.replies.len(), 2);
    rig.logs[1].handle_drain(7, &rig.records[&disk]);
    rig.run(120);
    let status = &rig.logs[1].disks()[0];
    assert_eq!((hosts(&status.unfenced), status.unlogged_bytes), (vec![HostId(0)], 0));
    assert_eq!((applied_blocks(&rig, disk), rig.drains.len()), (0, 0));
    assert!(has_blocks(&mut rig, (1, client), 2));

    let blocks_of_two_rings = rig.ring_blocks_taken(disk);
    rig.unfenceable.clear();
    rig.run(10);
    let record = &rig.records[&disk].record;
    assert_eq!((applied_blocks(&rig, disk), &rig.drains[..]), (2, &[Ok(())][..]));
    assert_eq!((record.former_owners.len(), record.rings.in_use().collect()), (0, vec![1]));
    assert!(rig.ring_blocks_taken(disk) <= blocks_of_two_rings / 2);
}

#[test]
fn the_fourth_dead_owner_must_be_fenced_and_no_other() {
    let (mut rig, _, client) = disk_with_dead_owners(3);
    assert!(has_blocks(&mut rig, (3, client), 4));

    let (mut rig, disk, client) = disk_with_dead_owners(4);
    assert_eq!((rig.replies.len(), rig.logs[4].disks()[0].waits_to_fence.len()), (4, 4));
    rig.unfenceable.pop();
    rig.run(5);
    assert!(has_blocks(&mut rig, (4, client), 5));
    assert_eq!(applied_blocks(&rig, disk), 0);
}

#[test]
fn a_stretch_in_a_higher_ring_is_applied_too() {
    let mut rig = Rig::new(6, 64 << 20);
    let disk = rig.create("desktop");
    write_on(&mut rig, 0, disk);
    rig.run(10);
    for (host, ring) in [(1, 1), (2, 2), (3, 1)] {
        kill(&mut rig, host - 1);
        let client = write_on(&mut rig, host, disk);
        rig.run(10);
        rig.unfenceable.clear();
        rig.logs[host].handle_drain(7, &rig.records[&disk]);
        rig.run(10);
        assert_eq!((rig.drains.len(), rig.records[&disk].record.rings.in_use().collect()), (host, vec![ring]));
        rig.request(host, client, write(0));
        rig.run(10);
        assert!(rig.logs[host].stats().dirty_bytes > 0, "the next stretch has nothing to apply");
    }
}

#[test]
fn a_power_cut_leaves_every_stretch_to_the_reopen() {
    let (mut old, disk, _) = disk_with_dead_owners(3);
    old.run(10);
    let mut rig = Rig { stored: old.stored, last_number: old.last_number, ..Rig::new(6, 64 << 20) };
    let mut record = old.records[&disk].record.clone();
    record.accept_data_loss();
    rig.store(record);
    let client = rig.connect(5, disk);
    assert!(has_blocks(&mut rig, (5, client), 4));
}

#[test]
fn moves_that_outrun_the_first_note_use_up_no_rings() {
    let mut rig = Rig::new(5, 64 << 20);
    let disk = rig.create("desktop");
    write_on(&mut rig, 0, disk);
    rig.run(1);
    kill(&mut rig, 0);
    rig.failing_volumes = Some(("desktop.redo", blockpool_block::ArrayError::Refused("not now".into())));
    for host in (1..5).cycle().take(8) {
        let (answers, client) = (rig.replies.len(), write_on(&mut rig, host, disk));
        rig.run(4);
        assert_eq!(rig.replies.len(), answers + 1);
        rig.disconnect(host, client);
    }
    assert_eq!(rig.records[&disk].record.rings.in_use().count(), 2);
}

#[test]
fn a_full_array_drains_through_the_old_ring_once_the_fence_has_come() {
    let mut rig = Rig::new(3, 64 << 20);
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    (0..2).for_each(|addr| rig.request(0, client, write(addr)));
    rig.run(60);
    rig.request(0, client, write(0));
    rig.run(1);
    rig.is_full = true;
    kill(&mut rig, 0);
    write_on(&mut rig, 1, disk);
    rig.run(10);
    assert_eq!((rig.replies.len(), rig.logs[1].stats().rings_opened), (4, 1));
    rig.unfenceable.clear();
    rig.logs[1].handle_drain(7, &rig.records[&disk]);
    rig.run(30);
    assert_eq!(rig.drains, [Ok(())]);
}

#[test]
fn a_disk_that_was_reopened_earlier_fails_over_without_a_fence_like_any_other() {
    let mut rig = Rig::new(3, 64 << 20);
    let disk = rig.create("desktop");
    let mut record = rig.records[&disk].record.clone();
    record.accept_data_loss();
    rig.store(record);
    write_on(&mut rig, 0, disk);
    rig.run(10);
    kill(&mut rig, 0);
    let client = write_on(&mut rig, 1, disk);
    rig.run(4);
    assert!(has_blocks(&mut rig, (1, client), 2));
}

#[test]
fn a_host_that_begins_to_leave_during_the_takeover_passes_the_disk_on() {
    let mut rig = Rig::new(4, 64 << 20);
    let disk = rig.create("desktop");
    write_on(&mut rig, 0, disk);
    rig.run(1);
    kill(&mut rig, 0);
    let client = write_on(&mut rig, 3, disk);
    rig.run_millis(100);
    rig.disconnect(3, client);
    rig.logs[3].handle_leave();
    rig.run(20);
    let record = &rig.records[&disk].record;
    assert!(!record.is_recovering() && record.owner.is_some_and(|owner| owner.host != HostId(3)));
}

#[test]
fn the_owner_of_a_clean_record_needs_no_fence() {
    let mut rig = Rig::new(3, 64 << 20);
    let disk = rig.create("desktop");
    let client = write_on(&mut rig, 0, disk);
    rig.run(1);
    rig.disconnect(0, client);
    rig.run(60);
    kill(&mut rig, 0);
    write_on(&mut rig, 1, disk);
    rig.run(60);
    assert_eq!((applied_blocks(&rig, disk), rig.logs[1].stats().rings_opened), (2, 0));
}

/// Host 0 wrote the disk and can't be fenced, and the disk has been reopened. Each of the others has tried to take it
/// over, and host 4 still does.
fn waiting_disk(is_still_a_member: bool) -> Rig {
    let mut rig = Rig { unfenceable: vec![0], ..Rig::new(5, 64 << 20) };
    let disk = rig.create("desktop");
    write_on(&mut rig, 0, disk);
    rig.run(1);
    rig.cut_off.push(0);
    let mut record = rig.records[&disk].record.clone();
    record.accept_data_loss();
    rig.store(record);
    rig.set_members(usize::from(!is_still_a_member)..5, 0);
    for host in 1..5 {
        let client = write_on(&mut rig, host, disk);
        rig.run(40);
        if host < 4 {
            rig.disconnect(host, client);
        }
    }
    assert_eq!(hosts(&rig.logs[4].disks()[0].waits_to_fence), [HostId(0)]);
    rig
}

#[test]
fn healthy_hosts_are_not_fenced_while_a_dead_one_cannot_be() {
    let mut rig = waiting_disk(false);
    assert_eq!(rig.fenced, []);
    rig.unfenceable.clear();
    rig.run(2);
    assert_eq!((&rig.fenced[..], rig.replies.len()), (&[0][..], 2));
}

#[test]
fn nor_are_they_while_one_that_is_still_a_member_cannot_be() {
    let mut rig = waiting_disk(true);
    rig.run(60);
    assert_eq!(rig.fenced, []);
}

#[test]
fn a_host_with_one_stuck_session_keeps_those_that_it_opens_later() {
    let mut rig = Rig::new(3, 64 << 20);
    let disk = rig.create("desktop");
    write_on(&mut rig, 0, disk);
    rig.run(1);
    let stuck = SessionId(u64::MAX);
    rig.sessions.insert(0, (rig.records[&disk].record.owner.unwrap(), stuck));
    (rig.stuck_session, rig.cut_off) = (Some(stuck), vec![0]);
    write_on(&mut rig, 1, disk);
    rig.run(60);
    assert_eq!((hosts(&rig.logs[1].disks()[0].unfenced), &rig.fenced[..]), (vec![HostId(0)], &[0][..]));
}

/// A known issue: with neither peers nor a fence, a takeover can't reach the swap after which it may serve.
#[test]
#[should_panic(expected = "the read waits for the fence")]
fn a_dead_owners_disk_is_read_although_too_few_hosts_are_left() {
    let mut rig = Rig::new(2, 64 << 20);
    let disk = rig.create("desktop");
    write_on(&mut rig, 0, disk);
    rig.run(10);
    kill(&mut rig, 0);
    let client = rig.connect(1, disk);
    rig.run(30);
    let is_read = has_blocks(&mut rig, (1, client), 1);
    rig.unfenceable.clear();
    rig.run(60);
    assert!(has_blocks(&mut rig, (1, client), 1), "not even the fence helps");
    assert!(is_read, "the read waits for the fence");
}
