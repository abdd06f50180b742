//! Idle hosts pull every image's boot, and keep it.

use super::*;
use blockpool_pool::boot_trace::{self, Boot, Step};
use blockpool_pool::{ImageList, Message};
use std::cell::Cell;
use std::rc::Rc;

const PAGES: u64 = 240;
const BOOT_BLOCKS: u64 = PAGES * 8;
const HOSTS: usize = 4;

/// Two reads in each page, and no page near the one before.
fn boot_from(first: BlockAddr) -> Vec<BlockAddr> {
    (0..PAGES).map(|step| first + step * 77 % PAGES * 128).flat_map(|addr| [addr, addr + 8]).collect()
}

impl Cluster {
    /// Its hosts have `host.prewarm` off.
    fn without_prewarming(hosts: usize, memory_blocks: usize) -> Cluster {
        let mut cluster = Cluster::new(hosts, memory_blocks);
        cluster.bed.prewarm = false;
        cluster.bed.restart();
        cluster.bed.run_for(2 * SECOND);
        cluster
    }

    /// As a command does that borrows a trace.
    fn save_trace(&mut self, id: u64, addresses: &[BlockAddr]) {
        let steps = addresses.iter().flat_map(|addr| Step::of(*addr..addr + 4)).collect();
        let slot = boot_trace::encode(VolumeId(id), 0, &[Boot { reader: 0, steps, is_complete: true }]);
        let places = (boot_trace::slot_start(0)..).map(|addr| (Volume::boot_trace(VolumeId(id)).id, addr));
        self.bed.array.traces.extend(places.zip(Block::split(&slot)));
    }

    fn list(&mut self, with_clones: &[u64], without_clones: &[u64], time: Duration) {
        let [with_clones, without_clones] =
            [with_clones, without_clones].map(|ids| ids.iter().map(|id| image(*id)).collect());
        self.bed.call(0, |pool, now| pool.handle_images(now, ImageList { with_clones, without_clones }));
        self.bed.run_for(time);
    }

    /// For each read, whether the host could answer it at once.
    fn hits(&self, host: usize, id: u64, addresses: &[BlockAddr]) -> Vec<bool> {
        let peek = |addr| self.bed.hosts[host].pool.peek(ImageId(id), addr);
        let is_here = |addr| peek(addr).inspect(|block| assert_eq!(Some(block), content(id, addr).as_ref())).is_some();
        addresses.iter().map(|addr| (*addr..addr + 4).all(is_here)).collect()
    }

    fn percent_on(&self, host: usize, id: u64, addresses: &[BlockAddr]) -> usize {
        self.hits(host, id, addresses).into_iter().filter(|hit| *hit).count() * 100 / addresses.len()
    }

    fn assert_on_all_hosts(&self, id: u64, addresses: &[BlockAddr]) {
        (0..self.bed.hosts.len()).for_each(|host| assert_eq!(self.percent_on(host, id, addresses), 100, "host {host}"));
    }
}

/// Images 0 and 2 have traces.
fn with_two_boots(memory_blocks: usize) -> (Cluster, Vec<BlockAddr>) {
    let (mut cluster, boot) = (Cluster::without_prewarming(HOSTS, memory_blocks), boot_from(0));
    [0, 2].into_iter().for_each(|id| cluster.save_trace(id, &boot));
    (cluster, boot)
}

#[test]
fn after_a_restart_no_block_moves_while_desktops_boot() {
    let (mut cluster, boot) = with_two_boots(1 << 14);
    cluster.list(&[0], &[2], 5 * SECOND);
    let before = (cluster.bed.blocks_sent, cluster.bed.array.ops);
    for (host, id) in (0..HOSTS).zip([0, 2].into_iter().cycle()) {
        cluster.booted = image(id);
        assert_eq!(cluster.boot(host, host as u64, &boot), 0);
    }
    cluster.bed.run_for(3600 * SECOND);
    assert_eq!((cluster.bed.blocks_sent, cluster.bed.array.ops), before);
}

#[test]
fn a_new_trace_reaches_every_host_and_what_it_has_dropped_makes_way() {
    let (mut cluster, [old, new]) = (Cluster::without_prewarming(HOSTS, 1 << 14), [0, 64].map(boot_from));
    for boot in [old, new] {
        cluster.boot(0, 1, &boot);
        cluster.bed.run_for(150 * SECOND);
        // A boot replaces the one before once it is complete, which the keeper sees when the next begins.
        cluster.boot(0, 1, &boot);
        cluster.bed.run_for(150 * SECOND);
        cluster.assert_on_all_hosts(0, &boot);
        assert_eq!(cluster.sum(|stats| stats.resident_bytes), HOSTS as u64 * BOOT_BLOCKS * BLOCK_BYTES as u64);
    }
}

