//! How long the run, its phases and single requests took.

use std::time::Duration;

use super::limit::Limit;
use super::page::{Page, number};
use super::run::{Machine, Run, rank};
use crate::desktops::{DesktopOutcome, Group, Kind};
use crate::fleet::record::Step;

const NEVER: f64 = f64::INFINITY;

fn of_machines(run: &Run, time: impl Fn(&Machine) -> Option<f64>) -> Vec<f64> {
    run.hosts().into_iter().map(|machine| time(machine).unwrap_or(NEVER)).collect()
}

pub fn against_the_limit(page: &mut Page, run: &Run, limit: &Limit, planned: usize) {
    page.heading("How long it took");
    let (outcome, total, booting) =
        (&run.outcome, run.outcome.total(), run.desktops().count() - run.outcome.desktops.len());
    page.text(&format!(
        "The records end at {:.0} s. Of {planned} desktops {} were ready, and {booting} count with their waits so far. \
         Of {} reads {} were wrong, and {} requests or connections failed.",
        run.end(),
        outcome.desktops.len(),
        total.reads,
        outcome.wrong_reads,
        outcome.errors
    ));
    outcome.problems.iter().for_each(|problem| page.text(&format!("- {problem}")));
    page.table(&["Seconds", "Took", "Limit", "Times the limit"]);
    let wait = |percent| rank(run.desktops().map(|desktop| desktop.wait.as_secs_f64()), percent);
    let last = |times: Vec<f64>| rank(times.into_iter(), 100);
    for (name, took, limit) in [
        ("**The storage wait of the slowest 1% of desktops**", wait(99), limit.boot.wait.as_secs_f64()),
        ("That of the median desktop", wait(50), limit.boot.wait.as_secs_f64()),
        ("Until all desktops were ready", last(of_machines(run, Machine::all_ready)), limit.all_ready()),
        ("Until all their writes were logged", last(of_machines(run, Machine::all_logged)), limit.all_logged()),
    ] {
        page.row(name, [took, limit, if took.is_finite() { took / limit } else { f64::NAN }]);
    }
    let [answer, round_trip] = [limit.local_answer, limit.round_trip].map(|time| time.as_micros());
    page.text(&format!(
        "**The limit** replays the last desktop's requests with no queue anywhere. Each takes {answer} µs, as a bare answer of 32 KiB \
         through a Unix socket did on the median machine. A write takes {round_trip} µs more, as the quickest tenth of the round trips \
         between machines did. That desktop powers on at {} s, and would then be ready in {} s. In whole ops the array needs {} s to \
         give each block of the images that was read, and {} s to take all writes.",
        number(limit.last_power_on.as_secs_f64()),
        number(limit.boot.length.as_secs_f64()),
        number(limit.array_reads),
        number(limit.array_writes),
    ));
}

pub fn phases(page: &mut Page, run: &Run, planned: usize) {
    page.heading("Phases");
    page.table(&["Seconds from the start", "Half", "90%", "The last", "The long tail"]);
    let mut row = |name, times: Vec<f64>| {
        let [half, most, last] = [50, 90, 100].map(|percent| rank(times.iter().copied(), percent));
        page.row(name, [half, most, last, if last.is_finite() { last - most } else { f64::NAN }]);
    };
    let last_power_on = |machine: &Machine| {
        let last = machine.desktops().map(|desktop| desktop.power_on).max()?;
        (machine.desktops().count() == machine.planned).then(|| machine.clock(last))
    };
    row("Machines: their storm begins", of_machines(run, |machine| machine.reached(Step::DesktopsStart)));
    row("Machines: all their desktops have powered on", of_machines(run, last_power_on));
    row("Machines: all their desktops are ready", of_machines(run, Machine::all_ready));
    row("Machines: all their writes are logged", of_machines(run, Machine::all_logged));
    row("The drain has ended", Vec::from_iter(run.array().map(|it| it.reached(Step::Drained).unwrap_or(NEVER))));
    row("Machines: their disks are checked", of_machines(run, |machine| machine.reached(Step::Checked)));
    let hosts = run.hosts();
    let ready = hosts.iter().flat_map(|machine| machine.ready.iter().map(|desktop| machine.clock(desktop.ready)));
    row("Desktops: ready", ready.chain(std::iter::repeat(NEVER)).take(planned).collect());
    let each = |time: fn(&DesktopOutcome) -> Duration| run.desktops().map(|it| time(it).as_secs_f64()).collect();
    row("Desktops: ready, from their own power-on", each(|desktop| desktop.ready.saturating_sub(desktop.power_on)));
    row("Desktops: the storage wait in that", each(|desktop| desktop.wait));
    row("Desktops: their longest stall", each(|desktop| desktop.longest_stall));
}

pub fn requests(page: &mut Page, run: &Run) {
    page.heading("Single requests");
    page.table(&["Milliseconds", "Count", "Typical", "The slowest 1%", "0.1%", "The slowest"]);
    let of = |kind| run.outcome.latencies(Group::Ordinary, kind);
    for (name, latencies) in [
        ("Reads", of(Kind::Read)),
        ("Writes", of(Kind::Write)),
        ("Flushes", of(Kind::Flush)),
        ("Attaches", run.outcome.attaches.clone()),
        ("How late the generators sent", run.outcome.lateness.clone()),
    ] {
        let times = [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies.quantile(quantile).as_secs_f64() * 1e3);
        page.row(name, [latencies.count() as f64].into_iter().chain(times));
    }
}
