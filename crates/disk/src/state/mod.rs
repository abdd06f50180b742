//! What a host holds, and the rules that take only one step. Nothing here waits.

pub(crate) mod adopted;
pub(crate) mod boot;
pub(crate) mod connection;
pub(crate) mod disk;
mod doubts;
mod invariants;
pub(crate) mod late_renames;
pub(crate) mod lease;
pub(crate) mod link;
pub(crate) mod loads;
pub(crate) mod log;
pub(crate) mod marks;
pub(crate) mod mirror;
pub(crate) mod outside_taker;
pub(crate) mod owner;
pub(crate) mod shared;
pub(crate) mod stream;
pub(crate) mod troubles;
pub(crate) mod watch;
