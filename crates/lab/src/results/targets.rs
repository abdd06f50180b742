//! What the project set out to reach, each as a bound on a measured figure.

use super::runs::{Runs, Spread};

use Bound::{AtLeast, AtMost, Reported};

#[derive(Clone, Copy)]
pub enum Bound {
    AtLeast(f64),
    AtMost(f64),
    /// A figure without a target.
    Reported,
}

/// What is asked; the figure, as `MEASUREMENT PATH` or as two of those with ` / ` between them; and its bound.
pub struct Target(pub &'static str, pub &'static str, pub Bound);

impl Target {
    pub fn measured(&self, runs: &Runs) -> Option<Spread> {
        let spread = |figure: &str| figure.split_once(' ').and_then(|(name, path)| runs.spread(name, path));
        match self.1.split_once(" / ") {
            Some((above, below)) => Some(spread(above)?.over(spread(below)?)),
            None => spread(self.1),
        }
    }
}

impl Bound {
    pub fn allows(self, value: f64) -> bool {
        match self {
            AtLeast(limit) => value >= limit,
            AtMost(limit) => value <= limit,
            Reported => true,
        }
    }
}

#[rustfmt::skip]
pub const READS: &[Target] = &[
    Target("`storm-small`: p99 wait, times shorter than `array`", "array wait_s/p99 / storm-small wait_s/p99", AtLeast(50.0)),
    Target("`storm-small`: p99 wait, times shorter than `per-host`", "per-host wait_s/p99 / storm-small wait_s/p99", AtLeast(5.0)),
    Target("`alone`: wait on a warm cache, s", "alone wait_s/median", Reported),
    Target("`storm-small`: median wait, times `alone`", "storm-small wait_s/median / alone wait_s/median", AtMost(3.0)),
    Target("`storm-small`: times that an image's block is read from the array", "storm-small array/reads_per_distinct_image_block", AtMost(1.05)),
    Target("`storm-debian`: p99 wait, s", "storm-debian wait_s/p99", Reported),
    Target("`morning`: p99 wait, times `alone`", "morning wait_s/p99 / alone wait_s/median", AtMost(3.0)),
    Target("`morning`: share of bytes read without the array", "morning array/reads_spared", AtLeast(0.99)),
    Target("`storm-wide`: pool requests to the busiest host, times the mean", "storm-wide hosts/pool_requests_busiest_to_mean", Reported),
    Target("`hot-blocks`: the same", "hot-blocks hosts/pool_requests_busiest_to_mean", Reported),
    Target("`hot-blocks`: more pool requests with twice the desktops, %", "hot-blocks doubling/growth_percent", AtMost(10.0)),
    Target("`one-pool`: hits through the second host, %", "one-pool hit_percent", AtLeast(95.0)),
    Target("`one-pool`: bytes kept of six images, times their distinct content", "one-pool six_images/kept_mib / one-pool six_images/distinct_mib", Reported),
    Target("`leave-and-join`: directory entries moved by a host's leaving, times its share", "leave-and-join moved_to_share/leaving", Reported),
    Target("`leave-and-join`: the same for its joining", "leave-and-join moved_to_share/joining", Reported),
    Target("`leave-and-join`: hits afterwards, %", "leave-and-join hit_percent", Reported),
    Target("`patch`: most memory pinned, for each byte written", "patch patch/peak_pinned_mib / patch patch/written_mib", Reported),
    Target("`patch`: mirroring traffic, for each byte written", "patch patch/mirrored_to_written", Reported),
    Target("`scan`: fall in the others' hit rate, points", "scan hit_percent/fall", AtMost(5.0)),
];

