//! Proxmox VE's tasks.

use super::*;

scripts! {
    guest_keeps_template_from_removal, [Qemu], Fixed;
    parallel_allocations_collide_on_name, [], Fixed;
}
