//! The line in the log for a client that wanted to write to a disk by its plain name.

use blockpool_block::{DiskId, Map, Time};
use std::time::Duration;

/// A client may try again without a pause, and must not fill the log.
const ONCE_IN: Duration = Duration::from_secs(60);

/// When each disk last had its line.
#[derive(Default)]
pub struct Hints(Map<DiskId, Time>);

impl Hints {
    pub fn give(&mut self, now: Time, disk: DiskId, name: &str) {
        if self.is_due(now, disk) {
            tracing::warn!(
                "a client may have wanted to write to {name}, but a disk's plain name is read-only; give it the URI that \
                 `blockpool disk attach {name}` prints, or run it with `blockpool disk run {name} -- COMMAND {{}}`"
            );
        }
    }

    fn is_due(&mut self, now: Time, disk: DiskId) -> bool {
        let is_recent = |given: &Time| now.since(*given) < ONCE_IN;
        if self.0.get(&disk).is_some_and(is_recent) {
            return false;
        }
        self.0.retain(|_, given| is_recent(given));
        self.0.insert(disk, now);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_disk_gets_one_line_a_minute() {
        let (mut hints, start) = (Hints::default(), Time::default());
        let tries = [(0, 1), (1, 1), (1, 2), (59, 1), (60, 1), (60, 2)];
        let due = tries.map(|(seconds, disk)| hints.is_due(start + Duration::from_secs(seconds), DiskId(disk)));
        assert_eq!(due, [true, false, true, false, true, false]);
    }
}
