//! Doing harm to a lab's processes and their network, and undoing it.
//!
//! With volumes as files, a host is its daemon and the daemon's writer process. A fault hits both, as it would if it
//! hit the machine, unless its name says otherwise.

use super::network::Network;
use super::process::Process;
use super::{ArraySpec, Backend, Lab, Node, boots};
use crate::json_file;
use anyhow::{Context, Result};
use std::process::ExitStatus;
use std::time::Duration;

/// A host that was asked to end may have a full buffer to log first.
const EXIT_LIMIT: Duration = Duration::from_secs(180);
/// A writer that ends normally needs far less, so one that is still there after this has a hung write.
const WRITER_EXIT_LIMIT: Duration = Duration::from_secs(5);
/// As the kernel shows it, cut to 15 bytes.
const WRITER_NAME: &str = "blockpool-write";
const LOCK_HOLDER_NAME: &str = "blockpool-locks";

impl Lab {
    /// Of the node's latest process, even if that has ended.
    pub fn pid(&self, node: Node) -> u32 {
        self.layout.pid(node)
    }

    /// A paused node counts as running.
    pub fn is_running(&self, node: Node) -> bool {
        self.process(node).is_some_and(|process| process.is_running())
    }

    /// A crash of the machine, or a power-off. Returns when its processes are gone.
    pub fn kill(&self, node: Node) -> Result<()> {
        self.signal(node, libc::SIGKILL);
        self.wait_for_exit(node)?;
        self.kill_writers(node)?;
        for holder in self.daemons(node).iter().flat_map(|daemon| daemon.group_members(LOCK_HOLDER_NAME)) {
            holder.signal(libc::SIGKILL);
        }
        boots::power_off(&self.layout, node);
        Ok(())
    }

    /// A crash of a host's daemon alone.
    pub fn kill_daemon(&self, host: Node) -> Result<()> {
        self.signal_daemon(host, libc::SIGKILL);
        self.wait_for_exit(host).map(drop)
    }

    /// A crash of a host's writer processes alone.
    pub fn kill_writers(&self, host: Node) -> Result<()> {
        let writers = self.writers(host);
        writers.iter().for_each(|writer| writer.signal(libc::SIGKILL));
        let ended = writers.iter().try_for_each(|writer| writer.wait(EXIT_LIMIT).map(drop));
        ended.with_context(|| format!("the writer of {host} won't end"))
    }

    /// Also those of its earlier daemons that are still waiting for a write.
    pub fn writer_pids(&self, host: Node) -> Vec<u32> {
        self.writers(host).iter().map(|writer| writer.pid.cast_unsigned()).collect()
    }

    /// Asks the node to end, and waits until it has. The status is known only to the program that started it.
    pub fn terminate(&self, node: Node) -> Result<Option<ExitStatus>> {
        self.signal(node, libc::SIGTERM);
        self.resume(node);
        let status = self.wait_for_exit(node)?;
        self.writers(node).iter().for_each(|writer| _ = writer.wait(WRITER_EXIT_LIMIT));
        Ok(status)
    }

    pub fn pause(&self, node: Node) {
        self.signal(node, libc::SIGSTOP);
    }

    /// Its writer goes on, and answers through the mount. [`Lab::resume`] ends this too.
    pub fn pause_daemon(&self, host: Node) {
        self.signal_daemon(host, libc::SIGSTOP);
    }

    pub fn resume(&self, node: Node) {
        self.signal(node, libc::SIGCONT);
    }

    /// Starts the node again, killing it first if it runs, and waits until it serves.
    pub fn restart(&self, node: Node) -> Result<()> {
        self.kill(node)?;
        self.start(node)?;
        self.wait_until_serving(node)
    }

