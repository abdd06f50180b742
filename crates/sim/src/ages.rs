//! Writes are logged on time (P35), however their disk moves and whatever the array's latency seems to say.

use crate::queue::{MILLISECOND, Nanos, SECOND};
use crate::site::array::Limits;
use crate::site::hardware::Hardware;
use crate::site::volumes::Role;
use crate::site::{Notice, Setup, Site, blocks, machine_of};
use blockpool_block::{BLOCK_BYTES, Block, DiskId, Incarnation};
use blockpool_disk::{ConnectionId, Reply, Request, RequestId, USUAL_LOG_INTERVAL};
use blockpool_host::Input;
use blockpool_store::{Description, Home, PageCache, Purpose, find_end};
use blockpool_workload::content::Pattern;
use futures::executor::block_on;
use std::time::Duration;

const DISK: DiskId = DiskId(0);
const DISK_BYTES: u64 = 40 << 30;

/// One guest with one plain disk, on an array that is otherwise idle.
struct Rig {
    site: Site<()>,
    socket: (Incarnation, ConnectionId),
    acknowledged: Vec<u64>,
    last_address: u64,
}

fn content(addr: u64) -> Block {
    blocks::block(Pattern::of(&[addr]))
}

impl Rig {
    fn new(hosts: usize, memory_bytes: usize) -> Rig {
        let array = Limits { latency: 10 * MILLISECOND, ..Limits::with_ops(20_000) };
        let mut site = Site::new(Setup {
            hosts,
            racks: hosts,
            memory_bytes,
            array,
            hardware: Hardware::ideal(),
            seed: 1,
            shuffle: 0,
        });
        let volume = site.volumes.create("desktop", DISK_BYTES, Role::Disk { desktop: 0 }, None);
        site.offline()
            .create(DISK, Description { home: Some(Home { volume, adopted: 0..0 }), ..Description::blank(DISK_BYTES) });
        site.start_hosts();
        site.set_alarm(SECOND, ());
        while !matches!(site.next_notice(), Notice::Alarm(())) {}
        Rig { socket: (site.live_host(0, 0), ConnectionId(0)), site, acknowledged: Vec::new(), last_address: 0 }
    }

    /// Until an alarm rings, or an attach has ended.
    fn run(&mut self) {
        loop {
            match self.site.next_notice() {
                Notice::Alarm(()) => return,
                Notice::Finished { result, .. } => {
                    return self.site.connect(self.socket.0, DISK, self.socket.1, result.unwrap());
                }
                Notice::Reply { id, reply: Reply::Written } => self.acknowledged.push(id.cookie),
                // A move refuses or closes the connection before.
                Notice::Reply { .. } | Notice::HungUp(_) | Notice::Unexpected(_) | Notice::ArrayAsked(_) => {}
            }
        }
    }

    fn run_for(&mut self, span: Nanos) {
        self.site.set_alarm(self.site.now() + span, ());
        self.run();
    }

    fn write(&mut self, count: u64) {
        for _ in 0..count {
            self.last_address += 100;
            let ((host, connection), addr) = (self.socket, self.last_address);
            let request = Request::WriteBlocks { offset: addr * BLOCK_BYTES as u64, blocks: vec![content(addr)] };
            self.site.tell(host, Input::Request { id: RequestId { connection, cookie: addr }, request });
        }
    }

    /// Earlier connections stay open, since an owner whose last client leaves soon logs anyway.
    fn move_and_write(&mut self, host: usize, writes: u64, stay_millis: u64) {
        self.socket = (self.site.live_host(host, 0), ConnectionId(self.socket.1.0 + 1));
        self.site.attach(self.socket.0, DISK, self.socket.1);
        self.run();
        self.write(writes);
        self.run_for(stay_millis * MILLISECOND);
    }

    /// How many of these writes the folder alone doesn't give.
    fn unlogged(&self, addrs: &[u64]) -> usize {
        let (array, head) = (self.site.offline(), self.site.folders.head(DISK));
        let end = block_on(find_end(&array, &PageCache::new(usize::MAX), DISK, head.epoch, head.base, None)).unwrap();
        let is_lacking = |addr: &&u64| {
            let extents = block_on(end.view.locate(&array, **addr..**addr + 1, Purpose::Upkeep));
            block_on(end.view.read(&array, &extents, Purpose::Upkeep)) != [(**addr, Ok(content(**addr)))]
        };
        addrs.iter().filter(is_lacking).count()
    }

    fn with_overdue_log(mut self) -> Rig {
        self.site.writes_hang_until = self.site.now() + 30 * SECOND;
        self.move_and_write(0, 8000, 29_900);
        assert!(self.unlogged(&self.acknowledged) >= 8000);
        self
    }

    /// Host 3 has died as the home volume's writer, and can't be fenced.
    fn before_a_fence() -> Rig {
        let mut rig = Rig::new(4, 256 << 20);
        rig.move_and_write(3, 1, 0);
        while rig.site.folders.head(DISK).home_writer.is_none() {
            assert!(rig.site.now() < 600 * SECOND);
            rig.write(1);
            rig.run_for(SECOND);
        }
        rig.site.volumes.fences_fail = true;
        rig.site.kill(3);
        rig.move_and_write(0, 1, 10_000);
        rig
    }
}

