//! `blockpool-lab`: the command line. Each subcommand's options and code live in its own module of the library.

use std::process::ExitCode;

use blockpool_lab::{array, cluster, desktops, fleet, one_host, results, scenario, single_requests};
use clap::{Parser, Subcommand};

/// Runs, measures and tests blockpool clusters on stand-ins for the array and the desktops.
#[derive(Parser)]
#[command(name = "blockpool-lab", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start etcd, the array and hosts, and return when they are ready
    Up(cluster::cli::Up),
    /// Start a host again, ending it first if it runs
    Restart(cluster::cli::Restart),
    /// Make a lab's mounts or its stand-in array hang, fail, fill up or vanish
    MountFault(cluster::cli::MountFault),
    /// End those faults
    MountHeal(cluster::cli::MountHeal),
    /// Make the mounts' server lose what wasn't flushed
    MountPowerCut(cluster::cli::MountPowerCut),
    /// Kill every process of a host, and return when they are gone
    PowerOff(cluster::cli::PowerOff),
    /// End every process of a lab
    Down(cluster::cli::Down),
    /// Serve the stand-in array
    Array(array::Options),
    /// Time single requests with fio, in turn with `nbdkit memory`
    #[command(alias = "yardsticks")]
    SingleRequests(single_requests::SingleRequests),
    /// Measure the most that one host serves, with this version's programs or another's
    OneHost(one_host::OneHost),
    /// Run a scenario on a new cluster, and print its figures
    Run(Box<scenario::cli::Run>),
    /// Show a small boot storm on the bare array and through blockpool
    Demo(scenario::demo::Demo),
    /// Run a scenario on separate machines
    #[command(subcommand)]
    Fleet(fleet::Fleet),
    /// Run the scenarios, with one build or two in turn, and write their figures into journal/results.md
    Results(results::Results),
    /// One load generator, as `run` starts it
    #[command(hide = true)]
    Desktops(desktops::cli::Desktops),
    /// Adopt an image with a given index, for another build's lab
    #[command(hide = true)]
    Adopt(scenario::adopt::Adopt),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Up(up) => up.run(),
        Command::Restart(restart) => restart.run(),
        Command::MountFault(fault) => fault.run(),
        Command::MountHeal(heal) => heal.run(),
        Command::MountPowerCut(cut) => cut.run(),
        Command::PowerOff(power_off) => power_off.run(),
        Command::Down(down) => down.run(),
        Command::Array(array) => array.run(),
        Command::SingleRequests(single_requests) => single_requests.run(),
        Command::OneHost(one_host) => one_host.run(),
        Command::Run(run) => run.run(),
        Command::Demo(demo) => demo.run(),
        Command::Fleet(fleet) => fleet.run(),
        Command::Results(results) => results.run(),
        Command::Desktops(desktops) => desktops.run(),
        Command::Adopt(adopt) => adopt.run(),
    }
}

fn main() -> ExitCode {
    match run(Arguments::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("blockpool-lab: {error:#}");
            ExitCode::FAILURE
        }
    }
}
