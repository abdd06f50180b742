//! An idle pool fills itself with the images, and no guest pays for that.

use super::*;
use blockpool_pool::Pool;

const BLOCKS: u64 = 1 << 13;

impl Cluster {
    /// An image of [`BLOCKS`] of the content of `id`, and as many of zeros.
    fn whole_image(&mut self, id: u64) -> Image {
        let image = image_of_size(id, 2 * BLOCKS * BLOCK_BYTES as u64);
        let (digest, blocks) = build_index(id, &image.volume, BLOCKS, Some(Block::ZERO));
        self.bed.array.indexes.insert(Layout::of(&image.volume).volume().id, blocks);
        Image { index: Some(digest), ..image }
    }

    /// Returns how many blocks the array gave.
    fn prewarm(&mut self, images: &[&Image], time: Duration) -> u64 {
        self.array_blocks(|cluster| {
            cluster.bed.call(0, |pool, now| pool.handle_images(now, images.iter().copied().cloned().collect()));
            cluster.bed.run_for(time);
        })
    }

    /// Reads and checks all content. Returns how many blocks the array gave.
    fn read_whole(&mut self, host: usize, image: &Image) -> u64 {
        let read = |cluster: &mut Cluster| {
            for range in (0..BLOCKS).step_by(32).map(|start| start..start + 32) {
                cluster.start_read(host, image, range.clone());
                assert_eq!(cluster.next_found().1, Vec::from_iter(range.map(|addr| content(image.id.0, addr))));
            }
        };
        self.array_blocks_below(|_| BLOCKS, read)
    }
}

#[test]
fn images_are_read_once_without_their_holes_and_a_later_one_without_what_it_shares() {
    let mut cluster = Cluster::new(4, 1 << 15);
    let [old, new] = [0, 1].map(|id| cluster.whole_image(id));
    assert_eq!(cluster.prewarm(&[&old], 10 * SECOND), BLOCKS);
    assert_eq!(cluster.prewarm(&[&old, &new], 10 * SECOND), SHIFT);
    assert_eq!(cluster.sum(|stats| stats.images_prewarmed), 4 * 2);
    let ops = cluster.bed.array.ops;
    cluster.prewarm(&[&old, &new], 3600 * SECOND);
    assert_eq!(cluster.bed.array.ops, ops);
    assert_eq!([&old, &new].map(|image| cluster.read_whole(1, image)), [0, 0]);
}

#[test]
fn the_pages_of_a_host_that_has_gone_are_loaded_again() {
    let mut cluster = Cluster::new(4, 1 << 15);
    let image = cluster.whole_image(0);
    cluster.prewarm(&[&image], 10 * SECOND);
    cluster.bed.hosts[3].silent = true;
    cluster.bed.set_members(0..3);
    cluster.bed.run_for(10 * SECOND);
    assert_eq!(cluster.read_whole(1, &image), 0);
}

#[test]
fn in_a_small_pool_the_boot_comes_first_and_nothing_is_evicted() {
    let mut cluster = Cluster::new(4, 1 << 13);
    let boot = scattered(1 << 17, 300);
    cluster.boot(0, 1, &boot);
    cluster.bed.run_for(20 * SECOND);
    cluster.bed.restart();
    (0..4).for_each(|host| cluster.keep(host, host as u64 * 1000..(host as u64 + 1) * 1000));
    cluster.prewarm(&[&image(0), &image(2)], 3600 * SECOND);
    assert_eq!(cluster.sum(|stats| stats.blocks_passed), 0);
    assert_eq!(cluster.fetch(0, 0..4000), 4000);
    cluster.boot(1, 2, &boot);
    assert_eq!(cluster.sum(|stats| stats.blocks_from_array), 0);
}

#[test]
fn a_deleted_image_makes_way_for_another() {
    let mut cluster = Cluster::new(1, 20_000);
    let [old, new] = [0, 2].map(|id| cluster.whole_image(id));
    cluster.prewarm(&[&old], 10 * SECOND);
    assert!(cluster.prewarm(&[&old, &new], 10 * SECOND) < BLOCKS / 2);
    cluster.prewarm(&[&new], 10 * SECOND);
    assert_eq!(cluster.read_whole(0, &new), 0);
}

