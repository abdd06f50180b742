//! What the pool holds on to when it is full.

use super::*;
use blockpool_block::STORED_BLOCK_BYTES;

#[test]
fn an_image_of_three_quarters_of_all_memory_stays() {
    let mut cluster = Cluster::new(8, 8192);
    let blocks = 8 * 8192 * 3 / 4;
    cluster.read(0, 0, 0..blocks);
    cluster.bed.run_for(SECOND);
    assert!(cluster.array_blocks(|cluster| cluster.read(1, 0, 0..blocks)) < blocks / 20);
}

#[test]
fn one_host_passes_a_disk_of_three_quarters_of_all_memory_to_the_others() {
    let mut cluster = Cluster::new(8, 4096);
    let blocks = 8 * 4096 * 3 / 4;
    cluster.keep(0, 0..blocks);
    assert!(cluster.fetch(1, 0..blocks) as u64 > blocks * 95 / 100);
}

#[test]
fn neither_a_scan_nor_a_flood_of_writes_nor_pins_push_out_the_boot_set() {
    let mut cluster = Cluster::new(4, 4096);
    for host in 0..3 {
        cluster.read(host, 0, 0..3072);
    }
    cluster.read(0, 2, 0..32768);
    let pins: Vec<_> = (0..4)
        .flat_map(|host| own_blocks(50_000..52_000).into_iter().map(move |block| (host, block)))
        .map(|(host, block)| cluster.bed.hosts[host].store.pin(block))
        .collect();
    (0..4).for_each(|host| cluster.keep(host, host as u64 * 8192..(host as u64 + 1) * 8192));
    assert_eq!(cluster.array_blocks_below(|_| 3072, |cluster| cluster.read(3, 0, 0..3072)), 0);
    assert!(cluster.bed.hosts.iter().all(|host| host.store.used_bytes() <= host.store.capacity_bytes()));
    drop(pins);
}

#[test]
fn blocks_that_are_kept_if_there_is_room_push_out_none_that_was_read_once() {
    let mut cluster = Cluster::new(4, 4096);
    cluster.read(0, 0, 0..6144);
    cluster.bed.run_for(SECOND);
    for start in (0..32_768).step_by(64) {
        cluster.bed.call(start as usize / 64 % 4, |pool, now| pool.keep_if_room(now, own_blocks(start..start + 64)));
        cluster.bed.run_for(SECOND / 100);
    }
    let is_held = |block: &Block| cluster.bed.hosts.iter().any(|host| host.store.peek(&block.fingerprint()).is_some());
    assert!(own_blocks(28_672..32_768).iter().all(is_held));
    assert_eq!(cluster.array_blocks_below(|_| 6144, |cluster| cluster.read(1, 0, 0..6144)), 0);
}

#[test]
fn reads_work_with_next_to_no_memory() {
    for memory_blocks in [0, 1, 30] {
        let mut cluster = Cluster::new(3, memory_blocks);
        for host in [0, 1, 2, 0] {
            cluster.read(host, 0, 100..700);
        }
    }
}

/// Without them the blocks are still in the pool, but nobody knows their fingerprints.
#[test]
fn a_host_that_reads_much_keeps_the_maps_that_it_is_the_home_of() {
    let mut cluster = Cluster::new(32, 2048);
    let blocks = 32 * 2048 / 2;
    cluster.read(0, 0, 0..blocks);
    cluster.bed.run_for(SECOND);
    let again = cluster.array_blocks(|cluster| cluster.read(1, 0, 0..blocks));
    assert!(again < blocks / 200, "{again} of {blocks}");
}

#[test]
fn a_block_that_its_disk_overwrote_elsewhere_makes_way_first_unless_others_read_it() {
    let mut cluster = Cluster::new(4, 8192);
    cluster.keep(0, 0..1000);
    assert_eq!(cluster.fetch(1, 0..1000), 1000);
    assert_eq!(cluster.fetch(2, 0..100), 100);
    let overwritten: Vec<_> = own_blocks(0..600).iter().map(Block::fingerprint).collect();
    cluster.bed.call(1, |pool, _| pool.give_up(&overwritten));
    cluster.bed.run_for(SECOND);
    assert_eq!(cluster.sum(|stats| stats.kept_bytes), 1000 * BLOCK_BYTES as u64);
    // The keeper runs short of just as much memory as they take, and the disk's host of all.
    let listed = cluster.sum(|stats| stats.directory_bytes);
    for (host, blocks) in [(0, 500), (1, 1000)] {
        let store = &cluster.bed.hosts[host].store;
        store.set_withheld_bytes(store.capacity_bytes() - store.used_bytes() + blocks * STORED_BLOCK_BYTES);
        store.set_withheld_bytes(0);
        cluster.bed.call(host, |pool, now| pool.keep(now, own_blocks(999..1000)));
    }
    cluster.bed.run_for(SECOND);
    assert_eq!(cluster.sum(|stats| stats.kept_bytes), 500 * BLOCK_BYTES as u64);
    assert_eq!((cluster.sum(|stats| stats.directory_bytes), cluster.sum(|stats| stats.blocks_passed)), (listed / 2, 0));
    assert_eq!((cluster.fetch(3, 0..100), cluster.fetch(3, 100..600), cluster.fetch(3, 600..1000)), (100, 0, 400));
}