#[test]
fn a_new_version_with_a_borrowed_trace_moves_no_content_that_the_hosts_have() {
    let (mut cluster, boot) = (Cluster::without_prewarming(HOSTS, 1 << 14), boot_from(0));
    cluster.save_trace(0, &boot_from(SHIFT));
    cluster.list(&[0], &[], 5 * SECOND);
    let before = (cluster.bed.blocks_sent, cluster.bed.array.blocks_read);
    cluster.save_trace(1, &boot);
    cluster.bed.call(2, |pool, now| pool.warm(now, &image(1)));
    cluster.bed.run_for(5 * SECOND);
    cluster.assert_on_all_hosts(1, &boot);
    assert_eq!((cluster.bed.blocks_sent, cluster.bed.array.blocks_read), before);
}

#[test]
fn hosts_pull_a_boot_as_soon_as_the_homes_have_loaded_it_for_the_operator() {
    let (mut cluster, boot) = with_two_boots(1 << 14);
    cluster.bed.call(2, |pool, now| pool.warm(now, &image(2)));
    cluster.bed.run_for(SECOND);
    cluster.assert_on_all_hosts(2, &boot);
}

#[test]
fn a_trace_that_was_borrowed_from_other_content_or_forged_spoils_no_read() {
    let (mut cluster, boot) = (Cluster::without_prewarming(HOSTS, 1 << 14), boot_from(0));
    cluster.save_trace(0, &boot);
    cluster.save_trace(2, &[&boot[..], &[1 << 24, 1 << 40, 1 << 52]].concat());
    cluster.list(&[0, 2], &[], 5 * SECOND);
    cluster.assert_on_all_hosts(2, &boot);
    assert!(!cluster.bed.hosts.iter().any(|host| host.pool.stats().is_pulling_boots));
}

#[test]
fn boots_outlast_scans_and_desktops_own_blocks() {
    let (mut cluster, boot) = with_two_boots(6000);
    cluster.list(&[0, 2], &[], 5 * SECOND);
    cluster.bed.tamper = Box::new(|_, _, message| !matches!(message, Message::Boot(_) | Message::NewBoot { .. }));
    cluster.keep(1, 0..30_000);
    cluster.read(1, 0, 1 << 15..1 << 17);
    [0, 2].into_iter().for_each(|id| cluster.assert_on_all_hosts(id, &boot));
    assert!(cluster.bed.hosts.iter().all(|host| host.store.used_bytes() <= host.store.capacity_bytes()));
}

/// As a disk does, which gets from the array what the pool lacks. Returns how many blocks that was.
fn read_own_blocks(cluster: &mut Cluster, host: usize, range: BlockRange) -> usize {
    let mut from_array = 0;
    for blocks in own_blocks(range).chunks(32) {
        cluster.bed.call(host, |pool, now| pool.fetch(now, 0, blocks.iter().map(Block::fingerprint).collect()));
        let found = cluster.next_found().1;
        let lacking = Vec::from_iter(blocks.iter().zip(found).filter(|it| it.1.is_none()).map(|it| it.0.clone()));
        from_array += lacking.len();
        cluster.bed.call(host, |pool, now| pool.keep(now, lacking));
        cluster.bed.run_for(Duration::from_millis(10));
    }
    from_array
}

#[test]
fn copies_of_boots_make_room_on_all_hosts_for_what_one_keeps_reading_and_are_back_by_the_morning() {
    let (mut cluster, boot) = with_two_boots(6000);
    cluster.list(&[0, 2], &[], 5 * SECOND);
    let from_array = [(); 5].map(|()| read_own_blocks(&mut cluster, 1, 0..10_000));
    assert!(from_array[4] < 100, "{from_array:?}");
    assert!(cluster.percent_on(2, 0, &boot) < 100);

    let ops = cluster.bed.array.ops;
    cluster.bed.run_for(3 * 3600 * SECOND);
    [0, 2].into_iter().for_each(|id| cluster.assert_on_all_hosts(id, &boot));
    assert_eq!(cluster.bed.array.ops, ops, "the pool has kept one copy of each boot");
}

