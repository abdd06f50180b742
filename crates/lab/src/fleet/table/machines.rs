//! What the machines spent their time on, and how the slow ones differ.

use std::collections::BTreeSet;

use super::page::Page;
use super::run::{Machine, Run, Span, rank};
use crate::fleet::record::{DAEMONS, GENERATORS};

/// Programs and threads that took less of a core on every kind of machine get no row.
const LEAST_CORES: f64 = 0.02;

/// By their desktops' median wait, the slowest first.
fn by_wait(run: &Run) -> Vec<&Machine> {
    let mut machines = run.hosts();
    machines.sort_by(|a, b| b.wait(50).total_cmp(&a.wait(50)));
    machines
}

pub fn time_spent(page: &mut Page, run: &Run) {
    let (span, machines, array) = (&run.until(90, Machine::all_ready), by_wait(run), Vec::from_iter(run.array()));
    let tenth = machines.len().div_ceil(10);
    let groups = [&machines[..], &machines[machines.len() - tenth..], &machines[..tenth], &array[..]];
    let means = |figure: &dyn Fn(&Machine) -> f64| {
        groups.map(|group| group.iter().map(|machine| figure(machine)).sum::<f64>() / group.len() as f64)
    };
    let rates = |pattern: &str| means(&|machine| machine.rate(pattern, span));
    // The second part of each name that begins so.
    let named = |prefix: &str| -> BTreeSet<&str> {
        let names = machines.iter().chain(&array).flat_map(|machine| machine.series.keys());
        names.filter_map(|name| name.strip_prefix(prefix)?.rsplit_once('/')).map(|(name, _)| name).collect()
    };
    let matters = |cores: &[f64]| cores.iter().any(|cores| *cores >= LEAST_CORES);

    page.heading(&format!("The machines' time, until 90% had their desktops ready ({:.0} s)", span.end));
    page.table(&["A machine's mean", "All with hosts", "The quickest tenth", "The slowest tenth", "The array's"]);
    page.row("Its desktops' median wait, s", means(&|machine| machine.wait(50)));
    page.row("**Cores**", means(&|machine| machine.hardware.cores as f64));
    for (name, mode) in [
        ("Computing in programs", "user"),
        ("In the kernel for them, which includes sending", "system"),
        ("In interrupts, which includes receiving", "interrupts"),
        ("Stolen by other virtual machines", "stolen"),
        ("Idle, with a request at the machine's own disk", "disk"),
        ("Idle", "idle"),
    ] {
        page.row(name, rates(&format!("cpu/{mode}")));
    }
    for program in named("program/") {
        let cores = rates(&format!("program/{program}/"));
        if matters(&cores) {
            page.row(&format!("**Cores used by {program}**"), cores);
            page.row("Of that, in the kernel", rates(&format!("program/{program}/system")));
        }
        let threads = format!("thread/{program}/");
        for thread in named(&threads).into_iter().filter(|_| program == DAEMONS) {
            let cores = rates(&format!("{threads}{thread}/running"));
            if matters(&cores) {
                page.row(&format!("Of that, threads named `{thread}`"), cores);
            }
        }
    }
    for program in [DAEMONS, GENERATORS] {
        page.row(&format!("Threads of {program} that wait for a core"), rates(&format!("thread/{program}/*/queued")));
    }
    page.row("Thousands of switches between threads a second", rates("context_switches").map(|rate| rate / 1e3));
    page.row("**Sent, MB/s**", means(&|machine| machine.traffic("sent/", span) / 1e6));
    page.row("Received, MB/s", means(&|machine| machine.traffic("received/", span) / 1e6));
    page.row("TCP segments sent again, a second", rates("segments_resent"));
    page.row("Round trip before the start, median, ms", means(&|machine| machine.round_trip(&(f64::MIN..0.0), 50)));
    page.row("Round trip, median, ms", means(&|machine| machine.round_trip(span, 50)));
    page.row("Round trip, the slowest 1%, ms", means(&|machine| machine.round_trip(span, 99)));
}

pub fn each(page: &mut Page, run: &Run) {
    type Column = (&'static str, fn(&Machine, &Span) -> f64);
    let columns: [Column; 14] = [
        ("Median wait, s", |machine, _| machine.wait(50)),
        ("Worst wait, s", |machine, _| machine.wait(100)),
        ("All ready, s", |machine, _| machine.all_ready().unwrap_or(f64::INFINITY)),
        ("The last power-on, s", |machine, _| rank(machine.desktops().map(|it| machine.clock(it.power_on)), 100)),
        ("Desktops", |machine, _| machine.planned as f64),
        ("Errors", |machine, _| machine.errors as f64),
        ("Cores stolen", |machine, span| machine.rate("cpu/stolen", span)),
        ("Cores idle", |machine, span| machine.rate("cpu/idle", span)),
        ("Daemons' cores", |machine, span| machine.rate(&format!("program/{DAEMONS}/"), span)),
        ("Hashing 1 MiB, µs", |machine, span| {
            let samples = machine.matching("hash_micros").flat_map(|series| series.during(span));
            rank(samples.map(|(_, micros)| micros), 50)
        }),
        ("Round trip, ms", |machine, span| machine.round_trip(span, 50)),
        ("Sent, MB/s", |machine, span| machine.traffic("sent/", span) / 1e6),
        ("Received, MB/s", |machine, span| machine.traffic("received/", span) / 1e6),
        ("Oldest unlogged, s", |machine, span| {
            let samples = machine.matching("host-*/blockpool_oldest_unlogged").flat_map(|series| series.during(span));
            rank(samples.map(|(_, seconds)| seconds), 100)
        }),
    ];
    page.heading("Each machine, the slowest first");
    page.table(&Vec::from_iter(["Machine"].into_iter().chain(columns.map(|(name, _)| name))));
    let span = run.until(90, Machine::all_ready);
    for machine in by_wait(run) {
        page.row(&machine.name, columns.map(|(_, figure)| figure(machine, &span)));
    }
}
