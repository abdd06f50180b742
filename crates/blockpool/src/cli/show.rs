//! `blockpool disk show`.

use super::figures::{self, count, time, time_or_dash};
use super::print::{self, bytes};
use blockpool_admin::{Recent, Requests, ShownDisk};

/// A request that is younger is no news.
const LONG_WAIT_SECONDS: f64 = 1.0;

pub fn describe(disk: &ShownDisk) -> String {
    let mut parts = vec![print::disk_table(std::slice::from_ref(&disk.row))];
    if disk.waiting_seconds >= LONG_WAIT_SECONDS {
        parts.push(format!(
            "A request has waited for {}, and still does; see `blockpool status`.",
            time(disk.waiting_seconds)
        ));
    }
    parts.push(match &disk.recent {
        Some(recent) => describe_recent(recent),
        None if disk.missing_hosts.is_empty() => "It has had no client lately.".into(),
        None => "It has had no client lately on the hosts that answer.".into(),
    });
    parts.extend(disk.last_boot.as_ref().map(|boot| {
        format!(
            "Its last boot, at {} UTC on {}:\nWaited  {}, for {}\nReads   {}",
            figures::moment(boot.began),
            boot.host,
            time(boot.wait_s),
            figures::reason(boot),
            figures::sources(&boot.read_from)
        )
    }));
    parts.extend(disk.row.unchecked_bytes.filter(|unchecked| *unchecked > 0).map(|unchecked| {
        format!("Up to {} of it has no fingerprints yet, so other hosts can't serve that.", bytes(unchecked))
    }));
    let missing = disk.missing_hosts.iter().map(|(host, why)| format!("{host} has given no figures: {why}\n"));
    parts.push(missing.collect());
    parts.join("\n\n")
}

fn describe_recent(recent: &Recent) -> String {
    let cells = |(kind, it): (&str, &Requests)| {
        let [median, p90, p99, p999] = [it.median_s, it.p90_s, it.p99_s, it.p999_s].map(time_or_dash);
        [kind.to_owned(), count(it.requests), bytes(it.bytes), median, p90, p99, p999]
    };
    let rows = [("reads", &recent.reads), ("writes", &recent.writes)].into_iter().map(cells);
    let errors = if recent.errors > 0 { format!("\nErrors  {}", count(recent.errors)) } else { String::new() };
    format!(
        "In the last {} on {}:\nWaited  {}, for {}\nReads   {}{errors}\n\n{}",
        print::seconds(recent.over_s),
        recent.host,
        time(recent.wait_s),
        figures::split(&recent.waited_for_s),
        figures::sources(&recent.read_from),
        print::table(["", "REQUESTS", "BYTES", "MEDIAN", "P90", "P99", "P99.9"], rows)
    )
}