#[test]
fn a_host_whose_guests_keep_booting_lends_no_room() {
    let (mut cluster, boot) = with_two_boots(6000);
    cluster.list(&[0, 2], &[], 5 * SECOND);
    for part in 0..100 {
        cluster.boot(2, part, &boot);
        read_own_blocks(&mut cluster, 1, part % 50 * 200..(part % 50 + 1) * 200);
    }
    assert_eq!(cluster.percent_on(2, 2, &boot), 100);
    assert!(cluster.percent_on(3, 2, &boot) < 100);
}

#[test]
fn boots_give_way_to_dirty_data_evenly_and_come_back_when_it_has_gone() {
    let (mut cluster, boot) = with_two_boots(6000);
    cluster.list(&[0, 2], &[], 5 * SECOND);
    let store = cluster.bed.hosts[1].store.clone();
    let pins = Vec::from_iter(own_blocks(0..3000).into_iter().map(|block| store.pin(block)));
    assert!(store.used_bytes() <= store.capacity_bytes());
    let shares = [0, 2].map(|id| cluster.percent_on(1, id, &boot));
    assert!(shares.iter().all(|share| (45..75).contains(share)), "{shares:?}");
    cluster.bed.run_for(30 * SECOND);
    drop(pins);
    cluster.bed.run_for(10 * SECOND);
    [0, 2].into_iter().for_each(|id| cluster.assert_on_all_hosts(id, &boot));
}

#[test]
fn of_boots_that_do_not_fit_the_same_part_stays_spread_over_each() {
    let (mut cluster, boot) = with_two_boots(3600);
    cluster.list(&[0, 2], &[], 5 * SECOND);
    let hits = [0, 2].map(|id| cluster.hits(1, id, &boot));
    for quarter in hits.iter().flat_map(|hits| hits.chunks(boot.len() / 4)) {
        let percent = quarter.iter().filter(|hit| **hit).count() * 100 / quarter.len();
        assert!((45..90).contains(&percent), "{percent}");
    }
    let before = (cluster.bed.blocks_sent, cluster.bed.array.ops);
    cluster.bed.run_for(3600 * SECOND);
    assert_eq!(cluster.bed.array.ops, before.1);
    assert!(cluster.bed.blocks_sent - before.0 < BOOT_BLOCKS / 4, "{}", cluster.bed.blocks_sent - before.0);
}

#[test]
fn a_round_that_has_nothing_left_to_ask_for_ends_at_once() {
    let (mut cluster, _) = with_two_boots(3600);
    cluster.list(&[0, 2], &[], 5 * SECOND);
    let is_pulling = |_: &u32| {
        cluster.bed.run_for(SECOND);
        cluster.bed.hosts.iter().any(|host| host.pool.stats().is_pulling_boots)
    };
    let seconds = (0..1300).filter(is_pulling).count();
    assert!(seconds < 10, "{seconds}");
}

#[test]
fn of_boots_that_do_not_fit_the_blocks_that_several_have_come_first() {
    let (mut cluster, boot) = (Cluster::without_prewarming(16, 3600), boot_from(0));
    // Images 0 and 1 boot the same content, and 2 and 3 each their own.
    cluster.save_trace(0, &boot_from(SHIFT));
    (1..4).for_each(|id| cluster.save_trace(id, &boot));
    cluster.list(&[0, 1, 2, 3], &[], 10 * SECOND);
    let is_here = |addr: &&BlockAddr| cluster.bed.hosts[1].pool.peek(ImageId(1), **addr).is_some();
    let percent = boot.iter().filter(is_here).count() * 100 / boot.len();
    assert!(percent >= 85, "{percent}");
}

#[test]
fn a_host_favours_the_images_that_its_guests_run_once_many_have_run_no_other() {
    let (mut cluster, boot) = with_two_boots(3600);
    cluster.list(&[0, 2], &[], 5 * SECOND);
    cluster.bed.tamper = Box::new(|_, _, message| !matches!(message, Message::Report(_)));
    let mut start = |id, guests: std::ops::Range<u64>| {
        cluster.booted = image(id);
        guests.for_each(|guest| _ = cluster.boot(1, guest, &boot[..1]));
        cluster.bed.run_for(150 * SECOND);
        [0, 2].map(|id| cluster.percent_on(1, id, &boot))
    };
    let even = start(0, 0..3);
    assert!(even.iter().all(|share| (45..90).contains(share)), "{even:?}");
    for _ in 0..20 {
        assert!(start(0, 0..1)[0] < 100, "one guest that wakes up again and again");
    }
    assert_eq!(start(0, 3..12)[0], 100);
    assert!(start(2, 12..13)[0] < 100);
    assert!(start(0, 13..33)[0] < 100, "an image that has run here is only rare");
}

