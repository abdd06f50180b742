//! Plain disks whose former owners can't be fenced. Only write-back waits for that (S13).

use crate::faults::io_error;
use crate::guests::Client;
use crate::rig::Rig;
use blockpool_block::DiskId;
use blockpool_disk::{Command, Trouble};

/// The guest comes to this host, and writes the block of the host's number.
fn write_on(rig: &mut Rig, host: usize, disk: DiskId) -> Client {
    let client = rig.start(host, disk);
    rig.scatter(client, [host as u64]);
    rig.run(4);
    assert_eq!(rig.answered(client), 1, "the guest on host {host} still waits");
    client
}

/// The first owner has written the volume. Each has logged a write and died, and the next has taken one.
fn disk_with_dead_owners(dead: usize) -> (Rig, DiskId, Client) {
    let mut rig = Rig::of(dead + 3);
    let disk = rig.create_plain();
    let mut client = write_on(&mut rig, 0, disk);
    rig.command(0, disk, Command::Drain).unwrap();
    for host in 0..dead {
        rig.run(6);
        rig.kill(host);
        client = write_on(&mut rig, host + 1, disk);
    }
    (rig, disk, client)
}

#[test]
fn a_disk_is_served_and_logged_without_the_fence_and_drained_after_it() {
    for dead in 1..=5 {
        let (mut rig, disk, client) = disk_with_dead_owners(dead);
        let (drain, blocks) = (rig.begin(dead, disk, Command::Drain), dead as u64 + 1);
        rig.run(120);
        assert!(matches!(rig.status(dead, disk).trouble, Some(Trouble::Unfenced(_))));
        assert!(rig.at_home(disk, 0..blocks) == 1 && !rig.finished.contains_key(&drain));
        assert!(rig.reads_within(5, client, blocks) && rig.outlives_power_cut_and_reopen(disk, blocks));

        rig.faults.unfenceable.retain(|host| *host != 0);
        rig.run(10);
        assert!(rig.at_home(disk, 0..blocks) == dead + 1 && rig.finished[&drain].is_ok());
        assert_eq!(rig.fenced, [0]);
    }
}

#[test]
fn a_disk_moves_on_a_full_array_and_no_healthy_host_is_fenced_while_a_dead_one_cannot_be() {
    let (mut rig, disk, _) = disk_with_dead_owners(1);
    rig.fill_array();
    for host in (1..4).cycle().take(8) {
        let client = write_on(&mut rig, host, disk);
        rig.disconnect(client);
    }
    rig.mend_array();
    rig.run(60);
    assert_eq!(rig.fenced, []);
}

#[test]
fn a_reopened_disk_is_served_and_fails_over_without_a_fence() {
    let (mut rig, disk, _) = disk_with_dead_owners(1);
    rig.run(6);
    let mut next = rig.restarted(4);
    next.sessions.insert(next.head(disk).home_writer.unwrap(), 0);
    next.faults.unfenceable = vec![0];
    next.reopen(disk);
    write_on(&mut next, 2, disk);
    next.kill(2);
    let client = write_on(&mut next, 3, disk);
    next.run(60);
    assert!(next.reads_within(5, client, 4) && next.at_home(disk, 0..4) == 1);
}

#[test]
fn the_last_owner_of_a_closed_disk_needs_no_fence() {
    let (mut rig, disk, client) = disk_with_dead_owners(0);
    rig.disconnect(client);
    rig.run(62);
    rig.kill(0);
    write_on(&mut rig, 1, disk);
    rig.run(60);
    assert_eq!(rig.at_home(disk, 0..2), 2);
}

#[test]
fn a_dead_owners_disk_is_read_although_too_few_hosts_are_left() {
    let mut rig = Rig::of(2);
    let disk = rig.create_plain();
    write_on(&mut rig, 0, disk);
    rig.kill(0);
    let client = rig.start(1, disk);
    assert!(rig.reads_within(5, client, 1));
}

#[test]
fn a_guest_is_served_on_a_host_whose_own_write_to_the_disk_may_still_land() {
    let (mut rig, disk, client) = disk_with_dead_owners(0);
    rig.faults.unfenceable = vec![0];
    rig.fail(io_error(), |it| it.is_home && it.is_write);
    rig.write(client, 2, 1);
    rig.run(60);
    assert!(matches!(rig.status(0, disk).trouble, Some(Trouble::Unfenced(_))));
    rig.mend_array();
    for host in [1, 0] {
        write_on(&mut rig, host, disk);
        rig.run(60);
        assert_eq!(rig.unlogged_blocks(host, disk), 0);
    }
}

#[test]
fn switching_write_through_off_answers_the_writes_that_wait_for_a_fence() {
    let mut rig = Rig::of(3);
    let disk = rig.create_plain();
    rig.switch_write_through(disk, true);
    write_on(&mut rig, 1, disk);
    rig.kill(1);
    let client = rig.start(0, disk);
    rig.scatter(client, [0]);
    rig.run(30);
    assert_eq!(rig.answered(client), 0);
    rig.switch_write_through(disk, false);
    rig.run_millis(10);
    assert_eq!(rig.answered(client), 1);
}

#[test]
fn a_drain_ends_although_its_guest_keeps_writing() {
    let mut rig = Rig::new(2, 32 << 20, 2000);
    let disk = rig.create_plain();
    let client = rig.attach(0, disk);
    rig.scatter(client, (0..1000).map(|n| n * 2));
    rig.run_millis(10);
    let (drain, began) = (rig.begin(0, disk, Command::Drain), rig.now);
    for n in (0..3000).cycle() {
        rig.write(client, 2000 + n * 2, 1);
        assert!(rig.now.since(began).as_secs() < 10, "the drain never ends");
        if rig.finished.contains_key(&drain) {
            break;
        }
    }
    assert!(rig.finish(drain).is_ok() && rig.at_home(disk, (0..1000).map(|n| n * 2)) == 1000);
}

#[test]
fn a_write_that_only_a_rescue_has_carried_is_answered_once_there_is_a_peer_again() {
    let mut rig = Rig::of(2);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 1);
    rig.cut_off([1]);
    rig.scatter(client, [1]);
    rig.command(0, disk, Command::Drain).unwrap();
    rig.run(10);
    assert!(rig.head(disk).peers().is_empty() && rig.answered(client) == 1);
    rig.cut_off([]);
    rig.run(3);
    assert_eq!(rig.answered(client), 2);
}
