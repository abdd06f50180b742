//! Real time, for the fencing protocol.

use crate::fencing::Clock;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&self) -> Duration {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        ORIGIN.elapsed()
    }

    /// Another thread can end the sleep by unparking this one.
    async fn sleep(&self, span: Duration) {
        std::thread::park_timeout(span);
    }
}
