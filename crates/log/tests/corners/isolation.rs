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
fn an_owner_that_is_slow_itself_keeps_its_peers() {
    let everywhere: Network = Box::new(|_, _, now| now + 30 * MILLISECOND);
    for network in [stuttering(0), distant(0), Some(everywhere)] {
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
    let members = blockpool_block::Members { cell: Default::default(), list: rig.members.clone() };
    rig.logs.iter_mut().for_each(|log| log.handle_members(members.clone()));
    let mut guest = Guest::start(&mut rig, "desktop");
    rig.network = stuttering(2);
    guest.longest_wait(&mut rig, 20, |_| ());
    assert_eq!((slow_peers(&rig), rig.logs[0].stats().peers_replaced), (vec![2], 0));
}
