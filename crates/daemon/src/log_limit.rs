//! Keeps whatever tries again and again from filling the log.

use blockpool_block::{Map, Time};
use std::time::Duration;

const ONCE_IN: Duration = Duration::from_secs(60);

/// When each export, or each volume, last had a line of one kind.
#[derive(Default)]
pub struct LogLimit(Map<String, Time>);

impl LogLimit {
    /// If this says yes, the line counts as written.
    pub fn is_due(&mut self, now: Time, export: &str) -> bool {
        let is_recent = |written: &Time| now.since(*written) < ONCE_IN;
        if self.0.get(export).is_some_and(is_recent) {
            return false;
        }
        self.0.retain(|_, written| is_recent(written));
        self.0.insert(export.into(), now);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_export_gets_one_line_a_minute() {
        let (mut limit, start) = (LogLimit::default(), Time::default());
        let tries = [(0, "a"), (1, "a"), (1, "b"), (59, "a"), (60, "a"), (60, "b")];
        let due = tries.map(|(seconds, export)| limit.is_due(start + Duration::from_secs(seconds), export));
        assert_eq!(due, [true, false, true, false, true, false]);
    }
}
