//! A driver and readers, whose threads shuttle interleaves at every lock and atomic.

use crate::{HitReader, Publication, Publisher, Subscription};
use blockpool_block::{BLOCK_BYTES, Block, BlockRange, ImageId, Random, Role, Store, Time};
use shuttle::scheduler::RandomScheduler;
use shuttle::sync::atomic::{AtomicU8, Ordering::SeqCst};
use shuttle::{Config, FailurePersistence, Runner, thread};
use std::sync::Arc;

const IMAGE: ImageId = ImageId(1);
/// These two lie in different rows of both kinds.
const PAIR: BlockRange = 2047..2049;
const NOW: Time = Time { nanos: 5 };
const LEASE: Time = Time { nanos: 10 };
const SCHEDULES: usize = 4000;

fn block(value: u8) -> Block {
    Block::new(&[value; BLOCK_BYTES])
}

struct Driver {
    store: Store,
    publisher: Publisher,
    publication: Publication,
    subscription: Subscription,
    reader: HitReader,
}

impl Driver {
    fn new(memory_bytes: usize) -> Driver {
        let (store, reader) = (Store::new(memory_bytes), HitReader::default());
        let publisher = Publisher::new(store.clone());
        let (publication, subscription) = (publisher.begin(Some(IMAGE)), reader.clone().into());
        let driver = Driver { store, publisher, publication, subscription, reader };
        driver.admit();
        driver
    }

    fn admit(&self) {
        self.publication.set_lease(LEASE);
        self.publication.subscribe(&self.subscription);
    }

    fn publish(&self, range: BlockRange, value: u8) {
        self.store.insert(&block(value), Role::Cached);
        self.publication.publish(range, |_| Some(block(value)));
    }

    fn publish_image(&self, range: BlockRange, value: u8) {
        self.store.insert(&block(value), Role::Cached);
        self.publisher.publish_image(IMAGE, range, |_| Some(block(value)));
    }

    fn read(&self, range: BlockRange) -> Option<Vec<u8>> {
        Some(self.reader.read(range, || NOW)?.iter().map(|block| block[0]).collect())
    }

    /// The disk's values only rise, and both blocks always have the same. `work` stores each value once it is answered.
    fn race(self, work: impl FnOnce(Driver, &AtomicU8)) {
        let answered = Arc::new(AtomicU8::new(1));
        let readers = [(); 2].map(|()| {
            let (reader, answered) = (self.reader.clone(), answered.clone());
            thread::spawn(move || {
                (0..3).find_map(|_| {
                    let floor = answered.load(SeqCst);
                    match &reader.read(PAIR, || NOW)?[..] {
                        [one, other] if one[0].max(other[0]) >= 100 => Some("foreign"),
                        [one, other] if one != other => Some("torn"),
                        blocks => (blocks[0][0] < floor).then_some("stale"),
                    }
                })
            })
        });
        work(self, &answered);
        // Only now, since nothing may touch shuttle's locks while a panic unwinds.
        assert_eq!(readers.map(|reader| reader.join().unwrap()), [None; 2]);
    }
}

/// Some schedules switch threads at random. The others let one thread run far ahead.
fn explore(scene: fn()) {
    let config = || {
        let mut config = Config::new();
        config.failure_persistence = FailurePersistence::None;
        config
    };
    Runner::new(RandomScheduler::new_from_seed(1, SCHEDULES), config()).run(scene);
    Runner::new(shuttle::scheduler::PctScheduler::new_from_seed(1, 4, 4 * SCHEDULES), config()).run(scene);
}

fn alone(scene: fn()) {
    let mut config = Config::new();
    config.max_steps = shuttle::MaxSteps::None;
    Runner::new(RandomScheduler::new_from_seed(1, 1), config).run(scene);
}

fn writes() {
    let driver = Driver::new(1 << 20);
    driver.publish_image(PAIR, 1);
    driver.publication.publish_unwritten(0..PAIR.end);
    driver.race(|driver, answered| {
        for value in 2..4 {
            driver.publication.withdraw([PAIR]);
            answered.store(value, SeqCst);
            driver.publish(PAIR.start + 1..PAIR.end, value);
            driver.publish(PAIR, value);
        }
    });
}

fn takeovers() {
    let driver = Driver::new(1 << 20);
    driver.publish(PAIR, 1);
    driver.race(|mut driver, answered| {
        for value in 2..4 {
            driver.publication = driver.publisher.begin(Some(IMAGE));
            answered.store(value, SeqCst);
            driver.admit();
            driver.publish(PAIR, value);
        }
    });
}

