//! Records, membership and the catalog of names, in etcd. Values are JSON, so that `etcdctl` can show them.

mod array;
mod catalog;
mod cells;
mod client;
mod endpoints;
mod error;
mod keys;
mod lease;
mod map_pairs;
mod membership;
mod progress;
mod rebuild;
mod records;
mod registry;

pub use catalog::{Claim, Claimed, Fate, FormerDisk, Name, Named};
pub use client::Etcd;
pub use error::EtcdError;
pub use keys::may_have_name;
pub use map_pairs::{ClaimedPair, WhichPair};
pub use membership::{LiveHost, Membership, Roster};
pub use progress::Progress;
pub use rebuild::{Rebuild, Succession, Vacancy};
pub use registry::{HostEntry, Whereabouts};
