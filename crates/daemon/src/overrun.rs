//! Holds the process to `--memory` by what the kernel counts, where the store only knows what it has asked for.
//!
//! Freed tables and buffers leave gaps in the heap that no block fits, about a hundredth of a large one. The heap never
//! shrinks, so an overrun can't be undone. But if the cache gives up more than that, its blocks' places take the next.

use super::process;
use blockpool_block::Time;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// For the program, its stacks and its links.
const ALLOWANCE_BYTES: usize = 32 << 20;
/// A large heap grows in larger steps, so it is stopped earlier by this part.
const MARGIN_SHARE: usize = 128;
const BYTES_WITHHELD_FOR_EACH: usize = 2;
const MOST_WITHHELD_SHARE: usize = 16;
/// The allowance covers the tasks, figures and watches of so many clients' disks, and each further one takes this much.
const CLIENTS_IN_ALLOWANCE: usize = 64;
const CLIENT_BYTES: usize = 64 << 10;

pub struct Overrun {
    memory_bytes: usize,
    withheld_bytes: usize,
    next_check: Time,
}

impl Overrun {
    pub fn new(memory_bytes: usize) -> Overrun {
        Overrun { memory_bytes, withheld_bytes: 0, next_check: Time::default() }
    }

    /// What the cache must leave to a crowd beforehand, since an overrun can't be undone.
    pub fn bytes_for(&self, clients: usize) -> usize {
        (clients.saturating_sub(CLIENTS_IN_ALLOWANCE) * CLIENT_BYTES).min(self.memory_bytes / MOST_WITHHELD_SHARE)
    }

    /// How much to withhold from the cache for overruns, if that has grown.
    pub fn check(&mut self, now: Time) -> Option<usize> {
        if now < self.next_check {
            return None;
        }
        self.next_check = now + CHECK_INTERVAL;
        self.note_resident(process::resident_bytes())
    }

    fn note_resident(&mut self, resident_bytes: usize) -> Option<usize> {
        let limit_bytes = self.memory_bytes + ALLOWANCE_BYTES - self.memory_bytes / MARGIN_SHARE;
        let wanted = resident_bytes.saturating_sub(limit_bytes) * BYTES_WITHHELD_FOR_EACH;
        let wanted = wanted.min(self.memory_bytes / MOST_WITHHELD_SHARE);
        (wanted > self.withheld_bytes).then(|| {
            self.withheld_bytes = wanted;
            wanted
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_gives_up_twice_the_worst_overrun_up_to_a_sixteenth() {
        let mut overrun = Overrun::new(8192 << 20);
        let withheld = [8000, 8170, 8165, 8175, 9000].map(|mib| overrun.note_resident(mib << 20).map(|it| it >> 20));
        assert_eq!(withheld, [None, Some(20), None, Some(30), Some(512)]);
    }
}
