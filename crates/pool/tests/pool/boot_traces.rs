//! Boot traces: learned, saved, followed, and of no harm when they are wrong.

use super::*;

const STEPS: usize = 3000;

/// One read in each page, so that no guess around a miss is any help.
fn order(seed: u64) -> Vec<BlockAddr> {
    let mut random = Random::new(seed);
    (0..STEPS).map(|_| random.below(1 << 17) * 128).collect()
}

/// Leaves out a tenth, and shuffles each run of 64 reads.
fn varied(order: &[BlockAddr], seed: u64) -> Vec<BlockAddr> {
    let mut random = Random::new(seed);
    let mut order: Vec<_> = order.iter().copied().filter(|_| random.below(10) > 0).collect();
    order.chunks_mut(64).for_each(|run| run.sort_by_cached_key(|_| random.next_u64()));
    order
}

impl Cluster {
    /// After which the boot counts as complete.
    fn boot_and_rest(&mut self, reader: u64, addresses: &[BlockAddr]) -> usize {
        let waits = self.boot(reader as usize % self.bed.hosts.len(), reader, addresses);
        self.bed.run_for(11 * SECOND);
        waits
    }

    fn restart(&mut self) {
        self.bed.restart();
        self.bed.run_for(SECOND);
        (self.bed.array.ops, self.bed.array.index_ops, self.bed.blocks_sent) = (0, 0, 0);
    }

    /// Each step of a boot takes one read of the image, and one of its index if it has one.
    fn assert_little_else_was_read(&self) {
        let (ops, index_ops) = (self.bed.array.ops, self.bed.array.index_ops);
        assert!((ops - index_ops).max(index_ops) < STEPS as u64 * 11 / 10, "{ops}, of which {index_ops} of the index");
    }

    /// The parts of what was prefetched, from the array and from hosts, that were used.
    fn shares_used(&self) -> [f64; 2] {
        [
            self.sum(|it| it.windows_prefetched_from_array_used) as f64
                / self.sum(|it| it.windows_prefetched_from_array) as f64,
            self.sum(|it| it.blocks_prefetched_from_hosts_used) as f64
                / self.sum(|it| it.blocks_prefetched_from_hosts) as f64,
        ]
    }

    fn damage_traces(&mut self, is_chosen: impl Fn(BlockAddr) -> bool) {
        let chosen = self.bed.array.traces.iter_mut().filter(|((_, addr), _)| is_chosen(*addr));
        chosen.for_each(|(_, content)| *content = block(1));
    }
}

fn cluster() -> Cluster {
    Cluster::new(4, 1 << 19)
}

/// For tests that count the array's ops, of which an index takes its share.
fn with_and_without_index(test: impl Fn(Cluster)) {
    for index in [image(0).index, None] {
        test(Cluster { booted: Image { index, ..image(0) }, ..cluster() });
    }
}

#[test]
fn after_every_host_has_restarted_a_desktop_that_differs_hardly_waits_and_little_is_wasted() {
    let mut cluster = cluster();
    assert!(cluster.boot_and_rest(0, &varied(&order(0), 0)) > STEPS * 8 / 10);
    (1..7).for_each(|reader| _ = cluster.boot_and_rest(reader, &varied(&order(0), reader)));
    cluster.restart();
    let waits = cluster.boot_and_rest(9, &varied(&order(0), 9));
    assert!(waits < STEPS / 30, "{waits}");
    assert!(cluster.shares_used().iter().all(|share| *share > 0.8), "{:?}", cluster.shares_used());
}

#[test]
fn the_reads_that_a_desktop_makes_later_than_the_trace_has_them_are_fetched_too() {
    let (mut cluster, mut order) = (cluster(), order(0));
    cluster.boot_and_rest(0, &order);
    cluster.restart();
    order[..64].rotate_left(40);
    let waits = cluster.boot(1, 1, &order[..64]);
    assert!(waits < 30, "{waits}");
}

/// Of 40 later reads in pages that the trace lacks, how many have to wait.
fn waits_in_holes(op_time: Duration) -> usize {
    let (mut cluster, pages) = (cluster(), order(0));
    cluster.boot_and_rest(0, &pages);
    cluster.restart();
    cluster.bed.array.op_time = op_time;
    cluster.boot(1, 1, &pages[..200]);
    // After each twenty steps the desktop strays into a page, and comes back for two more parts of it.
    let mut waits = 0;
    for (steps, stray) in pages[200..600].chunks(20).zip((1 << 23..).step_by(1024)) {
        cluster.boot(1, 1, &[stray]);
        cluster.boot(1, 1, steps);
        waits += cluster.boot(1, 1, &[stray + 48, stray + 112]);
    }
    waits
}

#[test]
fn a_page_that_the_trace_lacks_is_read_whole_unless_the_array_is_far_too_slow() {
    let [busy, overloaded] = [300, 5000].map(|micros| waits_in_holes(Duration::from_micros(micros)));
    assert!(busy < 20 && overloaded > 35, "{busy}, {overloaded}");
}

