//! One disk's or one host's trouble costs other disks little.

use crate::faults::Network;
use crate::guests::{Client, read_of, write_of};
use crate::rig::Rig;
use blockpool_block::{DiskId, Random, Time};
use blockpool_disk::Request;
use std::collections::BTreeSet;
use std::time::Duration;

const MILLISECOND: Duration = Duration::from_millis(1);

/// A guest on host 0 that writes one block at a time.
struct Guest {
    disk: DiskId,
    client: Client,
    writes: usize,
}

impl Guest {
    fn start(rig: &mut Rig) -> Guest {
        let disk = rig.create();
        let mut guest = Guest { disk, client: rig.attach(0, disk), writes: 0 };
        guest.longest_wait(rig, 1, |_| ());
        guest
    }

    /// In milliseconds, over this many seconds. A step of 10 ms is the least. `others` acts at every step.
    fn longest_wait(&mut self, rig: &mut Rig, seconds: u32, mut others: impl FnMut(&mut Rig)) -> u128 {
        let (end, mut longest, mut sent_at) = (rig.now + 1000 * seconds * MILLISECOND, Duration::ZERO, rig.now);
        while rig.now < end {
            others(rig);
            if rig.answered(self.client) == self.writes {
                rig.submit(self.client, write_of(self.writes as u64 % 1000, 1));
                (self.writes, sent_at) = (self.writes + 1, rig.now);
            }
            rig.run_millis(10);
            longest = longest.max(rig.now.since(sent_at));
        }
        longest.as_millis()
    }

    fn peer(&self, rig: &Rig) -> usize {
        rig.peer(self.disk)
    }
}

fn slow_peers(rig: &Rig) -> Vec<usize> {
    rig.stats(0).slow_peers.iter().map(|peer| peer.host.0 as usize).collect()
}

/// A network on which the messages to and from one host arrive when `arrival` says.
fn troubling(host: usize, mut arrival: impl FnMut(Time) -> Time + 'static) -> Option<Network> {
    Some(Box::new(move |from, to, now| if from == host || to == host { arrival(now) } else { now }))
}

/// The host runs for 20 ms in every 520.
fn stuttering(host: usize) -> Option<Network> {
    troubling(host, |now| match now.nanos % 520_000_000 {
        0..20_000_000 => now,
        _ => Time { nanos: now.nanos.next_multiple_of(520_000_000) },
    })
}

/// One message in fifty is lost, and TCP sends it again 200 ms later.
fn lossy(host: usize) -> Option<Network> {
    let mut random = Random::new(1);
    troubling(host, move |now| if random.below(50) == 0 { now + 200 * MILLISECOND } else { now })
}

/// As it goes with few messages on the way: the next one reveals a loss, and so heartbeats are seldom held up.
fn lossy_between_heartbeats(host: usize) -> Option<Network> {
    let mut random = Random::new(1);
    troubling(host, move |now| {
        let next_heartbeat = Time { nanos: (now.nanos - 1_000_000).next_multiple_of(100_000_000) }.max(now);
        if random.below(20) == 0 { next_heartbeat } else { now }
    })
}

fn distant(host: usize) -> Option<Network> {
    troubling(host, |now| now + 20 * MILLISECOND)
}

#[test]
fn a_slow_or_lossy_peer_is_left_within_seconds_and_reported_while_it_lasts() {
    for trouble in [stuttering, lossy, distant] {
        let mut rig = Rig::of(4);
        let mut guest = Guest::start(&mut rig);
        let peer = guest.peer(&rig);
        rig.faults.network = trouble(peer);
        assert!((30..=1500).contains(&guest.longest_wait(&mut rig, 5, |_| ())));
        assert_eq!(guest.longest_wait(&mut rig, 20, |_| ()), 10);
        assert_eq!((slow_peers(&rig), rig.stats(0).takeovers - 1), (vec![peer], 1));
        assert!((0..3).all(|_| Guest::start(&mut rig).peer(&rig) != peer));

        rig.faults.network = None;
        rig.run(16);
        assert_eq!(slow_peers(&rig), []);
    }
}

