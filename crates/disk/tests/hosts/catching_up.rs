//! Logging is in time again soon after the array has stopped being slow (P35).

use crate::guests::write_of;
use crate::rig::Rig;
use std::time::Duration;

/// Four hosts write 400 ops a second, and the array is too slow for that for a while. Gives how long they are still late
/// after it has answered the last request of that time. From then on every path is longer by `then_delay`.
fn late_after(slow_ops_per_second: u32, slow_seconds: u64, then_delay: Duration) -> Duration {
    let mut rig = Rig::new(4, 256 << 20, 2000);
    let disks = [(); 32].map(|()| rig.create());
    let guests = Vec::from_iter(disks.iter().enumerate().map(|(n, disk)| rig.attach(n % 4, *disk)));
    let (usual, slow_steps) = (rig.op_time, 30..30 + 3 * slow_seconds);
    let (mut slow_until, mut late_until) = (rig.now, rig.now);
    for step in 0..slow_steps.end + 150 {
        let is_slow = slow_steps.contains(&step);
        rig.op_time = if is_slow { Duration::from_secs(1) / slow_ops_per_second } else { usual };
        rig.path_delays.extend((0..4).filter(|_| step == slow_steps.end).map(|host| (host, then_delay)));
        guests.iter().for_each(|guest| _ = rig.submit(*guest, write_of(step * 16, 16)));
        rig.run_millis(333);
        if is_slow {
            slow_until = rig.array_busy_until.max(rig.now);
        }
        let oldest = |n: usize| rig.status(n % 4, disks[n]).unlogged().map(|log| log.oldest_unlogged);
        if (0..disks.len()).any(|n| oldest(n) > Some(Duration::from_secs(10))) {
            late_until = rig.now;
        }
    }
    late_until.since(slow_until)
}

#[test]
fn hosts_catch_up_within_seconds_once_a_slow_array_is_quick_again() {
    let late = [(15, 20), (30, 12), (100, 12)].map(|(ops, seconds)| late_after(ops, seconds, Duration::ZERO));
    assert!(late.iter().all(|late| *late < Duration::from_secs(7)), "{late:?}");
}

#[test]
fn hosts_catch_up_within_seconds_if_a_slow_array_comes_back_behind_a_longer_path() {
    let late = late_after(30, 12, Duration::from_millis(100));
    assert!(late < Duration::from_secs(38), "they miss the next round too");
    assert!(late < Duration::from_secs(10), "they stay late for {late:?}");
}

#[test]
fn a_longer_path_of_one_host_makes_no_host_late() {
    for (hosts, delay) in [(4, 20), (4, 250), (8, 250)] {
        let mut rig = Rig::new(hosts, 256 << 20, 2000);
        let disks = [(); 32].map(|()| rig.create());
        let guests = Vec::from_iter(disks.iter().enumerate().map(|(n, disk)| rig.attach(n % hosts, *disk)));
        let mut worst = vec![Duration::ZERO; hosts];
        for step in 0..240 {
            rig.path_delays.extend((step == 60).then_some((0, Duration::from_millis(delay))));
            guests.iter().for_each(|guest| _ = rig.submit(*guest, write_of(step * 16, 16)));
            rig.run_millis(333);
            for (n, disk) in disks.iter().enumerate() {
                let age = rig.status(n % hosts, *disk).unlogged().map(|log| log.oldest_unlogged);
                worst[n % hosts] = worst[n % hosts].max(age.unwrap_or_default());
            }
        }
        assert!(worst.iter().all(|age| *age < Duration::from_secs(10)), "{delay} ms: {worst:?}");
    }
}