#[test]
fn a_disk_that_keeps_moving_is_logged_on_time() {
    for stay_millis in [300, 3000] {
        let (mut rig, turns) = (Rig::new(3, 256 << 20), 60_000 / stay_millis);
        let turns_per_interval = (USUAL_LOG_INTERVAL.as_millis() as u64).div_ceil(stay_millis) as usize;
        for turn in 0..turns as usize {
            rig.move_and_write(turn % 2, 1, stay_millis);
            let due = &rig.acknowledged[..(turn + 1).saturating_sub(turns_per_interval)];
            assert_eq!(rig.unlogged(due), 0, "turn {turn} of {stay_millis} ms");
        }
        let logged: u64 = (0..3).map(|host| rig.site.status(host).unwrap().log.blocks_logged).sum();
        assert!(logged <= turns, "{logged} blocks were logged, some of them twice");
    }
}

#[test]
fn a_disk_that_moves_faster_than_its_log_is_written_is_logged_also_before_a_fence() {
    for rig in [Rig::new(3, 256 << 20), Rig::before_a_fence()] {
        let mut rig = rig.with_overdue_log();
        let before = rig.acknowledged.len();
        (1..100).for_each(|turn| rig.move_and_write(turn % 2, 1, 100));
        let (unlogged, answered) = (rig.unlogged(&rig.acknowledged), rig.acknowledged.len() - before);
        assert!(unlogged < 100 && answered > 50, "{unlogged} writes are not logged, and {answered} were answered");
    }
}

#[test]
fn a_crash_amid_logging_before_the_fence_loses_nothing() {
    for millis in [0, 30, 300] {
        let mut rig = Rig::before_a_fence().with_overdue_log();
        rig.move_and_write(1, 1, millis);
        rig.site.kill(1);
        rig.run_for(10 * SECOND);
        assert_eq!(rig.unlogged(&rig.acknowledged), 0, "with a crash after {millis} ms");
    }
}

#[test]
fn a_new_owner_reports_the_age_of_the_log_that_it_inherited() {
    for is_handover in [true, false] {
        let mut rig = Rig::new(5, 256 << 20);
        let written_at = rig.site.now();
        rig.site.writes_hang_until = 100 * SECOND;
        rig.move_and_write(0, 1, 20_000);
        // The peer that is sealed has had the log for only a moment.
        rig.site.kill(machine_of(rig.site.folders.head(DISK).peers()[0]));
        rig.run_for(3 * SECOND);
        if !is_handover {
            rig.site.kill(0);
        }
        rig.move_and_write(4, 1, 5000);
        let (age, reported) = (Duration::from_nanos(rig.site.now() - written_at), rig.site.oldest_unlogged());
        assert!(reported.abs_diff(age).as_millis() < 200, "{reported:?} for {age:?}");
    }
}

/// The guest writes 4 MiB a second. The array takes 10 ms for 15 s, and then either of two latencies for a minute.
fn assert_timely(cases: &[(usize, [u64; 2])]) {
    let oldest = |&(hosts, [quick, slow]): &(usize, [u64; 2])| {
        let (mut rig, mut oldest) = (Rig::new(hosts, 1 << 30), Duration::ZERO);
        rig.move_and_write(0, 0, 0);
        for step in 0..7500 {
            if step == 1500 {
                let limits = &mut rig.site.array.limits;
                (limits.latency, limits.split) = (quick * MILLISECOND, (slow - quick) * MILLISECOND);
            }
            rig.write(10);
            rig.run_for(10 * MILLISECOND);
            let logs = rig.site.status(0).unwrap().disks.remove(0).logs;
            oldest = logs.iter().map(|log| log.oldest_unlogged).fold(oldest, Duration::max);
        }
        assert!(rig.acknowledged.len() > 74_000, "the guest was slowed");
        oldest
    };
    let oldest: Vec<_> = cases.iter().map(|case| (case, oldest(case))).collect();
    println!("{oldest:?}");
    assert!(oldest.iter().all(|(_, oldest)| oldest.as_secs() < 10), "{oldest:?}");
}

#[test]
fn an_idle_array_that_becomes_slower_still_gets_every_write_within_ten_seconds() {
    assert_timely(&[(3, [50, 50]), (16, [30, 30]), (16, [20, 80]), (48, [50, 50])]);
}

/// A queue could explain these excesses.
#[test]
fn so_does_one_that_becomes_a_little_slower() {
    assert_timely(&[(16, [20, 20]), (48, [30, 30]), (100, [50, 50])]);
}

#[test]
fn so_does_one_that_jitters_a_little_or_widely() {
    assert_timely(&[(16, [10, 30]), (100, [40, 60]), (48, [10, 50])]);
}

/// The floor of a window is low among many hosts.
#[test]
fn a_first_batch_is_logged_within_ten_seconds_among_many_hosts() {
    assert_timely(&[(48, [10, 10]), (100, [10, 10])]);
}
