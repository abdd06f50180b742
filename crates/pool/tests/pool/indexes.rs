//! What an index saves, and that a bad one costs only speed (R13).

use super::*;
use blockpool_block::Fingerprint;
use blockpool_pool::index::{self, ENTRIES, Layout, Node};

const BLOCKS: u64 = 1 << 15;
const LATENCY: Duration = Duration::from_millis(5);

impl Cluster {
    /// An image that has the content of `id` in its first [`BLOCKS`], and by its index nothing after them.
    fn indexed(&mut self, id: u64) -> Image {
        let image = image(id);
        let fingerprint = |addr| content(id, addr).map_or(Fingerprint::ZERO, |block| block.fingerprint());
        let piece = |page| (page, Some(index::listing((page * ENTRIES..(page + 1) * ENTRIES).map(fingerprint))));
        let (digest, blocks) = index::build(Layout::of(&image.volume), (0..BLOCKS / ENTRIES).map(piece));
        self.bed.array.indexes.insert(Layout::of(&image.volume).volume().id, blocks.into_iter().collect());
        Image { index: Some(digest), ..image }
    }

    fn get(&mut self, host: usize, image: &Image, range: BlockRange) -> Vec<Option<Block>> {
        self.start_read(host, image, range);
        self.next_found().1
    }

    /// Reads and checks 16 KiB at each address. Returns how long that took.
    fn visit(&mut self, host: usize, image: &Image, addresses: impl IntoIterator<Item = BlockAddr>) -> Duration {
        let began = self.bed.now;
        for range in addresses.into_iter().map(|addr| addr..addr + 4) {
            let expected: Vec<_> = range.clone().map(|addr| content(image.id.0, addr)).collect();
            assert_eq!(self.get(host, image, range), expected);
        }
        self.bed.now.since(began)
    }

    fn spoil_image_1(&mut self, at: BlockAddr) {
        self.bed.array.content = Box::new(move |volume, addr| match (volume, addr) {
            ("1", addr) if addr == at => Some(block(OWN)),
            _ => content(volume.parse().unwrap(), addr),
        });
    }
}

/// One address in each page, in an order that no guess follows.
fn one_in_each_page() -> impl Iterator<Item = BlockAddr> {
    (0..BLOCKS / ENTRIES).map(|turn| turn * 37 % (BLOCKS / ENTRIES) * ENTRIES + 40)
}

#[test]
fn holes_are_not_read() {
    let mut cluster = Cluster::new(4, 1 << 16);
    let image = cluster.indexed(0);
    cluster.visit(0, &image, one_in_each_page());
    cluster.bed.run_for(SECOND);
    let read = cluster.array_blocks(|cluster| {
        for start in [BLOCKS, BLOCKS + 1000, 1 << 23] {
            assert_eq!(cluster.get(1, &image, start..start + 200), vec![Some(Block::ZERO); 200]);
        }
    });
    assert_eq!(read, 0);
}

#[test]
fn content_that_the_pool_has_under_another_image_is_not_read_again() {
    let mut cluster = Cluster::new(4, 1 << 16);
    cluster.read(0, 0, 0..BLOCKS + SHIFT);
    cluster.bed.run_for(SECOND);
    let image = cluster.indexed(1);
    assert_eq!(cluster.array_blocks(|cluster| cluster.visit(1, &image, one_in_each_page())), 0);
    assert_eq!(cluster.sum(|stats| stats.index_blocks_unusable), 0);
}

#[test]
fn a_new_version_whose_first_reads_are_new_soon_stops_reading_what_the_pool_has() {
    let mut cluster = Cluster::new(4, 1 << 16);
    cluster.read(0, 0, 8192..BLOCKS + SHIFT);
    cluster.bed.run_for(SECOND);
    let image = cluster.indexed(1);
    cluster.visit(1, &image, one_in_each_page().filter(|addr| *addr < 2048));
    let old: Vec<_> = one_in_each_page().filter(|addr| *addr > 8192).collect();
    let (first, last) = old.split_at(old.len() / 2);
    assert!(cluster.array_blocks(|cluster| cluster.visit(1, &image, first.to_vec())) > 0);
    assert_eq!(cluster.array_blocks(|cluster| cluster.visit(1, &image, last.to_vec())), 0);
}

