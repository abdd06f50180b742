//! Bugs that share their cause with no other.

use super::*;

scripts! {
    any_user_reads_guests_disks, [Root], Fixed;
    handover_overwrites_running_source, [], Fixed;
    small_damage_costs_later_batches, [], Fixed;
    idle_disks_garbage_keeps_array_full, [LoopDevices], Fixed;
    odd_resize_stops_luns_write_back, [LoopDevices], Fixed;
    backup_hangs_while_etcd_is_down, [], Open("with etcd down, the backup's read gives");
    backup_hangs_while_array_is_down, [Fuse], Open("was given again only once the array was back");
    lost_last_segment_blocks_reopen, [], Fixed;
    lost_path_pins_durable_flush_vm, [Qemu, Fuse], Fixed;
    overtaken_recover_never_ends, [], Fixed;
    lone_host_cannot_reopen_plain_disk, [], Fixed;
    lost_index_hangs_all_clones, [], Fixed;
    restored_array_lacks_session_to_fence, [], Fixed;
    idle_vm_never_frees_trimmed_space, [], Fixed;
    parallel_restores_abort_each_other, [], Fixed;
    readers_of_closed_disks_flood_etcd, [], Open("requests to etcd, and");
    second_restore_in_place_is_refused, [], Fixed;
    sound_compressed_images_are_refused, [], Fixed;
    crowd_of_guests_is_hung_up_on, [], Fixed;
    interrupted_clone_pins_template, [], Fixed;
    torn_batch_stops_cleaning_for_good, [], Fixed;
    destination_is_answered_without_peer, [], Fixed;
    fence_passes_writing_host_on_slow_array, [Fuse], Fixed;
    lost_image_ruins_whole_plain_clone, [], Fixed;
    power_cut_in_checkpoint_fails_check, [Fuse], Fixed;
    old_array_frees_pruned_names, [], Fixed;
    recover_warns_of_deleted_image, [], Fixed;
    adoption_takes_snapshots_image, [], Fixed;
    array_crash_empties_released_volume, [Fuse], Fixed;
    array_crash_publishes_hollow_image, [Fuse], Fixed;
    sweeper_tidies_half_made_disk, [], Fixed;
    slow_array_keeps_new_host_out, [Fuse], Fixed;
    partial_write_holds_up_later_writes, [Fuse], Open("a write of a whole block has waited for 20");
    reset_leaves_half_a_sector, [], Fixed;
    rotten_image_blocks_every_restore, [], Fixed;
    #[ignore = "needs the programs of 0.2.0"]
    slow_copy_of_old_version_restores_mix, [], Fixed;
    withdrawn_rollout_returns_at_reset, [], Fixed;
    adopted_layered_disk_never_regains_manifest, [], Fixed;
    arriving_file_is_adopted_short, [], Fixed;
    held_back_lun_returns_with_old_size, [LoopDevices], Fixed;
    #[ignore = "depends on the clock, so CI has it in virtual time: see orphans.rs"]
    orphaned_log_outlasts_ten_seconds, [], Fixed;
    refused_reset_discards_disk, [], Fixed;
    write_past_end_stops_logging, [], Fixed;
    hung_files_stop_guest_at_takeover, [Fuse], Fixed;
    interrupted_resize_fails_later_vm, [], Fixed;
    interrupted_revert_mixes_later_backup, [], Fixed;
    lone_owner_reads_wait_for_etcd, [], Fixed;
    passing_read_error_leaves_blocks_unchecked, [], Fixed;
    #[ignore = "needs the programs of the preview"]
    previews_snapshot_is_called_damaged, [], Fixed;
    raw_disk_is_imported_decompressed, [], Fixed;
    reader_reconnects_across_revert, [], Fixed;
    start_beside_silent_host_leaves_no_visit, [], Fixed;
    unchecked_copy_stays_the_array, [], Fixed;
    #[ignore = "needs the programs of 0.2.0"]
    upgrade_forgets_released_volumes, [], Fixed;
    #[ignore = "needs the programs of the preview"]
    upgrade_passes_silent_preview_daemons, [], Fixed;
    check_of_backup_rereads_all_manifests, [], Open("checking 100 disks has opened");
    dead_tcp_reader_fails_next_backup, [], Open("and its copy fails");
    #[ignore = "depends on a race or on the machine's speed"]
    export_walks_adopted_holes, [], Open("exporting 1 MiB of data has not ended");
    neighbour_lets_tcp_reader_mix, [], Fixed;
    new_mount_point_stops_join, [Namespaces], Fixed;
    #[ignore = "needs the programs of the preview"]
    previews_array_cannot_go_to_new_machines, [Namespaces], Fixed;
    recovery_leaves_half_restored_folder, [], Fixed;
    reopen_all_skips_unwitnessed_head, [], Fixed;
    restore_in_place_stops_at_replaced_volume, [], Fixed;
    trim_waits_for_the_room_it_frees, [LoopDevices], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    two_hosts_vouch_for_same_copy, [], Fixed;
    absent_host_lets_two_log_into_copy, [], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    second_mount_of_copy_passes_for_array, [], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    refuted_copy_passes_once_host_is_away, [], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    idle_remount_lets_copy_pass, [], Fixed;
    #[ignore = "depends on the clock"]
    copy_passes_for_failed_mount, [], Open("a durable flush was answered from the copy");
    #[ignore = "takes minutes, and depends on the machine"]
    many_busy_disks_outgrow_memory, [Fuse], Open("the daemon has taken");
    #[ignore = "a host may mend the record first"]
    half_resized_disk_fails_slow_reader, [Fuse], Open("its read gives: error");
}
