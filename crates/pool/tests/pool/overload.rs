//! A queue at the array or on a link costs its own time, and brings next to no further work.

use super::*;
use blockpool_block::Time;
use blockpool_pool::boot_trace::{self, Boot, Step};

const PAGE_BLOCKS: u64 = 128;

/// Desktops that each keep some reads open.
struct Storm {
    cluster: Cluster,
    desktops: Vec<Desktop>,
    /// By tag: the desktop, the blocks, and when the read began.
    open: BTreeMap<u64, (usize, BlockRange, Time)>,
    blocks_read: u64,
    longest_wait: Duration,
}

struct Desktop {
    host: usize,
    image: u64,
    reads: Box<dyn Fn(u64) -> BlockRange>,
    begun: u64,
}

impl Storm {
    fn begin(cluster: Cluster, desktops: Vec<Desktop>, depth: usize) -> Storm {
        let mut storm =
            Storm { cluster, desktops, open: BTreeMap::new(), blocks_read: 0, longest_wait: Duration::ZERO };
        (0..depth).for_each(|_| (0..storm.desktops.len()).for_each(|desktop| storm.read_on(desktop)));
        storm
    }

    fn read_on(&mut self, number: usize) {
        let desktop = &mut self.desktops[number];
        let (range, image) = ((desktop.reads)(desktop.begun), image(desktop.image));
        desktop.begun += 1;
        self.cluster.reads += 1;
        let tag = self.cluster.reads;
        self.open.insert(tag, (number, range.clone(), self.cluster.bed.now));
        self.cluster.bed.call(desktop.host, |pool, now| pool.read_image(now, tag, number as u64, &image, range));
    }

    fn run_for(&mut self, span: Duration) {
        (self.blocks_read, self.longest_wait) = (0, Duration::ZERO);
        let end = self.cluster.bed.now + span;
        while self.cluster.bed.step(end) {
            while let Some((tag, blocks)) = self.cluster.bed.found.pop_front() {
                let (desktop, range, began) = self.open.remove(&tag).unwrap();
                assert_eq!(blocks[0], content(self.desktops[desktop].image, range.start));
                self.blocks_read += blocks.iter().flatten().count() as u64;
                self.longest_wait = self.longest_wait.max(self.cluster.bed.now.since(began));
                self.read_on(desktop);
            }
        }
        let waits = self.open.values().map(|(_, _, began)| end.since(*began));
        self.longest_wait = waits.fold(self.longest_wait, Duration::max);
    }
}

/// Each host has a desktop of each image. They all read the same blocks, each from a page of its own. Gives the array's ops
/// for each distinct read, from 10 s to 30 s after the stall.
fn cost_after_stall(hosts: usize, images: u64, depth: usize, iops: u32, stall: Duration) -> f64 {
    let mut cluster = Cluster::new(hosts, 1 << 14);
    (cluster.bed.array.op_time, cluster.bed.array.latency) = (SECOND / iops, SECOND / iops + SECOND / 200);
    let desktop = |host, image| {
        let start = |read: u64| read * 7919 % 100_003 * PAGE_BLOCKS;
        Desktop { host, image: 10 + image, reads: Box::new(move |read| start(read)..start(read) + 1), begun: 0 }
    };
    let desktops = (0..images).flat_map(|image| (0..hosts).map(move |host| desktop(host, image))).collect();
    let mut storm = Storm::begin(cluster, desktops, depth);
    storm.run_for(5 * SECOND);
    storm.cluster.bed.array.stall_until(storm.cluster.bed.now + stall);
    storm.run_for(stall + 10 * SECOND);
    let count = |storm: &Storm| {
        let leaders = storm.desktops.chunks(hosts).map(|alike| alike.iter().map(|it| it.begun).max().unwrap());
        (storm.cluster.bed.array.ops, leaders.sum::<u64>())
    };
    let before = count(&storm);
    storm.run_for(20 * SECOND);
    let (ops, reads) = (count(&storm).0 - before.0, count(&storm).1 - before.1);
    // The array must not be busy with older doubles either.
    let cost = ops.max(20 * u64::from(iops)) as f64 / reads as f64;
    println!("{hosts} hosts, {images} images, depth {depth}, {iops} ops/s, {stall:?}: {cost:.2} ops for a read");
    cost
}

#[test]
fn a_cold_storm_goes_on_at_full_speed_after_the_array_has_stood_still() {
    assert!(cost_after_stall(12, 6, 16, 400, 3 * SECOND) <= 1.5);
}

#[test]
fn so_does_one_of_twice_the_hosts_and_depth_after_twice_the_stall() {
    assert!(cost_after_stall(24, 6, 32, 200, 6 * SECOND) <= 1.5);
}

#[test]
fn so_does_one_whose_queue_at_the_array_is_always_seconds_long() {
    assert!(cost_after_stall(24, 6, 64, 60, 6 * SECOND) <= 1.5);
}

#[test]
fn so_does_one_in_which_most_hosts_have_no_read_of_their_own_to_judge_by() {
    assert!(cost_after_stall(96, 1, 32, 100, 20 * SECOND) <= 1.5);
}

