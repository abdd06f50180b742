//! The first reads of the latest guests on this host, of their disks' own blocks too. An image that is made from one of
//! those disks starts with them as its trace.

use super::{MAX_STEPS, Step};
use blockpool_block::{BlockRange, DiskId, Map, Time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The recordings take at most one part in this many of the host's memory. The oldest make way.
const MEMORY_SHARE: usize = 256;
const MOST_RECORDINGS: usize = 256;
pub const LONGEST_BOOT: Duration = Duration::from_secs(300);

/// What one connection read first. It need not be a boot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskBoot {
    pub age: Duration,
    pub steps: Vec<Step>,
}

struct Recording {
    disk: DiskId,
    began: Time,
    steps: Vec<Step>,
}

pub struct DiskBoots {
    by_connection: Map<u64, Recording>,
    bytes: usize,
    limit_bytes: usize,
}

impl DiskBoots {
    pub fn new(memory_bytes: usize) -> DiskBoots {
        DiskBoots { by_connection: Map::default(), bytes: 0, limit_bytes: memory_bytes / MEMORY_SHARE }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn begin(&mut self, now: Time, connection: u64, disk: DiskId) {
        self.by_connection.entry(connection).or_insert(Recording { disk, began: now, steps: Vec::new() });
        self.make_way();
    }

    pub fn note_read(&mut self, now: Time, connection: u64, range: BlockRange) {
        let Some(Recording { began, steps, .. }) = self.by_connection.get_mut(&connection) else { return };
        if now.since(*began) <= LONGEST_BOOT {
            let before = steps.capacity();
            steps.extend(Step::of(range).take(MAX_STEPS - steps.len()));
            self.bytes += (steps.capacity() - before) * size_of::<Step>();
            self.make_way();
        }
    }

    pub fn of(&self, now: Time, disk: DiskId) -> Vec<DiskBoot> {
        let recordings = self.by_connection.values().filter(|recording| recording.disk == disk);
        recordings.map(|it| DiskBoot { age: now.since(it.began), steps: it.steps.clone() }).collect()
    }

    fn make_way(&mut self) {
        while self.bytes > self.limit_bytes || self.by_connection.len() > MOST_RECORDINGS {
            let (&oldest, _) = self.by_connection.iter().min_by_key(|(_, it)| it.began).expect("only these count");
            self.bytes -= self.by_connection.remove(&oldest).map_or(0, |it| it.steps.capacity() * size_of::<Step>());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_recordings_make_way_and_late_reads_are_left_out() {
        let mut boots = DiskBoots::new(MEMORY_SHARE * 4096);
        for guest in 0..100 {
            let now = Time { nanos: guest };
            boots.begin(now, guest, DiskId(guest));
            (0..100).for_each(|addr| boots.note_read(now, guest, addr..addr + 1));
            boots.note_read(now + 2 * LONGEST_BOOT, guest, 0..1);
            assert!(boots.bytes() <= 4096);
        }
        let lengths = |disk| Vec::from_iter(boots.of(Time::default(), DiskId(disk)).iter().map(|it| it.steps.len()));
        assert_eq!((lengths(0), lengths(99)), (vec![], vec![100]));
    }
}
