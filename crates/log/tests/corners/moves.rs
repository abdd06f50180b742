//! Disks that change hands while their logs are full.

use crate::rig::Rig;
use crate::write;
use blockpool_block::DiskId;

/// Leaves the disk with as long a log as the host will take, of blocks that the array must take one by one.
fn fill(rig: &mut Rig, host: usize, disk: DiskId, blocks: u64) {
    rig.array_is_stopped = true;
    let client = rig.connect(host, disk);
    (0..blocks).for_each(|n| rig.request(host, client, write(n * 100)));
    rig.run(600);
    rig.logs[host].handle_disconnect(client);
    rig.replies.clear();
}

#[test]
fn a_guest_that_is_restarted_elsewhere_whenever_it_stalls_gets_to_write() {
    let mut rig = Rig::new(3, 16 << 20);
    let disk = rig.create("desktop");
    // The second host excuses what it inherits, so there the log grows to its limit.
    fill(&mut rig, 0, disk, 600);
    fill(&mut rig, 1, disk, 2000);
    rig.array_is_stopped = false;
    for host in (2..22).map(|restart| restart % 3) {
        let client = rig.connect(host, disk);
        rig.request(host, client, write(50));
        rig.run_millis(150);
        rig.logs[host].handle_disconnect(client);
    }
    assert!(rig.replies.len() >= 15, "{} of 20 writes were answered", rig.replies.len());
}

#[test]
fn a_log_that_is_too_long_for_its_new_host_shrinks_while_its_guest_writes() {
    let mut rig = Rig::with_memory(&[256 << 20, 64 << 20, 256 << 20]);
    let disk = rig.create("desktop");
    fill(&mut rig, 0, disk, 10_000);
    rig.array_is_stopped = false;
    let client = rig.connect(1, disk);
    (0..20_000).for_each(|n| rig.request(1, client, write(n * 100 + 50)));
    while rig.replies.is_empty() {
        rig.run_millis(10);
    }
    let stats = rig.logs[1].stats();
    assert!(stats.dirty_bytes > 3 * stats.dirty_limit_bytes / 2, "the guest had to wait for {stats:?}");
    while rig.logs[1].stats().dirty_bytes > stats.dirty_limit_bytes {
        assert!(rig.replies.len() < 20_000, "the log didn't shrink");
        rig.run(1);
    }
}
