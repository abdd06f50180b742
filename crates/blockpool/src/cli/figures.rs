//! Waits and their causes, as people read them.

use super::print::percent;
use blockpool_admin::{BootRow, Sources, Split, date};
use blockpool_figures::{Cause, Stage, UnixMillis};

/// Smaller parts of a wait are not named.
const LEAST_PERCENT: f64 = 5.0;

/// With two or three digits, whatever its size.
pub fn time(seconds: f64) -> String {
    match seconds {
        ..0.000_001 => "<1 µs".into(),
        ..0.000_999_5 => format!("{:.0} µs", seconds * 1e6),
        ..0.009_95 => format!("{:.1} ms", seconds * 1e3),
        ..0.999_5 => format!("{:.0} ms", seconds * 1e3),
        ..9.995 => format!("{seconds:.2} s"),
        ..99.95 => format!("{seconds:.1} s"),
        _ => format!("{seconds:.0} s"),
    }
}

pub fn time_or_dash(seconds: Option<f64>) -> String {
    seconds.map_or("-".into(), time)
}

/// In UTC, as `2027-01-11 07:30:00`.
pub fn moment(time: UnixMillis) -> String {
    date(time).replace('T', " ").replace('Z', "")
}

/// With commas between the thousands.
pub fn count(count: u64) -> String {
    match count {
        ..1000 => count.to_string(),
        _ => format!("{},{:03}", self::count(count / 1000), count % 1000),
    }
}

pub fn cause(cause: Cause) -> &'static str {
    match cause {
        Cause::Opening => "attaching",
        Cause::ThisHost => "its own host",
        Cause::OtherHosts => "reads from other hosts",
        Cause::Array => "reads from the array",
        Cause::Peers => "its peers",
        Cause::OldContent => "partial writes",
        Cause::Throttling => "throttled writes",
        Cause::Flushes => "flushes",
        Cause::Takeover => "a takeover",
        Cause::Unanswered => "requests with no answer",
    }
}

pub fn split(split: &Split) -> String {
    let parts = split.percents().filter(|(_, percent)| *percent >= LEAST_PERCENT);
    let parts = Vec::from_iter(parts.map(|(part, percent)| format!("{} {percent:.0}%", cause(part))));
    if parts.is_empty() { "nothing".into() } else { parts.join(", ") }
}

pub fn reason(boot: &BootRow) -> String {
    let stage = match boot.stage {
        Stage::UnderWay => "; still under way",
        Stage::Over => "",
        Stage::CutShort => "; measured until its daemon ended",
    };
    split(&boot.waited_for_s) + stage
}

pub fn sources(sources: &Sources) -> String {
    let parts = [sources.same_host_bytes, sources.other_hosts_bytes, sources.array_bytes].map(|bytes| bytes as f64);
    let [local, remote, array] = parts.map(|bytes| percent(Some(100.0 * bytes / parts.iter().sum::<f64>())));
    match sources.hit_percent {
        Some(_) => format!("{local} from the same host, {remote} from another, {array} from the array"),
        None => "none".into(),
    }
}
