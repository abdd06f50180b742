//! Where everything of one lab lives: its files, its sockets and its ports. Fixed by `up`.

use super::network::{self, Network};
use super::{Backend, LabSpec, Node};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::{Path, PathBuf};

/// A service, and beside it metrics or etcd's peer traffic.
const PORTS_PER_NODE: usize = 2;

/// A unix socket's path has at most 107 bytes, of which `/host-NNNN.sock` needs 15.
const LONGEST_SOCKET_DIR: usize = 90;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Layout {
    /// Absolute.
    pub dir: PathBuf,
    /// Unique on this machine. Names what the lab keeps outside its folder.
    pub name: String,
    pub spec: LabSpec,
    pub programs: PathBuf,
    pub ports: Range<u16>,
}

impl Layout {
    pub fn ports_needed(spec: &LabSpec) -> usize {
        PORTS_PER_NODE * (1 + spec.etcd_members + spec.hosts)
    }

    pub fn file(dir: &Path) -> PathBuf {
        dir.join("run/layout.json")
    }

    pub fn load(dir: &Path) -> Result<Layout> {
        let text = std::fs::read(Layout::file(dir));
        let text = text.with_context(|| format!("no lab in {}; start one with `blockpool-lab up`", dir.display()))?;
        Ok(serde_json::from_slice(&text)?)
    }

    pub fn hosts(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.spec.hosts).map(Node::Host)
    }

    pub fn etcd_members(&self) -> impl Iterator<Item = Node> + use<> {
        (0..if self.spec.hosts == 0 { 0 } else { self.spec.etcd_members }).map(Node::Etcd)
    }

    pub fn array(&self) -> Option<Node> {
        (self.spec.backend != Backend::Files).then_some(Node::Array)
    }

    pub fn nodes(&self) -> Vec<Node> {
        self.array().into_iter().chain(self.etcd_members()).chain(self.hosts()).collect()
    }

    pub fn network(&self) -> Option<Network> {
        self.spec.namespaces.then(|| Network { prefix: self.name.clone() })
    }

    /// Where a host takes links, etcd takes clients, or the array serves NBD.
    pub fn address(&self, node: Node) -> SocketAddr {
        let place = match node {
            Node::Array => 0,
            Node::Etcd(index) => 1 + index,
            Node::Host(index) => 1 + self.spec.etcd_members + index,
        };
        let ip = if self.spec.namespaces { network::address(node) } else { Ipv4Addr::LOCALHOST };
        let ip = self.spec.placement.as_ref().map_or(ip.into(), |placement| placement.address(node));
        (ip, self.ports.start + (PORTS_PER_NODE * place) as u16).into()
    }

    /// Where a host or the array serves metrics, or etcd takes its peers.
    pub fn second_address(&self, node: Node) -> SocketAddr {
        let first = self.address(node);
        SocketAddr::new(first.ip(), first.port() + 1)
    }

    pub fn metrics_url(&self, node: Node) -> String {
        format!("http://{}/metrics", self.second_address(node))
    }

    /// Inside the lab's folder, unless that path is too long for a socket or would need escaping in a URI.
    pub fn socket_dir(&self) -> PathBuf {
        let inside = self.dir.join("sockets");
        let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"/._-".contains(byte);
        let bytes = inside.as_os_str().as_encoded_bytes();
        let fits = bytes.len() <= LONGEST_SOCKET_DIR && bytes.iter().all(is_plain);
        if fits { inside } else { Path::new("/tmp").join(&self.name) }
    }

    pub fn socket(&self, host: Node) -> PathBuf {
        self.socket_dir().join(format!("{host}.sock"))
    }

    pub fn operator_config(&self) -> PathBuf {
        self.dir.join("blockpool.toml")
    }

    pub fn host_config(&self, host: Node) -> PathBuf {
        self.dir.join(format!("config/{host}.toml"))
    }

    pub fn credentials(&self, name: impl ToString) -> PathBuf {
        self.dir.join("tls").join(name.to_string())
    }

    pub fn volumes(&self) -> PathBuf {
        self.spec.mounts.as_ref().map_or_else(|| self.dir.join("volumes"), |mounts| mounts.join("server"))
    }

    pub fn log(&self, node: Node) -> PathBuf {
        self.dir.join(format!("logs/{node}.log"))
    }

    /// An empty file that exists from when the host is powered on until it is powered off.
    pub fn boot_file(&self, host: Node) -> PathBuf {
        self.dir.join(format!("run/{host}.boot"))
    }

    pub fn earlier_daemons_file(&self, host: Node) -> PathBuf {
        self.dir.join(format!("run/{host}.earlier"))
    }

    pub fn process_file(&self, node: Node) -> PathBuf {
        self.dir.join(format!("run/{node}.json"))
    }
}
