//! The document's tables, in Markdown.

use std::collections::BTreeSet;

use super::runs::{Run, Runs, Spread, is_of_before, of_before};
use super::scoreboard::{Goal, ROWS, Row};
use super::targets::{self, Bound, Target};

/// How far a host's resident memory may exceed `--memory`.
const RSS_ALLOWANCE_MIB: f64 = 48.0;

/// The runs of `storm-small` that are kept from the tag of this name.
const BASELINE: &str = "baseline";

const RIVALS: [(&str, &str); 5] = [
    ("storm-small", "blockpool"),
    ("storm-small-before", "the earlier build"),
    (BASELINE, "blockpool at `baseline`"),
    ("per-host", "`per-host`"),
    ("array", "`array`"),
];

const STORM_FIGURES: &[(&str, &str)] = &[
    ("**Storage wait, p99, s**", "wait_s/p99"),
    ("Storage wait, median, s", "wait_s/median"),
    ("Storage wait, worst, s", "wait_s/worst"),
    ("Read p50, µs", "read_us/p50"),
    ("Read p99, µs", "read_us/p99"),
    ("Read p99.9, µs", "read_us/p99.9"),
    ("Write p50, µs", "write_us/p50"),
    ("Write p99, µs", "write_us/p99"),
    ("Write p99.9, µs", "write_us/p99.9"),
    ("Longest stall, s", "longest_stall_s"),
    ("Array ops, reads", "array/read_ops"),
    ("Array ops, writes", "array/write_ops"),
    ("Array ops read ahead in vain", "read_ahead/wasted_array_ops"),
    ("Sent ahead between hosts in vain, MiB", "read_ahead/wasted_between_hosts_mib"),
    ("Peak dirty, MiB", "dirty/peak_mib"),
    ("Until all is logged, s", "dirty/logged_s"),
    ("Drain, s (limit 18.7)", "dirty/drain_s"),
    ("Busiest host's CPU, times the mean", "hosts/cpu_busiest_to_mean"),
    ("CPU of a host, s", "hosts/cpu_s_mean"),
    ("CPU for a request, µs", "hosts/cpu_us_per_request"),
    ("Peak RSS of a host, MiB", "hosts/rss_mib_peak"),
    ("Generator's lateness, p99, µs", "desktops/sent_late_p99_us"),
];

/// Each table, by the name of its place in the document.
pub fn all(runs: &Runs) -> Vec<(&'static str, String)> {
    vec![
        ("scoreboard", scoreboard(runs)),
        ("storm", storm(runs)),
        ("reads", judged(targets::READS, runs)),
        ("starts", judged(targets::STARTS, runs)),
        ("peaks", judged(targets::PEAKS, runs)),
        ("qemu", judged(targets::QEMU, runs)),
        ("writes", judged(targets::WRITES, runs)),
        ("faults", judged(targets::FAULTS, runs)),
        ("scale", judged(targets::SCALE, runs)),
        ("memory", memory(runs)),
        ("runs", provenance(runs)),
    ]
}

/// Has only the rows that two builds have played.
pub fn scoreboard(runs: &Runs) -> String {
    let played = ROWS.iter().filter(|Row(name, ..)| !runs.of(&of_before(name)).is_empty());
    let head = ["measurement", "figure", "builds", "before", "its worst", "now", "its worst", "times", "target", ""];
    table(&head, played.map(|row| comparison(row, runs)))
}

fn comparison(&Row(name, text, figure, goal): &Row, runs: &Runs) -> Vec<String> {
    let names = [of_before(name), name.to_owned()];
    let builds = names.each_ref().map(|name| distinct(runs.of(name), |run| Some(run.commit.clone())));
    let [before, now] = names.each_ref().map(|name| runs.spread(name, figure));
    let mut cells = vec![format!("`{name}`"), text.to_owned(), builds.join(" → ")];
    for spread in [before, now] {
        cells.push(spread.map_or(String::new(), |spread| number(spread.median)));
        cells.push(spread.map_or(String::new(), |spread| number(goal.worst(spread))));
    }
    cells.push(now.zip(before).map_or(String::new(), |(now, before)| number(now.over(before).median)));
    cells.push(match goal {
        Goal::TimesBefore(times) => format!("≤ {} times", number(times)),
        Goal::Fixed(bound) => wanted(bound),
    });
    cells.push(match names.iter().map(|name| runs.failures(name)).sum() {
        0 => compared_verdict(goal, before, now).to_owned(),
        failed => format!("**{failed} failed**"),
    });
    cells
}

fn compared_verdict(goal: Goal, before: Option<Spread>, now: Option<Spread>) -> &'static str {
    match (goal, before, now) {
        (Goal::Fixed(bound), _, Some(now)) => verdict(bound, now),
        (Goal::TimesBefore(times), Some(before), Some(now)) => match now.over(before) {
            ratio if ratio.median <= times && now.most <= times * before.most => "met",
            ratio if ratio.median <= times => "**missed in the worst run**",
            ratio if ratio.least <= times => "missed, within the spread",
            _ => "**missed**",
        },
        _ => "not measured",
    }
}

