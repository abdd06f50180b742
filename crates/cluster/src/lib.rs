//! What joins hosts into a cluster: records and membership in etcd, and authenticated links.

pub mod etcd;
pub mod links;
pub mod pins;
pub mod socket;
pub mod tls;
pub mod vhost_paths;