#[test]
fn tools_that_read_only_a_header_do_not_outvote_the_first_boot() {
    let mut cluster = cluster();
    (1..=5).for_each(|reader| _ = cluster.boot_and_rest(reader, &[0]));
    cluster.boot_and_rest(0, &order(0));
    cluster.restart();
    let waits = cluster.boot(1, 9, &order(0));
    assert!(waits < STEPS / 30, "{waits}");
}

#[test]
fn a_boot_that_never_pauses_is_saved_within_a_minute() {
    let mut cluster = cluster();
    for addr in &order(0)[..600] {
        cluster.boot(0, 0, &[*addr]);
        cluster.bed.run_for(SECOND / 10);
    }
    cluster.restart();
    assert!(cluster.boot(1, 1, &order(0)[..500]) < 50);
}

#[test]
fn a_trace_helps_other_hosts_while_it_is_being_learned() {
    let (mut cluster, order) = (cluster(), order(0));
    cluster.boot(0, 0, &order[..1000]);
    let waits = cluster.boot(1, 1, &order[..900]);
    assert!(waits < 50, "{waits}");
}

#[test]
fn the_trace_follows_a_change_of_habit() {
    with_and_without_index(|mut cluster| {
        let old = order(0);
        let new = [&old[..1000], &order(1)[..2000]].concat();
        (0..5).for_each(|reader| _ = cluster.boot_and_rest(reader, &old));
        (5..10).for_each(|reader| _ = cluster.boot_and_rest(reader, &new));
        cluster.restart();
        assert!(cluster.boot_and_rest(10, &new) < STEPS / 30);
        cluster.assert_little_else_was_read();
    });
}

#[test]
fn neither_a_hostile_desktop_nor_backups_nor_desktops_that_wake_up_spoil_the_trace() {
    with_and_without_index(|mut cluster| {
        let honest = order(0);
        (0..4).for_each(|reader| _ = cluster.boot_and_rest(reader, &honest));
        let padded: Vec<_> = honest.iter().zip(order(1)).flat_map(|(addr, junk)| [*addr, junk]).collect();
        for round in 0..6 {
            cluster.boot_and_rest(66, &padded);
            cluster.boot_and_rest(100 + round, &order(2)[..100]);
            cluster.boot_and_rest(200 + round, &Vec::from_iter((0..5000).map(|n| n * 4)));
            cluster.bed.run_for(120 * SECOND);
        }
        cluster.restart();
        assert!(cluster.boot_and_rest(9, &honest) < STEPS / 30);
        cluster.assert_little_else_was_read();
    });
}

#[test]
fn a_guest_that_only_begins_to_boot_has_little_read_for_it() {
    let (mut cluster, order) = (cluster(), [0, 1, 2, 3].map(order).concat());
    cluster.boot_and_rest(0, &order);
    cluster.restart();
    for (reader, start) in (1..).zip((0..order.len()).step_by(2000)) {
        cluster.boot_and_rest(reader, &order[start..start + 12]);
    }
    assert!(cluster.bed.array.ops < order.len() as u64 / 4, "{}", cluster.bed.array.ops);
}

#[test]
fn a_torn_save_leaves_the_one_before_and_a_lost_trace_is_learned_again() {
    let (mut cluster, order) = (cluster(), order(0));
    (0..3).for_each(|reader| _ = cluster.boot_and_rest(reader, &order));
    let whole = cluster.bed.array.traces.clone();
    for slot in 0..2 {
        cluster.bed.array.traces = whole.clone();
        cluster.damage_traces(|addr| addr == blockpool_pool::boot_trace::slot_start(slot) + 1);
        cluster.restart();
        assert!(cluster.boot(0, 5, &order) < STEPS / 30);
    }
    cluster.damage_traces(|_| true);
    cluster.restart();
    assert!(cluster.boot_and_rest(6, &order) > STEPS * 9 / 10);
    cluster.restart();
    assert!(cluster.boot_and_rest(7, &order) < STEPS / 30);
}

#[test]
fn warming_loads_the_whole_boot_while_a_real_miss_waits_little() {
    with_and_without_index(|mut cluster| {
        let order = order(0);
        cluster.boot_and_rest(0, &order);
        cluster.restart();
        cluster.bed.array.op_time = Duration::from_millis(1);
        cluster.bed.call(2, |pool, now| pool.warm(now, &cluster.booted));
        cluster.bed.run_for(SECOND);
        assert!(cluster.bed.array.ops > 900, "the array is kept busy");
        assert!(cluster.read(0, 2, 0..1) < Duration::from_millis(50));
        // The pieces of the index take as many ops as the boot itself.
        cluster.bed.run_for(if cluster.booted.index.is_some() { 6 } else { 3 } * SECOND);
        cluster.boot(1, 1, &order);
        assert!(cluster.sum(|stats| stats.blocks_from_array) <= 1);
    });
}

#[test]
fn a_desktop_goes_on_along_the_trace_when_any_one_host_dies() {
    for dead in 1..4 {
        let (mut cluster, order) = (cluster(), order(0));
        cluster.boot_and_rest(dead as u64, &order);
        cluster.boot(0, 8, &order[..500]);
        cluster.bed.hosts[dead].silent = true;
        cluster.bed.set_members((0..4).filter(|host| *host != dead));
        let waits = cluster.boot(0, 8, &order[500..]);
        assert!(waits < STEPS / 10, "{waits}");
    }
}
