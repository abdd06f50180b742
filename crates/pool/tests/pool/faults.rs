//! Faults may cost time, and never a right answer.

use super::*;
use blockpool_block::{Random, Set};
use blockpool_pool::Message;

#[test]
fn a_paused_host_costs_one_stall_and_is_used_again_when_it_is_back() {
    let mut cluster = Cluster::new(4, 8192);
    cluster.read(0, 0, 0..4096);
    cluster.bed.hosts[3].silent = true;
    let began = cluster.bed.now;
    assert!(cluster.read(1, 0, 0..4096) < SECOND);
    assert!(cluster.bed.now.since(began) < 3 * SECOND / 2);

    cluster.bed.hosts[3].silent = false;
    cluster.bed.run_for(SECOND);
    let served = cluster.bed.hosts[3].pool.stats().requests_served;
    cluster.read(1, 2, 0..4096);
    assert!(cluster.bed.hosts[3].pool.stats().requests_served > served);
}

#[test]
fn a_broken_link_ends_the_wait_at_once() {
    let mut cluster = Cluster::new(2, 8192);
    cluster.bed.hosts[1].silent = true;
    cluster.start_read(0, &image(0), 0..1024);
    let (began, dead) = (cluster.bed.now, cluster.bed.hosts[1].id);
    cluster.bed.call(0, |pool, now| pool.handle_link_down(now, dead));
    assert!(cluster.next_found().1.iter().all(Option::is_some));
    assert!(cluster.bed.now.since(began) < SECOND / 10);
}

#[test]
fn a_paused_holder_is_a_miss() {
    let mut cluster = Cluster::new(4, 1024);
    cluster.keep(0, 0..320);
    cluster.bed.hosts[0].silent = true;
    let began = cluster.bed.now;
    assert_eq!(cluster.fetch(1, 0..320), 0);
    assert!(cluster.bed.now.since(began) < SECOND);
}

#[test]
fn a_home_that_waits_for_a_slow_array_is_waited_for() {
    let mut cluster = Cluster::new(4, 4096);
    cluster.bed.array.latency = 3 * SECOND / 2;
    (0..4).for_each(|host| cluster.start_read(host, &small_image(), 0..1024));
    (0..4).for_each(|_| drop(cluster.next_found()));
    assert_eq!(cluster.bed.array.blocks_read, 1024);
}

#[test]
fn a_home_that_answers_only_probes_is_not_waited_for_for_ever() {
    let mut cluster = Cluster::new(2, 4096);
    cluster.bed.tamper = Box::new(|_, _, message| !matches!(message, Message::Answer(_)));
    assert!(cluster.read(0, 0, 0..1024) < 3 * SECOND);
}

#[test]
fn an_array_error_fails_only_reads_of_the_bad_block() {
    let mut cluster = Cluster::new(3, 1024);
    for host in 0..3 {
        cluster.start_read(host, &image(9), BAD_BLOCK..BAD_BLOCK + 1);
        assert_eq!(cluster.next_found().1, [None]);
        cluster.read(host, 9, BAD_BLOCK - 2..BAD_BLOCK);
        cluster.read(host, 9, BAD_BLOCK + 1..BAD_BLOCK + 3);
    }
}

#[test]
fn a_wrong_block_from_a_holder_is_a_miss() {
    let mut cluster = Cluster::new(2, 1024);
    cluster.keep(0, 0..32);
    cluster.bed.tamper = Box::new(|_, _, message| {
        if let Message::Fetched { blocks, .. } = message {
            blocks.fill(block(7));
        }
        true
    });
    assert_eq!(cluster.fetch(1, 0..32), 0);
}

#[test]
fn a_malformed_answer_never_enters_the_map() {
    let mut cluster = Cluster::new(2, 4096);
    cluster.bed.tamper = Box::new(|_, _, message| {
        if let Message::Answer(answer) = message {
            answer.blocks.remove(0);
        }
        true
    });
    cluster.read(0, 0, 0..1024);
    assert!(cluster.sum(|stats| stats.answers_rejected) > 0);
}

