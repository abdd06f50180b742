//! What the hosts and the array did, by their own metrics.

use super::page::Page;
use super::run::{Machine, Run, Span, rank};

const STRETCHES: usize = 12;
const GB: f64 = 1e9;
const OLDEST_UNLOGGED: &str = "host-*/blockpool_oldest_unlogged_seconds";
const POOL_BYTES: &str = "host-*/blockpool_link_sent_bytes_total{lane=pool}";
const HOMES: &str = "host-*/blockpool_homes_passed_by_total";
const PEERS: &str = "host-*/blockpool_peers_replaced_total";

pub fn totals(page: &mut Page, run: &Run) {
    let span = &run.until(100, Machine::all_logged);
    let of_hosts = |metric: &str| run.growth(&format!("host-*/{metric}"), span);
    let served = |source| of_hosts(&format!("blockpool_read_bytes_total{{source={source}")) / GB;
    let read_bytes = of_hosts("blockpool_request_bytes_total{op=read}");
    page.heading(&format!("The cluster, until all writes were logged ({:.0} s)", span.end));
    page.table(&["", "In all"]);
    for (name, value) in [
        ("Read by desktops, GB", read_bytes / GB),
        ("In whole blocks: already on their host", served("local") + served("log") + served("zero")),
        ("Waited for from another host", served("remote")),
        ("Waited for from the array", served("array")),
        ("Sent between hosts for the pool, GB", run.growth(POOL_BYTES, span) / GB),
        ("The same, % of what was read", 100.0 * run.growth(POOL_BYTES, span) / read_bytes),
        ("Written by desktops, GB", of_hosts("blockpool_request_bytes_total{op=write}") / GB),
        ("Sent between hosts for the logs, GB", of_hosts("blockpool_link_sent_bytes_total{lane=log}") / GB),
        ("Messages between hosts, millions", of_hosts("blockpool_link_sent_messages_total") / 1e6),
        ("Messages dropped", of_hosts("blockpool_link_dropped_messages_total")),
        ("Links that broke or could not be made", of_hosts("blockpool_link_failures_total")),
        ("Homes passed by", run.growth(HOMES, span)),
        ("Directory entries moved, millions", of_hosts("blockpool_directory_entries_moved_total") / 1e6),
        ("Peers replaced", run.growth(PEERS, span)),
        ("Takeovers, of which each attach and each close is one", of_hosts("blockpool_takeovers_total")),
        ("The daemons' CPU for a request, µs", 1e6 * of_hosts("process_cpu_s") / of_hosts("blockpool_requests_total")),
        ("The oldest unlogged write, s", run.peak(OLDEST_UNLOGGED, span)),
        ("Read from the array, GB", run.growth("array/array_bytes_total{op=read}", span) / GB),
        ("Written to the array, GB", run.growth("array/array_bytes_total{op=write}", span) / GB),
        ("The array was busy, %", array_busy(run, span)),
    ] {
        page.row(name, [value]);
    }
}

fn array_busy(run: &Run, span: &Span) -> f64 {
    100.0 * rate(run, "array/array_busy_seconds_total", span)
}

fn rate(run: &Run, pattern: &str, span: &Span) -> f64 {
    run.growth(pattern, span) / (span.end - span.start)
}

fn wait(run: &Run, span: &Span, percent: usize) -> f64 {
    let hosts = run.hosts();
    let desktops =
        hosts.iter().flat_map(|it| it.desktops().filter(|desktop| span.contains(&it.clock(desktop.power_on))));
    rank(desktops.map(|desktop| desktop.wait.as_secs_f64()), percent)
}

pub fn timeline(page: &mut Page, run: &Run) {
    type Column = (&'static str, fn(&Run, &Span) -> f64);
    let columns: [Column; 13] = [
        ("Median wait of those powered on, s", |run, span| wait(run, span, 50)),
        ("Their worst, s", |run, span| wait(run, span, 100)),
        ("A write's mean, ms", |run, span| {
            let writes = |figure| run.growth(&format!("host-*/blockpool_request_seconds_{figure}{{op=write}}"), span);
            1e3 * writes("sum") / writes("count")
        }),
        ("Round trip, the slowest 1%, ms", |run, span| {
            rank(run.hosts().into_iter().flat_map(|machine| machine.round_trips(span)), 99)
        }),
        ("Cores stolen, mean", |run, span| {
            run.hosts().iter().map(|machine| machine.rate("cpu/stolen", span)).sum::<f64>() / run.hosts().len() as f64
        }),
        ("For the pool, GB/s", |run, span| rate(run, POOL_BYTES, span) / GB),
        ("Array busy, %", array_busy),
        ("Its read ops a second", |run, span| rate(run, "array/array_ops_total{op=read}", span)),
        ("Its write ops", |run, span| rate(run, "array/array_ops_total{op=write}", span)),
        ("Unlogged at the end, GB", |run, span| {
            run.matching("host-*/blockpool_unlogged_bytes").map(|series| series.at(span.end)).sum::<f64>() / GB
        }),
        ("Oldest unlogged, s", |run, span| run.peak(OLDEST_UNLOGGED, span)),
        ("Homes passed by", |run, span| run.growth(HOMES, span)),
        ("Peers replaced", |run, span| run.growth(PEERS, span)),
    ];
    page.heading("As it went");
    page.table(&Vec::from_iter(["Seconds"].into_iter().chain(columns.map(|(name, _)| name))));
    let edge = |stretch: usize| run.end() * stretch as f64 / STRETCHES as f64;
    for span in (0..STRETCHES).map(|stretch| edge(stretch)..edge(stretch + 1)) {
        page.row(&format!("{:.0} to {:.0}", span.start, span.end), columns.map(|(_, figure)| figure(run, &span)));
    }
}