#[test]
fn no_block_is_kept_that_is_changed_or_that_no_index_vouches_for() {
    let mut cluster = Cluster::new(4, 1 << 15);
    let [changed, with_lost_index] = [0, 2].map(|id| cluster.whole_image(id));
    cluster.bed.array.indexes.insert(Layout::of(&with_lost_index.volume).volume().id, BTreeMap::new());
    cluster.bed.array.content =
        Box::new(|volume, addr| if addr == 301 { Some(block(OWN)) } else { content(volume.parse().unwrap(), addr) });
    assert_eq!(cluster.prewarm(&[&image(3), &with_lost_index, &changed], 10 * SECOND), BLOCKS);
    assert_eq!(cluster.sum(|stats| stats.blocks_prewarmed), BLOCKS - 1);
    assert_eq!(cluster.sum(|stats| stats.changed_images.len() as u64), 1);
    cluster.start_read(0, &changed, 300..303);
    assert_eq!(cluster.next_found().1, [content(0, 300), None, content(0, 302)]);
}

#[test]
fn an_outage_of_the_array_only_postpones_it() {
    let mut cluster = Cluster::new(4, 1 << 15);
    let (image, until) = (cluster.whole_image(0), cluster.bed.now + 200 * SECOND);
    cluster.bed.hosts.iter_mut().for_each(|host| host.without_array_until = until);
    assert_eq!(cluster.prewarm(&[&image], 900 * SECOND), BLOCKS);
}

#[test]
fn it_stands_aside_while_a_guest_boots() {
    let mut cluster = Cluster::new(4, 1 << 16);
    cluster.prewarm(&[&image(2)], SECOND / 100);
    cluster.boot(0, 1, &scattered(1 << 17, 1000));
    assert_eq!(cluster.sum(|stats| stats.blocks_prewarmed), 0);
}

#[test]
fn it_stands_aside_while_a_guest_writes_much() {
    let mut cluster = Cluster::new(1, 1 << 16);
    for _ in 0..200 {
        cluster.bed.call(0, Pool::note_disks_request);
        cluster.prewarm(&[&image(2)], SECOND / 50);
    }
    assert_eq!(cluster.bed.array.ops, 0);
    assert!(cluster.prewarm(&[&image(2)], 10 * SECOND) > 0);
}

#[test]
fn many_hosts_leave_a_slow_array_without_a_long_queue() {
    let mut cluster = Cluster::new(64, 1 << 14);
    cluster.bed.array.op_time = Duration::from_micros(500);
    (0..64).for_each(|host| cluster.bed.call(host, Pool::note_disks_request));
    cluster.prewarm(&[&image(0)], SECOND);
    let miss = |number: u64| {
        cluster.bed.run_for(SECOND / 4);
        cluster.read(number as usize % 64, 10 + number, 0..1)
    };
    // With a page of each host in the queue, a read would take 256 ms.
    let mean = (0..40).map(miss).sum::<Duration>() / 40;
    let loaded = cluster.sum(|stats| stats.blocks_prewarmed);
    assert!(mean < 2 * cluster.bed.array.latency && loaded > 1 << 15, "{mean:?} beside {loaded} blocks");
}

#[test]
fn what_stays_unread_makes_way_for_the_copies_that_guests_keep_fetching() {
    let mut cluster = Cluster::new(8, 10_000);
    let used = cluster.whole_image(0);
    cluster.read_whole(0, &used);
    cluster.prewarm(&[&image(1), &image(2)], 100 * SECOND);
    let copies = |cluster: &Cluster| cluster.bed.hosts[1].pool.stats().local_copy_bytes / BLOCK_BYTES as u64;
    cluster.read_whole(1, &used);
    assert!(copies(&cluster) < 5500, "{}", copies(&cluster));
    (0..20).for_each(|_| assert_eq!(cluster.read_whole(1, &used), 0));
    assert!(copies(&cluster) > 6500, "{}", copies(&cluster));
}
