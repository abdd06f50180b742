//! `blockpool-lab demo`: a storm that two cores can carry, on the bare array and through blockpool.

use super::{Report, Rival, Scale, Scenario, Setup};

#[derive(clap::Args)]
pub struct Demo {}

impl Demo {
    pub fn run(self) -> anyhow::Result<()> {
        let standard = Scale::of(Scenario::StormSmall);
        let scale = Scale {
            hosts: 4,
            memory_bytes: 256 << 20,
            desktops: 72,
            sample: 64,
            spread_s: 24.0,
            array_iops: 2_000,
            ..standard
        };
        println!(
            "{} desktops power on within {} s on {} hosts, each replaying 1/{} of a Windows 11 boot.",
            scale.desktops, scale.spread_s, scale.hosts, scale.sample
        );
        println!(
            "Their array can do {} operations a second, and each takes {} ms.",
            scale.array_iops, scale.array_latency_ms
        );
        let setup = Setup::new(Scenario::StormSmall, Rival::Array, scale);
        println!("\nFirst on the bare array (about a minute):");
        let bare = super::run(&setup)?;
        println!("\nNow through blockpool, starting with empty caches:");
        let cached = super::run(&Setup { against: Rival::Blockpool, ..setup })?;
        print_table(&bare, &cached);
        Ok(())
    }
}

fn print_table(bare: &Report, cached: &Report) {
    let rows = [
        ("Wait for storage, typical desktop", "wait_s/median", 2, " s"),
        ("Wait for storage, slowest desktop", "wait_s/worst", 2, " s"),
        ("Last desktop ready after", "desktops/last_ready_s", 1, " s"),
        ("Array operations, reading", "array/read_ops", 0, ""),
        ("Array operations, writing", "array/write_ops", 0, ""),
    ];
    println!("\n{:<36}{:>12}{:>12}{:>10}", "", "bare array", "blockpool", "gain");
    for (title, path, decimals, unit) in rows {
        let [without, with] = [bare, cached].map(|report| report.figure(path).unwrap_or(f64::NAN));
        let cell = |value: f64| format!("{value:.decimals$}{unit}");
        println!("{title:<36}{:>12}{:>12}{:>9.1}x", cell(without), cell(with), without / with);
    }
    let figure = |path| cached.figure(path).unwrap_or(f64::NAN);
    println!("{:<36}{:>12}{:>11.1}x", "Dedup ratio of the cache", "-", figure("hosts/dedup_ratio"));
    println!(
        "\nThe desktops read {:.0} MiB and wrote {:.0} MiB. Every byte was checked, and so was the array afterwards.",
        figure("desktops/read_mib"),
        figure("desktops/write_mib")
    );
    println!("This is a scaled-down run. docs/benchmarks.md has the full ones.");
}
