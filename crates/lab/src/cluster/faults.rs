//! Doing harm to a lab's processes and their network, and undoing it.

use super::network::Network;
use super::process::Process;
use super::{ArraySpec, Lab, Node};
use anyhow::{Context, Result};
use std::process::ExitStatus;
use std::time::Duration;

/// A host that was asked to end may have a full buffer to destage first.
const EXIT_LIMIT: Duration = Duration::from_secs(180);

impl Lab {
    /// Of the node's latest process, even if that has ended.
    pub fn pid(&self, node: Node) -> u32 {
        self.layout.pid(node)
    }

    /// A paused node counts as running.
    pub fn is_running(&self, node: Node) -> bool {
        self.process(node).is_some_and(|process| process.is_running())
    }

    /// A crash. Returns when the process is gone.
    pub fn kill(&self, node: Node) -> Result<()> {
        self.signal(node, libc::SIGKILL);
        self.wait_for_exit(node).map(drop)
    }

    /// Asks the node to end, and waits until it has. The status is known only to the program that started it.
    pub fn terminate(&self, node: Node) -> Result<Option<ExitStatus>> {
        self.signal(node, libc::SIGTERM);
        self.resume(node);
        self.wait_for_exit(node)
    }

    pub fn pause(&self, node: Node) {
        self.signal(node, libc::SIGSTOP);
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

    /// Restarts the array with other limits, which last until its next restart.
    pub fn restart_array_as(&self, array: ArraySpec) -> Result<()> {
        let mut layout = self.layout.clone();
        layout.spec.array = array;
        Lab { layout, guardian: None }.restart(Node::Array)
    }

    /// Starts a node that has ended, without waiting. A host can't serve until it has reached etcd.
    pub fn start(&self, node: Node) -> Result<()> {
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

    /// Ends every cut.
    pub fn heal(&self) -> Result<()> {
        let network = self.network()?;
        self.nodes().into_iter().try_for_each(|node| network.heal(node))
    }

    /// Does nothing if the node has ended.
    pub fn signal(&self, node: Node, signal: i32) {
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

    fn network(&self) -> Result<Network> {
        self.layout.network().context("cutting needs a lab that was started with --namespaces")
    }
}
