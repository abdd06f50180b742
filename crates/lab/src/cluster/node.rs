//! The names of a lab's processes.

use serde::{Deserialize, Serialize};
use std::fmt;

/// One process of a lab, across its restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Node {
    Host(usize),
    Etcd(usize),
    Array,
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Node::Host(index) => write!(formatter, "host-{index}"),
            Node::Etcd(index) => write!(formatter, "etcd-{index}"),
            Node::Array => write!(formatter, "array"),
        }
    }
}
