//! Bringing a lab up, and taking it down.

use super::guardian::Guardian;
use super::layout::Layout;
use super::ports::Ports;
use super::process::Process;
use super::{Lab, LabSpec, Metrics, Node, boots, cores, scrape};
use crate::json_file;
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::CELL_HOSTS;
use std::fs::{self, DirBuilder};
use std::net::TcpStream;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

/// Long enough for a hundred hosts on two busy cores.
const READY_LIMIT: Duration = Duration::from_secs(120);
const HOSTS_IN_WAVE: usize = 16;
const BETWEEN_WAVES: Duration = Duration::from_secs(1);

/// The folders that a lab makes in its own, and that a new lab there replaces.
const FOLDERS: [&str; 8] = ["config", "etcd", "generated", "logs", "mounts", "run", "tls", "volumes"];

impl Lab {
    /// Starts a new cluster in `dir`, and returns when every host serves and sees all the others.
    pub fn up(dir: &Path, spec: &LabSpec) -> Result<Lab> {
        spec.check()?;
        let programs = find_programs(spec)?;
        clear(dir)?;
        let count = Layout::ports_needed(spec);
        let ports = match &spec.placement {
            Some(placement) => Ports::join(placement.first_port..placement.first_port.saturating_add(count as u16))?,
            None => Ports::claim(count)?,
        };
        let name = format!("blockpool-lab-{:x}", SystemTime::UNIX_EPOCH.elapsed()?.as_nanos() as u64 >> 8);
        let name = format!("{name}-{}", ports.range.start);
        let layout =
            Layout { dir: dir.canonicalize()?, name, spec: spec.clone(), programs, ports: ports.range.clone() };
        FOLDERS.iter().try_for_each(|folder| DirBuilder::new().mode(0o700).create(dir.join(folder)))?;
        json_file::replace(&Layout::file(dir), &layout)?;

        // From here on, an error drops the lab, which ends whatever has started.
        let guardian = Some(Guardian::start(&layout)?);
        let mut lab = Lab { guardian, layout, _ports: Some(ports), delay_lines: Vec::new() };
        if let Some(network) = lab.layout.network() {
            network.create(&lab.nodes())?;
            lab.delay_lines = network.shape(&lab.nodes(), &spec.links, spec.hosts)?;
        }
        lab.start_all()?;
        Ok(lab)
    }

    /// Leaves the cluster running after this program.
    pub fn leave_running(mut self) {
        if let Some(guardian) = self.guardian.take() {
            guardian.dismiss();
        }
    }

    /// Kills every process, with no drain. The lab's folder stays, with its logs and volumes.
    pub fn down(&self) -> Result<()> {
        let mut nodes = self.nodes();
        nodes.reverse();
        nodes.iter().for_each(|node| self.signal(*node, libc::SIGKILL));
        nodes.iter().try_for_each(|node| self.kill(*node))?;
        self.layout.mount_points().iter().for_each(|path| crate::array::unmount(path));
        let _ = fs::remove_dir_all(self.layout.socket_dir());
        self.layout.network().map_or(Ok(()), |network| network.remove(&nodes))
    }

    fn start_all(&self) -> Result<()> {
        let layout = &self.layout;
        DirBuilder::new().mode(0o700).recursive(true).create(layout.socket_dir())?;
        layout.write_configuration()?;
        let services: Vec<Node> = layout.array().into_iter().chain(layout.etcd_members()).collect();
        self.start_here(services)?;
        if layout.spec.hosts > 0 && self.is_here(Node::Etcd(0)) && !self.has_early_programs() {
            self.init_array()?;
        }
        self.start_all_hosts()
    }

    /// Kills all of this machine's hosts at the same moment, with no chance to save anything.
    pub fn kill_all_hosts(&self) -> Result<()> {
        self.layout.hosts().for_each(|host| self.signal(host, libc::SIGKILL));
        self.layout.hosts().try_for_each(|host| self.kill(host))
    }

    /// Returns when all of this machine's hosts serve, and see all the others.
    pub fn start_all_hosts(&self) -> Result<()> {
        self.start_here(self.layout.hosts().collect())?;
        self.layout.write_manifest()
    }

    /// The same wait, for the hosts of all machines.
    pub fn wait_for_all_hosts(&self) -> Result<()> {
        let deadline = Instant::now() + READY_LIMIT;
        for host in self.layout.hosts() {
            while !self.metrics(host).is_ok_and(|metrics| sees_members(&metrics, self.spec().hosts)) {
                ensure!(Instant::now() < deadline, "{host} isn't ready in {READY_LIMIT:?}");
                sleep(Duration::from_millis(20));
            }
        }
        Ok(())
    }

    fn start_here(&self, mut nodes: Vec<Node>) -> Result<()> {
        nodes.retain(|node| self.is_here(*node));
        // Each host shakes hands with its whole cell, and one machine can't do that in time for several cells at once.
        let at_once = if nodes.len() > CELL_HOSTS { HOSTS_IN_WAVE } else { CELL_HOSTS };
        for (number, wave) in nodes.chunks(at_once).enumerate() {
            let mut last_wave = nodes[..number * at_once].iter().rev().take(at_once);
            last_wave.try_for_each(|node| self.wait_until_serving(*node))?;
            sleep(if number == 0 { Duration::ZERO } else { BETWEEN_WAVES });
            wave.iter().try_for_each(|node| self.spawn(*node))?;
        }
        nodes.iter().try_for_each(|node| self.wait_ready(*node, self.layout.spec.hosts))
    }