#[rustfmt::skip]
pub const STARTS: &[Target] = &[
    Target("`storm-head`, warm: p99 wait, s", "head-warm wait_s/p99", Reported),
    Target("`storm-head`, restart: p99 wait, times the earlier build's", "head-restart wait_s/p99 / head-restart-before wait_s/p99", AtMost(0.25)),
    Target("The same, times that on a warm pool", "head-restart wait_s/p99 / head-warm wait_s/p99", AtMost(1.3)),
    Target("The same: share of what was read ahead from the array that went unused", "head-restart read_ahead/array_unused_share", AtMost(0.2)),
    Target("The same from other hosts", "head-restart read_ahead/hosts_unused_share", AtMost(0.2)),
    Target("`storm-head`, rollout: p99 wait, times the earlier build's", "head-rollout wait_s/p99 / head-rollout-before wait_s/p99", AtMost(0.25)),
    Target("The same, times that on a warm pool", "head-rollout wait_s/p99 / head-warm wait_s/p99", AtMost(1.3)),
    Target("The same: share of what was read ahead from the array that went unused", "head-rollout read_ahead/array_unused_share", AtMost(0.2)),
    Target("The same from other hosts", "head-rollout read_ahead/hosts_unused_share", AtMost(0.2)),
    Target("`storm-head`, rollout: p99 wait, s, against a quarter of 5d7203d's from `cold`", "head-rollout wait_s/p99", AtMost(15.0)),
    Target("`storm-head`, rollout: share of the boot's bytes read from the array, besides indexes", "head-rollout boot_set/image_bytes_per_byte", AtMost(0.15)),
    Target("`storm-head`, cold, varied: p99 wait, times the earlier build's", "head-cold-varied wait_s/p99 / head-cold-varied-before wait_s/p99", AtMost(1.0)),
    Target("`storm-head`, warm, varied: p99 wait, s", "head-warm-varied wait_s/p99", Reported),
    Target("`storm-head`, restart, varied: p99 wait, times that on a warm pool", "head-restart-varied wait_s/p99 / head-warm-varied wait_s/p99", AtMost(1.3)),
    Target("The same: share of what was read ahead from the array that went unused", "head-restart-varied read_ahead/array_unused_share", AtMost(0.2)),
    Target("The same from other hosts", "head-restart-varied read_ahead/hosts_unused_share", AtMost(0.2)),
    Target("`storm-head`, rollout, varied: p99 wait, times that on a warm pool", "head-rollout-varied wait_s/p99 / head-warm-varied wait_s/p99", AtMost(1.3)),
    Target("The same: share of what was read ahead from the array that went unused", "head-rollout-varied read_ahead/array_unused_share", AtMost(0.2)),
    Target("The same from other hosts", "head-rollout-varied read_ahead/hosts_unused_share", AtMost(0.2)),
    Target("`storm-head`, rollout, varied: share of the boot's bytes read from the array, besides indexes", "head-rollout-varied boot_set/image_bytes_per_byte", AtMost(0.15)),
    Target("`storm-debian`, rollout, varied: the same", "debian-rollout boot_set/image_bytes_per_byte", AtMost(0.15)),
    Target("`storm-head`, cold: bytes read from the array, for each byte of the boot", "head-cold boot_set/array_bytes_per_byte", Reported),
    Target("`storm-head`, warm: sent between hosts, MiB", "head-warm hosts/pool_link_mib", Reported),
    Target("`storm-head`, warm: share of what was read ahead from other hosts that went unused", "head-warm read_ahead/hosts_unused_share", AtMost(0.2)),
];

