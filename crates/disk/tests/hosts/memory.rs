//! What grows with the number of disks stays within bounds (D5).

use crate::rig::Rig;
use blockpool_store::{PageCache, View};
use futures::executor::block_on;

#[test]
fn idle_disks_keep_little_of_their_maps_tails() {
    let mut rig = Rig::of(2);
    let disks = Vec::from_iter((0..10).map(|_| rig.create()));
    for disk in &disks {
        let client = rig.attach(0, *disk);
        (0..24).for_each(|part| _ = rig.write(client, part * 1000, 1000));
    }
    rig.run(15);
    let tail_bytes = |disk| {
        let end = rig.status(0, disk).logged.unwrap();
        block_on(View::open(&rig.array, &PageCache::new(0), disk, end)).unwrap().tail_bytes()
    };
    let bytes: usize = disks.into_iter().map(tail_bytes).sum();
    assert!((1 << 20..=8 << 20).contains(&bytes), "{bytes} bytes");
}

#[test]
fn a_host_remembers_few_of_a_crowd_of_unused_disks() {
    let mut rig = Rig::of(2);
    let disks = Vec::from_iter((0..1000).map(|_| rig.create()));
    for disk in disks {
        rig.begin(0, disk, blockpool_disk::Command::Drain);
    }
    rig.run(3);
    assert!(rig.finished.values().all(Result::is_ok) && rig.finished.len() == 1000);
    assert!(rig.stats(0).tasks <= 220, "{} tasks", rig.stats(0).tasks);
}