#[test]
fn an_image_without_clones_gets_only_the_room_that_is_left_and_a_deleted_one_none() {
    let (mut cluster, boot) = with_two_boots(3600);
    cluster.list(&[2], &[0], 5 * SECOND);
    cluster.assert_on_all_hosts(2, &boot);
    assert!(cluster.percent_on(1, 0, &boot) < 10);
    cluster.list(&[0], &[2], 5 * SECOND);
    cluster.assert_on_all_hosts(0, &boot);
    cluster.list(&[], &[], 5 * SECOND);
    assert_eq!(cluster.sum(|stats| stats.resident_bytes), 0);
    assert!(cluster.bed.hosts.iter().all(|host| host.pool.poll_timeout().is_none()));
}

#[test]
fn hosts_that_start_together_read_a_boot_once_and_leave_the_array_without_a_long_queue() {
    let (mut cluster, boot) = (Cluster::without_prewarming(64, 1 << 13), boot_from(0));
    cluster.save_trace(0, &boot);
    cluster.bed.array.op_time = Duration::from_micros(500);
    // How many asks for blocks each host has been sent, and not answered.
    let (mut open, most) = ([0; 64], Rc::new(Cell::new(0)));
    let noted = most.clone();
    cluster.bed.tamper = Box::new(move |from, to, message| {
        match message {
            Message::AskFingerprints { .. } => open[to] += 1,
            Message::Fingerprints(_) => open[from] -= 1,
            _ => {}
        }
        noted.set(noted.get().max(open[to]));
        true
    });
    cluster.list(&[0], &[], 10 * SECOND);
    cluster.assert_on_all_hosts(0, &boot);
    assert_eq!(cluster.image_ops(), PAGES);
    assert!(most.get() < 64 * 32 / 4, "{}", most.get());
}

#[test]
fn a_host_pulls_nothing_while_its_guest_boots() {
    let (mut cluster, boot) = with_two_boots(1 << 15);
    cluster.boot(0, 1, &scattered(1 << 17, 10));
    cluster.list(&[2], &[], Duration::ZERO);
    cluster.boot(0, 1, &scattered(1 << 17, 2000));
    assert_eq!(cluster.bed.hosts[0].pool.stats().resident_bytes, 0);
    cluster.bed.run_for(15 * SECOND);
    cluster.assert_on_all_hosts(2, &boot);
}

#[test]
fn a_host_pulls_nothing_in_the_pauses_of_a_boot() {
    let (mut cluster, boot) = with_two_boots(1 << 15);
    for part in boot.chunks(100) {
        cluster.boot(0, 1, part);
        cluster.list(&[0, 2], &[], 5 * SECOND);
    }
    assert_eq!(cluster.bed.hosts[0].pool.stats().resident_bytes, 0);
    cluster.bed.run_for(10 * SECOND);
    cluster.assert_on_all_hosts(2, &boot);
}

#[test]
fn working_desktops_writes_hold_no_pull_up_but_a_heavy_writers_do() {
    for (requests_per_second, is_pulled) in [(50, true), (1000, false)] {
        let (mut cluster, boot) = with_two_boots(1 << 15);
        for request in 0..5 * requests_per_second {
            cluster.bed.call(0, |pool, now| pool.note_disks_request(now));
            if request == requests_per_second {
                cluster.list(&[2], &[], Duration::ZERO);
            }
            cluster.bed.run_for(SECOND / requests_per_second);
        }
        assert_eq!(cluster.hits(0, 2, &boot).iter().all(|hit| *hit), is_pulled);
    }
}

#[test]
fn thousands_of_cached_reads_a_second_only_slow_a_pull() {
    let (mut cluster, boot) = with_two_boots(1 << 15);
    cluster.booted = image(1);
    cluster.boot(0, 1, &[0; 2000]);
    cluster.list(&[2], &[], Duration::ZERO);
    cluster.boot(0, 1, &[0; 10_000]);
    cluster.assert_on_all_hosts(2, &boot);
}

#[test]
fn a_pull_goes_on_as_soon_as_the_host_is_quiet_again() {
    let (mut cluster, boot) = with_two_boots(1 << 15);
    cluster.list(&[0, 2], &[], Duration::ZERO);
    while cluster.bed.hosts[0].pool.stats().resident_bytes < BOOT_BLOCKS * BLOCK_BYTES as u64 {
        cluster.bed.run_for(Duration::from_micros(50));
    }
    // All that it has asked for arrives while it stands aside.
    (0..500).for_each(|_| cluster.bed.call(0, |pool, now| pool.note_disks_request(now)));
    cluster.bed.run_for(5 * SECOND);
    [0, 2].into_iter().for_each(|id| cluster.assert_on_all_hosts(id, &boot));
}

