//! The generator processes that play one plan on this machine.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;

use super::conditions::Through;
use crate::cluster::Lab;
use crate::desktops::{Endpoint, Outcome, Plan};
use crate::json_file;

pub struct Generators(Vec<Generator>);

struct Generator {
    process: Child,
    progress: BufReader<ChildStdout>,
    out: PathBuf,
}

impl Generators {
    /// Starts the processes, and returns when they need only to be told the start. `dir` is for their files.
    pub fn prepare(
        plan: &Plan,
        lab: &Lab,
        hosts: &[usize],
        count: usize,
        dir: &Path,
        ledger_copy: Option<SocketAddr>,
        through: Option<Through>,
    ) -> Result<Generators> {
        let plan_path = dir.join("plan.json");
        json_file::write(&plan_path, plan)?;
        let hosts = hosts.iter().map(|&host| Ok((host, endpoint(lab, host)?))).collect::<Result<Vec<_>>>()?;
        let shares = count.min(plan.desktops.len());
        let spawn = |share| {
            let out = dir.join(format!("outcome-{share}.json"));
            let mut command = Command::new(std::env::current_exe()?);
            command.arg("desktops").args([format!("--shares={shares}"), format!("--share={share}")]);
            command.args(hosts.iter().map(|(host, endpoint)| format!("--host={host}={endpoint}")));
            command.args(ledger_copy.map(|address| format!("--ledger-copy={address}")));
            command.args((through == Some(Through::VhostUser)).then_some("--vhost-user"));
            command.arg("--lab").arg(lab.dir());
            command.arg("--plan").arg(&plan_path).arg("--ledgers").arg(ledgers(dir)).arg("--out").arg(&out);
            let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
            let progress = BufReader::new(process.stdout.take().expect("it is piped"));
            Ok(Generator { process, progress, out })
        };
        let mut generators = Generators((0..shares).map(spawn).collect::<Result<_>>()?);
        for generator in &mut generators.0 {
            generator.next_progress()?.context("a load generator ended as it started")?;
        }
        Ok(generators)
    }

    /// Plays the plan from `start`, and counts the ready desktops on `bar`.
    pub fn play(mut self, start: SystemTime, bar: &ProgressBar) -> Result<Outcome> {
        let start = start.duration_since(SystemTime::UNIX_EPOCH)?.as_secs_f64();
        for generator in &mut self.0 {
            writeln!(generator.process.stdin.take().expect("it is piped"), "{start}")?;
        }
        let mut ready = vec![0; self.0.len()];
        let mut running = true;
        while std::mem::take(&mut running) {
            for (generator, ready) in self.0.iter_mut().zip(&mut ready) {
                if let Some(count) = generator.next_progress()? {
                    (*ready, running) = (count, true);
                }
            }
            bar.set_position(ready.iter().sum());
        }
        let mut outcome = Outcome::default();
        for generator in &self.0 {
            outcome.merge(json_file::read(&generator.out)?);
        }
        Ok(outcome)
    }
}

/// Where a host's desktops connect to: the host or, in a lab without hosts, the array.
fn endpoint(lab: &Lab, host: usize) -> Result<Endpoint> {
    if lab.spec().hosts == 0 {
        return Ok(Endpoint::Tcp(lab.array().context("the lab has no array")?.address));
    }
    Ok(Endpoint::Unix(lab.host(host).socket))
}

/// Where the generators that work in `dir` keep their ledgers.
pub fn ledgers(dir: &Path) -> PathBuf {
    dir.join("ledgers")
}

impl Generator {
    /// How many of its desktops are ready, or nothing once the process has ended well.
    fn next_progress(&mut self) -> Result<Option<u64>> {
        let mut line = String::new();
        if self.progress.read_line(&mut line)? > 0 {
            return Ok(Some(line.trim().parse()?));
        }
        let status = self.process.wait()?;
        ensure!(status.success(), "a load generator failed ({status})");
        Ok(None)
    }
}

impl Drop for Generator {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
