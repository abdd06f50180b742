//! Runs the simulator over many seeds, or traces one.

use blockpool_disk_sim::{Scene, run, search};
use clap::Parser;
use std::process::ExitCode;

#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Stop after this many violations.
    #[arg(long, default_value_t = 10)]
    enough: usize,
    /// Print every event of this seed.
    #[arg(long)]
    trace: Option<u64>,
    /// Search for each planted bug whose name has this in it, and say how soon it is found.
    #[cfg(debug_assertions)]
    #[arg(long)]
    hunt: Option<String>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let seeds = arguments.from..arguments.from.saturating_add(arguments.seeds);
    if let Some(seed) = arguments.trace {
        let violation = run(seed, true).violation.inspect(|violation| println!("{violation}"));
        return ExitCode::from(u8::from(violation.is_some()));
    }
    #[cfg(debug_assertions)]
    if let Some(name) = &arguments.hunt {
        let mut has_missed = false;
        for (rule, bug) in blockpool_disk::planted::BUGS.iter().filter(|(_, bug)| format!("{bug:?}").contains(name)) {
            let findings = blockpool_disk_sim::planted::hunt(*bug, seeds.clone(), arguments.threads, arguments.enough);
            let found: Vec<_> = findings.violations.keys().collect();
            println!("{rule} {bug:?}: {} of {} trials {found:?}", found.len(), findings.trials);
            has_missed |= found.is_empty();
        }
        return ExitCode::from(u8::from(has_missed));
    }
    let findings = search(seeds, arguments.threads, arguments.enough, |_| true, || {});
    findings.coverage.iter().for_each(|(what, count)| println!("{count:>10} {what}"));
    for (seed, violation) in &findings.violations {
        println!("seed {seed} ({:?}): {violation}", Scene::of(*seed));
    }
    println!("{} violations in {} trials", findings.violations.len(), findings.trials);
    ExitCode::from(u8::from(!findings.violations.is_empty()))
}
