//! Connections and commands that outlive what they were told.

use super::*;

scripts! {
    other_file_inherits_released_name, [], Fixed;
    reset_mixes_running_backup, [], Fixed;
    grown_disk_is_copied_short, [], Fixed;
    reader_reaches_next_vms_volume, [Qemu], Fixed;
    drain_confirms_writes_lost_by_reopen, [Fuse], Fixed;
    flush_confirms_given_up_writes, [], Fixed;
    interrupted_revert_offers_old_size, [], Fixed;
    restored_etcd_crashes_grown_vm, [], Fixed;
    released_volume_stays_locked, [], Fixed;
    readers_reconnect_to_other_content, [], Fixed;
    interrupted_revert_leaves_old_record, [], Fixed;
    resized_disk_fails_vm_after_etcd_outage, [], Fixed;
    resize_spreads_stale_size, [], Fixed;
    renamed_qemu_reads_other_content, [Qemu], Fixed;
}