#[rustfmt::skip]
pub const PEAKS: &[Target] = &[
    Target("`login`: until all is logged, s", "login dirty/logged_s", Reported),
    Target("`login`: until all is drained, s", "login dirty/drain_s", Reported),
    Target("`burst`: share of the offered writes taken, in the last quarter", "burst writes_taken/share_at_the_end", AtLeast(0.8)),
    Target("`burst`: writers' p99, µs", "burst writer_write_us/p99", AtMost(50_000.0)),
    Target("`burst-wide`: share of the offered writes taken, in the last quarter", "burst-wide writes_taken/share_at_the_end", AtLeast(0.8)),
    Target("`burst-wide`: writers' p99, µs", "burst-wide writer_write_us/p99", AtMost(50_000.0)),
    Target("`storm-small --spread 4s`: p99 wait, times the usual spread's", "short-spread wait_s/p99 / storm-small wait_s/p99", AtMost(1.5)),
    Target("On the harsher array: p99 wait, times the earlier build's", "harsh-array wait_s/p99 / harsh-array-before wait_s/p99", Reported),
    Target("`workday`: p99 wait, times the earlier build's", "workday wait_s/p99 / workday-before wait_s/p99", Reported),
    Target("`workday`: array ops, times the earlier build's", "workday array/ops / workday-before array/ops", Reported),
    Target("`workday`: until all is drained, s", "workday dirty/drain_s", Reported),
    Target("`stream`: until all is drained, s", "stream dirty/drain_s", Reported),
];

#[rustfmt::skip]
pub const QEMU: &[Target] = &[
    Target("QEMU on blockpool: wait, s", "qemu nbd/wait_s", Reported),
    Target("The same: CPU for a request, µs", "qemu nbd/cpu_us_per_request", Reported),
    Target("With an iothread that never polls: wait, s", "qemu nbd_iothread/wait_s", Reported),
    Target("The same: CPU for a request, µs", "qemu nbd_iothread/cpu_us_per_request", Reported),
    Target("With an iothread that polls: wait, s", "qemu nbd_polling/wait_s", Reported),
    Target("The same: CPU for a request, µs", "qemu nbd_polling/cpu_us_per_request", Reported),
    Target("With one that polls for up to 200 µs: wait, s", "qemu nbd_long_polling/wait_s", Reported),
    Target("The same: CPU for a request, µs", "qemu nbd_long_polling/cpu_us_per_request", Reported),
    Target("QEMU on the page cache: wait, s", "qemu file/wait_s", Reported),
    Target("The same: CPU for a request, µs", "qemu file/cpu_us_per_request", Reported),
    Target("With io_uring: wait, s", "qemu file_io_uring/wait_s", Reported),
    Target("The same: CPU for a request, µs", "qemu file_io_uring/cpu_us_per_request", Reported),
];

#[rustfmt::skip]
pub const WRITES: &[Target] = &[
    Target("`storm-small`: array ops for writes, flushes and metadata, times those issued", "storm-small array/write_ops_to_issued", AtMost(0.7)),
    Target("`storm-small`: drain, s", "storm-small dirty/drain_s", AtMost(18.66)),
    Target("On the harsher array: p99 wait, times `storm-small`'s", "harsh-array wait_s/p99 / storm-small wait_s/p99", Reported),
    Target("On the harsher array: drain, s", "harsh-array dirty/drain_s", Reported),
    Target("`burst`: errors", "burst desktops/errors", AtMost(0.0)),
    Target("`burst`: array busy once buffers are full, %", "burst once_full/array_busy_percent", AtLeast(90.0)),
    Target("`burst`: longest write, s", "burst longest_write_s", AtMost(2.0)),
    Target("`burst`: Jain's index of the writers", "burst once_full/jain_of_writers", AtLeast(0.9)),
    Target("`burst`: Jain's index of the hosts", "burst once_full/jain_of_hosts", AtLeast(0.9)),
    Target("`burst`: quiet desktops' p99 write, times that without the burst", "burst quiet_write_p99_us/ratio", AtMost(3.0)),
    Target("`burst`: the same for uncached reads", "burst quiet_uncached_read_p99_us/ratio", AtMost(3.0)),
    Target("`burst`: boot set still in the pool afterwards, %", "burst boot_set_retained_percent", Reported),
    Target("`burst-wide`: array busy, %", "burst-wide once_full/array_busy_percent", AtLeast(90.0)),
    Target("`burst-wide`: longest write, s", "burst-wide longest_write_s", AtMost(2.0)),
    Target("`burst-wide`: Jain's index of the writers", "burst-wide once_full/jain_of_writers", AtLeast(0.9)),
    Target("`burst-wide`: quiet desktops' p99 uncached read, times that without", "burst-wide quiet_uncached_read_p99_us/ratio", AtMost(3.0)),
    Target("Array stopped for 60 s: errors", "array-stopped desktops/errors", AtMost(0.0)),
    Target("Array stopped for 60 s: reads answered in the worst second", "array-stopped while_stopped/fewest_reads_in_a_second", AtLeast(1.0)),
    Target("Array stopped for 60 s: writes accepted meanwhile", "array-stopped while_stopped/writes", Reported),
];