fn evictions() {
    let driver = Driver::new(1 << 20);
    driver.publish(PAIR, 1);
    driver.race(|driver, _| {
        driver.store.set_withheld_bytes(1 << 20);
        driver.store.set_withheld_bytes(0);
        driver.publish(0..1, 100);
        driver.publish(PAIR, 1);
    });
}

#[test]
fn hits_that_race_with_writes_takeovers_and_evictions_are_right() {
    [writes, takeovers, evictions].into_iter().for_each(explore);
}

#[cfg(debug_assertions)]
mod planted {
    use super::*;
    use blockpool_block::planted::{Bug, plant};

    macro_rules! is_found {
        ($($test:ident: $bug:ident makes $scene:ident $harm:literal;)+) => {$(
            #[test]
            #[should_panic(expected = $harm)]
            fn $test() {
                plant(Bug::$bug);
                explore($scene);
            }
        )+};
    }

    is_found! {
        a_version_that_rises_too_early: VersionBeforeWithdrawal makes writes "torn";
        an_unchecked_version: VersionUnchecked makes writes "torn";
        an_unchecked_lease: LeaseUnchecked makes takeovers "stale";
        entries_that_outlive_their_publication: EntriesOutlivePublication makes takeovers "stale";
        a_ticket_that_outlives_its_block: TicketOutlivesBlock makes evictions "foreign";
    }
}

#[test]
fn a_hit_needs_a_subscription_a_lease_and_every_block() {
    alone(|| {
        let driver = Driver::new(1 << 20);
        driver.publish_image(0..4, 1);
        driver.publication.publish_unwritten(0..3);
        assert_eq!((driver.read(0..3), driver.read(0..4)), (Some(vec![1; 3]), None));
        driver.publish(3..4, 0);
        assert_eq!(driver.read(1..4), Some(vec![1, 1, 0]));
        assert!(driver.reader.read(0..1, || LEASE).is_none());
        driver.publisher.withdraw_images();
        assert_eq!((driver.read(0..1), driver.read(3..4)), (None, Some(vec![0])));
        drop(driver.subscription);
        assert!(driver.reader.read(3..4, || NOW).is_none());
    });
}

#[test]
fn a_write_takes_only_its_own_blocks_out_of_a_long_unwritten_range() {
    alone(|| {
        let Driver { publication, .. } = Driver::new(64 << 20);
        let (start, written, end) = (100, 5 << 20, (9 << 20) + 7);
        publication.publish_unwritten(start..end);
        publication.withdraw([written - 1..written, written..written + 1]);
        assert!(publication.has_unwritten(start..written - 1) && publication.has_unwritten(written + 1..end));
        assert!([start - 1, written - 1, written, end].iter().all(|addr| !publication.has_unwritten(*addr..addr + 1)));
    });
}

#[test]
fn a_map_that_is_far_too_small_stays_within_its_share_and_is_never_wrong() {
    const MEMORY_BYTES: usize = 512 << 10;
    alone(|| {
        let (driver, mut random, mut hits) = (Driver::new(MEMORY_BYTES), Random::new(1), 0);
        let mut disk = vec![None; 5000];
        for _ in 0..20_000 {
            let start = [0, 2000, 4060][random.below(3) as usize] + random.below(100);
            let (range, value) = (start..start + 1 + random.below(70), random.below(250) as u8);
            let places = range.start as usize..range.end as usize;
            match random.below(8) {
                0 => {
                    driver.publication.withdraw([range]);
                    disk[places].fill((value > 100).then_some(value));
                }
                1 => driver.publish_image(range, 7),
                2 | 3 => range.zip(&disk[places]).for_each(|(addr, own)| match own {
                    Some(value) => driver.publish(addr..addr + 1, *value),
                    None => driver.publication.publish_unwritten(addr..addr + 1),
                }),
                _ => {
                    let Some(found) = driver.read(range) else { continue };
                    assert_eq!(found, Vec::from_iter(disk[places].iter().map(|own| own.unwrap_or(7))));
                    hits += 1;
                }
            }
        }
        assert!(hits > 100, "{hits}");
        // Each slot and each set has a lock, and shuttle's are far larger than real ones.
        let locks_bytes = (MEMORY_BYTES / BLOCK_BYTES + 8) * size_of::<shuttle::sync::Mutex<()>>();
        let bytes = driver.publisher.bytes();
        assert!(bytes <= MEMORY_BYTES / 32 + locks_bytes, "{bytes} bytes, of which {locks_bytes} may be locks");
    });
}
