//! A whole cluster on one machine: etcd, the array and the hosts, each a process of its own.
//!
//! All that is known of a lab is in its folder, so any program can pick it up where another left it.

mod attachments;
mod boots;
pub mod cli;
mod configure;
mod cores;
mod delay_line;
mod disks;
mod faults;
mod guardian;
mod lab;
mod layout;
mod lifecycle;
mod links;
mod manager;
mod manifest;
mod metrics;
mod mounts;
mod network;
mod node;
mod operator;
mod placement;
mod ports;
mod process;
mod spec;

pub use blockpool_admin::Attached;
pub use boots::move_writers_to_earlier_boot;
pub use disks::folder_of;
pub use lab::Lab;
pub use links::Links;
pub use manager::{Arrival, Manager, export_name};
pub use manifest::{ArrayInfo, EtcdInfo, HostInfo};
pub use metrics::{Metrics, scrape};
pub use mounts::OPERATORS_MOUNT;
pub(crate) use network::check_namespaces;
pub use node::Node;
pub use operator::DiskStatus;
pub use placement::Placement;
pub use spec::{ArraySpec, Backend, LabSpec};