#[test]
fn a_guest_that_reads_the_end_of_its_boot_again_and_again_holds_no_pull_up() {
    let (mut cluster, boot) = with_two_boots(1 << 15);
    cluster.boot(0, 1, &boot);
    for _ in 0..10 {
        cluster.boot(0, 1, &boot[boot.len() - 20..][..1]);
        cluster.list(&[0, 2], &[], 5 * SECOND);
    }
    cluster.assert_on_all_hosts(2, &boot);
}

#[test]
fn lost_messages_an_outage_and_an_image_that_cannot_be_read_only_postpone_the_others() {
    let (mut cluster, boot) = with_two_boots(1 << 14);
    cluster.bed.array.content =
        Box::new(|volume, addr| content(volume.parse().unwrap(), addr).filter(|_| volume != "0"));
    let (until, mut loss) = (cluster.bed.now + 100 * SECOND, Random::new(1));
    cluster.bed.hosts.iter_mut().for_each(|host| host.without_array_until = until);
    cluster.list(&[0, 2], &[], Duration::ZERO);
    cluster.bed.tamper = Box::new(move |_, _, _| loss.below(10) > 0);
    cluster.bed.run_for(200 * SECOND);
    cluster.bed.tamper = Box::new(|_, _, _| true);
    cluster.bed.run_for(700 * SECOND);
    cluster.assert_on_all_hosts(2, &boot);
}

#[test]
fn every_read_ends_right_while_boots_are_pulled_through_loss_disorder_and_changes_of_membership() {
    let mut found_by_fingerprint = 0;
    for seed in 0..12 {
        let (mut random, mut loss) = (Random::new(seed), Random::new(!seed));
        let mut cluster = Cluster::without_prewarming(HOSTS, 50 + random.below(5000) as usize);
        let boots = [SHIFT, 0, 0].map(boot_from);
        (0..).zip(&boots).for_each(|(id, boot)| cluster.save_trace(id, boot));
        cluster.bed.disorder = Some(Duration::from_millis(random.below(100)));
        cluster.bed.tamper = Box::new(move |_, _, _| loss.below(20) > 0);
        let (mut reads, mut pins) = (Vec::new(), Vec::new());
        for _ in 0..200 {
            let (host, id) = (random.below(HOSTS as u64) as usize, random.below(3));
            let peer = cluster.bed.hosts[random.below(HOSTS as u64) as usize].id;
            match random.below(40) {
                0 => cluster.bed.set_members((0..HOSTS).filter(|_| random.below(8) > 0)),
                1 => cluster.bed.call(host, |pool, now| pool.handle_link_down(now, peer)),
                2 => cluster.bed.call(host, |pool, _| pool.handle_image_checked(&image(id))),
                3 => pins = own_blocks(0..40).into_iter().map(|it| cluster.bed.hosts[host].store.pin(it)).collect(),
                4..8 => cluster.list(&[id], &[(id + 1) % 3, (id + 2) % 3][random.below(2) as usize..], Duration::ZERO),
                _ => {
                    let start = boots[id as usize][random.below(2 * PAGES) as usize];
                    reads.push((id, start..start + 1 + random.below(12)));
                    cluster.start_read(host, &image(id), reads[reads.len() - 1].1.clone());
                }
            }
            cluster.bed.run_for(Duration::from_millis(random.below(400)));
            assert!(cluster.bed.hosts.iter().all(|host| host.store.used_bytes() <= host.store.capacity_bytes()));
        }
        drop(pins);
        let mut found = Vec::from_iter(reads.iter().map(|_| cluster.next_found()));
        found.sort_by_key(|(tag, _)| *tag);
        for ((_, blocks), (id, range)) in found.into_iter().zip(reads) {
            assert_eq!(blocks, Vec::from_iter(range.map(|addr| content(id, addr))), "seed {seed}");
        }
        for (host, (id, boot)) in (0..HOSTS).flat_map(|host| (0..).zip(&boots).map(move |it| (host, it))) {
            cluster.hits(host, id, boot);
        }
        assert_eq!(cluster.sum(|stats| stats.answers_rejected), 0, "seed {seed}");
        found_by_fingerprint += cluster.sum(|stats| stats.blocks_found_by_fingerprint);
    }
    assert!(found_by_fingerprint > 0);
}
