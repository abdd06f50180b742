//! Proxmox VE's tasks.

use super::*;

scripts! {
    interrupted_free_pins_template, [], Fixed;
    parallel_activations_refuse_each_other, [Qemu], Fixed;
    guest_keeps_template_from_removal, [Qemu], Fixed;
    parallel_allocations_collide_on_name, [], Fixed;
    copies_of_new_volume_break_each_other, [Qemu], Fixed;
    reader_reaches_next_proxmox_snapshot, [Qemu], Fixed;
    reader_reaches_next_template, [Qemu], Fixed;
    task_takes_volume_during_restart, [Qemu], Fixed;
    rollout_resets_hibernated_proxmox_vm, [Qemu], Fixed;
    stopped_vms_clone_takes_running_volume, [Qemu], Fixed;
    cloned_owner_takes_rescue_vms_volume, [Qemu], Open("has taken the volume from the rescue VM");
    start_on_former_target_hangs, [Qemu], Fixed;
    ejected_volume_cannot_be_freed, [Qemu], Fixed;
    other_vms_snapshot_drops_handover, [Qemu], Fixed;
}
