//! When a trouble begins and ends, and waiting for such a moment.

use std::time::Instant;

#[derive(Clone, Copy)]
pub(super) struct Schedule {
    pub(super) normal_from: Instant,
    pub(super) trouble_from: Instant,
    pub(super) end: Instant,
}

pub(super) fn sleep_until(moment: Instant) {
    std::thread::sleep(moment.saturating_duration_since(Instant::now()));
}
