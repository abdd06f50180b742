//! `blockpool report`.

mod charts;
mod page;
mod wording;

use super::print;
use anyhow::{Context, Result, ensure};
use blockpool_admin::{Operator, Report};
use blockpool_figures::KEPT_FOR;
use clap::Args;
use std::path::PathBuf;
use std::time::Duration;

#[derive(Args)]
pub struct ReportArguments {
    /// How far to look back, such as 90m, 24h or 7d. Hosts keep 30 days
    #[arg(long, value_name = "TIME", default_value = "24h", value_parser = parse_since)]
    since: Duration,
    /// Also write one page with charts, which needs no other file
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn parse_since(text: &str) -> Result<Duration> {
    let since = humantime::parse_duration(text).ok().context("write a number and a unit, such as 90m, 24h or 7d")?;
    ensure!(!since.is_zero() && since <= KEPT_FOR, "it must be more than nothing, and at most 30d");
    Ok(since)
}

pub async fn run(operator: &Operator, ReportArguments { since, html, json }: ReportArguments) -> Result<()> {
    let report = operator.if_current(operator.report(since)).await?;
    ensure!(report.hosts > 0, "no host has given its figures{}; see `blockpool status`", first_reason(&report));
    if let Some(file) = html {
        std::fs::write(&file, page::of(&report)).with_context(|| format!("can't write {}", file.display()))?;
    }
    _ = if json { print::json(&report) } else { print::text(&describe(&report)) };
    Ok(())
}

fn first_reason(report: &Report) -> String {
    report.missing_hosts.first_key_value().map_or(String::new(), |(host, why)| format!(" ({host}: {why})"))
}

fn describe(report: &Report) -> String {
    let lines = wording::summary(report).into_iter().map(|(label, text)| format!("{label:<10}{text}\n"));
    let slowest = (!report.slowest.is_empty()).then(|| {
        print::table(["SLOWEST", "HOST", "BEGAN", "WAIT", "WAITED FOR"], report.slowest.iter().map(wording::cells))
    });
    let (span, lines, gaps) = (wording::span(report), String::from_iter(lines), wording::gaps(report).join("\n"));
    format!("{span}\n\n{lines}\n{}{gaps}", slowest.map_or(String::new(), |table| table + "\n\n"))
}
