//! The simulator's command line.

use blockpool_sim::scale::{Costs, PerHost, Trouble};
use blockpool_sim::{Scene, run};
use clap::Parser;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;

/// Drives blockpool's hosts through seeded faults, and checks the promises.
#[derive(Parser)]
enum Command {
    /// Runs many trials, and lists those that fail.
    Search(Seeds),
    /// Prints every event of one trial.
    Replay { seed: u64 },
    /// Plants each bug in turn, and says how soon it is found.
    #[cfg(debug_assertions)]
    Planted {
        /// Only those whose name has this in it.
        #[arg(default_value = "")]
        name: String,
        #[command(flatten)]
        seeds: Seeds,
    },
    /// Shows how logging is paced when writes outrun the array.
    Burst(blockpool_sim::burst::Burst),
    /// Shows how each host's costs grow with the size of the cluster.
    Scale {
        #[arg(default_values_t = [16, 120, 1000])]
        hosts: Vec<usize>,
        /// On each host.
        #[arg(long, default_value = "33")]
        desktops: NonZeroUsize,
        #[arg(long, default_value = "crashes")]
        trouble: Trouble,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Plays the lab's loads in virtual time. Run it through scripts/storm-model.
    #[command(subcommand)]
    Storm(blockpool_sim::storm::Command),
}

#[derive(clap::Args)]
struct Seeds {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Stop after this many violations.
    #[arg(long, default_value_t = 10)]
    enough: usize,
}

impl Seeds {
    fn all(&self) -> Range<u64> {
        self.first..self.first.saturating_add(self.seeds)
    }
}

fn main() -> ExitCode {
    let command = Command::parse();
    if matches!(command, Command::Storm(_)) != cfg!(compact_blocks) {
        eprintln!("`storm` needs the build that scripts/storm-model makes, and no other command may use that build");
        return ExitCode::FAILURE;
    }
    let has_passed = match command {
        Command::Storm(command) => command.run().inspect_err(|why| eprintln!("{why}")).is_ok(),
        Command::Search(seeds) => search(&seeds),
        Command::Replay { seed } => run(seed, true).violation.inspect(|violation| println!("{violation}")).is_none(),
        #[cfg(debug_assertions)]
        Command::Planted { name, seeds } => planted(&name, &seeds),
        Command::Burst(burst) => {
            burst.measure().map(|figures| println!("{figures:.3?}")).inspect_err(|why| eprintln!("{why}")).is_ok()
        }
        Command::Scale { hosts, desktops, trouble, seed } => {
            scale(&hosts, desktops.get(), trouble, seed).inspect_err(|why| eprintln!("{why}")).is_ok()
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn search(seeds: &Seeds) -> bool {
    let findings = blockpool_sim::search(seeds.all(), seeds.threads, seeds.enough, |_| true, || {});
    findings.coverage.iter().for_each(|(what, count)| println!("{count:>10} {what}"));
    for (seed, violation) in &findings.violations {
        println!("seed {seed} ({:?}): {violation}", Scene::of(*seed));
    }
    println!("{} violations in {} trials", findings.violations.len(), findings.trials);
    findings.violations.is_empty()
}

#[cfg(debug_assertions)]
fn planted(name: &str, seeds: &Seeds) -> bool {
    let mut has_found_all = true;
    for bug in blockpool_sim::planted::all().filter(|bug| format!("{bug:?}").contains(name)) {
        let findings = blockpool_sim::planted::hunt(bug, seeds.all(), seeds.threads, seeds.enough);
        let found: Vec<_> = findings.violations.keys().collect();
        println!("{bug:?}: {} of {} trials {found:?}", found.len(), findings.trials);
        has_found_all &= !found.is_empty();
    }
    has_found_all
}

/// Prints a Markdown table.
fn scale(sizes: &[usize], desktops: usize, trouble: Trouble, seed: u64) -> Result<(), String> {
    let measure = |hosts| {
        blockpool_sim::scale::measure(hosts, desktops, trouble, seed).map_err(|why| format!("{hosts} hosts: {why}"))
    };
    let columns: Vec<Costs> = sizes.iter().copied().map(measure).collect::<Result<_, _>>()?;
    let print_row = |name: &str, cell: &dyn Fn(usize) -> String| {
        println!("| {name} | {} |", Vec::from_iter((0..sizes.len()).map(cell)).join(" | "));
    };
    print_row("Per host: mean (most)", &|column| format!("{} hosts", sizes[column]));
    print_row("---", &|_| "--:".into());
    print_row("Desktops, in all", &|column| columns[column].desktops.to_string());
    print_row("Hosts that failed, in all", &|column| columns[column].failures.to_string());
    for (row, (name, _)) in columns[0].rows.iter().enumerate() {
        print_row(name, &|column| {
            let PerHost { mean, most } = columns[column].rows[row].1;
            format!("{mean:.0} ({most})")
        });
    }
    Ok(())
}
