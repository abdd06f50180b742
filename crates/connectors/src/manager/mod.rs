//! What libvirt's hook and Proxmox's plug-in share: this host's tokens, and ending each of them for certain.

pub mod background;
pub mod boot;
pub mod ending;
pub mod ledger;
pub mod site;

/// For how many seconds QEMU holds requests while the daemon is away. They fail after that.
pub const RECONNECT_SECONDS: u32 = 600;