    /// Where the lab spans several machines, the array and the rest of etcd may still be starting.
    fn init_array(&self) -> Result<()> {
        let deadline = Instant::now() + READY_LIMIT;
        loop {
            match self.run(&["array", "init"]) {
                Err(_) if self.layout.spec.placement.is_some() && Instant::now() < deadline => {
                    sleep(Duration::from_millis(200));
                }
                result => return result.map(drop),
            }
        }
    }

    pub(super) fn spawn(&self, node: Node) -> Result<()> {
        let mut command = self.layout.command(node);
        command.stdin(Ports::join(self.layout.ports.clone())?.as_stdin()?);
        boots::power_on(&self.layout, node)?;
        cores::confine(&mut command, self.spec(), node)?;
        if let Some(network) = self.layout.network() {
            network.place(&mut command, Some(node))?;
        }
        let advice = if matches!(node, Node::Etcd(_)) { "install etcd-server" } else { "run `make build`" };
        let process = Process::spawn(&mut command, &self.layout.log(node));
        let process = process.with_context(|| format!("can't start {node} ({advice})"))?;
        json_file::replace(&self.layout.process_file(node), &process).inspect_err(|_| process.signal(libc::SIGKILL))
    }

    /// Waits until the node serves and, if it is a host, counts at least `members` hosts or is in one cell of several.
    pub(super) fn wait_ready(&self, node: Node, members: usize) -> Result<()> {
        let deadline = Instant::now() + READY_LIMIT;
        self.within_network(|| {
            while !self.is_ready(node, members) {
                ensure!(self.is_running(node), "{node} ended as it started: {}", self.last_words(node));
                ensure!(Instant::now() < deadline, "{node} isn't ready in {READY_LIMIT:?}: {}", self.last_words(node));
                sleep(Duration::from_millis(20));
            }
            Ok(())
        })
    }

    fn is_ready(&self, node: Node, members: usize) -> bool {
        let metrics = || scrape(&self.layout.metrics_url(node));
        match node {
            // That etcd also has a leader shows when the hosts join.
            Node::Etcd(_) => TcpStream::connect_timeout(&self.layout.address(node), Duration::from_secs(1)).is_ok(),
            Node::Array => metrics().is_ok(),
            Node::Host(_) => {
                metrics().is_ok_and(|metrics| sees_members(&metrics, members))
                    && UnixStream::connect(self.layout.socket(node)).is_ok()
            }
        }
    }

    /// The last line of the node's log, and where the rest is.
    pub fn last_words(&self, node: Node) -> String {
        let path = self.layout.log(node);
        let log = fs::read(&path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        format!("{} (see {})", log.trim_end().lines().next_back().unwrap_or("it printed nothing"), path.display())
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if let Some(guardian) = self.guardian.take() {
            if let Err(error) = self.down() {
                eprintln!("can't take the lab in {} down: {error:#}", self.dir().display());
            }
            guardian.dismiss();
        }
    }
}

/// A host that is in one cell of several counts only its own.
fn sees_members(metrics: &Metrics, members: usize) -> bool {
    metrics.sum("blockpool_members") >= members as f64 || metrics.sum("blockpool_cells") > 1.0
}

/// Makes `dir` ready for a new lab. Deletes only what an earlier lab made.
fn clear(dir: &Path) -> Result<()> {
    fs::create_dir_all(dir).with_context(|| format!("can't create {}", dir.display()))?;
    let mut present = FOLDERS.iter().map(|folder| dir.join(folder)).filter(|folder| folder.exists());
    let Ok(earlier) = Lab::open(dir) else {
        return present.next().map_or(Ok(()), |path| bail!("{} is in the way; choose another folder", path.display()));
    };
    // A copy of a lab's folder still names the original.
    if earlier.dir() == dir.canonicalize()? {
        let is_up = earlier.nodes().into_iter().any(|node| earlier.is_running(node));
        ensure!(!is_up, "a lab is running in {0}; end it with `blockpool-lab down {0}`", dir.display());
        earlier.down()?;
    }
    let _ = fs::remove_file(dir.join("lab.json"));
    Ok(present.try_for_each(fs::remove_dir_all)?)
}

/// The programs lie beside the running one or, if that is a test, one folder up.
fn find_programs(spec: &LabSpec) -> Result<PathBuf> {
    let me = std::env::current_exe()?;
    let beside = me.ancestors().skip(1).take(2).map(Path::to_owned);
    let folders: Vec<PathBuf> = spec.programs.clone().map_or_else(|| beside.collect(), |folder| vec![folder]);
    let needed: &[&str] = if spec.hosts == 0 { &["blockpool-lab"] } else { &["blockpool", "blockpool-lab"] };
    match folders.iter().find(|folder| needed.iter().all(|program| folder.join(program).is_file())) {
        Some(folder) => Ok(folder.canonicalize()?),
        None => bail!("{} must be in {}; build them with `make build`", needed.join(" and "), folders[0].display()),
    }
}
