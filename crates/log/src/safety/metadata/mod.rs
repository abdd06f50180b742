//! What etcd holds about a disk, and how a host reads and changes that.

pub mod ownership_check;
pub mod record;
pub mod view;