fn storm(runs: &Runs) -> String {
    let rivals: Vec<_> = RIVALS.into_iter().filter(|(name, _)| runs.0.contains_key(*name)).collect();
    let row = |(title, figure): &(&str, &str)| {
        let cells = rivals.iter().map(|(name, _)| runs.spread(name, figure).map_or(String::new(), with_range));
        [title.to_string()].into_iter().chain(cells).collect()
    };
    let head: Vec<&str> = [""].into_iter().chain(rivals.iter().map(|(_, title)| *title)).collect();
    table(&head, STORM_FIGURES.iter().map(row))
}

fn judged(targets: &[Target], runs: &Runs) -> String {
    let row = |target: &Target| {
        let (Target(text, .., bound), measured) = (target, target.measured(runs));
        let verdict = measured.map_or("not measured", |spread| verdict(*bound, spread));
        vec![text.to_string(), measured.map_or(String::new(), with_range), wanted(*bound), verdict.to_owned()]
    };
    table(&["", "measured", "target", ""], targets.iter().map(row))
}

fn wanted(bound: Bound) -> String {
    match bound {
        Bound::AtLeast(limit) => format!("≥ {}", number(limit)),
        Bound::AtMost(limit) => format!("≤ {}", number(limit)),
        Bound::Reported => String::new(),
    }
}

fn verdict(bound: Bound, spread: Spread) -> &'static str {
    match (bound, bound.allows(spread.least) && bound.allows(spread.most), bound.allows(spread.median)) {
        (Bound::Reported, ..) => "",
        (_, true, _) => "met",
        (_, false, true) => "**missed in the worst run**",
        (_, false, false) => "**missed**",
    }
}

fn memory(runs: &Runs) -> String {
    let excess = |name: &String| Some((runs.spread(name, "hosts/rss_mib_over_memory")?.most, name.clone()));
    let current = runs.0.keys().filter(|name| *name != BASELINE && !is_of_before(name));
    let Some((most, name)) = current.filter_map(excess).max_by(|a, b| a.0.total_cmp(&b.0)) else {
        return String::new();
    };
    let verdict = if most <= RSS_ALLOWANCE_MIB { "met" } else { "**missed**" };
    format!(
        "Over all runs, a host's peak RSS exceeded `--memory` by at most {} MiB, in `{name}`. \
         The target is {RSS_ALLOWANCE_MIB} MiB: {verdict}.\n",
        number(most)
    )
}

fn provenance(runs: &Runs) -> String {
    let row = |(name, runs): (&String, &Vec<Run>)| {
        let count = match runs.iter().filter(|run| run.report.is_none()).count() {
            0 => runs.len().to_string(),
            failed => format!("{}, **{failed} failed**", runs.len()),
        };
        vec![
            format!("[{name}](results/runs/{name}.json)"),
            distinct(runs, |run| Some(format!("`{}`", run.command))),
            distinct(runs, scale),
            count,
            distinct(runs, |run| Some(run.commit.clone())),
            distinct(runs, |run| Some(run.machine.clone())),
            runs.iter().filter_map(|run| run.busy_cores).reduce(f64::max).map_or(String::new(), number),
        ]
    };
    table(
        &["measurement", "command", "scale", "runs", "commit", "machine", "cores busy before"],
        runs.0.iter().map(row),
    )
}

fn distinct(runs: &[Run], of: impl Fn(&Run) -> Option<String>) -> String {
    runs.iter().filter_map(of).collect::<BTreeSet<_>>().into_iter().collect::<Vec<_>>().join("; ")
}

fn scale(run: &Run) -> Option<String> {
    let report = run.report.as_ref()?;
    let (scale, label) = (&report.scale, if report.scaled { "scaled: " } else { "" });
    let (hosts, mib, desktops, sample) = (scale.hosts, scale.memory_bytes >> 20, scale.desktops, scale.sample);
    Some(format!("{label}{hosts} × {mib} MiB, {desktops} desktops, 1/{sample}, {} ops/s", scale.array_iops))
}

fn table(head: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows = rows.map(|cells| format!("| {} |\n", cells.join(" | "))).collect::<String>();
    format!("\n| {} |\n|{}\n{rows}\n", head.join(" | "), "---|".repeat(head.len()))
}

fn with_range(spread: Spread) -> String {
    let [least, median, most] = [spread.least, spread.median, spread.most].map(number);
    if least == most { median } else { format!("{median} ({least}–{most})") }
}

/// Three significant digits, or a whole number with its thousands marked.
fn number(value: f64) -> String {
    if value.abs() < 999.5 || !value.is_finite() {
        return format!("{value:.2e}").parse().unwrap_or(value).to_string();
    }
    let whole = value.round() as i64;
    let thousands = whole / 1000;
    format!("{},{:03}", number(thousands as f64), (whole % 1000).abs())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_build_is_judged_by_its_median_and_its_worst_run() {
        let spread = |[least, median, most]: [f64; 3]| Some(Spread { least, median, most });
        let judge = |now| compared_verdict(Goal::TimesBefore(0.5), spread([18.0, 20.0, 22.0]), spread(now));
        assert_eq!(judge([9.0, 10.0, 11.0]), "met");
        assert_eq!(judge([9.0, 10.0, 12.0]), "**missed in the worst run**");
        assert_eq!(judge([11.0, 12.0, 13.0]), "missed, within the spread");
        assert_eq!(judge([11.5, 12.0, 13.0]), "**missed**");
        assert_eq!(compared_verdict(Goal::TimesBefore(1.0), None, spread([1.0; 3])), "not measured");
    }
}