#[test]
fn an_idle_host_reports_a_slow_peer_within_ten_seconds() {
    for trouble in [stuttering, distant] {
        let mut rig = Rig::of(4);
        rig.run(5);
        rig.faults.network = trouble(1);
        rig.run(10);
        assert_eq!(slow_peers(&rig), [1]);
    }
}

#[test]
fn a_peer_is_left_for_loss_that_only_writes_feel() {
    let mut rig = Rig::of(4);
    let mut guest = Guest::start(&mut rig);
    rig.faults.network = lossy_between_heartbeats(guest.peer(&rig));
    assert!(guest.longest_wait(&mut rig, 5, |_| ()) > 50);
    assert_eq!(guest.longest_wait(&mut rig, 20, |_| ()), 10);
}

#[test]
fn an_owner_that_is_slow_itself_or_in_a_busy_cluster_keeps_its_peers() {
    let everywhere: Network = Box::new(|_, _, now| now + 30 * MILLISECOND);
    // One host is late in most rounds, and the others only just on time.
    let mut random = Random::new(1);
    let unevenly_busy: Network = Box::new(move |_, to, now| {
        now + MILLISECOND * if to == 2 { 10 * random.below(4) as u32 } else { 10 * u32::from(to != 0) }
    });
    for network in [stuttering(0), distant(0), Some(everywhere), Some(unevenly_busy)] {
        let mut rig = Rig::of(4);
        let mut guest = Guest::start(&mut rig);
        rig.faults.network = network;
        guest.longest_wait(&mut rig, 60, |_| ());
        assert_eq!((slow_peers(&rig), rig.stats(0).takeovers - 1), (vec![], 0));
    }
}

/// Its losses fall mostly on the peer that it uses, so it does try the others.
#[test]
fn an_owner_that_is_lossy_itself_seldom_changes_peers() {
    let mut rig = Rig::of(8);
    let mut guest = Guest::start(&mut rig);
    rig.faults.network = lossy(0);
    guest.longest_wait(&mut rig, 300, |_| ());
    let changes = rig.stats(0).takeovers - 1;
    assert!(changes <= 10, "{changes}");
}

#[test]
fn a_slow_peer_in_another_rack_is_not_left_for_one_in_the_owners() {
    let mut rig = Rig::of(3);
    rig.members[2].domain = "far".into();
    rig.tell_members();
    let mut guest = Guest::start(&mut rig);
    rig.faults.network = stuttering(2);
    guest.longest_wait(&mut rig, 20, |_| ());
    assert_eq!((slow_peers(&rig), rig.stats(0).takeovers - 1), (vec![2], 0));
}

#[test]
fn new_disks_avoid_a_peer_that_is_a_little_slower_and_no_disk_leaves_it() {
    let mut rig = Rig::of(4);
    let mut guest = Guest::start(&mut rig);
    let slower = guest.peer(&rig);
    rig.faults.network = troubling(slower, |now| now + 3 * MILLISECOND);
    guest.longest_wait(&mut rig, 10, |_| ());
    let peers = BTreeSet::from_iter((0..6).map(|_| Guest::start(&mut rig).peer(&rig)));
    assert_eq!(peers, (1..4).filter(|host| *host != slower).collect());
    assert_eq!(rig.stats(0).peers_replaced, 0);
}

fn paused(host: usize, until: Time) -> Option<Network> {
    troubling(host, move |now| now.max(until))
}

