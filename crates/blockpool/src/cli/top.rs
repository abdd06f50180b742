//! `blockpool top`.

use super::print::{self, CLEAR_SCREEN, REFRESH, bytes};
use anyhow::Result;
use blockpool_admin::{DiskLoad, HostLoad, Load, Operator, Rate, Top};
use clap::{Args, ValueEnum};
use std::io::IsTerminal;

/// With the hosts, so many disks fit a terminal of 40 lines.
const SHOWN_DISKS: usize = 20;
const SHOWN_HOSTS: usize = 10;

#[derive(Args)]
pub struct TopArguments {
    /// What counts as busy
    #[arg(long, value_enum, default_value_t = Order::Requests)]
    sort: Order,
    /// Show this many disks and hosts. By default a table has 20 disks and 10 hosts, and JSON has all
    #[arg(long, value_name = "ROWS")]
    limit: Option<usize>,
    /// Print once and end, as it does if the output is no terminal
    #[arg(long)]
    once: bool,
    /// Print JSON, once
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Order {
    Requests,
    Bytes,
    /// The highest mean latency, or the longest wait
    Latency,
    Dirty,
}

impl Order {
    fn weight(self, load: &Load) -> f64 {
        let rates = [load.read, load.write, load.flush].into_iter();
        match self {
            Order::Requests => rates.map(|rate| rate.requests_per_second).sum(),
            Order::Bytes => rates.map(|rate| rate.bytes_per_second).sum(),
            Order::Latency => rates.filter_map(|rate| rate.mean_seconds).fold(load.waiting_seconds, f64::max),
            Order::Dirty => load.dirty_bytes as f64,
        }
    }
}

pub async fn run(operator: &Operator, arguments: TopArguments) -> Result<()> {
    let is_live = !arguments.once && !arguments.json && std::io::stdout().is_terminal();
    let mut before = operator.sample().await?;
    loop {
        tokio::time::sleep(REFRESH).await;
        let page = operator.sample().await.map(|sample| {
            let top = sample.since(&before);
            before = sample;
            arguments.page(top)
        });
        if !is_live {
            return page.map(|page| _ = print::text(&page));
        }
        if !print::text(&format!("{CLEAR_SCREEN}{}", page.unwrap_or_else(|error| format!("{error:#}")))) {
            return Ok(());
        }
    }
}

impl TopArguments {
    fn page(&self, mut top: Top) -> String {
        let (summary, busier) =
            (summary(&top), |a: &Load, b: &Load| self.sort.weight(b).total_cmp(&self.sort.weight(a)));
        let shown = |usual| self.limit.unwrap_or(if self.json { usize::MAX } else { usual });
        top.hosts.sort_by(|a, b| busier(&a.load, &b.load).then(a.name.cmp(&b.name)));
        top.hosts.truncate(shown(SHOWN_HOSTS));
        top.disks.sort_by(|a, b| busier(&a.load, &b.load).then(a.name.cmp(&b.name)));
        top.disks.truncate(shown(SHOWN_DISKS));
        if self.json {
            return serde_json::to_string(&top).expect("every row has a JSON form");
        }
        let header =
            ["HOST", "HITS", "5 MIN", "READS/S", "READ/S", "LATENCY", "WRITES/S", "WRITTEN/S", "LATENCY", "DIRTY"];
        let hosts = print::table(header, top.hosts.iter().map(host_cells));
        let header =
            ["DISK", "HOST", "READS/S", "READ/S", "LATENCY", "WRITES/S", "WRITTEN/S", "LATENCY", "DIRTY", "NOTES"];
        format!("{summary}\n\n{hosts}\n\n{}", print::table(header, top.disks.iter().map(disk_cells)))
    }
}

fn summary(top: &Top) -> String {
    let total = |rate: fn(&Load) -> Rate| {
        let sum =
            |part: fn(Rate) -> f64| top.hosts.iter().map(|host| part(rate(&host.load))).sum::<f64>().round() as u64;
        format!("{}/s, {}/s", sum(|rate| rate.requests_per_second), bytes(sum(|rate| rate.bytes_per_second)))
    };
    let missing = match top.missing_hosts.len() {
        0 => String::new(),
        count => format!("\nHosts that don't answer: {count}; see `blockpool status`"),
    };
    let (hosts, disks, reads, writes) = (top.hosts.len(), top.disks.len(), total(|it| it.read), total(|it| it.write));
    format!("Hosts: {hosts}; disks in use: {disks}; reads: {reads}; writes: {writes}{missing}")
}

fn rate_cells(rate: Rate) -> [String; 3] {
    let latency = rate.mean_seconds.map_or("-".into(), |seconds| format!("{:.3} ms", seconds * 1e3));
    [format!("{:.0}", rate.requests_per_second.ceil()), bytes(rate.bytes_per_second as u64), latency]
}

fn host_cells(HostLoad { name, load, hit_percent, recent_hit_percent }: &HostLoad) -> [String; 10] {
    let [hits, recent] = [hit_percent, recent_hit_percent].map(|it| print::percent(*it));
    let ([reads, read, read_time], [writes, written, write_time]) = (rate_cells(load.read), rate_cells(load.write));
    [name.clone(), hits, recent, reads, read, read_time, writes, written, write_time, bytes(load.dirty_bytes)]
}

fn disk_cells(DiskLoad { name, host, load, throttled }: &DiskLoad) -> [String; 10] {
    let notes = [
        throttled.then(|| "throttled".to_owned()),
        (load.waiting_seconds >= 1.0).then(|| format!("waiting for {}", print::seconds(load.waiting_seconds))),
        (load.errors > 0).then(|| format!("errors: {}", load.errors)),
    ];
    let notes = Vec::from_iter(notes.into_iter().flatten()).join("; ");
    let ([reads, read, read_time], [writes, written, write_time]) = (rate_cells(load.read), rate_cells(load.write));
    [name.clone(), host.clone(), reads, read, read_time, writes, written, write_time, bytes(load.dirty_bytes), notes]
}
