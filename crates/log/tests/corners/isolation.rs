//! One disk's or one host's trouble costs other disks little.

use super::rig::Network;
use super::*;
use blockpool_block::{DiskId, Random, Time};
use blockpool_log::ConnectionId;
use std::time::Duration;

const MILLISECOND: Duration = Duration::from_millis(1);

/// A guest on host 0 that writes one block at a time.
struct Guest {
    disk: DiskId,
    client: ConnectionId,
    writes: usize,
}

impl Guest {
    fn start(rig: &mut Rig, volume: &str) -> Guest {
        let disk = rig.create(volume);
        let mut guest = Guest { disk, client: rig.connect(0, disk), writes: 0 };
        guest.longest_wait(rig, 1, |_| ());
        guest
    }

    /// In milliseconds, over this many seconds. The rig's step of 10 ms is the least. `others` acts at every step.
    fn longest_wait(&mut self, rig: &mut Rig, seconds: u32, mut others: impl FnMut(&mut Rig)) -> u128 {
        let (end, mut longest, mut sent_at) = (rig.now + 1000 * seconds * MILLISECOND, Duration::ZERO, rig.now);
        while rig.now < end {
            others(rig);
            if rig.answered.get(&self.client).copied().unwrap_or(0) == self.writes {
                rig.request(0, self.client, write(self.writes as u64 % 1000));
                (self.writes, sent_at) = (self.writes + 1, rig.now);
            }
            rig.run_millis(10);
            longest = longest.max(rig.now.since(sent_at));
        }
        longest.as_millis()
    }

    fn peer(&self, rig: &Rig) -> usize {
        rig.records[&self.disk].record.segments.last().unwrap().peers[0].host.0 as usize
    }
}

fn slow_peers(rig: &Rig) -> Vec<usize> {
    rig.logs[0].stats().slow_peers.iter().map(|peer| peer.host.0 as usize).collect()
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
        // The first tick comes with the rig's first step.
        let next_heartbeat = Time { nanos: (now.nanos - 10_000_000).next_multiple_of(100_000_000) + 10_000_000 };
        if random.below(20) == 0 { next_heartbeat } else { now }
    })
}

fn distant(host: usize) -> Option<Network> {
    troubling(host, |now| now + 20 * MILLISECOND)
}

#[test]
fn a_slow_or_lossy_peer_is_left_within_seconds_and_reported_while_it_lasts() {
    for trouble in [stuttering, lossy, distant] {
        let mut rig = Rig::new(4, MEMORY);
        let mut guest = Guest::start(&mut rig, "desktop");
        let peer = guest.peer(&rig);
        rig.network = trouble(peer);
        assert!((30..=1500).contains(&guest.longest_wait(&mut rig, 5, |_| ())));
        assert_eq!(guest.longest_wait(&mut rig, 20, |_| ()), 10);
        assert_eq!((slow_peers(&rig), rig.logs[0].stats().peers_replaced), (vec![peer], 1));
        assert!((0..3).all(|_| Guest::start(&mut rig, "new").peer(&rig) != peer));

        rig.network = None;
        rig.run(16);
        assert_eq!(slow_peers(&rig), []);
    }
}

#[test]
fn an_idle_host_reports_a_slow_peer_within_ten_seconds() {
    for trouble in [stuttering, distant] {
        let mut rig = Rig::new(4, MEMORY);
        rig.run(5);
        rig.network = trouble(1);
        rig.run(10);
        assert_eq!(slow_peers(&rig), [1]);
    }
}

#[test]
fn a_peer_is_left_for_loss_that_only_writes_feel() {
    let mut rig = Rig::new(4, MEMORY);
    let mut guest = Guest::start(&mut rig, "desktop");
    rig.network = lossy_between_heartbeats(guest.peer(&rig));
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
        let mut rig = Rig::new(4, MEMORY);
        let mut guest = Guest::start(&mut rig, "desktop");
        rig.network = network;
        guest.longest_wait(&mut rig, 60, |_| ());
        assert_eq!((slow_peers(&rig), rig.logs[0].stats().peers_replaced), (vec![], 0));
    }
}

/// Its losses fall mostly on the peer that it uses, so it does try the others.
#[test]
fn an_owner_that_is_lossy_itself_seldom_changes_peers() {
    let mut rig = Rig::new(8, MEMORY);
    let mut guest = Guest::start(&mut rig, "desktop");
    rig.network = lossy(0);
    guest.longest_wait(&mut rig, 300, |_| ());
    let changes = rig.logs[0].stats().peers_replaced;
    assert!(changes <= 10, "{changes}");
}

#[test]
fn a_slow_peer_in_another_rack_is_not_left_for_one_in_the_owners() {
    let mut rig = Rig::new(3, MEMORY);
    rig.members[2].domain = "far".into();
    let members = blockpool_block::CellMembers { cell: Default::default(), list: rig.members.clone() };
    rig.logs.iter_mut().for_each(|log| log.handle_members(members.clone()));
    let mut guest = Guest::start(&mut rig, "desktop");
    rig.network = stuttering(2);
    guest.longest_wait(&mut rig, 20, |_| ());
    assert_eq!((slow_peers(&rig), rig.logs[0].stats().peers_replaced), (vec![2], 0));
}

/// A guest on host 0 that keeps a few large requests outstanding.
struct Hog {
    client: ConnectionId,
    requests: usize,
}

impl Hog {
    fn start(rig: &mut Rig) -> Hog {
        let disk = rig.create("hog");
        Hog { client: rig.connect(0, disk), requests: 0 }
    }

    fn answers(&self, rig: &Rig) -> usize {
        rig.answered.get(&self.client).copied().unwrap_or(0)
    }

    fn keep_busy(&mut self, rig: &mut Rig, depth: usize, request: impl Fn(u64) -> Request) {
        while self.requests < self.answers(rig) + depth {
            rig.request(0, self.client, request(self.requests as u64));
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
        let mut rig = Rig { network: distant(1), ..Rig::new(2, 8 << 30) };
        let mut hogs: Vec<Hog> = (0..hogs_before).map(|_| Hog::start(&mut rig)).collect();
        let mut guest = Guest::start(&mut rig, "calm");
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
    let mut rig = Rig::new(2, 8 << 30);
    let mut hogs = vec![Hog::start(&mut rig)];
    let mut guest = Guest::start(&mut rig, "calm");
    hogs.push(Hog::start(&mut rig));
    let mut before = rig.logs[0].stats();
    let longest = guest.longest_wait(&mut rig, 40, |rig| {
        hogs.iter_mut().for_each(|hog| hog.keep_busy(rig, 4, trim_gibibyte));
        let now = rig.logs[0].stats();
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
    let mut rig = Rig { array_is_stopped: true, ..Rig::new(2, MEMORY) };
    let mut hog = Hog::start(&mut rig);
    hog.keep_busy(&mut rig, 4, trim_gibibyte);
    rig.run(20);
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    (0..7000).for_each(|addr| rig.request(0, client, write(addr)));
    rig.run(1);
    assert_eq!(rig.answered.get(&client), Some(&7000));
}
