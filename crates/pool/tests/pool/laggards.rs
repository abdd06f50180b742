//! A host that is slow, or has lost the array, holds other hosts' reads up only briefly.

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

impl Cluster {
    /// Reads one block of each of these pages of an image, 50 ms apart, and returns how long each took.
    fn cold_reads(&mut self, host: usize, id: u64, pages: std::ops::Range<u64>) -> Vec<Duration> {
        let read = |page: u64| {
            self.bed.run_for(50 * MILLISECOND);
            self.read(host, id, page * 1024..page * 1024 + 1)
        };
        pages.map(read).collect()
    }

    /// Whether host 0 takes this host for a home.
    fn is_asked(&mut self, host: usize, id: u64) -> bool {
        let served = |cluster: &Cluster| cluster.bed.hosts[host].pool.stats().requests_served;
        let before = served(self);
        self.cold_reads(0, id, 0..30);
        served(self) > before
    }
}

#[test]
fn a_home_without_the_array_costs_one_short_wait_and_is_used_again_when_its_path_is_back() {
    let mut cluster = Cluster::new(4, 8192);
    cluster.bed.hosts[1].without_array_until = cluster.bed.now + 60 * SECOND;
    let mut waits = cluster.cold_reads(0, 2, 0..600);
    waits.retain(|wait| *wait > 15 * MILLISECOND);
    assert!(waits.len() == 1 && waits[0] < SECOND / 2, "{waits:?}");

    cluster.bed.run_for(30 * SECOND);
    assert!(cluster.is_asked(1, 3));
}

#[test]
fn a_slow_home_is_passed_by_until_it_is_quick_again() {
    // Even the shorter lag, with which no ask is ever repeated or probed for.
    for lag in [150 * MILLISECOND, 15 * MILLISECOND] {
        let mut cluster = Cluster::new(4, 8192);
        cluster.bed.hosts[1].lag = lag;
        let began = cluster.bed.now;
        assert!(cluster.cold_reads(0, 2, 0..40).iter().all(|wait| *wait < SECOND / 2));
        assert!(cluster.bed.now.since(began) < 5 * SECOND);
        assert!(cluster.cold_reads(0, 2, 40..1000).iter().all(|wait| *wait < 15 * MILLISECOND));

        cluster.bed.hosts[1].lag = Duration::ZERO;
        cluster.bed.run_for(20 * SECOND);
        assert!(cluster.is_asked(1, 3));
    }
}

#[test]
fn a_host_that_is_slow_itself_passes_no_home_by() {
    let mut cluster = Cluster::new(4, 8192);
    cluster.bed.hosts[0].lag = 150 * MILLISECOND;
    cluster.cold_reads(0, 2, 0..100);
    assert!(cluster.bed.hosts[0].pool.stats().second_asks <= 3, "only its first reads may seem late");
    assert!((1..4).all(|host| cluster.is_asked(host, 2 + host as u64)));
}

#[test]
fn a_home_whose_reads_queue_on_the_way_to_the_array_is_not_passed_by() {
    let mut cluster = Cluster::new(4, 8192);
    for page in 0..200 {
        cluster.bed.hosts[1].without_array_until = cluster.bed.now + 200 * MILLISECOND;
        cluster.cold_reads(0, 2, page..page + 1);
    }
    assert_eq!(cluster.bed.hosts[0].pool.stats().homes_passed_by, 0);
    assert_eq!(cluster.bed.hosts[0].pool.stats().second_asks, 0);
}

#[test]
fn an_array_that_stops_for_all_is_read_at_most_twice_for_a_block() {
    let mut cluster = Cluster::new(16, 8192);
    let until = cluster.bed.now + 19 * SECOND / 10;
    cluster.bed.hosts.iter_mut().for_each(|host| host.without_array_until = until);
    cluster.start_read(0, &image_of_size(0, BLOCK_BYTES as u64), 0..1);
    assert_eq!(cluster.next_found().1, [content(0, 0)]);
    assert_eq!(cluster.bed.array.blocks_read, 2);
}

#[test]
fn in_a_large_cell_a_slow_home_keeps_its_pages_and_no_read_waits_for_it() {
    for lag in [15 * MILLISECOND, 150 * MILLISECOND] {
        let mut cluster = Cluster::new(100, 8192);
        cluster.bed.hosts[1].lag = lag;
        let longest = cluster.cold_reads(0, 2, 0..1000).into_iter().max().unwrap();
        assert!(longest < 25 * MILLISECOND, "{lag:?}: {longest:?}");
        assert_eq!(cluster.sum(|stats| stats.homes_passed_by), 0);
    }
}

#[test]
fn a_home_that_stands_still_for_a_second_holds_up_no_read_and_nothing_moves() {
    let mut cluster = Cluster::new(4, 8192);
    cluster.cold_reads(0, 2, 0..100);
    cluster.bed.run_for(SECOND);
    let claimed = cluster.sum(|stats| stats.blocks_claimed_again);
    cluster.bed.hosts[1].silent = true;
    let longest = cluster.cold_reads(0, 2, 100..120).into_iter().max().unwrap();
    assert!((10 * MILLISECOND..25 * MILLISECOND).contains(&longest), "{longest:?}");
    cluster.bed.hosts[1].silent = false;
    cluster.bed.run_for(20 * SECOND);
    assert_eq!(
        (cluster.sum(|stats| stats.homes_passed_by), cluster.sum(|stats| stats.blocks_claimed_again)),
        (0, claimed)
    );
}

#[test]
fn a_read_whose_homes_all_stand_still_waits_for_under_a_second() {
    let mut cluster = Cluster::new(4, 8192);
    (1..4).for_each(|host| cluster.bed.hosts[host].silent = true);
    let longest = cluster.cold_reads(0, 2, 0..20).into_iter().max().unwrap();
    assert!(longest < SECOND, "{longest:?}");
}

#[test]
fn a_host_whose_own_link_fills_up_asks_few_second_homes() {
    let mut cluster = Cluster::new(8, 8192);
    cluster.bed.hosts[0].lag = 20 * MILLISECOND;
    (0..100).for_each(|page| cluster.start_read(0, &image(2), page * 256..page * 256 + 1));
    (0..100).for_each(|_| drop(cluster.next_found()));
    let second_asks = cluster.sum(|stats| stats.second_asks);
    assert!(second_asks < 20, "{second_asks}");
}

#[test]
fn all_hosts_ask_the_same_second_home_and_only_while_the_first_is_late() {
    let mut cluster = Cluster::new(8, 8192);
    cluster.bed.hosts[1].lag = 150 * MILLISECOND;
    cluster.cold_reads(0, 2, 0..100);
    cluster.bed.run_for(SECOND);
    let read_by_all = |cluster: &mut Cluster| (2..8).for_each(|host| drop(cluster.cold_reads(host, 2, 0..100)));
    assert_eq!(cluster.array_blocks(read_by_all), 0);

    cluster.bed.hosts[1].lag = Duration::ZERO;
    cluster.bed.run_for(5 * SECOND);
    let second_asks = cluster.sum(|stats| stats.second_asks);
    cluster.cold_reads(0, 2, 100..200);
    assert!(second_asks > 0 && cluster.sum(|stats| stats.second_asks) == second_asks);
}
