//! What the desktops waited for, and how the slowest differ.

use std::time::Duration;

use blockpool_disk::Cause;

use super::page::Page;
use super::run::{Machine, Run, Span, rank};
use crate::desktops::{DesktopOutcome, Split};
use crate::scenario::causes::seconds_of;

pub fn split(page: &mut Page, run: &Run) {
    let hosts = run.hosts();
    let mut desktops =
        Vec::from_iter(hosts.iter().flat_map(|machine| machine.desktops().map(move |it| (*machine, it))));
    desktops.sort_by_key(|(_, desktop)| desktop.wait);
    let count = desktops.len();
    let slowest = &desktops[count - count.div_ceil(100)..];
    let groups = [&desktops[..], &desktops[count / 4..count - count / 4], slowest];
    let means = |figure: &dyn Fn(&Machine, &DesktopOutcome) -> f64| {
        groups.map(|group| {
            group.iter().map(|(machine, desktop)| figure(machine, desktop)).sum::<f64>() / group.len() as f64
        })
    };
    let seconds = |part: &dyn Fn(&DesktopOutcome) -> Duration| means(&|_, desktop| part(desktop).as_secs_f64());
    let meanwhile = |figure: fn(&Machine, &Span) -> f64| {
        means(&|machine, desktop| figure(machine, &(machine.clock(desktop.power_on)..machine.clock(desktop.ready))))
    };

    page.heading("What the desktops waited for");
    page.table(&["A desktop's mean", "All", "The middle half", "The slowest 1%"]);
    page.row("**Its wait, s**", seconds(&|desktop| desktop.wait));
    page.row("Attaching and opening", seconds(&|desktop| desktop.split.opening));
    for (name, from, until) in [
        ("Reads that took under 0.25 ms", 0, 256),
        ("Up to 1 ms", 256, 1024),
        ("Up to 4 ms", 1024, 4096),
        ("Up to 33 ms", 4096, 32_768),
        ("Longer", 32_768, u64::MAX),
    ] {
        let [from, until] = [from, until].map(|micros| Split::class_of(Duration::from_micros(micros)));
        page.row(name, seconds(&|it| it.split.reads.iter().take(until).skip(from).sum()));
    }
    page.row("Writes and flushes", seconds(&|desktop| desktop.split.writes));
    page.row(
        "**Its machine during its boot:** cores stolen",
        meanwhile(|machine, boot| machine.rate("cpu/stolen", boot)),
    );
    page.row("Cores idle", meanwhile(|machine, boot| machine.rate("cpu/idle", boot)));
    page.row("Received, MB/s", meanwhile(|machine, boot| machine.traffic("received/", boot) / 1e6));
    page.row("Round trip, median, ms", meanwhile(|machine, boot| machine.round_trip(boot, 50)));

    let [half, most] = [50, 90].map(|percent| rank(slowest.iter().map(|(_, it)| it.power_on.as_secs_f64()), percent));
    let share = |machine: &&Machine| {
        let count = slowest.iter().filter(|(its, _)| its.name == machine.name).count();
        (count > 0).then(|| format!("{count} on {}", machine.name))
    };
    let machines = Vec::from_iter(hosts.iter().filter_map(share)).join(", ");
    page.text(&format!(
        "Half of the slowest 1% had powered on after {half:.0} s, and 90% after {most:.0} s: {machines}."
    ));
}

pub fn causes(page: &mut Page, run: &Run) {
    let Some(report) = run.array().and_then(|machine| machine.reported.as_ref()) else { return };
    let (count, slowest) = report.slowest();
    let groups = [report.mean(), slowest];
    page.heading("The causes, as the hosts measured them");
    page.table(&["A boot's mean", &format!("All {}", report.boots), &format!("The slowest {count}")]);
    page.row("**Its wait within its host, s**", groups.iter().map(|parts| parts.values().sum()));
    for cause in Cause::ALL {
        page.row(in_words(cause), groups.iter().map(|parts| seconds_of(cause, parts)));
    }
}

fn in_words(cause: Cause) -> &'static str {
    match cause {
        Cause::Opening => "Attaching",
        Cause::ThisHost => "Its own host",
        Cause::OtherHosts => "Reads from other hosts",
        Cause::Array => "Reads from the array",
        Cause::Peers => "Its peers",
        Cause::OldContent => "Partial writes",
        Cause::Throttling => "Throttled writes",
        Cause::Flushes => "Flushing",
        Cause::Takeover => "A takeover",
        Cause::Unanswered => "Requests with no answer",
    }
}
