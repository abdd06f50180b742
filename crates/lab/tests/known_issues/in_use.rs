//! Whether a disk is in use.

use super::*;

scripts! {
    delete_empties_volume_of_running_qemu, [], Open("the delete has removed a file that a");
    free_deletes_idle_vms_volume, [Qemu], Open("on the node where the VM runs, and its");
    silent_host_loses_running_disk, [Qemu], Open("both VMs run and have flushed 'work', but");
    cut_off_pair_serves_deleted_disk, [Namespaces], Open("after the delete, a new client of vm on");
    delete_without_etcd_takes_running_disk, [LoopDevices], Open("a disk with a running VM was deleted, and");
    forced_reset_wipes_paused_hosts_vm, [], Open("drained bytes that the running VM has lost");
    idle_vms_volume_has_no_lock, [], Open("drained bytes on the volume of a disk");
    forgotten_pair_serves_reopened_disk, [Namespaces], Open("a new client on host-0 reads the content");
    old_vm_takes_new_token_by_name, [Qemu], Open("the VM from before the loss has read 'old'");
    deactivation_on_target_strands_vm, [Qemu], Open("the source has ended, and the migrated VM");
    two_full_clones_break_each_other, [], Open("the second copy fails");
}