    /// Until then they run for 20 ms in every 520, which is just too often to count as silent.
    pub fn slow_down(&self, nodes: &[Node], end: std::time::Instant) {
        while std::time::Instant::now() < end {
            nodes.iter().for_each(|node| self.pause(*node));
            std::thread::sleep(Duration::from_millis(500));
            nodes.iter().for_each(|node| self.resume(*node));
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Like [`Lab::restart`], but the machine stays up, and the old writer is left to finish.
    pub fn restart_daemon(&self, host: Node) -> Result<()> {
        self.kill_daemon(host)?;
        self.start(host)?;
        self.wait_until_serving(host)
    }

    /// Replaces etcd with an empty one. The hosts are left as they are.
    pub fn lose_etcd(&self) -> Result<()> {
        let members = || (0..self.spec().etcd_members).map(Node::Etcd);
        members().try_for_each(|member| self.kill(member))?;
        members().try_for_each(|member| std::fs::remove_dir_all(self.dir().join(format!("etcd/{member}"))))?;
        members().try_for_each(|member| self.start(member))?;
        members().try_for_each(|member| self.wait_until_serving(member))
    }

    /// Restarts the array with other limits, which last until its next restart.
    pub fn restart_array_as(&self, array: ArraySpec) -> Result<()> {
        let mut layout = self.layout.clone();
        layout.spec.array = array;
        Lab::of(layout).restart(Node::Array)
    }

    /// Starts a node that has ended, without waiting. A host can't serve until it has reached etcd.
    pub fn start(&self, node: Node) -> Result<()> {
        self.remember_daemons_with_writers(node)?;
        self.spawn(node)?;
        self.layout.write_manifest()
    }

    pub fn wait_until_serving(&self, node: Node) -> Result<()> {
        self.wait_ready(node, 1)
    }

    /// Loses every packet from any of `from` to any of `to`. The other way stays open.
    pub fn cut_one_way(&self, from: &[Node], to: &[Node]) -> Result<()> {
        let network = self.network()?;
        to.iter().try_for_each(|node| network.cut(from, *node))
    }

    /// Loses every packet between the two sides.
    pub fn cut(&self, side: &[Node], other_side: &[Node]) -> Result<()> {
        self.cut_one_way(side, other_side)?;
        self.cut_one_way(other_side, side)
    }

    /// Loses this share of the packets between the two sides, at random and in both directions.
    pub fn lose_packets(&self, side: &[Node], other_side: &[Node], percent: u32) -> Result<()> {
        let network = self.network()?;
        side.iter().try_for_each(|node| network.lose(other_side, *node, percent))?;
        other_side.iter().try_for_each(|node| network.lose(side, *node, percent))
    }

    /// Ends every cut, and all loss.
    pub fn heal(&self) -> Result<()> {
        let network = self.network()?;
        self.nodes().into_iter().try_for_each(|node| network.heal(node))
    }

    /// Does nothing if the node has ended.
    pub fn signal(&self, node: Node, signal: i32) {
        match self.process(node) {
            Some(daemon) if self.has_writers(node) => daemon.signal_group(signal),
            _ => self.signal_daemon(node, signal),
        }
        let ended_daemons = self.daemons(node).into_iter().filter(|daemon| !daemon.is_running());
        ended_daemons.flat_map(|daemon| daemon.group_members(WRITER_NAME)).for_each(|writer| writer.signal(signal));
    }

    pub fn signal_daemon(&self, node: Node, signal: i32) {
        if let Some(process) = self.process(node) {
            process.signal(signal);
        }
    }

    pub fn wait_for_exit(&self, node: Node) -> Result<Option<ExitStatus>> {
        let status = self.process(node).map_or(Ok(None), |process| process.wait(EXIT_LIMIT));
        status.with_context(|| format!("{node} won't end: {}", self.last_words(node)))
    }

    fn process(&self, node: Node) -> Option<Process> {
        Process::load(&self.layout.process_file(node))
    }

    fn has_writers(&self, node: Node) -> bool {
        matches!(node, Node::Host(_)) && self.spec().backend != Backend::StandIn
    }

    fn writers(&self, node: Node) -> Vec<Process> {
        self.daemons(node).iter().flat_map(|daemon| daemon.group_members(WRITER_NAME)).collect()
    }

    /// Those whose writers may be running. A writer is in its daemon's process group.
    fn daemons(&self, node: Node) -> Vec<Process> {
        if !self.has_writers(node) {
            return Vec::new();
        }
        let earlier = std::fs::read(self.layout.earlier_daemons_file(node)).unwrap_or_default();
        let mut daemons: Vec<Process> = serde_json::from_slice(&earlier).unwrap_or_default();
        daemons.extend(self.process(node));
        daemons.dedup();
        daemons
    }

    fn remember_daemons_with_writers(&self, node: Node) -> Result<()> {
        let mut daemons = self.daemons(node);
        if daemons.is_empty() {
            return Ok(());
        }
        daemons.retain(|daemon| [WRITER_NAME, LOCK_HOLDER_NAME].iter().any(|it| !daemon.group_members(it).is_empty()));
        json_file::replace(&self.layout.earlier_daemons_file(node), &daemons)
    }

    fn network(&self) -> Result<Network> {
        self.layout.network().context("cutting needs a lab that was started with --namespaces")
    }
}
