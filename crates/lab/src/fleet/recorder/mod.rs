//! Each machine records itself from `up` until `down`, so that a run that is stopped loses nothing.

mod echo;
mod kernel;
mod probes;

use std::fs::File;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::record::{Entry, Hardware, Log, Sample, Values, thousandths};
use crate::cluster::{Lab, Node};
use echo::Echoes;
use kernel::Kernel;

const INTERVAL: Duration = Duration::from_secs(2);

/// Starts the recorder as a process that outlives this one.
pub fn start(lab: &Lab) -> Result<()> {
    let errors = File::create(lab.log_path(Node::Array).with_file_name("recorder.log"))?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["fleet", "record"]).arg(lab.dir()).process_group(0);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(errors).spawn()?;
    Ok(())
}

/// Appends a sample to the log in `work` at each interval, until the lab is taken down.
pub fn run(lab: &Lab, work: &Path) -> Result<()> {
    let placement = lab.spec().placement.as_ref().context("this lab is no part of a fleet")?;
    let nodes: Vec<Node> = lab.nodes().into_iter().filter(|node| lab.is_here(*node)).collect();
    let log = Log::open(work)?;
    let mut kernel = Kernel::default();
    log.append(Entry::Hardware(Hardware {
        address: placement.here,
        nodes: nodes.clone(),
        processor: kernel::processor(),
        cores: std::thread::available_parallelism()?.get(),
        local_answer: probes::local_answer()?,
    }))?;
    // The lab's own ports are TCP, so this one is free for UDP.
    let address = |ip| SocketAddr::new(ip, placement.first_port);
    let mut others: Vec<_> = placement.hosts.iter().chain([&placement.array]).copied().map(address).collect();
    others.retain(|other| other.ip() != placement.here);
    others.sort();
    others.dedup();
    let echoes = Echoes::start(address(placement.here), others)?;

    let socket = lab.host(0).socket;
    let removed_by_down = socket.parent().context("a socket is in a folder")?;
    let mut known = Values::new();
    while removed_by_down.exists() {
        let next = Instant::now() + INTERVAL;
        let mut values = kernel.read()?;
        values.insert("hash_micros".to_owned(), probes::hash_time().as_micros() as f64);
        // The kernel's counters keep their true time however long a process takes to answer.
        log.append(Entry::Sample(Sample { changed: changes(&mut known, values), echoes: echoes.take() }))?;
        let metrics = nodes.iter().flat_map(|node| metrics(lab, *node)).collect();
        log.append(Entry::Sample(Sample { changed: changes(&mut known, metrics), echoes: Vec::new() }))?;
        std::thread::sleep(next.saturating_duration_since(Instant::now()));
    }
    Ok(())
}

fn changes(known: &mut Values, mut values: Values) -> Values {
    values.retain(|name, value| known.insert(name.clone(), *value) != Some(*value));
    values
}

/// All but histograms' buckets and the series of single disks, each named as `host-3/blockpool_members`.
fn metrics(lab: &Lab, node: Node) -> Values {
    let page = if matches!(node, Node::Etcd(_)) { Default::default() } else { lab.metrics(node).unwrap_or_default() };
    let is_wanted = |line: &&str| !line.starts_with('#') && !line.contains("_bucket{") && !line.contains("{disk=");
    let series = |line: &str| {
        let (name, value) = line.rsplit_once(' ')?;
        let value = value.parse().ok().filter(|value: &f64| value.is_finite())?;
        Some((format!("{node}/{}", name.replace('"', "")), thousandths(value)))
    };
    page.0.lines().filter(is_wanted).filter_map(series).collect()
}