#[test]
fn an_idle_disk_leaves_a_paused_or_slow_peer_only_once_its_guest_waits() {
    let mut rig = Rig::of(4);
    let mut guest = Guest::start(&mut rig);
    rig.run(10);
    rig.faults.network = paused(guest.peer(&rig), rig.now + 1500 * MILLISECOND);
    rig.run(5);
    rig.faults.network = distant(guest.peer(&rig));
    rig.run(10);
    assert_eq!((slow_peers(&rig), rig.stats(0).peers_replaced), (vec![guest.peer(&rig)], 0));
    guest.longest_wait(&mut rig, 1, |_| ());
    assert_eq!(rig.stats(0).peers_replaced, 1);

    rig.run(10);
    rig.faults.network = paused(guest.peer(&rig), rig.now + 60_000 * MILLISECOND);
    rig.run_millis(1100);
    assert_eq!(rig.stats(0).peers_replaced, 1);
    let began = rig.now;
    rig.ask(guest.client, read_of(0, 1));
    rig.ask(guest.client, write_of(0, 1));
    assert!(rig.now.since(began) < 400 * MILLISECOND, "{:?}", rig.now.since(began));
    rig.run_millis(100);
    assert_eq!(rig.stats(0).peers_replaced, 2);
}

#[test]
fn an_idle_disk_leaves_a_peer_that_stays_silent() {
    let mut rig = Rig::of(4);
    let guest = Guest::start(&mut rig);
    rig.run(10);
    rig.faults.network = paused(guest.peer(&rig), rig.now + 60_000 * MILLISECOND);
    rig.run(3);
    assert_eq!(rig.stats(0).peers_replaced, 1);
}

#[test]
fn an_owner_whose_own_link_pauses_keeps_its_peers() {
    let mut rig = Rig::of(4);
    let mut guest = Guest::start(&mut rig);
    // The peer's link is the first to stop, and all go on together.
    let (peer, stops, resumes) = (guest.peer(&rig), rig.now + 200 * MILLISECOND, rig.now + 1500 * MILLISECOND);
    rig.faults.network = Some(Box::new(
        move |from, to, now| {
            if from == peer || to == peer || now > stops { now.max(resumes) } else { now }
        },
    ));
    guest.longest_wait(&mut rig, 5, |_| ());
    assert_eq!(rig.stats(0).peers_replaced, 0);
}

/// A guest on host 0 that keeps a few large requests outstanding.
struct Hog {
    client: Client,
    requests: usize,
}

impl Hog {
    fn start(rig: &mut Rig) -> Hog {
        let disk = rig.create();
        Hog { client: rig.attach(0, disk), requests: 0 }
    }

    fn answers(&self, rig: &Rig) -> usize {
        rig.answered(self.client)
    }

    fn keep_busy(&mut self, rig: &mut Rig, depth: usize, request: impl Fn(u64) -> Request) {
        while self.requests < self.answers(rig) + depth {
            rig.submit(self.client, request(self.requests as u64));
            self.requests += 1;
        }
    }
}

fn trim_gibibyte(number: u64) -> Request {
    Request::Zero { offset: number << 30, length: 1 << 30 }
}

#[test]
fn heavy_writers_share_a_peers_credit_and_a_light_one_never_waits_long_for_it() {
    let data = bytes::Bytes::from(vec![7; 1 << 20]);
    for hogs_before in 0..=2 {
        let mut rig = Rig::with_memory(&[8 << 30; 2]);
        rig.faults.network = distant(1);
        let mut hogs: Vec<Hog> = (0..hogs_before).map(|_| Hog::start(&mut rig)).collect();
        let mut guest = Guest::start(&mut rig);
        hogs.resize_with(2, || Hog::start(&mut rig));
        let overwrite = |number| Request::Write { offset: (number % 64) << 20, data: data.clone() };
        let mut flood = |rig: &mut Rig| hogs.iter_mut().for_each(|hog| hog.keep_busy(rig, 16, overwrite));
        // A round trip takes 40 ms: one for credit, one for the write, and at first one for each new writer's turn.
        let longest = [1, 3].map(|seconds| guest.longest_wait(&mut rig, seconds, &mut flood));
        assert!(longest[0] <= 160 && longest[1] <= 80, "{longest:?} ms");
        let (first, second) = (hogs[0].answers(&rig), hogs[1].answers(&rig));
        assert!(first > 100 && first.abs_diff(second) < first / 10, "{first} and {second} MiB");
    }
}

