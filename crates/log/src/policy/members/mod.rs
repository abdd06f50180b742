//! Which hosts are alive, and which of them should be a disk's peers.

pub mod hosts;
pub mod link;
pub mod membership;
pub mod peer_choice;
pub mod peers;
