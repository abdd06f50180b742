//! How many threads one volume may occupy. Every request to a file takes one, in the daemon and, if it is a write, in
//! the writer process too, and a hung volume never gives them back.

use blockpool_block::VolumeId;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A volume can always have this many, whatever the others do: more than a desktop's queue is deep.
const RESERVED: usize = 64;
/// For a burst, as when a cold image boots, it may borrow this many more
const MOST_BORROWED: usize = 448;
/// from this many that all volumes share.
const SHARED: usize = 1024;

/// The limit for a runtime's blocking threads. It is not reached before 200 volumes hang with full queues.
pub const MOST_FILE_THREADS: usize = SHARED + 200 * RESERVED;

/// A volume's failed reads are answered at most this often. Each costs the array several ops, to open the volume and
/// to look for the marker again, so a guest that tried again at once would fill the array's queue for all.
const FAILURE_GAP: Duration = Duration::from_millis(4);

pub struct Threads {
    volumes: Mutex<HashMap<VolumeId, Weak<Allowance>>>,
    shared: Arc<Semaphore>,
}

struct Allowance {
    reserved: Arc<Semaphore>,
    borrowed: Arc<Semaphore>,
    /// Held for a moment by each failed read.
    failures: tokio::sync::Mutex<()>,
}

/// The right to one thread, until it is dropped.
pub struct Turn {
    allowance: Arc<Allowance>,
    _permits: (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>),
}

impl Turn {
    pub async fn pace_failure(self) {
        let _one_at_a_time = self.allowance.failures.lock().await;
        tokio::time::sleep(FAILURE_GAP).await;
    }
}

impl Default for Threads {
    fn default() -> Threads {
        Threads { volumes: Mutex::default(), shared: Arc::new(Semaphore::new(SHARED)) }
    }
}

impl Threads {
    pub async fn wait_for_turn(&self, volume: VolumeId) -> Turn {
        let allowance = self.allowance(volume);
        let take = async |from: &Arc<Semaphore>| from.clone().acquire_owned().await.expect("it is never closed");
        let borrow = async { (take(&allowance.borrowed).await, Some(take(&self.shared).await)) };
        let permits = tokio::select! {
            biased;
            reserved = take(&allowance.reserved) => (reserved, None),
            borrowed = borrow => borrowed,
        };
        Turn { allowance, _permits: permits }
    }

    fn allowance(&self, volume: VolumeId) -> Arc<Allowance> {
        let mut volumes = self.volumes.lock().expect("not poisoned");
        volumes.get(&volume).and_then(Weak::upgrade).unwrap_or_else(|| {
            let [reserved, borrowed] = [RESERVED, MOST_BORROWED].map(|count| Arc::new(Semaphore::new(count)));
            let allowance = Arc::new(Allowance { reserved, borrowed, failures: Default::default() });
            volumes.retain(|_, allowance| allowance.strong_count() > 0);
            volumes.insert(volume, Arc::downgrade(&allowance));
            allowance
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::{Context, Poll, Waker};

    /// Takes turns until one would have to wait.
    fn take_all(threads: &Threads, volume: u64) -> Vec<Turn> {
        let try_turn = || match std::pin::pin!(threads.wait_for_turn(VolumeId(volume)))
            .poll(&mut Context::from_waker(Waker::noop()))
        {
            Poll::Ready(turn) => Some(turn),
            Poll::Pending => None,
        };
        std::iter::from_fn(try_turn).collect()
    }

    #[tokio::test]
    async fn one_volumes_failures_are_answered_one_after_another() {
        let (threads, began) = (Threads::default(), std::time::Instant::now());
        let mut failures = tokio::task::JoinSet::new();
        for _ in 0..50 {
            failures.spawn(threads.wait_for_turn(VolumeId(1)).await.pace_failure());
        }
        failures.join_all().await;
        assert!(began.elapsed() >= 50 * FAILURE_GAP);
    }

    #[test]
    fn hung_volumes_take_a_bounded_number_of_threads_and_leave_each_other_volume_its_own() {
        let threads = Threads::default();
        let mut hung: Vec<_> = (0..33).map(|volume| take_all(&threads, volume)).collect();
        assert_eq!(hung[0].len(), RESERVED + MOST_BORROWED);
        assert_eq!(hung.iter().map(Vec::len).sum::<usize>(), SHARED + 33 * RESERVED);
        assert_eq!(take_all(&threads, 100).len(), RESERVED);
        hung.clear();
        assert_eq!(take_all(&threads, 100).len(), RESERVED + MOST_BORROWED);
    }
}
