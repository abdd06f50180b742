//! How many threads one volume may occupy, and all together. Every request to a file takes one, in the daemon and, if it
//! is a write, in the writer process too. Each takes memory, and a hung volume never gives them back.

use blockpool_block::VolumeId;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// For each tier, how many threads one volume's reads or its writes may take from it, and how many a small host has in it.
/// Volumes that hang soon use the last two up, and leave the others the first.
const TIERS: [(usize, usize); 3] = [
    (4, 512),
    // More than a desktop's queue is deep.
    (60, 128),
    // For a burst, as when a cold image boots.
    (448, 128),
];
const THREADS_OF_SMALL_HOST: usize = TIERS[0].1 + TIERS[1].1 + TIERS[2].1;
/// A host has that many for each this much of its memory.
const SMALL_HOST_BYTES: u64 = 2 << 30;
const MOST_SCALE: usize = 16;
/// The part of a thread's stack that is touched, and what the libraries keep for it.
const THREAD_BYTES: usize = 32 << 10;
/// The cache gives up at most this part of a host's memory for them, which from 1.5 GiB on pays for all.
const MOST_MEMORY_SHARE: u64 = 64;

/// The limit for a runtime's blocking threads, with room for those that do other work on the array.
pub const MOST_FILE_THREADS: usize = (MOST_SCALE + 2) * THREADS_OF_SMALL_HOST;

/// A volume's failed reads are answered at most this often. Each costs the array several ops, to open the volume and
/// to look for the marker again, so a guest that tried again at once would fill the array's queue for all.
const FAILURE_GAP: Duration = Duration::from_millis(4);

/// Reads and writes have an allowance each, so that a guest's queue doesn't hold its disk's logging up.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Direction {
    Read,
    Write,
    /// Heads and listings, which no queue of data may hold up.
    Names,
}

pub struct Threads {
    volumes: Mutex<HashMap<(VolumeId, Direction), Weak<Allowance>>>,
    tiers: [Arc<Semaphore>; TIERS.len()],
    set_aside_bytes: usize,
}

struct Allowance {
    tiers: [Arc<Semaphore>; TIERS.len()],
    /// Held for a moment by each failed read.
    failures: tokio::sync::Mutex<()>,
}

/// The right to one thread, until it is dropped.
pub struct Turn {
    allowance: Arc<Allowance>,
    _permits: [OwnedSemaphorePermit; 2],
}

impl Turn {
    pub async fn pace_failure(self) {
        let _one_at_a_time = self.allowance.failures.lock().await;
        tokio::time::sleep(FAILURE_GAP).await;
    }
}

impl Threads {
    /// Without a limit on memory, as in a command, there are as many as on the largest host.
    pub fn new(memory_bytes: Option<u64>) -> Threads {
        let scale = memory_bytes.map_or(MOST_SCALE, |bytes| ((bytes / SMALL_HOST_BYTES) as usize).clamp(1, MOST_SCALE));
        let affordable = memory_bytes.map_or(usize::MAX, |bytes| (bytes / MOST_MEMORY_SHARE) as usize);
        Threads {
            volumes: Mutex::default(),
            tiers: TIERS.map(|(_, all)| Arc::new(Semaphore::new(scale * all))),
            set_aside_bytes: affordable.min(scale * THREADS_OF_SMALL_HOST * THREAD_BYTES),
        }
    }

    /// What they get of the host's memory. What a tiny host's take beyond that counts as part of the program.
    pub fn memory_bytes(&self) -> usize {
        self.set_aside_bytes
    }

    pub async fn wait_for_turn(&self, volume: VolumeId, direction: Direction) -> Turn {
        let allowance = self.allowance((volume, direction));
        let take = async |from: &Arc<Semaphore>| from.clone().acquire_owned().await.expect("it is never closed");
        let from_tier = async |tier: usize| [take(&allowance.tiers[tier]).await, take(&self.tiers[tier]).await];
        let permits = tokio::select! {
            biased;
            permits = from_tier(0) => permits,
            permits = from_tier(1) => permits,
            permits = from_tier(2) => permits,
        };
        Turn { allowance, _permits: permits }
    }

    fn allowance(&self, key: (VolumeId, Direction)) -> Arc<Allowance> {
        let mut volumes = self.volumes.lock().expect("not poisoned");
        volumes.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let tiers = TIERS.map(|(each, _)| Arc::new(Semaphore::new(each)));
            let allowance = Arc::new(Allowance { tiers, failures: Default::default() });
            volumes.retain(|_, allowance| allowance.strong_count() > 0);
            volumes.insert(key, Arc::downgrade(&allowance));
            allowance
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Direction::{Read, Write};
    use super::*;
    use std::task::{Context, Poll, Waker};

    /// Takes turns until one would have to wait.
    fn take_all(threads: &Threads, volume: u64, direction: Direction) -> Vec<Turn> {
        let try_turn = || match std::pin::pin!(threads.wait_for_turn(VolumeId(volume), direction))
            .poll(&mut Context::from_waker(Waker::noop()))
        {
            Poll::Ready(turn) => Some(turn),
            Poll::Pending => None,
        };
        std::iter::from_fn(try_turn).collect()
    }

    #[tokio::test]
    async fn one_volumes_failures_are_answered_one_after_another() {
        let (threads, began) = (Threads::new(None), std::time::Instant::now());
        let mut failures = tokio::task::JoinSet::new();
        for _ in 0..50 {
            failures.spawn(threads.wait_for_turn(VolumeId(1), Read).await.pace_failure());
        }
        failures.join_all().await;
        assert!(began.elapsed() >= 50 * FAILURE_GAP);
    }

    #[test]
    fn hung_volumes_take_a_bounded_number_of_threads_and_leave_each_other_volume_its_own() {
        let threads = Threads::new(Some(8 << 30));
        let mut hung: Vec<_> = (0..200).map(|volume| take_all(&threads, volume, Read)).collect();
        assert_eq!(hung[0].len(), 512);
        assert_eq!(hung.iter().map(Vec::len).sum::<usize>(), 1024 + 200 * 4);
        assert_eq!(take_all(&threads, 1000, Read).len(), 4);
        assert_eq!(take_all(&threads, 0, Write).len(), 4);
        hung.clear();
        assert_eq!(take_all(&threads, 1000, Read).len(), 512);
    }

    #[test]
    fn however_many_volumes_hang_their_threads_keep_to_the_memory_that_is_set_aside() {
        for memory_bytes in [16 << 20, 512 << 20, 2 << 30, 8 << 30, 1 << 40] {
            let threads = Threads::new(Some(memory_bytes));
            let hung = Vec::from_iter((0..2100).flat_map(|volume| take_all(&threads, volume, Read)));
            if memory_bytes < SMALL_HOST_BYTES {
                assert_eq!((hung.len(), threads.memory_bytes() as u64), (THREADS_OF_SMALL_HOST, memory_bytes / 64));
            } else {
                assert_eq!(hung.len() * THREAD_BYTES, threads.memory_bytes());
            }
            assert!(hung.len() < MOST_FILE_THREADS && threads.memory_bytes() as u64 <= memory_bytes / 64);
        }
    }
}
