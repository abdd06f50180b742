//! What a guest's start and its batches ask of the array.

use crate::faults::io_error;
use crate::rig::Rig;
use blockpool_disk::Command;
use blockpool_store::Codec;
use std::time::Duration;

#[test]
fn a_start_takes_four_ops_in_three_round_trips() {
    const ROUND_TRIP: Duration = Duration::from_millis(100);
    let mut rig = Rig::of(3);
    let disk = rig.create();
    rig.run(40);
    rig.path_delays.insert(1, ROUND_TRIP);
    let (began, ops) = (rig.now, rig.array.ops());
    let guest = rig.attach(1, disk);
    rig.write(guest, 0, 1);
    rig.assert_written(guest, 0, 1);
    let took = rig.now.since(began);
    rig.run(3);
    assert_eq!((rig.array.ops() - ops, took.div_duration_f64(ROUND_TRIP) as u32), (4, 3));
}

#[test]
fn a_small_batch_takes_a_write_a_read_back_and_a_record() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let guest = rig.attach(0, disk);
    let ops = (0..4).map(|block| {
        let before = rig.array.ops();
        rig.write(guest, block, 1);
        rig.run(6);
        rig.array.ops() - before
    });
    // The first batch makes its segment, and the host looks at the reserve now and then.
    assert_eq!(ops.min(), Some(3));
}

#[test]
fn a_sweep_that_has_failed_is_not_put_off_again_with_its_trouble_showing() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    rig.run(40);
    rig.attach(0, disk);
    rig.fail(io_error(), |_| true);
    let drain = rig.begin(0, disk, Command::Drain);
    rig.run(5);
    assert_ne!(rig.status(0, disk).trouble, None);
    rig.give(0, rig.now, move |host| host.cancel_command(drain));
    rig.run(1);
    rig.mend_array();
    rig.run(20);
    assert_eq!(rig.status(0, disk).trouble, None);
}

#[test]
fn many_large_batches_that_are_awaited_at_once_are_all_compressed() {
    let mut rig = Rig::new(3, 8 << 30, 100);
    rig.configs[0].store.codec = Codec::Zstd;
    rig.restart(0);
    rig.run(2);
    let disks = [(); 10].map(|()| rig.create());
    let guests = disks.map(|disk| rig.attach(0, disk));
    (0..).zip(guests).for_each(|(number, guest)| _ = rig.write(guest, 4096 * number, 4096));
    for drain in disks.map(|disk| rig.begin(0, disk, Command::Drain)) {
        rig.finish(drain).unwrap();
    }
    assert!(rig.array.used_bytes() < 8 << 20, "{} bytes", rig.array.used_bytes());
}