/// Host 0's desktops read whole pages that their homes have in memory, each once. A trace may foresee those reads.
fn narrow_storm(hosts: usize, depth: usize, mbit: u32, has_trace: bool) -> Storm {
    let (mut cluster, desktops, pages) = (Cluster::new(hosts, 1 << 17), 16, 48);
    // No guess foresees jumps, so desktops then ask for the trace.
    let stride = if has_trace { 7 } else { 1 };
    let start = move |desktop: u64, read: u64| (desktop * pages + read * stride % pages) * PAGE_BLOCKS;
    if has_trace {
        let steps = (0..desktops * pages).map(|step| start(step / pages, step % pages));
        let steps = steps.flat_map(|start| Step::of(start..start + PAGE_BLOCKS));
        let slot =
            boot_trace::encode(VolumeId(0), 0, &[Boot { reader: 99, steps: steps.collect(), is_complete: true }]);
        let places = (boot_trace::slot_start(0)..).map(|addr| (Volume::boot_trace(VolumeId(0)).id, addr));
        cluster.bed.array.traces.extend(places.zip(Block::split(&slot)));
    }
    cluster.read(1, 0, 0..desktops * pages * PAGE_BLOCKS);
    cluster.bed.run_for(SECOND);
    cluster.bed.hosts[0].link_block_time = Some(Duration::from_micros(8 * BLOCK_BYTES as u64) / mbit);
    let desktop = |number: u64| {
        let start = move |read| start(number, read);
        Desktop { host: 0, image: 0, reads: Box::new(move |read| start(read)..start(read) + PAGE_BLOCKS), begun: 0 }
    };
    Storm::begin(cluster, (0..desktops).map(desktop).collect(), depth)
}

#[test]
fn a_full_link_carries_each_block_once() {
    let loads = [(12, 4, 200, false), (12, 4, 200, true), (24, 8, 200, true), (3, 4, 100, false), (12, 4, 40, true)];
    let waste = loads.map(|(hosts, depth, mbit, has_trace)| {
        let mut storm = narrow_storm(hosts, depth, mbit, has_trace);
        storm.run_for(3 * SECOND);
        let (carried, from_array) = (storm.cluster.bed.hosts[0].link_blocks, storm.cluster.bed.array.blocks_read);
        storm.run_for(5 * SECOND);
        let carried = storm.cluster.bed.hosts[0].link_blocks - carried;
        let from_array = storm.cluster.bed.array.blocks_read - from_array;
        let capacity = u64::from(mbit) * 5_000_000 / 8 / BLOCK_BYTES as u64;
        println!("{hosts} hosts, depth {depth}, {mbit} Mbit/s: {} read, {carried} carried, {from_array} from the array, {:?}", storm.blocks_read, storm.longest_wait);
        (carried + from_array).max(capacity) as f64 / storm.blocks_read as f64
    });
    assert!(waste.iter().all(|waste| *waste <= 1.2), "{waste:?}");
}

#[test]
fn on_a_full_link_a_light_reader_does_not_wait_for_the_others_queues() {
    let mut storm = narrow_storm(12, 8, 200, false);
    storm.run_for(SECOND);
    storm.desktops.push(Desktop { host: 0, image: 2, reads: Box::new(|read| read * 4096..read * 4096 + 1), begun: 0 });
    storm.read_on(storm.desktops.len() - 1);
    storm.run_for(5 * SECOND);
    let reads = storm.desktops.last().unwrap().begun;
    assert!(reads >= 10, "{reads}");
}

#[test]
fn on_a_full_link_homes_that_stand_still_are_passed_by_in_time() {
    for paused in [1, 4] {
        let mut storm = narrow_storm(12, 1, 200, false);
        storm.run_for(2 * SECOND);
        let usual = storm.longest_wait;
        (2..2 + paused).for_each(|host| storm.cluster.bed.hosts[host].silent = true);
        storm.run_for(4 * SECOND);
        assert!(storm.longest_wait < usual + 3 * SECOND / 2, "{paused}: {:?} after {usual:?}", storm.longest_wait);
    }
}

#[test]
fn homes_without_the_array_are_passed_by_while_an_image_hangs_for_all() {
    let mut cluster = Cluster::new(4, 1 << 14);
    let for_ever = cluster.bed.now + 3600 * SECOND;
    cluster.bed.array.image_delay = 3600 * SECOND;
    (0..20).for_each(|page| cluster.start_read(0, &image(10), page * 1024..page * 1024 + 1));
    cluster.bed.run_for(5 * SECOND);
    cluster.bed.array.image_delay = Duration::ZERO;
    (1..4).for_each(|host| cluster.bed.hosts[host].without_array_until = for_ever);
    (0..100).for_each(|page| cluster.start_read(0, &image(11), page * 1024..page * 1024 + 1));
    cluster.bed.run_for(3 * SECOND);
    assert_eq!(cluster.bed.found.len(), 100);
}