#[test]
fn on_a_slow_network_an_index_hardly_slows_a_cold_boot() {
    let [with, without] = [true, false].map(|is_indexed| {
        let mut cluster = Cluster::new(4, 1 << 16);
        cluster.bed.round_trip = Duration::from_millis(2);
        let image = if is_indexed { cluster.indexed(0) } else { image(0) };
        cluster.visit(0, &image, scattered(BLOCKS, 2000))
    });
    assert!(with < without.mul_f64(1.05), "{with:?} and {without:?}");
}

#[test]
fn misses_of_new_content_do_not_wait_for_the_index_and_the_array_in_turn() {
    let mut cluster = Cluster::new(4, 1 << 16);
    let image = cluster.indexed(0);
    let misses = one_in_each_page().count() as u32;
    let took = cluster.visit(0, &image, one_in_each_page());
    assert!(took < LATENCY * misses * 5 / 4, "{took:?} for {misses} misses");
}

#[test]
fn a_lost_or_misplaced_block_of_the_index_says_nothing() {
    for (level, is_lost) in (0..=3).flat_map(|level| [(level, true), (level, false)]) {
        let mut cluster = Cluster::new(4, 1 << 16);
        let image = cluster.indexed(0);
        let layout = Layout::of(&image.volume);
        let stored = cluster.bed.array.indexes.get_mut(&layout.volume().id).unwrap();
        let wrong = if is_lost { Block::ZERO } else { stored[&layout.addr(Node::above(1, 0))].clone() };
        stored.insert(layout.addr(Node::above(0, level)), wrong);
        cluster.visit(0, &image, one_in_each_page());
        assert!((1..=4).contains(&cluster.sum(|stats| stats.index_blocks_unusable)), "once on each host at most");
        assert_eq!(cluster.sum(|stats| stats.image_blocks_mismatched), 0);
    }
}

#[test]
fn an_index_that_hangs_holds_each_host_up_once() {
    let mut cluster = Cluster::new(4, 1 << 16);
    let image = cluster.indexed(0);
    cluster.bed.array.index_delay = 3600 * SECOND;
    let took = cluster.visit(0, &image, one_in_each_page());
    assert!(took < 4 * 7 * SECOND, "{took:?}");
}

#[test]
fn a_changed_block_is_not_served_however_late_its_piece_is() {
    let mut cluster = Cluster::new(4, 1 << 16);
    let image = cluster.indexed(1);
    cluster.spoil_image_1(301);
    cluster.bed.array.index_delay = SECOND / 2;
    assert_eq!(cluster.get(0, &image, 300..303), [content(1, 300), None, content(1, 302)]);
    assert_eq!(cluster.get(1, &image, 301..302), [None]);
    assert_eq!(cluster.bed.hosts[0].pool.stats().changed_images, [image.id]);

    cluster.spoil_image_1(BLOCKS);
    cluster.bed.call(0, |pool, _| pool.handle_image_checked(image.id));
    assert_eq!(cluster.bed.hosts[0].pool.stats().changed_images, []);
    assert_eq!(cluster.get(0, &image, 301..302), [content(1, 301)]);
}

#[test]
fn the_pool_gives_what_a_changed_block_should_be() {
    let mut cluster = Cluster::new(4, 1 << 16);
    let image = cluster.indexed(1);
    // After these, misses read the array without asking the pool first.
    cluster.visit(0, &image, one_in_each_page().filter(|addr| *addr > 4000));
    cluster.read(1, 0, 301 + SHIFT..302 + SHIFT);
    cluster.bed.run_for(SECOND);
    cluster.spoil_image_1(301);
    cluster.visit(2, &image, [300]);
    assert_eq!(cluster.sum(|stats| stats.image_blocks_mismatched), 1);
}
