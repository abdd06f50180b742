//! The sentences that the text and the page share.

use crate::cli::figures::{self, count, moment, time, time_or_dash};
use blockpool_admin::{BootRow, Peak, Report, Saved};

pub fn span(report: &Report) -> String {
    let hosts = if report.hosts == 1 { "host" } else { "hosts" };
    format!("From {} to {} UTC, on {} {hosts}", moment(report.since), moment(report.until), report.hosts)
}

/// Lines, each with its label.
pub fn summary(report: &Report) -> Vec<(&'static str, String)> {
    let stages = [(report.boots_under_way, "still under way"), (report.boots_cut_short, "cut short by a daemon's end")];
    let stages = stages.iter().filter(|(boots, _)| *boots > 0).map(|(boots, how)| format!("; {} {how}", count(*boots)));
    let mut lines = vec![("Boots", count(report.boots as u64) + &String::from_iter(stages))];
    if report.boots > 0 {
        let [median, p99, longest] = [report.wait_s.median, report.wait_s.p99, report.wait_s.longest].map(time_or_dash);
        lines.push(("Wait", format!("median {median}, p99 {p99}, longest {longest}")));
        lines.push(("For", figures::split(&report.waited_for_s)));
    }
    let oldest = report.oldest_unlogged.as_ref();
    let oldest = oldest.map(|it| format!("oldest write {}, on {} at {}", time(it.seconds), it.host, moment(it.at)));
    lines.extend([
        ("Reads", figures::sources(&report.saved.read_from)),
        ("Array", peak(report.array_peak.as_ref())),
        ("Guests", peak(report.saved.guest_peak.as_ref())),
        ("Saved", saved(&report.saved)),
        ("Unlogged", oldest.unwrap_or("no write was seen waiting".into())),
    ]);
    lines
}

fn peak(peak: Option<&Peak>) -> String {
    peak.map_or("idle".into(), |Peak { ops_per_second, over_s, at }| {
        format!("peak {} ops/s, in the {over_s} s from {}", count(ops_per_second.ceil() as u64), moment(*at))
    })
}

fn saved(saved: &Saved) -> String {
    let share = saved.ops_percent.filter(|percent| *percent > 0.0);
    let share = share.map_or("nothing".into(), |percent| format!("{percent:.1}% of the array's ops"));
    format!("{share}: guests asked for {}, and it got {}", count(saved.guest_ops), count(saved.array_ops))
}

pub fn cells(boot: &BootRow) -> [String; 5] {
    [boot.disk.clone(), boot.host.clone(), moment(boot.began), time(boot.wait_s), figures::reason(boot)]
}

pub fn gaps(report: &Report) -> Vec<String> {
    report.missing_hosts.iter().map(|(host, why)| format!("Figures of {host} are lacking: {why}.")).collect()
}