#[test]
fn endless_trims_take_little_memory_and_little_time_at_once_and_hold_up_no_other_disk() {
    let mut rig = Rig::with_memory(&[8 << 30; 2]);
    let mut hogs = vec![Hog::start(&mut rig)];
    let mut guest = Guest::start(&mut rig);
    hogs.push(Hog::start(&mut rig));
    let mut before = rig.stats(0);
    let longest = guest.longest_wait(&mut rig, 40, |rig| {
        hogs.iter_mut().for_each(|hog| hog.keep_busy(rig, 4, trim_gibibyte));
        let now = rig.stats(0);
        let made = now.blocks_written - before.blocks_written;
        let dropped = (before.dirty_bytes / 4096 + made).saturating_sub(now.dirty_bytes / 4096);
        assert!(made < 1000 && dropped < 2000, "{made} entries made and {dropped} dropped in one step");
        assert!(now.dirty_bytes < 600 << 20);
        before = now;
    });
    assert_eq!(longest, 10);
    assert!(hogs.iter().all(|hog| hog.answers(&rig) >= 2));
}

#[test]
fn trims_that_the_array_does_not_take_leave_the_buffers_to_other_disks() {
    let mut rig = Rig::of(2);
    let mut hog = Hog::start(&mut rig);
    let disk = rig.create();
    rig.hang(|it| it.is_write);
    hog.keep_busy(&mut rig, 4, trim_gibibyte);
    rig.run(20);
    let client = rig.attach(0, disk);
    rig.scatter(client, 0..7000);
    rig.run(1);
    assert_eq!(rig.answered(client), 7000);
}

#[test]
fn a_slow_link_carries_each_write_once() {
    let mut rig = Rig::with_memory(&[2 << 30; 4]);
    let mut guest = Guest::start(&mut rig);
    let mut hogs = [(); 6].map(|()| Hog::start(&mut rig));
    (rig.faults.slow_link, rig.sent_bytes) = (Some((0, rig.now)), 0);
    let longest = guest.longest_wait(&mut rig, 20, |rig| {
        for (hog, place) in hogs.iter_mut().zip(1..) {
            hog.keep_busy(rig, 4, |number| write_of((place << 20) + number * 256, 256));
        }
    });
    let (written, sent) = (hogs.iter().map(|hog| hog.answers(&rig)).sum::<usize>(), rig.sent_bytes >> 20);
    assert!(written > 200 && sent < written * 11 / 10, "{sent} MiB were sent for {written}");
    // Three peers' grants fill the link for 1.1 s. A write waits that long for credit, and then again.
    assert!(longest <= 2500, "{longest} ms");
}

#[test]
fn the_copies_after_a_peers_death_leave_room_on_a_slow_link() {
    let mut rig = Rig::with_memory(&[2 << 30; 3]);
    let mut guest = Guest::start(&mut rig);
    let mut hogs = [(); 16].map(|()| Hog::start(&mut rig));
    rig.hang(|it| it.is_write);
    for (hog, place) in hogs.iter_mut().zip(1..) {
        hog.keep_busy(&mut rig, 8, |number| write_of((place << 20) + number * 256, 256));
    }
    rig.run(2);
    assert!(hogs.iter().all(|hog| hog.answers(&rig) == 8));
    (rig.faults.slow_link, rig.sent_bytes) = (Some((0, rig.now)), 0);
    rig.kill(3 - guest.peer(&rig));
    let longest = guest.longest_wait(&mut rig, 20, |_| ());
    let sent = rig.sent_bytes >> 20;
    assert!(longest <= 2000 && (64..72).contains(&sent), "{longest} ms, and {sent} MiB");
}
