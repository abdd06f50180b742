//! `blockpool-lab fleet`: a scenario on separate machines. See `docs/lab.md`.
//!
//! The machines share a description and a start time, and nothing else: each runs the same few commands, and leaves
//! a result file for `report` to merge.

mod description;
mod ledger_copies;
mod record;
mod recorder;
mod steps;
mod table;

use std::path::PathBuf;

use anyhow::Result;

use crate::desktops::Outage;
use crate::scenario::{Conditions, Coverage, Overrides, Rival, Scenario};

#[derive(clap::Subcommand)]
pub enum Fleet {
    /// Once: describe the run in a folder, which is then copied to every machine
    Init(Box<Init>),
    /// On every machine at once: start its share of the array, etcd and the hosts
    Up {
        /// The folder that `init` made
        description: PathBuf,
        /// Where this machine keeps its configuration, logs, volumes and ledgers
        dir: PathBuf,
        /// This machine's name or address, as it was given to `init`
        #[arg(long)]
        machine: String,
    },
    /// On one machine: create the images and the desktops' disks
    Prepare {
        dir: PathBuf,
        /// Those of the storm that comes first, unless the start is cold
        #[arg(long)]
        earlier: bool,
    },
    /// On every machine at once: run its hosts' desktops. The array's machine also watches the cluster, and drains it
    Play(Play),
    /// On every machine, after the drain: check the array's bytes of its desktops, and write its result
    Check {
        dir: PathBuf,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// On every machine, at any time: write all that it has recorded so far, for `table`
    Save {
        dir: PathBuf,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Anywhere: print where the time went, as tables in Markdown
    Table {
        /// The folder that `init` made
        description: PathBuf,
        /// What `save` wrote. Each machine is named after its file
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
    /// The recorder, as `up` starts it
    #[command(hide = true)]
    Record { dir: PathBuf },
    /// Anywhere: merge the machines' results into one report
    Report {
        /// The folder that `init` made
        description: PathBuf,
        #[arg(required = true)]
        results: Vec<PathBuf>,
        /// Also write the report here, with the series that charts are drawn from
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct Init {
    /// The folder to make
    description: PathBuf,
    /// One of the storms without faults, a burst, workday or stream
    #[arg(value_enum)]
    scenario: Scenario,
    /// What serves the disks
    #[arg(long, value_enum, default_value_t = Rival::Blockpool)]
    against: Rival,
    /// The array's machine, by name or address
    #[arg(long, value_name = "MACHINE")]
    array_on: String,
    /// A machine for each member of etcd
    #[arg(long, value_name = "MACHINES", required = true, value_delimiter = ',')]
    etcd_on: Vec<String>,
    /// The machines that the hosts are dealt to, in turn
    #[arg(long, value_name = "MACHINES", required = true, value_delimiter = ',')]
    hosts_on: Vec<String>,
    /// The first of the ports, of which each process takes two
    #[arg(long, default_value_t = 7000)]
    first_port: u16,
    /// Keep a copy of every ledger on the array's machine, sent to this port, so that it can check every disk
    #[arg(long, alias = "carbon-port", value_name = "PORT")]
    ledger_port: Option<u16>,
    /// Deal the hosts to this many racks, in turn [default: one for each machine]
    #[arg(long)]
    failure_domains: Option<usize>,
    /// How much of each image its index describes
    #[arg(long, value_enum, default_value_t)]
    index: Coverage,
    /// Decides the content, the images' layouts and the order of power-on [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// A line of TOML for every host's configuration
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// The folder, on every machine, of another build's two programs, to run in place of this one's
    #[arg(long)]
    programs: Option<PathBuf>,
    #[command(flatten)]
    conditions: Conditions,
    #[command(flatten)]
    overrides: Overrides,
}

#[derive(clap::Args)]
pub struct Play {
    dir: PathBuf,
    /// When the first desktop may power on, in seconds since 1970: the same on every machine, and 10 s or more ahead
    #[arg(long)]
    start_at: f64,
    /// Play the storm that comes first, unless the start is cold
    #[arg(long, conflicts_with = "outages")]
    earlier: bool,
    /// Tell the desktops that a host will be failed, as HOST:FROM:UNTIL (7:300s:360s), so that they restart on another
    /// of their machine's hosts, or wait for it
    #[arg(long = "outage", value_parser = parse_outage)]
    outages: Vec<Outage>,
    /// How many processes run this machine's desktops
    #[arg(long, default_value_t = 1)]
    generators: usize,
}

impl Fleet {
    pub fn run(self) -> Result<()> {
        match self {
            Fleet::Init(init) => description::write(*init),
            Fleet::Up { description, dir, machine } => steps::up(&description, &dir, &machine),
            Fleet::Prepare { dir, earlier } => steps::prepare(&dir, earlier),
            Fleet::Play(play) => steps::play(&play),
            Fleet::Check { dir, out } => steps::check(&dir, &out),
            Fleet::Save { dir, out } => steps::save(&dir, &out),
            Fleet::Record { dir } => steps::record(&dir),
            Fleet::Table { description, records } => table::table(&description, &records).map(|page| print!("{page}")),
            Fleet::Report { description, results, out } => {
                steps::report(&description, &results)?.publish(out.as_deref())
            }
        }
    }
}

fn parse_outage(text: &str) -> Result<Outage> {
    let [host, from, until] = text.split(':').collect::<Vec<_>>()[..] else {
        anyhow::bail!("expected HOST:FROM:UNTIL")
    };
    Ok(Outage { host: host.parse()?, from: humantime::parse_duration(from)?, until: humantime::parse_duration(until)? })
}