#[test]
fn an_answer_from_a_host_that_was_not_asked_is_ignored() {
    let mut cluster = Cluster::new(2, 4096);
    cluster.start_read(0, &image(0), 0..1024);
    let stranger = blockpool_block::Incarnation { run: 0, ..cluster.bed.hosts[1].id };
    for number in 0..8 {
        let page = blockpool_pool::PageId { image: ImageId(0), number };
        let answer = blockpool_pool::Answer {
            page,
            mask: 1,
            blocks: vec![Block::ZERO],
            from_array: 0,
            need: blockpool_pool::Need::Now,
            unread: 0,
            waited: Duration::ZERO,
        };
        cluster.bed.call(0, |pool, now| pool.handle_message(now, stranger, Message::Answer(answer)));
    }
    assert_eq!(cluster.next_found().1, (0..1024).map(|addr| content(0, addr)).collect::<Vec<_>>());
}

#[test]
fn every_read_ends_right_through_loss_disorder_and_changes_of_membership() {
    for seed in 0..100 {
        let (mut random, mut loss) = (Random::new(seed), Random::new(!seed));
        let mut cluster = Cluster::new(4, 20 + random.below(600) as usize);
        cluster.bed.disorder = Some(Duration::from_millis(random.below(400)));
        cluster.bed.tamper = Box::new(move |_, _, _| loss.below(5) > 0);
        let mut ranges = Vec::new();
        for _ in 0..150 {
            let (host, id, start) = (random.below(4) as usize, random.below(2), random.below(1200));
            let peer = cluster.bed.hosts[random.below(4) as usize].id;
            match random.below(12) {
                0 => cluster.bed.set_members((0..4).filter(|_| random.below(4) > 0)),
                1 => cluster.bed.call(host, |pool, now| pool.handle_link_down(now, peer)),
                _ => {
                    ranges.push((id, start..start + 1 + random.below(40)));
                    cluster.start_read(host, &image(id), ranges[ranges.len() - 1].1.clone());
                }
            }
            cluster.bed.run_for(Duration::from_millis(random.below(50)));
        }
        let mut answered = Set::default();
        for _ in 0..ranges.len() {
            let (tag, blocks) = cluster.next_found();
            let (id, range) = ranges[tag as usize - 1].clone();
            assert_eq!(blocks, range.map(|addr| content(id, addr)).collect::<Vec<_>>(), "seed {seed}");
            assert!(answered.insert(tag), "seed {seed}");
        }
        cluster.bed.run_for(30 * SECOND);
        assert!(cluster.bed.hosts.iter().all(|host| host.pool.poll_timeout().is_none()), "seed {seed}");
    }
}

#[test]
fn reads_go_on_from_memory_when_only_the_bulk_lane_is_lost() {
    let mut cluster = Cluster::new(4, 1 << 15);
    cluster.read(0, 0, 0..8192);
    cluster.bed.run_for(SECOND);
    cluster.bed.tamper = Box::new(|_, _, message| !message.is_bulk());
    assert_eq!(cluster.array_blocks(|cluster| assert!(cluster.read(1, 0, 0..4096) < SECOND / 2)), 0);
}

#[test]
fn a_read_that_hangs_at_the_array_is_answered_by_a_home_that_is_back() {
    for pause_millis in [500, 2050, 3000, 10_000] {
        let mut cluster = Cluster::new(3, 8192);
        cluster.read(2, 0, 0..1024);
        let for_ever = cluster.bed.now + 3600 * SECOND;
        cluster.bed.hosts.iter_mut().for_each(|host| host.without_array_until = for_ever);
        cluster.bed.hosts[2].silent = true;
        cluster.start_read(0, &image(0), 0..1024);
        cluster.bed.run_for(SECOND * pause_millis / 1000);
        cluster.bed.hosts[2].silent = false;
        let back_at = cluster.bed.now;
        assert!(cluster.next_found().1.iter().all(Option::is_some));
        assert!(cluster.bed.now.since(back_at) < 3 * SECOND);
    }
}

#[test]
fn a_bad_block_fails_although_its_home_is_asked_again() {
    for host in 0..2 {
        let mut cluster = Cluster::new(2, 1024);
        cluster.bed.array.latency = 3 * SECOND / 2;
        cluster.bed.tamper = Box::new(|_, _, message| !matches!(message, Message::Ask(_)));
        cluster.start_read(host, &image(9), BAD_BLOCK..BAD_BLOCK + 1);
        assert_eq!(cluster.next_found().1, [None]);
    }
}
