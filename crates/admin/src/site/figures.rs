//! The figures that `report` and `disk show` share.

use blockpool_block::BLOCK_BYTES;
use blockpool_figures::{Boot, Cause, Reads, Stage, UnixMillis, Waits};
use serde::{Serialize, Serializer};
use std::time::{Duration, UNIX_EPOCH};

/// The end of the year 9999. No later date can be written.
const LAST_DATE: UnixMillis = 253_402_300_799_000;

#[derive(Clone, Debug, Serialize)]
pub struct BootRow {
    pub disk: String,
    pub host: String,
    #[serde(serialize_with = "as_date")]
    pub began: UnixMillis,
    pub stage: Stage,
    pub wait_s: f64,
    /// What it has waited for longest.
    pub reason: Option<Cause>,
    pub waited_for_s: Split,
    pub requests: u64,
    pub read_from: Sources,
}

impl BootRow {
    pub(crate) fn of(boot: &Boot, host: &str) -> BootRow {
        let waited_for_s = Split::of(&boot.waits);
        BootRow {
            disk: boot.name.clone(),
            host: host.into(),
            began: boot.began,
            stage: boot.stage,
            wait_s: boot.waits.total().as_secs_f64(),
            reason: waited_for_s.0.first().map(|(cause, _)| *cause),
            waited_for_s,
            requests: boot.requests,
            read_from: Sources::of(boot.sources),
        }
    }
}

/// A wait's seconds by cause, the longest first.
#[derive(Clone, Debug)]
pub struct Split(pub Vec<(Cause, f64)>);

impl Split {
    pub(crate) fn of(waits: &Waits) -> Split {
        Split(waits.by_length().into_iter().map(|(cause, wait)| (cause, wait.as_secs_f64())).collect())
    }

    pub fn percents(&self) -> impl Iterator<Item = (Cause, f64)> {
        let total: f64 = self.0.iter().map(|(_, seconds)| seconds).sum();
        self.0.iter().map(move |(cause, seconds)| (*cause, 100.0 * seconds / total))
    }
}

impl Serialize for Split {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().copied())
    }
}

/// Where reads were served from.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sources {
    pub same_host_bytes: u64,
    pub other_hosts_bytes: u64,
    pub array_bytes: u64,
    /// The share that the array was spared. None if there were no reads.
    pub hit_percent: Option<f64>,
}

impl Sources {
    pub(crate) fn of(reads: Reads) -> Sources {
        let [same_host_bytes, other_hosts_bytes, array_bytes] =
            [reads.local, reads.remote, reads.array].map(|blocks| blocks.saturating_mul(BLOCK_BYTES as u64));
        Sources { same_host_bytes, other_hosts_bytes, array_bytes, hit_percent: reads.hit_percent() }
    }
}

/// As in `2027-01-11T07:30:00Z`.
pub fn date(time: UnixMillis) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time.min(LAST_DATE))).to_string()
}

pub(crate) fn as_date<S: Serializer>(time: &UnixMillis, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&date(*time))
}
