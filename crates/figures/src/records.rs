//! What a host keeps for reports. It stores these by the order of their fields, so a change needs a new format.

use crate::traffic::Reads;
use crate::waits::Waits;
use blockpool_block::DiskId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// From its client's first connection, an attachment's requests count as its boot for this long.
pub const BOOT_LASTS: Duration = Duration::from_secs(300);
/// All hosts end their periods together, as far as their clocks agree.
pub const PERIOD: Duration = Duration::from_secs(10);
pub const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

/// Milliseconds since 1970.
pub type UnixMillis = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    pub disk: DiskId,
    pub name: String,
    pub began: UnixMillis,
    pub stage: Stage,
    pub waits: Waits,
    pub requests: u64,
    pub sources: Reads,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    UnderWay,
    /// Its time is up, or its client has gone.
    Over,
    /// Its daemon ended while it was under way, so the rest of its wait is unknown.
    CutShort,
}

/// One host's work in about ten seconds. None is kept of a time in which it had nothing to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub began: UnixMillis,
    pub millis: u64,
    /// What it has sent to the array.
    pub array_ops: u64,
    /// What its clients would have sent there.
    pub guest_ops: u64,
    pub sources: Reads,
    pub oldest_unlogged_millis: u64,
}

impl Period {
    pub fn ended(&self) -> UnixMillis {
        self.began.saturating_add(self.millis)
    }

    pub fn is_idle(&self) -> bool {
        *self == Period { began: self.began, millis: self.millis, ..Period::default() }
    }
}
