//! What joins hosts into a cluster: records and membership in etcd, and authenticated links.

pub mod etcd;
