//! These need real libvirt, so `make check-libvirt` runs them and CI does not.

use super::*;

scripts! {
    #[ignore = "needs real libvirt"]
    refused_start_wipes_idle_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    rollout_resets_saved_desktop, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    save_after_migration_is_dropped, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    refused_restore_resets_saved_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    failed_restore_cannot_be_repeated, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    interrupted_restore_destroys_the_save, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    refused_restore_drops_managed_save, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    stale_copy_migrates_with_own_xml, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    auto_reset_under_external_snapshot, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    memory_snapshot_resumes_on_changed_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    twin_restores_resume_stale_memory, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    shutdown_during_migration_skips_auto_reset, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    detach_after_crash_skips_auto_reset, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    hot_plug_skips_auto_reset, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    redefined_desktop_skips_auto_reset, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    killed_hook_spoils_saved_memory, [Namespaces, Qemu, Fuse], Fixed;
    #[ignore = "needs real libvirt"]
    offline_migration_skips_auto_reset, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    daemon_stops_before_proxmox_guests, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    copy_storage_migration_freezes_guest, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    migration_after_blockcopy_hangs, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    qcow2_variable_store_hangs_migration, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    absent_etcd_keeps_libvirt_from_starting, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    start_after_offline_migration_hangs, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    odd_metadata_stops_other_vm, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    reboot_forgets_detach_of_saved_vm, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    growth_during_migration_reads_zeros, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    migration_from_older_libvirt_hangs, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    mistyped_config_drops_handover, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    qemu_death_in_restore_resets_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    restore_failing_after_started_is_lost, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    restore_ignores_read_only_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    restore_with_later_xml_resumes_stale_memory, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    save_before_handover_is_lost, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    shutdown_under_older_libvirt_skips_auto_reset, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    unplugged_disk_goes_to_stale_copy, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    unplugged_disk_skips_auto_reset, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    reboot_in_postcopy_deadlocks, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    restart_on_poweroff_skips_auto_reset, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    snapshot_revert_resets_its_own_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    restore_without_cd_is_refused, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    save_with_earlier_xml_is_lost, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    aborted_storage_migration_cannot_be_repeated, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    rollout_after_power_cut_resets_overlays_base, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    upgrade_forgets_idle_vms, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    upgraded_vm_has_no_watcher, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    second_blockcopy_loses_save, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    delete_takes_saved_vms_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    snapshot_passes_for_unwatched_save, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    snapshot_passes_for_waiting_save, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    save_without_etcd_forgets_read_only_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    lifecycle_action_skips_auto_reset, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    second_start_resets_vm_without_daemon, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    committed_overlay_blocks_revert, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    late_stamp_spoils_next_save, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    restore_misses_replaced_snapshot, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    revert_resets_saved_desktop, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    revert_resets_redefined_desktop, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    save_right_after_start_is_refused, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    blockcopy_from_local_disk_loses_save, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    repeated_plug_resets_own_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    resumed_restore_stays_unstarted, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    rollout_resets_unrecorded_save, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    crashed_storage_migration_cannot_be_repeated, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    save_without_etcd_is_lost, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    confirmed_save_ignores_read_only_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    save_after_pause_is_refused, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    save_to_file_before_stamp_is_lost, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    internal_snapshot_lets_boot_skip_auto_reset, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    failed_qemu_resets_saved_desktop, [Namespaces, Qemu], Open("no VM has booted, but the save is lost");
    #[ignore = "needs real libvirt"]
    save_with_xml_after_dump_is_lost, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    plug_that_qemu_refuses_resets_saved_desktop, [Namespaces, Qemu], Open("no guest has got the disk, but the save is lost");
    #[ignore = "needs real libvirt"]
    poweroff_right_after_auto_reset_is_missed, [Namespaces, Qemu], Open("the poweroff has passed for a reboot");
    #[ignore = "needs real libvirt"]
    snapshot_after_new_cd_resumes_on_changed_disk, [Namespaces, Qemu], Open("resumed on a CD that has changed since");
    #[ignore = "needs real libvirt"]
    transient_overlay_loses_its_base, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    used_save_is_restored_on_written_overlay, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    refused_plug_resets_saved_desktop, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    pulled_overlay_pins_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    failed_start_resets_saved_desktop, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    late_auto_reset_misses_poweroffs, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    save_with_xml_after_backup_is_lost, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    rollout_during_revert_resets_running_vm, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    revert_to_early_snapshot_resets_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    saved_desktops_early_revert_resets_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    hung_mount_leaves_overlay_unnoted, [Namespaces, Qemu, Fuse], Open("the overlay was never noted");
    #[ignore = "needs real libvirt"]
    bare_mount_gives_used_save_back, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    save_without_etcd_leaves_clone_to_rollout, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    stopped_desktop_blocks_rollout, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    rollout_resets_what_halted_vm_reads, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    replug_after_revert_resets_own_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    reinserted_cd_makes_revert_end_vm, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    former_save_blocks_rollout, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    delete_takes_what_saved_vm_reads, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    crowd_of_migrations_holds_writes, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    rollout_resets_what_saved_vm_reads, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    rollout_resets_saved_persistent_clone, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    failed_start_resets_overlays_base, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    pulled_chain_pins_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    used_save_is_restored_under_later_overlay, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    used_save_is_restored_after_blockcopy, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    replug_after_save_resets_own_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    stalled_watcher_passes_memory_snapshot, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    upgrade_ends_retries, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    old_managed_save_passes_for_new, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    blockcopy_without_etcd_loses_save, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    ejected_cd_pins_image, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    interrupted_restore_is_used_up, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    interrupted_restore_is_lost_with_etcd, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    unnoted_restore_is_used_up, [Namespaces, Qemu], Open("no guest has run, but the save is refused");
    #[ignore = "needs real libvirt"]
    migrated_reader_gets_other_content, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    replugged_disk_gives_errors, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    saved_reader_gets_other_content, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    snapshot_lets_boot_skip_auto_reset, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    early_save_to_file_is_lost, [Namespaces, Qemu], Open("the save has succeeded, and is refused for good");
    #[ignore = "needs real libvirt"]
    revert_resumes_on_changed_shared_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    replug_after_migration_resets_own_disk, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    reinserted_cd_gives_errors, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    start_after_halting_snapshot_fails, [Namespaces, Qemu], Fixed;
    #[ignore = "needs real libvirt"]
    delete_without_etcd_takes_saved_vms_disk, [Namespaces, Qemu], Fixed;
}
