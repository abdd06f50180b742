//! Proxmox VE's tasks.

use super::*;

scripts! {
    guest_keeps_template_from_removal, [Qemu], Open("another VM's guest keeps the template from");
    parallel_allocations_collide_on_name, [], Open("of 10 pairs didn't get two volumes");
}
