//! What libvirt and Proxmox call: each turns a VM's starts, moves and saves into the operator's commands.

// The commands' futures nest deeply.
#![recursion_limit = "256"]

pub mod libvirt;
pub mod manager;
pub mod proxmox;
