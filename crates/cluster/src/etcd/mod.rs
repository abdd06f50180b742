//! Names, membership and the witnesses of heads, in etcd. Values are JSON, so that `etcdctl` can show them.

mod array;
mod catalog;
mod cells;
mod certificates;
mod client;
mod counted;
mod dial;
mod endpoints;
mod error;
mod generation;
mod identity;
mod joining;
mod keys;
mod lease;
mod membership;
mod pruning;
mod quorum;
mod rebuild;
mod registry;
mod saves;
mod upgrade;
mod vms;
mod witnesses;

pub use catalog::{Claim, Claimed, Fate, FormerDisk, Name, Named, Stage};
pub use certificates::Holding;
pub use client::Etcd;
pub use dial::cluster_id_at;
pub use error::EtcdError;
pub use membership::{LiveHost, Membership, Roster};
pub use pruning::FormerName;
pub use quorum::{Census, EtcdMember, Quorum, VOTERS, member_name};
pub use rebuild::{Rebuild, Succession, Vacancy};
pub use registry::{HostEntry, Whereabouts, host_id};
pub use saves::{Resumption, Versions};
pub use upgrade::OldEtcd;
pub use vms::Voucher;
