//! Records, membership and the catalog of names, in etcd. Values are JSON, so that `etcdctl` can show them.

mod array;
mod catalog;
mod cells;
mod client;
mod endpoints;
mod error;
mod keys;
mod lease;
mod membership;
mod rebuild;
mod records;
mod registry;

pub use catalog::{Claim, Claimed, Fate, Name, Named};
pub use client::Etcd;
pub use error::EtcdError;
pub use membership::{LiveHost, Membership, Roster};
pub use rebuild::{Rebuild, Succession, Vacancy};
pub use registry::HostEntry;
