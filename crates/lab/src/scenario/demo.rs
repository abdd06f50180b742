//! `blockpool-lab demo`: a storm that two cores can carry, on the bare array and through blockpool.

use std::time::Duration;

use super::{Conditions, Report, Rival, Scale, Scenario, Setup, Start};

/// How long the hosts have, after a restart, to load the boots.
const NOTICE: Duration = Duration::from_secs(12);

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
        println!("They are clones of six images that share nine tenths of their content.");
        println!(
            "Their array can do {} operations a second, and each takes {} ms.",
            scale.array_iops, scale.array_latency_ms
        );
        let cold = Conditions { alike: true, ..Conditions::default() };
        let rehearsed = Conditions { start: Start::Rehearsed, notice: Some(NOTICE), ..cold };
        let usual = Setup::new(Scenario::StormSmall, Rival::Blockpool, scale);
        let seed = cold.mark(usual.seed);
        let play = |against, conditions| super::run(&Setup { against, conditions, seed, ..usual.clone() });

        println!("\n1 of 3, bare array: no cache at all (about a minute)");
        let bare = play(Rival::Array, cold)?;
        println!("\n2 of 3, cold: through blockpool, which has never seen these images");
        let cold = play(Rival::Blockpool, cold)?;
        println!("\n3 of 3, rehearsed: each image has booted once, and the hosts get {NOTICE:?} to load those boots");
        let rehearsed = play(Rival::Blockpool, rehearsed)?;
        print_table([&bare, &cold, &rehearsed]);
        Ok(())
    }
}

fn print_table(reports: [&Report; 3]) {
    let rows = [
        ("Wait for storage, typical desktop", "wait_s/median", 2, " s"),
        ("Wait for storage, slowest desktop", "wait_s/worst", 2, " s"),
        ("Last desktop ready after", "desktops/last_ready_s", 1, " s"),
        ("Array operations, reading", "array/read_ops", 0, ""),
        ("Array operations, writing", "array/write_ops", 0, ""),
        ("Read cache's traffic between hosts", "moved/mib", 0, " MiB"),
    ];
    println!("\n{:<36}{:>12}{:>12}{:>12}", "From the first power-on", "bare array", "cold", "rehearsed");
    for (title, path, decimals, unit) in rows {
        let cell = |report: &Report| report.figure(path).map_or("-".into(), |it| format!("{it:.decimals$}{unit}"));
        let [bare, cold, rehearsed] = reports.map(cell);
        println!("{title:<36}{bare:>12}{cold:>12}{rehearsed:>12}");
    }
    let figure = |path| reports[2].figure(path).unwrap_or(f64::NAN);
    println!(
        "\nBefore that power-on, the rehearsed hosts had read {:.0} MiB from the array.",
        figure("boot_set/read_before_the_start_mib")
    );
    println!(
        "In each run the desktops read {:.0} MiB and wrote {:.0} MiB. Every byte was checked, and so was the array afterwards.",
        figure("desktops/read_mib"),
        figure("desktops/write_mib")
    );
    println!("This is a scaled-down storm. docs/benchmarks.md has larger ones.");
}
