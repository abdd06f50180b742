//! Connections and commands that outlive what they were told.

use super::*;

scripts! {
    other_file_inherits_released_name, [], Fixed;
    reset_mixes_running_backup, [], Open("that are not the disk's but an image's");
    grown_disk_is_copied_short, [], Open("nbdcopy has succeeded");
    reader_reaches_next_vms_volume, [Qemu], Fixed;
    drain_confirms_writes_lost_by_reopen, [Fuse], Open("bytes that were acknowledged before it");
    flush_confirms_given_up_writes, [], Open("the durable flush has succeeded; bytes");
    interrupted_revert_offers_old_size, [], Open("nbdcopy has succeeded");
    restored_etcd_crashes_grown_vm, [], Open("QEMU was offered the disk's former size");
    released_volume_stays_locked, [], Open("30 s after the release, QEMU still can't");
}
