//! Hints may be wrong or absurd, and hosts may disagree about which is a page's home. Neither may spoil or hang a read.

use super::*;
use blockpool_pool::boot_trace::Step;
use blockpool_pool::{AskTrace, Message, PageId, Report, Stretch};

const HOSTS: usize = 20;
const BLOCKS: u64 = 1200;

fn number(random: &mut Random) -> u64 {
    [random.below(10), random.below(BLOCKS), 1 << 52, u64::MAX - random.below(200)][random.below(4) as usize]
}

fn hint(random: &mut Random, host: usize) -> Message {
    let (id, reader) = (random.below(2), host as u64 + (1 << 32));
    let step = |random: &mut Random| {
        postcard::from_bytes::<Step>(&postcard::to_stdvec(&number(random).rotate_left(7)).unwrap()).unwrap()
    };
    let steps: Vec<Step> = (0..100).map(|_| step(random)).collect();
    match random.below(9) {
        0 => Message::Preload {
            image: image(id),
            pages: (0..20).map(|_| (number(random), number(random).into())).collect(),
        },
        1 => {
            let (landmarks, followed) = ([(); 4].map(|()| step(random)), number(random) as u32);
            Message::AskTrace(AskTrace { image: image(id), reader, landmarks, followed })
        }
        2 => Message::Stretch(Stretch {
            image: ImageId(id),
            reader,
            steps,
            cursor: number(random) as u32,
            is_last: id == 0,
        }),
        3 => {
            Message::Report(Report { image: image(id), reader: random.below(9), earlier: number(random) as u32, steps })
        }
        6 => Message::Guessed { image: image(id), page: number(random), mask: number(random).into() },
        7 => Message::Used {
            pages: vec![(PageId { image: ImageId(id), number: number(random) }, number(random).into())],
        },
        4 => Message::Warm { image: image(id) },
        5 => Message::StopReporting { image: ImageId(id), reader },
        _ => Message::Overwritten { keys: (0..100).map(|_| block(random.below(BLOCKS)).fingerprint().key()).collect() },
    }
}

#[test]
fn every_read_of_a_hot_image_ends_right_through_wrong_hints_loss_and_changes_of_membership() {
    for seed in 0..20 {
        let (mut random, mut loss) = (Random::new(seed), Random::new(!seed));
        let mut cluster = Cluster::new(HOSTS, 20 + random.below(2000) as usize);
        cluster.bed.disorder = Some(Duration::from_millis(random.below(100)));
        cluster.bed.tamper = Box::new(move |_, _, _| loss.below(10) > 0);
        let mut ranges = Vec::new();
        for _ in 0..600 {
            let (host, id, start) = (random.below(HOSTS as u64) as usize, random.below(2), random.below(BLOCKS));
            let peer = cluster.bed.hosts[random.below(HOSTS as u64) as usize].id;
            match random.below(24) {
                0 => cluster.bed.set_members((0..HOSTS).filter(|_| random.below(8) > 0)),
                1..3 => cluster.bed.call(host, |pool, now| pool.handle_link_down(now, peer)),
                3..12 => cluster.bed.call(host, |pool, now| pool.handle_message(now, peer, hint(&mut random, host))),
                _ => {
                    ranges.push((id, start..start + 1 + random.below(40)));
                    cluster.start_read(host, &image(id), ranges[ranges.len() - 1].1.clone());
                }
            }
            cluster.bed.run_for(Duration::from_millis(random.below(10)));
        }
        let mut found: Vec<_> = ranges.iter().map(|_| cluster.next_found()).collect();
        found.sort_by_key(|(tag, _)| *tag);
        for ((_, blocks), (id, range)) in found.into_iter().zip(ranges) {
            assert_eq!(blocks, range.map(|addr| content(id, addr)).collect::<Vec<_>>(), "seed {seed}");
        }
        cluster.bed.run_for(30 * SECOND);
        assert!(cluster.bed.hosts.iter().all(|host| host.pool.poll_timeout().is_none()), "seed {seed}");
    }
}
