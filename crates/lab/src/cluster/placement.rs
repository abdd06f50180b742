//! A lab that is spread over several machines. Each brings up its own part, and knows where the others are.

use super::Node;
use serde::{Deserialize, Serialize};
use std::net::IpAddr;
use std::path::PathBuf;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub array: IpAddr,
    pub etcd: Vec<IpAddr>,
    pub hosts: Vec<IpAddr>,
    /// The address of this machine.
    pub here: IpAddr,
    /// Every node has the same ports whichever machine asks, counted from this one.
    pub first_port: u16,
    /// The certificate authority that all the machines share.
    pub authority: PathBuf,
}

impl Placement {
    pub fn address(&self, node: Node) -> IpAddr {
        match node {
            Node::Array => self.array,
            Node::Etcd(index) => self.etcd[index],
            Node::Host(index) => self.hosts[index],
        }
    }

    pub fn is_here(&self, node: Node) -> bool {
        self.address(node) == self.here
    }
}
