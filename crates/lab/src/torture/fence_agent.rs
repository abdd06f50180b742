//! A fence agent that says truthfully whether a host is off, unless torture has put the hosts' BMCs out of its reach.
//!
//! The hosts run it as `blockpool-lab fence-agent`. It keeps each request and its answer in the lab's logs.

use super::check::Promise;
use super::rig::Rig;
use crate::cluster::{Lab, LabSpec};
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

const COMMAND_KEY: &str = "array.fence.command";
/// In the lab's folder.
const REQUESTS: &str = "logs/fence-agent.log";
const OUT_OF_REACH: &str = "run/bmcs-out-of-reach";

#[derive(clap::Args)]
pub struct FenceAgent {
    /// The lab's folder
    dir: PathBuf,
}

impl FenceAgent {
    /// Exits with the codes of the fence-agents project.
    pub fn run(self) -> Result<()> {
        let (lab, input) = (Lab::open(&self.dir)?, io::read_to_string(io::stdin())?);
        let option = |name| input.lines().find_map(|line| line.strip_prefix(name)).context("an option is missing");
        let (action, host) = (option("action=")?, lab.node(option("nodename=")?)?);
        let is_on = lab.is_running(host) || !lab.writer_pids(host).is_empty();
        let (answer, code) = match (self.dir.join(OUT_OF_REACH).exists(), is_on) {
            (true, _) => ("unknown", 1),
            (false, true) => ("on", 0),
            (false, false) => ("off", 2),
        };
        let mut requests = File::options().create(true).append(true).open(self.dir.join(REQUESTS))?;
        requests.write_all(format!("{action} {host}: {answer}\n").as_bytes())?;
        println!("Status: {}", answer.to_uppercase());
        std::process::exit(code)
    }
}

pub fn settings(dir: &Path) -> Result<Vec<String>> {
    let (program, dir) = (std::env::current_exe()?, std::path::absolute(dir)?);
    let command = format!("{COMMAND_KEY} = [{program:?}, 'fence-agent', {dir:?}]");
    Ok(vec![command, "array.fence.supports_status = true".to_owned(), "array.fence.grace_seconds = 3".to_owned()])
}

pub fn is_configured(spec: &LabSpec) -> bool {
    spec.settings.iter().any(|setting| setting.starts_with(COMMAND_KEY))
}

/// While the BMCs are out of reach, the agent fails. It looks at a host before it looks at that, so it never reports a
/// death that came later.
pub fn set_reachable(lab: &Lab, is_reachable: bool) -> Result<()> {
    let mark = lab.dir().join(OUT_OF_REACH);
    if !is_reachable {
        fs::write(mark, "")?;
    } else if mark.exists() {
        fs::remove_file(mark)?;
    }
    Ok(())
}

/// Every request must have been for a status. Gives how many were answered with "off".
pub fn check_requests(rig: &Rig) -> usize {
    let requests = fs::read_to_string(rig.lab.dir().join(REQUESTS)).unwrap_or_default();
    for request in requests.lines() {
        rig.expect(Promise::NeverCutsPower, request.starts_with("status "), || format!("the agent got {request}"));
    }
    requests.lines().filter(|request| request.ends_with(": off")).count()
}
