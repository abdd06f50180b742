//! Which hosts are alive, and which of them should be a disk's peers.

pub mod liveness;
pub mod peers;
