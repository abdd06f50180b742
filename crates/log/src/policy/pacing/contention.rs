//! How long ago there was last *contention*: a writer, on any host, that was slowed until the array had applied more.
//!
//! Latency alone can't tell a host whether others need the array or its own path is noisy. So hosts pass this on with
//! their heartbeats. It travels as an age, which needs no agreement between clocks.

use blockpool_block::Time;
use std::time::Duration;

pub(crate) struct Contention {
    learnt_at: Time,
    age_then: Duration,
}

impl Contention {
    pub const NEVER: Contention = Contention { learnt_at: Time { nanos: 0 }, age_then: Duration::MAX };

    pub fn age(&self, now: Time) -> Duration {
        self.age_then.saturating_add(now.since(self.learnt_at))
    }

    /// There was contention this long ago.
    pub fn note(&mut self, now: Time, age: Duration) {
        if age < self.age(now) {
            *self = Contention { learnt_at: now, age_then: age };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contention_ages_although_hosts_pass_it_around() {
        let at = |seconds| Time::default() + Duration::from_secs(seconds);
        let (mut one, mut other) = (Contention::NEVER, Contention::NEVER);
        one.note(at(1000), Duration::ZERO);
        // The other host's clock began later.
        for second in 0..=30 {
            one.note(at(1000 + second), other.age(at(second)));
            other.note(at(second), one.age(at(1000 + second)));
        }
        assert_eq!([one.age(at(1030)), other.age(at(30))], [Duration::from_secs(30); 2]);
    }
}
