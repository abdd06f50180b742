//! A wait, split by its causes.

use blockpool_disk::Cause;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Microseconds, in the order of [`Cause::ALL`]. Causes that only a later release knows still count in the total.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits(pub(crate) Vec<u64>);

impl Waits {
    pub fn total(&self) -> Duration {
        Duration::from_micros(self.0.iter().copied().fold(0, u64::saturating_add))
    }

    pub fn of(&self, cause: Cause) -> Duration {
        Duration::from_micros(self.0.get(cause as usize).copied().unwrap_or(0))
    }

    /// Those that have taken any time, the longest first.
    pub fn by_length(&self) -> Vec<(Cause, Duration)> {
        let mut parts = Vec::from(Cause::ALL.map(|cause| (cause, self.of(cause))));
        parts.retain(|(_, wait)| !wait.is_zero());
        parts.sort_by_key(|(_, wait)| std::cmp::Reverse(*wait));
        parts
    }

    pub fn add(&mut self, cause: Cause, wait: Duration) {
        self.0.resize(self.0.len().max(cause as usize + 1), 0);
        self.0[cause as usize] = self.0[cause as usize].saturating_add(wait.as_micros() as u64);
    }

    pub fn plus(&self, other: &Waits) -> Waits {
        self.zip(other, u64::saturating_add)
    }

    pub(crate) fn since(&self, earlier: &Waits) -> Waits {
        self.zip(earlier, u64::saturating_sub)
    }

    fn zip(&self, other: &Waits, combine: fn(u64, u64) -> u64) -> Waits {
        let at = |waits: &Waits, place| waits.0.get(place).copied().unwrap_or(0);
        Waits((0..self.0.len().max(other.0.len())).map(|place| combine(at(self, place), at(other, place))).collect())
    }
}
