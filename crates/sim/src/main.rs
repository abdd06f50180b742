//! The simulator's command line.

use blockpool_sim::scale::{Costs, PerHost, Trouble};
use clap::Parser;
use std::io::Write;
use std::process::ExitCode;
use std::time::Instant;

/// Drives blockpool's hosts through seeded faults, and checks the promises.
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and lists those that fail.
    Search {
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// One for each core, unless given.
        #[arg(long)]
        threads: Option<usize>,
        /// Stop after this many failures.
        #[arg(long, default_value_t = 20)]
        enough: usize,
    },
    /// Hashes all that happens in seeds of every kind. A change that alters no behaviour leaves the output the same.
    Digest {
        #[arg(long, default_value_t = 2_000)]
        seeds: u64,
        #[arg(long, default_value_t = 8)]
        threads: usize,
        /// Print a line for each seed, to find one that differs.
        #[arg(long)]
        each: bool,
    },
    /// Prints all that happens in one seed.
    Replay { seed: u64 },
    /// Plants each known bug in turn, and says how soon it is found.
    #[cfg(debug_assertions)]
    Planted {
        /// All, unless some are named.
        bugs: Vec<String>,
        /// Search this scene, and not the seeds that the tests hold to finding each bug.
        #[arg(long)]
        scene: Option<blockpool_sim::Scene>,
        #[arg(long)]
        threads: Option<usize>,
        /// Go on until this many seeds have failed.
        #[arg(long, default_value_t = 1)]
        enough: usize,
    },
    /// Shows how destage is paced when writes outrun the array.
    Burst(blockpool_sim::burst::Burst),
    /// Shows how each host's costs grow with the size of the cluster.
    Scale {
        #[arg(default_values_t = [16, 120, 1000])]
        hosts: Vec<usize>,
        #[arg(long, default_value = "crashes")]
        trouble: Trouble,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Plays the lab's loads in virtual time. Run it through scripts/storm-model.
    #[command(subcommand)]
    Storm(blockpool_sim::storm::Command),
}

fn main() -> ExitCode {
    let command = Command::parse();
    if matches!(command, Command::Storm(_)) != cfg!(compact_blocks) {
        eprintln!("`storm` needs the build that scripts/storm-model makes, and no other command may use that build");
        return ExitCode::FAILURE;
    }
    let has_passed = match command {
        Command::Storm(command) => command.run().inspect_err(|why| eprintln!("{why}")).is_ok(),
        Command::Search { seeds, first, threads, enough } => search(first..first + seeds, threads, enough),
        Command::Digest { seeds, threads, each } => digest(seeds, threads, each),
        Command::Replay { seed } => replay(seed),
        #[cfg(debug_assertions)]
        Command::Planted { bugs, scene, threads, enough } => planted(&bugs, scene, threads, enough),
        Command::Burst(burst) => {
            burst.measure().map(|figures| println!("{figures:.3?}")).inspect_err(|why| eprintln!("{why}")).is_ok()
        }
        Command::Scale { hosts, trouble, seed } => {
            scale(&hosts, trouble, seed).inspect_err(|why| eprintln!("{why}")).is_ok()
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn search(seeds: std::ops::Range<u64>, threads: Option<usize>, enough: usize) -> bool {
    let began = Instant::now();
    let findings = blockpool_sim::search(seeds, threads, enough, || ());
    for failure in &findings.failures {
        println!("seed {}: {}", failure.seed, failure.why.to_string().lines().next().unwrap_or_default());
    }
    println!("seeds that reached each situation: {:?}", findings.reached);
    println!(
        "{} of {} seeds failed; {} requests answered, {} events, {:.1?}",
        findings.failures.len(),
        findings.seeds,
        findings.requests_answered,
        findings.events,
        began.elapsed()
    );
    findings.failures.is_empty()
}

#[cfg(debug_assertions)]
fn planted(names: &[String], scene: Option<blockpool_sim::Scene>, threads: Option<usize>, enough: usize) -> bool {
    use blockpool_sim::planted::simulated;
    println!("| Rule | Bug | Seeds that fail | First | What it shows |\n|---|---|--:|--:|---|");
    let is_found = |&(rule, bug): &(u32, _)| {
        let seeds = scene.map_or_else(|| blockpool_sim::planted::seeds_for(bug), blockpool_sim::suite::scene);
        let findings = blockpool_sim::planted::hunt(bug, seeds, threads, enough);
        let mut counts = std::collections::BTreeMap::new();
        findings.failures.iter().for_each(|failure| *counts.entry(failure.why.symptom).or_insert(0) += 1);
        let first = findings.failures.first().map_or("NOT FOUND".into(), |first| first.seed.to_string());
        println!("| R{rule} | {bug:?} | {} of {} | {first} | {counts:?} |", findings.failures.len(), findings.seeds);
        !findings.failures.is_empty()
    };
    let named = simulated().filter(|(_, bug)| names.is_empty() || names.contains(&format!("{bug:?}")));
    named.filter(is_found).count() == if names.is_empty() { simulated().count() } else { names.len() }
}

fn digest(seeds: u64, threads: usize, lists_each: bool) -> bool {
    let digests = blockpool_sim::digests(seeds, threads);
    for group in digests.chunk_by(|one, next| !lists_each && one.kind == next.kind) {
        let digest = group.iter().fold(0, |sum, seed| blockpool_block::mix(sum ^ seed.digest));
        let failed = group.iter().filter(|seed| !seed.has_passed).count();
        println!("{digest:016x}  {} from seed {} ({}), {failed} failed", group.len(), group[0].seed, group[0].kind);
    }
    digests.iter().all(|seed| seed.has_passed)
}

fn replay(seed: u64) -> bool {
    let outcome = blockpool_sim::run(seed, true);
    let verdict = outcome.verdict.as_ref().map_or_else(ToString::to_string, |()| "passed".into());
    // A pager may close the pipe early.
    let _ = writeln!(std::io::stdout(), "{}seed {seed}: {verdict}", outcome.trace.unwrap_or_default());
    outcome.verdict.is_ok()
}

/// Prints a Markdown table.
fn scale(sizes: &[usize], trouble: Trouble, seed: u64) -> Result<(), String> {
    let measure =
        |hosts| blockpool_sim::scale::measure(hosts, trouble, seed).map_err(|why| format!("{hosts} hosts: {why}"));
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
