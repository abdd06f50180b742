//! Memory on a host whose disks wait for a fence that doesn't come (R23).

use crate::rig::Rig;
use crate::{MEMORY, write};
use blockpool_block::DiskId;
use blockpool_log::{ConnectionId, Reply};

const DEAD: usize = 0;
const SMALL: usize = 3;

/// Three large hosts, and one with this much memory that holds nobody's log.
fn rig_with_small_host(memory_bytes: usize) -> Rig {
    let mut rig = Rig { unfenceable: vec![DEAD], ..Rig::with_memory(&[MEMORY, MEMORY, MEMORY, memory_bytes]) };
    rig.set_members(0..SMALL, 0);
    rig
}

/// Disks with these numbers of blocks in their logs, and none on the array. No two blocks are alike.
fn unlogged_disks<const N: usize>(rig: &mut Rig, host: usize, blocks: [u64; N]) -> [DiskId; N] {
    rig.array_is_stopped = true;
    let disks = blocks.map(|blocks| {
        let disk = rig.create(&format!("desktop{}", rig.last_number));
        let client = rig.connect(host, disk);
        (0..blocks).for_each(|n| rig.request(host, client, write(disk.0 << 20 | (n * 10))));
        disk
    });
    rig.run(1);
    rig.array_is_stopped = false;
    disks
}

fn kill_and_add_small_host(rig: &mut Rig) {
    rig.array_queue.retain(|(host, ..)| *host != DEAD);
    rig.cut_off.push(DEAD);
    rig.set_members(1..=SMALL, 0);
}

fn write_through_small_host(rig: &mut Rig, disk: DiskId) -> ConnectionId {
    let client = rig.connect(SMALL, disk);
    rig.request(SMALL, client, write(1));
    client
}

fn is_written(rig: &Rig, client: ConnectionId) -> bool {
    rig.answered.contains_key(&client) && rig.replies.iter().all(|reply| matches!(reply, Reply::Written))
}

#[test]
fn a_backlog_that_waits_for_a_fence_keeps_no_other_log_from_being_taken_in_slices() {
    let mut rig = rig_with_small_host(4 << 20);
    let [waiting] = unlogged_disks(&mut rig, DEAD, [10]);
    kill_and_add_small_host(&mut rig);
    let client = write_through_small_host(&mut rig, waiting);
    rig.run(20);
    assert!(is_written(&rig, client) && !rig.logs[SMALL].disks()[0].unfenced.is_empty());

    rig.set_members(1..SMALL, 0);
    let [large] = unlogged_disks(&mut rig, 1, [2000]);
    rig.array_queue.clear();
    rig.set_members(1..=SMALL, 0);
    let client = write_through_small_host(&mut rig, large);
    rig.run(120);
    assert!(is_written(&rig, client));
}

#[test]
fn logs_that_fit_only_one_at_a_time_are_all_served_without_a_fence() {
    let mut rig = rig_with_small_host(8 << 20);
    let disks = unlogged_disks(&mut rig, DEAD, [1200; 3]);
    kill_and_add_small_host(&mut rig);
    let clients = disks.map(|disk| write_through_small_host(&mut rig, disk));
    rig.run(120);
    assert_eq!(clients.map(|client| is_written(&rig, client)), [true; 3]);
}

#[test]
fn a_chain_that_finds_room_only_later_is_served_without_a_fence() {
    let mut rig = Rig { volumes_hang: true, ..rig_with_small_host(8 << 20) };
    let [long] = unlogged_disks(&mut rig, DEAD, [6000]);
    rig.run(30);
    let [large] = unlogged_disks(&mut rig, DEAD, [1700]);
    kill_and_add_small_host(&mut rig);
    rig.array_is_stopped = true;
    let first = write_through_small_host(&mut rig, large);
    rig.run(5);
    let second = write_through_small_host(&mut rig, long);
    rig.run(20);
    assert!(rig.logs[SMALL].disks().iter().any(|disk| disk.id == long && !disk.serving));
    rig.array_is_stopped = false;
    rig.run(120);
    assert_eq!([first, second].map(|client| is_written(&rig, client)), [true; 2]);
}

#[test]
fn a_log_that_is_too_large_leaves_the_memory_to_others_while_it_waits_for_its_fence() {
    let mut rig = rig_with_small_host(4 << 20);
    let [large, usual] = unlogged_disks(&mut rig, DEAD, [2000, 300]);
    kill_and_add_small_host(&mut rig);
    let waiting = write_through_small_host(&mut rig, large);
    rig.run(5);
    let client = write_through_small_host(&mut rig, usual);
    rig.run(120);
    assert_eq!([waiting, client].map(|client| is_written(&rig, client)), [false, true]);
    rig.unfenceable.clear();
    rig.run(120);
    assert!(is_written(&rig, waiting));
}

#[test]
fn the_time_that_is_said_to_be_left_allows_for_the_room_for_entries() {
    let mut rig = rig_with_small_host(8 << 20);
    let [disk] = unlogged_disks(&mut rig, DEAD, [10]);
    kill_and_add_small_host(&mut rig);
    let client = write_through_small_host(&mut rig, disk);
    let mut addrs = (1..).map(|n| n * 10);
    let mut write_for_a_second = |rig: &mut Rig| {
        addrs.by_ref().take(100).for_each(|addr| rig.request(SMALL, client, write(addr)));
        rig.run(1);
        rig.logs[SMALL].disks().remove(0)
    };
    let said = (0..30).map(|_| write_for_a_second(&mut rig)).last().and_then(|status| status.ring_lasts);
    let lasted = (1..1000).find(|_| write_for_a_second(&mut rig).throttled.is_some()).expect("it is never slowed");
    let said = said.expect("it is being written").as_secs();
    assert!((lasted * 2 / 3..lasted * 3 / 2).contains(&said), "{said} s were said to be left, and {lasted} s were");
}

#[test]
fn backlogs_that_wait_for_a_fence_and_move_to_one_host_do_not_stop_its_other_disks() {
    let mut rig = Rig { unfenceable: vec![DEAD], ..Rig::with_memory(&[MEMORY, MEMORY, 8 << 20, 8 << 20]) };
    rig.set_members(0..2, 0);
    let [near, far] = unlogged_disks(&mut rig, DEAD, [10, 10]);
    kill_and_add_small_host(&mut rig);
    for (host, disk) in [(SMALL, near), (2, far)] {
        let client = rig.connect(host, disk);
        (0..6500).for_each(|n| rig.request(host, client, write(n * 10)));
        rig.run(120);
        assert_eq!(rig.answered[&client], 6500);
    }
    write_through_small_host(&mut rig, far);
    rig.run(120);

    let calm = rig.create("calm");
    let client = rig.connect(SMALL, calm);
    (0..20_000).for_each(|n| rig.request(SMALL, client, write(n * 10)));
    rig.run(600);
    assert_eq!(rig.answered.get(&client), Some(&20_000));
}
