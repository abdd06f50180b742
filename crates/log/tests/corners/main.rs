//! Corners that the simulator's small disks and short runs don't reach.

mod ages;
mod attachments;
mod backups;
mod damage;
mod direct_writes;
mod failing_volumes;
mod fences;
mod ghosts;
mod hung_volumes;
mod isolation;
mod lost_array;
mod lost_etcd;
mod membership;
mod memory;
mod moves;
mod redo_log;
mod rig;
mod rollbacks;
mod room_before_fences;
mod second_etcd;
mod shutdown;
mod space;

use blockpool_block::BLOCK_BYTES;
use blockpool_log::{Reply, Request};
use rig::Rig;

const MEMORY: usize = 256 << 20;
const READ: Request = Request::Read { offset: 0, length: 4096 };

fn write(addr: u64) -> Request {
    Request::Write { offset: addr * BLOCK_BYTES as u64, data: (addr + 1).to_le_bytes().repeat(BLOCK_BYTES / 8).into() }
}

#[test]
fn a_disk_whose_volume_is_missing_does_not_stop_the_hosts_destage() {
    let mut rig = Rig { missing_volume: Some("broken"), ..Rig::new(2, MEMORY) };
    let (sound, broken) = (rig.create("sound"), rig.create("broken"));
    let (writer, reader) = (rig.connect(0, sound), rig.connect(0, broken));
    (0..200).for_each(|n| rig.request(0, writer, write(n * 100)));
    rig.run(1);
    rig.request(0, reader, READ);
    rig.run(120);
    assert_eq!((rig.replies.len(), rig.logs[0].stats().dirty_bytes), (200, 0));

    rig.missing_volume = None;
    rig.run(60);
    assert!(matches!(rig.replies[200..], [Reply::Blocks(_)]));
}

#[test]
fn a_volume_that_hangs_does_not_stop_the_hosts_destage() {
    let mut rig = Rig { hung_volume: Some("hung"), ..Rig::new(2, MEMORY) };
    for volume in ["hung", "sound"] {
        let disk = rig.create(volume);
        let client = rig.connect(0, disk);
        (0..200).for_each(|n| rig.request(0, client, write(n * 100)));
        rig.run(40);
    }
    rig.run(60);
    let dirty = |rig: &Rig| rig.logs[0].disks().iter().map(|disk| disk.dirty_bytes / 4096).collect::<Vec<_>>();
    assert_eq!(dirty(&rig), [200, 0]);

    rig.hung_volume = None;
    rig.run(120);
    assert_eq!(dirty(&rig), [0, 0]);
}

#[test]
fn a_slow_read_is_not_answered_from_the_next_volume_of_that_name() {
    for is_deleted in [false, true] {
        // With no peer, the host has no lease and its record stays clean.
        let mut rig = Rig { array_is_stopped: true, ..Rig::new(1, MEMORY) };
        let disk = rig.create("desktop");
        let client = rig.connect(0, disk);
        rig.request(0, client, READ);
        rig.run(5);
        if is_deleted {
            rig.delete(disk);
        }
        rig.array_is_stopped = false;
        rig.run(1);
        assert_eq!(rig.replies.len(), usize::from(!is_deleted));
    }
}

#[test]
fn an_owner_forgets_an_idle_disk_that_was_deleted() {
    let mut rig = Rig::new(2, MEMORY);
    let disks = [rig.create("kept"), rig.create("deleted")];
    let clients = disks.map(|disk| rig.connect(0, disk));
    clients.iter().for_each(|client| rig.request(0, *client, write(0)));
    rig.run(1);
    clients.iter().for_each(|client| rig.disconnect(0, *client));
    rig.run(10);
    rig.delete(disks[1]);
    rig.run(3600);
    assert_eq!(rig.logs[0].disks().iter().map(|disk| disk.id).collect::<Vec<_>>(), disks[..1]);
}

#[test]
fn trims_wait_for_the_array_before_a_log_is_too_long_to_take_over() {
    let mut rig = Rig { array_is_stopped: true, ..Rig::new(2, 8 << 30) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    rig.request(0, client, Request::Zero { offset: (1 << 44) - (1 << 32), length: u32::MAX });
    rig.run(2);
    assert!(rig.replies.is_empty() && rig.logs[0].stats().dirty_bytes < 2100 << 20);
    rig.array_is_stopped = false;
    rig.run(60);
    assert!(matches!(rig.replies[..], [Reply::Written]) && rig.logs[0].stats().dirty_bytes == 0);
}

#[test]
fn a_drain_is_said_to_be_long_only_if_the_array_is_slow() {
    let mut rig = Rig { array_is_stopped: true, ..Rig::new(2, MEMORY) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    (0..60).for_each(|n| rig.request(0, client, write(n * 100)));
    rig.run(1);
    let stats = rig.logs[0].stats();
    assert!(stats.dirty_bytes > 0 && stats.drain_estimate.as_secs() == 0, "{stats:?}");
    rig.run(60);
    assert!(rig.logs[0].stats().drain_estimate.as_secs() >= 10);
}
