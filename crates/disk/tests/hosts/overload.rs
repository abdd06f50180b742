//! A queue is not taken for a failure, and what has really failed is tried less and less often.

use super::*;
use blockpool_block::BLOCK_BYTES;
use guests::read_of;

/// Backups read disks of host 0, which sends 100 Mbit/s, through another host. A guest writes to each disk meanwhile.
#[test]
fn forwarded_reads_cross_a_narrow_link_once() {
    for (disks, mib) in [(1, 32), (4, 32)] {
        let mut rig = Rig::with_memory(&[2 << 30; 2]);
        let start = |_| {
            let disk = rig.create();
            let guest = rig.attach(0, disk);
            (0..mib).for_each(|number| _ = rig.write(guest, number * MIB_BLOCKS, MIB_BLOCKS));
            (disk, guest, rig.connect(1, disk, None))
        };
        let clients = Vec::from_iter((0..disks).map(start));
        rig.run(10);
        let (epoch, began) = (rig.head(clients[0].0).epoch, rig.now);
        (rig.faults.slow_link, rig.sent_bytes) = (Some((0, rig.now)), 0);
        for (_, _, backup) in &clients {
            (0..mib).for_each(|number| _ = rig.submit(*backup, read_of(number * MIB_BLOCKS, MIB_BLOCKS)));
        }
        while clients.iter().any(|(_, _, backup)| rig.answered(*backup) < mib as usize) {
            assert!(rig.write(clients[0].1, 1 << 20, 1) < Duration::from_millis(500));
            assert!(rig.now.since(began) < Duration::from_secs(20));
        }
        let useful = disks * (mib * MIB_BLOCKS) as usize * BLOCK_BYTES;
        assert!(rig.sent_bytes < useful * 11 / 10, "{} bytes were sent for {useful}", rig.sent_bytes);
        assert_eq!(rig.head(clients[0].0).epoch, epoch);
    }
}

#[test]
fn a_forwarded_read_is_answered_over_a_round_trip_of_a_second() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let guest = rig.attach(0, disk);
    rig.write(guest, 0, 4);
    let far = 3 - rig.peer(disk);
    let delay = move |from, to, now| if from == far || to == far { now + Duration::from_millis(500) } else { now };
    rig.faults.network = Some(Box::new(delay));
    let reader = rig.connect(far, disk, None);
    assert!(rig.reads_within(5, reader, 4));
}

#[test]
fn the_forwarded_reads_of_a_disk_that_hangs_hold_up_no_other_disks() {
    let mut rig = Rig::with_memory(&[2 << 30; 2]);
    let [(stuck, _), (sound, _)] = [64 * MIB_BLOCKS, 4].map(|blocks| {
        let disk = rig.create();
        let guest = rig.attach(0, disk);
        (0..blocks).step_by(256).for_each(|start| _ = rig.write(guest, start, blocks.min(256)));
        (disk, guest)
    });
    rig.run(20);
    rig.hang(move |it| it.disk == Some(stuck));
    let [backup, reader] = [stuck, sound].map(|disk| rig.connect(1, disk, None));
    (0..64).for_each(|number| _ = rig.submit(backup, read_of(number * MIB_BLOCKS, MIB_BLOCKS)));
    rig.run_millis(100);
    assert!(rig.reads_within(1, reader, 4));
    assert_eq!(rig.answered(backup), 0);
}

#[test]
fn a_dead_owners_peer_leaves_its_disk_to_an_attach_on_a_busy_array() {
    for (latency_millis, pause_millis) in [(1200, 0), (1200, 1500), (2400, 0), (2400, 3000)] {
        let mut rig = Rig::of(3);
        let disk = rig.create();
        let guest = rig.attach(0, disk);
        rig.write(guest, 0, 4);
        let (other, epoch) = (3 - rig.peer(disk), rig.head(disk).epoch);
        rig.array_latency = Duration::from_millis(latency_millis);
        rig.kill(0);
        rig.run_millis(pause_millis);
        let restarted = rig.attach(other, disk);
        assert_eq!(rig.head(disk).epoch.number, epoch.number + 1, "{latency_millis} ms, after {pause_millis} ms");
        rig.assert_written(restarted, 0, 4);
    }
}

#[test]
#[should_panic(expected = "the guest keeps stalling")]
fn a_peer_whose_link_loses_large_packets_is_tried_less_and_less_often() {
    let mut rig = Rig::of(3);
    rig.members[1].domain = "far".into();
    rig.tell_members();
    let disk = rig.create();
    let guest = rig.attach(0, disk);
    rig.faults.small_mtu = Some(1);
    let mut stalls_in = |seconds| {
        let (end, mut stalls) = (rig.now + Duration::from_secs(seconds), 0);
        while rig.now < end {
            stalls += usize::from(rig.write(guest, 0, 1) > Duration::from_millis(500));
            rig.run_millis(20);
        }
        stalls
    };
    let stalls = [10, 30, 130].map(&mut stalls_in);
    assert!(stalls[0] > 0 && stalls[1] <= 2 && stalls[2] <= 2, "the guest keeps stalling: {stalls:?}");

    rig.faults.small_mtu = None;
    rig.run(70);
    assert_eq!(rig.peer(disk), 1);
}
