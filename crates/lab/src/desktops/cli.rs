//! `blockpool-lab desktops`: one generator process.

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail};

use super::attacher::Attacher;
use super::desktop::Desktop;
use super::generator::Generator;
use super::ledger_copy::LedgerCopy;
use super::load::Scripts;
use super::so_far::Saver;
use super::{Assignment, Endpoint, Ledger, Plan};
use crate::content::Image;
use crate::json_file;

/// Plays a share of a plan. Prints how many desktops are ready, a line at a time, from when it is prepared.
#[derive(clap::Args)]
pub struct Desktops {
    /// The plan, as JSON
    #[arg(long)]
    plan: PathBuf,
    /// A host whose desktops to run, as NUMBER=SOCKET or NUMBER=ADDRESS:PORT; may be repeated
    #[arg(long = "host", required = true, value_parser = parse_host)]
    hosts: Vec<(usize, Endpoint)>,
    /// The folder of the lab in which to attach their disks. Without it, they open them by their plain names
    #[arg(long)]
    lab: Option<PathBuf>,
    /// Use each attachment's vhost-user socket in the place of NBD
    #[arg(long, requires = "lab")]
    vhost_user: bool,
    /// How many processes those desktops are dealt to
    #[arg(long, default_value_t = 1)]
    shares: usize,
    /// Which of those processes this is, from 0
    #[arg(long, default_value_t = 0)]
    share: usize,
    /// When the plan starts, in seconds since 1970. If not given, it is read from standard input
    #[arg(long)]
    start_at: Option<f64>,
    /// The folder that keeps what each disk must hold, for later plans and for the check of the array
    #[arg(long)]
    ledgers: PathBuf,
    /// Where to send a copy of the ledgers, as they change
    #[arg(long)]
    ledger_copy: Option<SocketAddr>,
    /// The file to write the outcome to
    #[arg(long)]
    out: PathBuf,
}

impl Desktops {
    pub fn run(self) -> anyhow::Result<()> {
        crate::allow_many_open_files()?;
        let plan: Plan = json_file::read(&self.plan)?;
        std::fs::create_dir_all(&self.ledgers)?;
        let desktops = self.prepare(&plan)?;
        let attacher = Attacher::new(self.lab.as_deref(), self.vhost_user)?;
        let progress = |ready: usize| writeln!(std::io::stdout(), "{ready}");
        progress(0)?;
        let generator = Generator::new(desktops, attacher, self.hosts.clone(), plan.outages, self.start()?)?;
        let mut saver = Saver::beside(&self.out);
        let played = generator.run(progress, &mut saver);
        saver.finish()?;
        let (desktops, outcome) = played?;
        for desktop in desktops {
            desktop.ledger.save(&Ledger::path(&self.ledgers, desktop.outcome.desktop))?;
        }
        json_file::write(&self.out, &outcome)
    }

    fn prepare(&self, plan: &Plan) -> anyhow::Result<Vec<Desktop>> {
        let reachable = |assignment: &&Assignment| self.hosts.iter().any(|(host, _)| *host == assignment.host);
        let mut assignments: Vec<&Assignment> = plan.desktops.iter().filter(reachable).collect();
        // Dealt in the order of power-on, so that the processes are equally busy at all times.
        assignments.sort_by_key(|assignment| assignment.power_on);
        let ledger_copy = self.ledger_copy.map(LedgerCopy::connect).transpose()?.map(Rc::new);
        let mut scripts = Scripts::default();
        let prepare = |assignment: &Assignment| {
            let path = Ledger::path(&self.ledgers, assignment.desktop);
            let ledger =
                if path.exists() { Ledger::load(&path)? } else { Ledger::new(Image::new(plan.seed, assignment.image)) };
            let script = scripts.script(assignment.load, ledger.image(), assignment.desktop);
            Ok(Desktop::new(assignment, script, ledger, ledger_copy.clone()))
        };
        assignments.into_iter().skip(self.share).step_by(self.shares.max(1)).map(prepare).collect()
    }

    fn start(&self) -> anyhow::Result<Instant> {
        let seconds = match self.start_at {
            Some(seconds) => seconds,
            None => std::io::stdin().lines().next().context("no start time was given")??.parse()?,
        };
        let start = SystemTime::UNIX_EPOCH + Duration::try_from_secs_f64(seconds)?;
        match start.duration_since(SystemTime::now()) {
            Ok(left) => Ok(Instant::now() + left),
            // A late start is charged to the first desktops as waiting.
            Err(late) if late.duration() < Duration::from_secs(5) => Ok(Instant::now() - late.duration()),
            Err(late) => bail!("the start was {:.0?} ago; give a later one", late.duration()),
        }
    }
}

fn parse_host(text: &str) -> anyhow::Result<(usize, Endpoint)> {
    let (number, endpoint) = text.split_once('=').context("expected NUMBER=SOCKET")?;
    Ok((number.parse()?, endpoint.parse()?))
}
