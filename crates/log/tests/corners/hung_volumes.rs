//! Volumes whose writes hang, beside a sound one on the same host.

use crate::rig::Rig;
use crate::write;
use blockpool_block::DiskId;
use blockpool_log::ConnectionId;

const MEMORY: usize = 32 << 20;

fn dirty_bytes(rig: &Rig, disk: DiskId) -> usize {
    rig.logs[0].disks().iter().find(|it| it.id == disk).map_or(0, |it| it.dirty_bytes as usize)
}

fn hung_disk(rig: &mut Rig, number: usize, blocks: u64) -> ConnectionId {
    let disk = rig.create(&format!("hung-{number}"));
    let client = rig.connect(0, disk);
    (0..blocks).for_each(|n| rig.request(0, client, write((number as u64) << 24 | (n * 100))));
    client
}

#[test]
fn thirty_volumes_that_hang_at_once_hold_up_a_write_through_disk_only_briefly() {
    let mut rig = Rig { hung_volume: Some("hung"), ..Rig::new(2, 8 * MEMORY) };
    let sound = rig.create("sound");
    rig.switch_write_through_on(sound);
    let client = rig.connect(0, sound);
    (0..30).for_each(|number| _ = hung_disk(&mut rig, number, 200));
    for n in 0..600 {
        rig.request(0, client, write(n));
        let began = rig.now;
        while rig.answered.get(&client) != Some(&(n as usize + 1)) {
            rig.run_millis(10);
            assert!(rig.now.since(began).as_millis() <= 1500, "write {n} has waited too long");
        }
        rig.run_millis(50);
    }
    assert!(rig.array_queue.len() >= 30, "not all of the volumes were tried");
}

#[test]
fn a_backlog_behind_thirty_hung_volumes_is_destaged_and_theirs_once_they_answer() {
    let mut rig = Rig { hung_volume: Some("hung"), ..Rig::new(2, 8 * MEMORY) };
    (0..30).for_each(|number| _ = hung_disk(&mut rig, number, 200));
    rig.run_millis(100);
    let sound = rig.create("sound");
    let client = rig.connect(0, sound);
    (0..64).for_each(|addr| rig.request(0, client, write(addr)));
    // It is due after a second.
    rig.run_millis(2500);
    assert_eq!((rig.answered[&client], dirty_bytes(&rig, sound)), (64, 0));

    rig.hung_volume = None;
    rig.run(120);
    assert_eq!(rig.logs[0].stats().dirty_bytes, 0);
}

#[test]
fn writers_to_hung_volumes_leave_room_for_the_others() {
    let mut rig = Rig { hung_volume: Some("hung"), ..Rig::new(2, MEMORY) };
    hung_disk(&mut rig, 0, 5000);
    rig.run(600);
    let light = hung_disk(&mut rig, 1, 1);
    for n in 1..300 {
        rig.request(0, light, write(2 << 24 | n));
        rig.run_millis(100);
    }
    let sound = rig.create("sound");
    let client = rig.connect(0, sound);
    (0..200).for_each(|addr| rig.request(0, client, write(3 << 24 | addr)));
    rig.run(5);
    assert_eq!(rig.answered.get(&client), Some(&200));
}
