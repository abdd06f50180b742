//! Damage, rollbacks, restores and upgrades.

use super::*;

scripts! {
    older_image_is_unchecked, [], Fixed;
    older_clone_loses_digest, [], Fixed;
    bytes_past_the_end_stop_disk, [], Fixed;
    busy_disk_loses_batches_silently, [], Fixed;
    lost_headers_undo_written_back_writes, [], Fixed;
    bad_sector_costs_other_blocks, [], Fixed;
    bad_sector_costs_plain_disks_blocks, [], Fixed;
    late_upgrade_takes_new_image, [], Fixed;
    upgrade_trusts_left_out_clone, [], Fixed;
    upgrade_trusts_clone_without_a_past, [], Fixed;
    restore_reuses_image_name, [], Fixed;
    slow_copy_restores_zeros, [], Fixed;
    restore_misses_change_on_nfs, [Qemu], Fixed;
    repeated_upgrade_trusts_old_bitmap, [], Fixed;
    reopen_leaves_given_up_writes_on_volume, [], Fixed;
    repeated_backup_has_two_heads, [], Fixed;
    restore_takes_another_disks_name, [], Fixed;
    unchanged_block_hides_old_volume, [], Fixed;
    reopen_leaves_given_up_writes_on_clone, [], Fixed;
    drain_hangs_up_on_new_writer, [], Fixed;
    restore_from_own_array_ignores_etcd, [], Fixed;
    bad_block_stops_export, [], Fixed;
    bad_volume_block_advises_reopen, [], Fixed;
    plain_clone_cannot_be_reopened, [], Fixed;
    power_cut_keeps_given_up_writes, [], Fixed;
    given_up_write_lands_late, [], Fixed;
    changing_disk_is_not_exported, [], Fixed;
    unopenable_folder_pins_images, [], Fixed;
    adopted_disk_cannot_be_reopened, [], Fixed;
    plain_clone_needs_its_image_to_reopen, [], Fixed;
    export_steps_back_from_rescue, [], Fixed;
    export_steps_back_from_crashed_peer, [], Fixed;
    export_steps_back_from_checkpoint, [], Fixed;
    export_without_hosts_is_refused, [], Fixed;
    check_calls_busy_disk_damaged, [], Fixed;
    restored_overlay_lacks_its_image, [], Fixed;
    export_mixes_states_across_revert, [], Fixed;
    restore_drops_interim_rescue, [], Fixed;
    stop_on_full_array_hides_rescue, [], Fixed;
    slow_own_disk_stalls_durable_flush, [], Fixed;
    slow_copy_drops_vms_whole_run, [], Fixed;
    restore_stumbles_over_fingerprinting, [], Fixed;
    lost_image_blocks_every_restore, [], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    export_steps_back_after_late_rename, [], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    export_steps_back_from_stopped_peer, [], Open("and a later one lacks it");
    slow_copy_outlasts_reset, [], Fixed;
    #[ignore = "depends on when files are swept"]
    slow_copy_outlasts_many_runs, [], Open("passes for sound");
    #[ignore = "needs an earlier release"]
    upgrade_erases_full_clones_writes, [Root, LoopDevices], Fixed;
    #[ignore = "needs an earlier release"]
    upgrade_undoes_full_clones_zeros, [Root, LoopDevices], Fixed;
    #[ignore = "takes 45 s"]
    export_outwaits_mount_that_fails_midway, [Fuse], Open("the export has not given up");
    cut_resized_qcow2_is_imported_empty, [], Fixed;
    lzma_and_old_tar_are_imported_as_raw, [], Fixed;
    check_waits_silently_for_failing_mount, [Fuse], Fixed;
}
