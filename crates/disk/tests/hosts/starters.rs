//! In a backlog, guests that are starting write in the order of their coming, and cost the other guests nothing.

use crate::guests::{Client, write_of};
use crate::rig::Rig;
use blockpool_block::{DiskId, Time};
use std::time::Duration;

/// Of 64 KiB. That is 10 MiB, which the array takes in about a second.
const WRITES_OF_A_START: u64 = 160;
const ENDLESS: u64 = u64::MAX;

/// It has one write open, until it has made `most`.
struct Guest {
    disk: DiskId,
    client: Client,
    blocks: u64,
    rest: Duration,
    most: u64,
    made: u64,
    open: Option<u64>,
    sent_at: Time,
    came: Time,
    longest_wait: Duration,
}

struct Site {
    rig: Rig,
    unused: Vec<DiskId>,
    guests: Vec<Guest>,
}

impl Site {
    fn new() -> Site {
        let mut rig = Rig::new(3, 256 << 20, 200);
        Site { unused: Vec::from_iter((0..80).map(|_| rig.create())), rig, guests: Vec::new() }
    }

    fn start(&mut self, host: usize, most: u64) -> &mut Guest {
        let (disk, (rest, made, open, longest_wait)) = (self.unused.pop().unwrap(), Default::default());
        let (client, now) = (self.rig.start(host, disk), self.rig.now);
        self.guests.push(Guest {
            disk,
            client,
            blocks: 16,
            rest,
            most,
            made,
            open,
            sent_at: now,
            came: now,
            longest_wait,
        });
        self.guests.last_mut().unwrap()
    }

    fn start_many(&mut self, host: usize, count: usize, gap_millis: u64) {
        for _ in 0..count {
            self.start(host, WRITES_OF_A_START);
            self.run(gap_millis);
        }
    }

    fn run(&mut self, millis: u64) {
        let rig = &mut self.rig;
        for _ in 0..millis / 2 {
            for (guest, number) in self.guests.iter_mut().zip(0..) {
                if guest.open.is_some() {
                    guest.longest_wait = guest.longest_wait.max(rig.now.since(guest.sent_at));
                }
                guest.made += u64::from(guest.open.take_if(|cookie| rig.take_reply(*cookie).is_some()).is_some());
                if guest.open.is_none() && guest.made < guest.most && rig.now.since(guest.sent_at) >= guest.rest {
                    let write = write_of((number << 16) + guest.made * guest.blocks, guest.blocks);
                    (guest.open, guest.sent_at) = (Some(rig.submit(guest.client, write)), rig.now);
                }
            }
            rig.run_millis(2);
        }
    }

    fn made(&self) -> Vec<u64> {
        self.guests.iter().map(|guest| guest.made).collect()
    }

    fn unfinished(&self) -> usize {
        self.guests.iter().filter(|guest| guest.made < guest.most).count()
    }

    fn longest_wait(&self) -> Duration {
        self.guests.iter().map(|guest| guest.longest_wait).max().unwrap()
    }
}

#[test]
fn no_start_takes_much_longer_than_the_last_must_and_no_write_waits_long() {
    let mut site = Site::new();
    site.start_many(0, 44, 500);
    let light = site.start(0, 20);
    (light.blocks, light.rest) = (1, Duration::from_millis(500));
    // Its first write waits for its disk to open.
    site.run(1000);
    site.guests[44].longest_wait = Duration::ZERO;
    while site.unfinished() > 0 {
        site.run(100);
    }
    let (light, heavy) = (site.guests.pop().unwrap().longest_wait, site.longest_wait());
    let starts = Vec::from_iter(site.guests.iter().map(|guest| guest.sent_at.since(guest.came).as_secs_f64()));
    let mean = starts.iter().sum::<f64>() / starts.len() as f64;
    // The last takes 21 s in any order. With equal shares the worst takes 26 s, and the mean one 20.
    assert!(starts.iter().all(|start| *start < 23.5) && mean < 14.0, "{starts:.1?}");
    assert!(heavy < Duration::from_secs(3) && light < Duration::from_millis(100), "{heavy:?} and {light:?}");
}

#[test]
fn a_guest_that_starts_in_a_backlog_and_asks_for_little_does_not_yield() {
    let mut site = Site::new();
    site.start_many(0, 44, 500);
    let light = site.start(0, 100);
    (light.blocks, light.rest) = (1, Duration::from_millis(100));
    site.run(1000);
    site.guests[44].longest_wait = Duration::ZERO;
    site.start_many(0, 20, 500);
    let longest_wait = site.guests[44].longest_wait;
    assert!(site.unfinished() > 10 && longest_wait < Duration::from_millis(50), "{longest_wait:?}");
}

#[test]
fn an_endless_writer_keeps_its_share_beside_guests_that_are_starting() {
    let mut site = Site::new();
    site.start(0, ENDLESS);
    site.run(5000);
    site.start_many(0, 40, 500);
    let (before, writers) = (site.made(), site.unfinished() as u64);
    site.run(10_000);
    let (own, all) = (site.made()[0] - before[0], site.made().iter().sum::<u64>() - before.iter().sum::<u64>());
    assert!(own * writers >= all, "{own} of {all}, with {writers} writers");
}

#[test]
fn a_guest_that_keeps_starting_anew_takes_nothing_from_an_endless_writer_and_its_log_does_not_grow() {
    for hosts in [1, 2] {
        let mut site = Site::new();
        [0, 1, 0].into_iter().for_each(|host| _ = site.start(host, ENDLESS));
        site.run(20_000);
        let before = site.made();
        for round in 0..8 {
            let (rig, restless) = (&mut site.rig, &mut site.guests[2]);
            assert!(rig.unlogged_blocks(round % hosts, restless.disk) < 64 * 256);
            rig.disconnect(restless.client);
            (restless.client, restless.open) = (rig.start((round + 1) % hosts, restless.disk), None);
            site.run(5000);
        }
        let [endless, restless] = [0, 2].map(|guest| site.made()[guest] - before[guest]);
        assert!(4 * endless > 3 * restless, "{endless} and {restless} on {hosts} hosts");
    }
}

#[test]
fn the_host_whose_guests_came_earlier_gets_more_of_the_array() {
    let mut site = Site::new();
    site.start_many(0, 40, 100);
    site.run(6000);
    site.start_many(1, 40, 100);
    let before = [0, 1].map(|host| site.rig.stats(host).blocks_logged);
    site.run(20_000);
    let [early, late] = [0, 1].map(|host| site.rig.stats(host).blocks_logged - before[host]);
    assert!(2 * early > 3 * late && late > early / 5, "{early} and {late} blocks");
}

#[test]
fn a_host_whose_guests_came_late_is_not_starved_for_as_long_as_the_others_are_starting() {
    let mut site = Site::new();
    (0..48).for_each(|guest| _ = site.start(guest % 2, ENDLESS));
    site.run(20_000);
    (0..24).for_each(|_| _ = site.start(2, ENDLESS));
    site.run(25_000);
    let before = [0, 2].map(|host| site.rig.stats(host).blocks_logged);
    site.run(30_000);
    let [early, late] = [0, 1].map(|it| site.rig.stats(2 * it).blocks_logged - before[it]);
    assert!(3 * late > 2 * early, "{early} and {late} blocks");
}
