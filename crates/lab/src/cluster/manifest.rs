//! `DIR/lab.json`: what scripts need to reach a lab's processes.

use super::Node;
use super::layout::Layout;
use super::process::Process;
use crate::json_file;
use anyhow::Result;
use serde::Serialize;
use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(Serialize)]
struct Manifest {
    pub hosts: Vec<HostInfo>,
    /// Absent with the file back end.
    pub array: Option<ArrayInfo>,
    pub etcd: Vec<EtcdInfo>,
    /// In a lab with namespaces, the one from which its addresses can be reached, as with `ip netns exec`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub namespace: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct HostInfo {
    pub name: String,
    pub pid: u32,
    /// A URI in which `{disk}` stands for the export's name.
    pub nbd: String,
    pub socket: PathBuf,
    pub metrics: String,
    /// For other hosts and the operator's commands.
    pub address: SocketAddr,
}

#[derive(Clone, Debug, Serialize)]
pub struct ArrayInfo {
    pub pid: u32,
    /// A URI in which `{disk}` stands for the volume's name.
    pub nbd: String,
    pub address: SocketAddr,
    pub metrics: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct EtcdInfo {
    pub pid: u32,
    pub endpoint: String,
}

impl Layout {
    /// Of the node's latest process, even if that has ended.
    pub fn pid(&self, node: Node) -> u32 {
        Process::load(&self.process_file(node)).map_or(0, |process| process.pid.unsigned_abs())
    }

    pub fn host_info(&self, host: Node) -> HostInfo {
        let socket = self.socket(host);
        HostInfo {
            name: host.to_string(),
            pid: self.pid(host),
            nbd: format!("nbd+unix:///{{disk}}?socket={}", socket.display()),
            socket,
            metrics: self.metrics_url(host),
            address: self.address(host),
        }
    }

    pub fn array_info(&self) -> Option<ArrayInfo> {
        let (array, address) = (self.array()?, self.address(Node::Array));
        let nbd = format!("nbd://{address}/{{disk}}");
        Some(ArrayInfo { pid: self.pid(array), nbd, address, metrics: self.metrics_url(array) })
    }

    pub fn etcd_info(&self, member: Node) -> EtcdInfo {
        EtcdInfo { pid: self.pid(member), endpoint: format!("https://{}", self.address(member)) }
    }

    pub fn write_manifest(&self) -> Result<()> {
        // Of two restarts at once, the later writer must have seen both.
        let lock = File::open(Layout::file(&self.dir))?;
        lock.lock()?;
        let manifest = Manifest {
            hosts: self.hosts().map(|host| self.host_info(host)).collect(),
            array: self.array_info(),
            etcd: self.etcd_members().map(|member| self.etcd_info(member)).collect(),
            namespace: self.network().map(|network| network.name(None)),
        };
        let written = json_file::replace(&self.dir.join("lab.json"), &manifest);
        lock.unlock()?;
        written
    }
}