#[rustfmt::skip]
pub const FAULTS: &[Target] = &[
    Target("Host killed: other desktops' longest stall, s", "kills faults/others_longest_stall_s", AtMost(0.5)),
    Target("Host paused: the same", "pauses faults/others_longest_stall_s", AtMost(1.5)),
    Target("Host cut off: the same", "cuts faults/others_longest_stall_s", AtMost(1.5)),
    Target("Host killed: other desktops' errors", "kills desktops/errors", AtMost(0.0)),
    Target("Host paused: the same", "pauses desktops/errors", AtMost(0.0)),
    Target("Host cut off: the same", "cuts desktops/errors", AtMost(0.0)),
    Target("Host killed: until the last of its disks serves elsewhere, s", "kills faults/serving_again_s", AtMost(5.0)),
    Target("Host paused: the same", "pauses faults/serving_again_s", AtMost(5.0)),
    Target("Host cut off: the same", "cuts faults/serving_again_s", AtMost(5.0)),
    Target("Host killed: until every disk has N+1 copies, s", "kills faults/copies_restored_s", AtMost(10.0)),
    Target("Host paused: the same", "pauses faults/copies_restored_s", AtMost(10.0)),
    Target("Host cut off: the same", "cuts faults/copies_restored_s", AtMost(10.0)),
    Target("Handover with 64 MiB dirty, worst of 10, ms", "handover handover/worst_ms", AtMost(300.0)),
    Target("One host killed: the others' p99 wait, times `storm-small`'s", "one-kill faults/others_wait_s/p99 / storm-small wait_s/p99", AtMost(1.25)),
    Target("One host killed: its own desktops' median wait, takeover included, s", "one-kill faults/restarted_wait_s/median", Reported),
];

#[rustfmt::skip]
pub const SCALE: &[Target] = &[
    Target("`storm-wide`: p99 wait, s", "storm-wide wait_s/p99", Reported),
    Target("`storm-wide`: median wait, s", "storm-wide wait_s/median", Reported),
    Target("`storm-wide`: drain, s", "storm-wide dirty/drain_s", AtMost(20.0)),
    Target("CPU for a request on 120 hosts, times that on 16", "wide-cpu hosts/cpu_us_per_request / narrow-cpu hosts/cpu_us_per_request", AtMost(1.25)),
    Target("etcd ops for each desktop, at 1/64 of a boot", "storm-wide hosts/etcd_ops / storm-wide desktops/count", Reported),
    Target("etcd ops for each desktop, at four times that I/O", "storm-small hosts/etcd_ops / storm-small desktops/count", Reported),
];

#[cfg(test)]
mod tests {
    use super::*;
    use crate::results::measurements::MEASUREMENTS;
    use crate::results::runs::of_before;
    use crate::results::scoreboard::ROWS;

    #[test]
    fn every_target_is_of_a_measurement_that_is_made() {
        let is_made = |name: &str| MEASUREMENTS.iter().any(|it| it.name == name || of_before(it.name) == name);
        assert!(ROWS.iter().all(|row| is_made(row.0)));
        for Target(_, figure, _) in [READS, STARTS, PEAKS, QEMU, WRITES, FAULTS, SCALE].into_iter().flatten() {
            let mut names = figure.split(" / ").map(|part| part.split_once(' ').unwrap().0);
            assert!(names.all(is_made), "{figure}");
        }
    }
}
