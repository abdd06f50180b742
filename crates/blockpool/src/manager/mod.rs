//! What libvirt's hook and Proxmox's plug-in share: this host's tokens, and ending each of them for certain.

pub mod background;
pub mod ending;
pub mod ledger;
pub mod site;
