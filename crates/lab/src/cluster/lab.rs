//! The handle on a lab, and what it tells of the lab's processes and files.

use super::guardian::Guardian;
use super::layout::Layout;
use super::{ArrayInfo, EtcdInfo, HostInfo, LabSpec, Metrics, Node, delay_line, ports, scrape};
use anyhow::{Result, bail};
use std::path::{Path, PathBuf};

/// A running cluster. One that came from `up` goes down when it is dropped or its program dies, unless left running.
pub struct Lab {
    pub(super) layout: Layout,
    pub(super) guardian: Option<Guardian>,
    /// Its maker keeps the claim too, which would otherwise end in a power cut of all its processes.
    pub(super) _ports: Option<ports::Ports>,
    pub(super) delay_lines: Vec<delay_line::DelayLine>,
}

impl Lab {
    /// Picks up a lab that is running, and leaves it running.
    pub fn open(dir: &Path) -> Result<Lab> {
        Layout::load(dir).map(Lab::of)
    }

    pub(super) fn of(layout: Layout) -> Lab {
        Lab { layout, guardian: None, _ports: None, delay_lines: Vec::new() }
    }

    pub fn dir(&self) -> &Path {
        &self.layout.dir
    }

    pub fn spec(&self) -> &LabSpec {
        &self.layout.spec
    }

    pub fn nodes(&self) -> Vec<Node> {
        self.layout.nodes()
    }

    /// Whether the node runs on this machine, as all do unless the lab has a [`Placement`](super::Placement).
    pub fn is_here(&self, node: Node) -> bool {
        self.spec().placement.as_ref().is_none_or(|placement| placement.is_here(node))
    }

    pub fn hosts(&self) -> Vec<HostInfo> {
        self.layout.hosts().map(|host| self.layout.host_info(host)).collect()
    }

    pub fn host(&self, index: usize) -> HostInfo {
        self.layout.host_info(Node::Host(index))
    }

    pub fn array(&self) -> Option<ArrayInfo> {
        self.layout.array_info()
    }

    pub fn etcd(&self) -> Vec<EtcdInfo> {
        self.layout.etcd_members().map(|member| self.layout.etcd_info(member)).collect()
    }

    /// The configuration for the operator's commands.
    pub fn config_path(&self) -> PathBuf {
        self.layout.operator_config()
    }

    /// The folder of the array's files.
    pub fn volumes_dir(&self) -> PathBuf {
        self.layout.volumes()
    }

    pub fn log_path(&self, node: Node) -> PathBuf {
        self.layout.log(node)
    }

    pub fn metrics(&self, node: Node) -> Result<Metrics> {
        self.within_network(|| scrape(&self.layout.metrics_url(node)))
    }

    /// Runs `work` where the lab's TCP addresses can be reached. Its unix sockets can be from anywhere.
    pub fn within_network<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        match self.layout.network() {
            Some(network) => network.within_hub(work),
            None => work(),
        }
    }

    /// The node called `name`, such as `host-0`, `etcd-0` or `array`.
    pub fn node(&self, name: &str) -> Result<Node> {
        match self.nodes().into_iter().find(|node| node.to_string() == name) {
            Some(node) => Ok(node),
            None => bail!("this lab has no {name:?}; its hosts are named in {}/lab.json", self.dir().display()),
        }
    }
}
