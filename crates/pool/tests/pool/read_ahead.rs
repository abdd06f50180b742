//! What is fetched along a trace crosses a link once, and is read.

use super::*;
use blockpool_pool::{Message, Need};
use std::cell::Cell;
use std::rc::Rc;

const STEPS: usize = 1500;
const STEP_BLOCKS: u64 = 4;

/// One read in each page, so that no guess around a miss is any help.
fn order(seed: u64) -> Vec<BlockAddr> {
    let mut random = Random::new(seed);
    (0..STEPS).map(|_| random.below(1 << 17) * 128).collect()
}

impl Cluster {
    /// The pool has the boots of so many images, and host 0 has room for only `room_blocks`.
    fn with_boots(images: u64, room_blocks: usize) -> Cluster {
        let mut cluster = Cluster::new(8, 1 << 17);
        let store = &cluster.bed.hosts[0].store;
        store.set_withheld_bytes(store.capacity_bytes() - room_blocks * STORED_BLOCK_BYTES);
        cluster.bed.set_members(1..8);
        for number in 0..images {
            cluster.booted = image(10 + number);
            cluster.boot(1, 100 + number, &order(number));
        }
        // Any longer, and hosts would pull the boots.
        cluster.bed.run_for(SECOND);
        cluster.bed.set_members(1..8);
        cluster
    }

    /// Counts the blocks that come to host 0: for guests, and along traces.
    fn count_answers(&mut self) -> Rc<Cell<[u64; 2]>> {
        let counts = Rc::new(Cell::new([0; 2]));
        let shared = counts.clone();
        self.bed.tamper = Box::new(move |_, to, message| {
            if let (0, Message::Answer(answer)) = (to, message)
                && answer.need != Need::Guess
            {
                let mut counts = shared.get();
                counts[usize::from(answer.need != Need::Now)] += answer.blocks.len() as u64;
                shared.set(counts);
            }
            true
        });
        counts
    }

    /// Guests on host 0 each boot another image. In each round, each reads as many steps as its pace says.
    fn boot_side_by_side(&mut self, paces: &[usize], rounds: usize) -> u64 {
        let orders = Vec::from_iter((0..paces.len() as u64).map(order));
        for round in 0..rounds {
            for ((guest, pace), order) in (0..).zip(paces).zip(&orders) {
                self.booted = image(10 + guest);
                self.boot(0, guest, &order[round * pace..][..*pace]);
            }
        }
        (paces.iter().sum::<usize>() * rounds) as u64 * STEP_BLOCKS
    }
}

#[test]
fn many_guests_share_a_hosts_room() {
    let mut cluster = Cluster::with_boots(12, 16_000);
    let answers = cluster.count_answers();
    let read = cluster.boot_side_by_side(&[10; 12], STEPS / 10);
    let [missed, ahead] = answers.get();
    assert!(missed < read / 20 && ahead < read * 21 / 20, "{missed} and {ahead} for {read}");
}

#[test]
fn what_was_fetched_for_a_slow_guest_outlasts_what_fast_ones_have_read() {
    let mut cluster = Cluster::with_boots(4, 6000);
    let answers = cluster.count_answers();
    let read = cluster.boot_side_by_side(&[50, 50, 50, 5], STEPS / 50);
    let [missed, _] = answers.get();
    assert!(missed < 200, "{missed} of {read}");
}

#[test]
fn a_guest_that_reads_files_again_has_little_else_fetched_and_keeps_its_place() {
    let mut cluster = Cluster::with_boots(1, 2000);
    let (answers, order) = (cluster.count_answers(), order(0));
    let mut reads = order[..1000].to_vec();
    for (turn, steps) in order[1000..].chunks(25).enumerate() {
        reads.extend(order[500 + turn % 2 * 200 + turn * 8..][..8].iter().chain(steps));
    }
    let waits = cluster.boot(0, 0, &reads);
    let (read, moved) = (reads.len() as u64 * STEP_BLOCKS, answers.get().iter().sum::<u64>());
    assert!(waits < 150 && moved < read * 11 / 10, "{waits} waits, and {moved} blocks for {read}");
}

#[test]
fn a_guest_that_catches_up_with_a_prefetch_gets_its_blocks_once() {
    for is_cold in [false, true] {
        let mut cluster = Cluster::with_boots(1, 100_000);
        if is_cold {
            cluster.bed.run_for(30 * SECOND);
            cluster.bed.restart();
            cluster.bed.array.op_time = Duration::from_millis(1);
        } else {
            cluster.bed.hosts[0].link_block_time = Some(Duration::from_micros(200));
        }
        let (twice, mut sent) = (Rc::new(Cell::new(0)), BTreeMap::new());
        let shared = twice.clone();
        cluster.bed.tamper = Box::new(move |_, to, message| {
            if let (0, Message::Answer(answer)) = (to, message) {
                let before = sent.entry(answer.page.number).or_insert(0);
                shared.set(shared.get() + u64::from((*before & answer.mask).count_ones()));
                *before |= answer.mask;
            }
            true
        });
        let waited = cluster.boot(0, 0, &order(0)) as u64 * STEP_BLOCKS;
        cluster.bed.run_for(SECOND);
        assert!(waited > 400 && twice.get() < waited / 10, "{is_cold}: {twice:?} of {waited}");
    }
}

#[test]
fn what_every_guest_reads_again_after_its_eviction_is_fetched_ahead_again() {
    let mut cluster = Cluster::with_boots(0, 2000);
    let order = order(0);
    let reads = Vec::from_iter(order.iter().chain(order[500..1100].iter().rev().step_by(2)).copied());
    cluster.booted = image(10);
    cluster.boot(1, 100, &reads);
    cluster.bed.run_for(SECOND);
    let waits = cluster.boot(0, 0, &reads);
    assert!(waits < 50, "{waits}");
}

#[test]
fn pages_that_the_trace_lacks_are_not_fetched_for_a_guest_that_reads_no_more_of_them() {
    let mut cluster = Cluster::with_boots(1, 100_000);
    let strays = (1 << 23..).step_by(1024);
    let reads = Vec::from_iter(order(0).chunks(20).zip(strays).flat_map(|(steps, stray)| [steps, &[stray]].concat()));
    cluster.bed.blocks_sent = 0;
    cluster.boot(0, 0, &reads);
    let (read, moved) = (reads.len() as u64 * STEP_BLOCKS, cluster.bed.blocks_sent);
    assert!(moved < read * 3 / 2, "{moved} blocks for {read}");
}

#[test]
fn what_a_guest_has_left_out_does_not_push_out_what_it_has_read() {
    let mut cluster = Cluster::with_boots(1, 4500);
    let reads = Vec::from_iter(order(0).into_iter().step_by(2));
    cluster.boot(0, 0, &reads);
    let is_gone = |addr: &&BlockAddr| cluster.bed.hosts[0].pool.peek(cluster.booted.id, **addr).is_none();
    let gone = reads.iter().filter(is_gone).count();
    assert!(gone < reads.len() / 20, "{gone}");
}
