//! Time, as the caller of a state machine brings it.

use serde::{Deserialize, Serialize};
use std::ops::Add;
use std::time::Duration;

/// A reading of one host's clock, which never steps back and runs through suspend (R9).
/// Readings of different hosts can't be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time {
    pub nanos: u64,
}

impl Time {
    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.nanos.saturating_sub(earlier.nanos))
    }

    /// None if that is before the clock began.
    pub fn earlier_by(self, span: Duration) -> Option<Time> {
        Some(Time { nanos: self.nanos.checked_sub(span.as_nanos().try_into().ok()?)? })
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, span: Duration) -> Time {
        Time { nanos: self.nanos.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)) }
    }
}