#[test]
fn hosts_whose_dirty_data_comes_and_goes_do_not_pass_their_blocks_to_and_fro() {
    let mut cluster = Cluster::new(2, 8192);
    let burst = |cluster: &mut Cluster, host: usize| {
        let store = cluster.bed.hosts[host].store.clone();
        let dirty = Vec::from_iter(own_blocks(1 << 20..(1 << 20) + 6000).into_iter().map(|block| store.pin(block)));
        cluster.keep(host, 0..1);
        drop(dirty);
        let fresh = 100_000 + cluster.bed.now.since(Default::default()).as_millis() as u64;
        cluster.keep(host, fresh..fresh + 1);
    };
    (0..2).for_each(|host| cluster.keep(host, host as u64 * 3000..(host as u64 + 1) * 3000));
    (0..12).for_each(|turn| burst(&mut cluster, turn % 2));
    let passed = cluster.sum(|stats| stats.blocks_passed);
    assert!(passed < 2000, "{passed}");

    cluster.bed.run_for(120 * SECOND);
    cluster.keep(1, 9000..9001);
    cluster.keep(0, 10_000..19_000);
    assert!(cluster.sum(|stats| stats.blocks_passed) > passed + 2500, "room that has lasted is offered again");
}

#[test]
fn what_one_disk_has_overwritten_is_still_found_for_another() {
    for overwriter in [0, 1] {
        let mut cluster = Cluster::new(4, 8192);
        cluster.keep(0, 0..1000);
        let overwritten: Vec<_> = own_blocks(0..1000).iter().map(Block::fingerprint).collect();
        cluster.bed.call(overwriter, |pool, _| pool.give_up(&overwritten));
        cluster.bed.run_for(SECOND);
        assert_eq!((cluster.fetch(0, 0..500), cluster.fetch(2, 500..1000)), (500, 500));
    }
}

#[test]
fn unused_guesses_push_out_no_blocks_that_were_read() {
    let mut cluster = Cluster::new(4, 8192);
    cluster.read(0, 0, 0..16_384);
    cluster.bed.run_for(SECOND);
    // Each new reader may guess a few pages, and uses none of them. Hosts guess the same, as their desktops would.
    for reader in 0..1200 {
        let start = reader / 4 * 4096;
        cluster.bed.call(reader as usize % 4, |pool, now| pool.read_image(now, 0, reader, &image(2), start..start + 8));
        cluster.next_found();
        cluster.bed.run_for(SECOND / 50);
    }
    assert!(cluster.sum(|stats| stats.windows_prefetched_from_array) * 16 > 4 * 8192);
    // The pieces of the guessed pages may push one page out of a map.
    assert!(cluster.array_blocks(|cluster| cluster.read(1, 0, 0..16_384)) <= 128);
}

#[test]
fn reads_of_an_image_that_hangs_wait_off_the_array_and_only_those_still_wanted_are_made() {
    const READS: u64 = 3000;
    let mut cluster = Cluster::new(1, 8192);
    cluster.bed.array.image_delay = 10 * SECOND;
    (0..READS).for_each(|read| cluster.start_read(0, &image(0), read * 16..read * 16 + 1));
    cluster.bed.run_for(SECOND);
    let sent = cluster.image_ops();
    assert!(sent < READS - 500, "{sent} requests are at the array");
    cluster.start_read(0, &image(2), 0..1);
    assert!(cluster.image_ops() > sent, "another image waits too");

    let kept = READS - 100;
    cluster.bed.call(0, |pool, _| pool.cancel_reads(&(1..=kept).collect()));
    for _ in kept..=READS {
        let (tag, blocks) = cluster.next_found();
        assert_eq!(blocks, [if tag > READS { content(2, 0) } else { content(0, (tag - 1) * 16) }]);
    }
    cluster.bed.run_for(30 * SECOND);
    assert!(cluster.image_ops() < sent + 200, "abandoned reads have been made");
}
