//! Whether the driver is the bottleneck, judged by the share of its time that it works.

use blockpool_block::Time;
use std::time::Duration;

const WINDOW: Duration = Duration::from_millis(5);
/// From this share on, the driver lends the reading of busy connections to another thread.
const OVERLOADED: f64 = 0.85;
/// Lending lowers the share, so it goes on until the driver is clearly no bottleneck without it.
const RELIEVED: f64 = 0.45;

#[derive(Default)]
pub struct Load {
    window_start: Time,
    waited: Duration,
    is_overloaded: bool,
}

impl Load {
    pub fn note_wait(&mut self, start: Time, end: Time) {
        self.waited += end.since(start);
        let window = end.since(self.window_start);
        if window >= WINDOW {
            let working_share = 1.0 - self.waited.div_duration_f64(window);
            self.is_overloaded = working_share >= if self.is_overloaded { RELIEVED } else { OVERLOADED };
            (self.window_start, self.waited) = (end, Duration::ZERO);
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lending_begins_at_a_high_share_and_ends_only_at_a_low_one() {
        let (mut load, mut now) = (Load::default(), Time::default());
        let mut work_at = |percent: u64| {
            for _ in 0..200 {
                let start = now + Duration::from_micros(percent);
                now = now + Duration::from_micros(100);
                load.note_wait(start, now);
            }
            load.is_overloaded()
        };
        assert_eq!([60, 95, 60, 20, 60].map(&mut work_at), [false, true, true, false, false]);
    }
}
