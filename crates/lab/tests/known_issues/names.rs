//! Making and removing images and disks.

use super::*;

scripts! {
    changed_image_served, [], Fixed;
    unindexed_image_changes, [], Fixed;
    lost_manifest_loses_digest, [], Fixed;
    lost_manifest_undoes_durable_flush, [], Fixed;
    adoption_skips_the_fence, [Fuse, Root], Fixed;
    adoption_without_head_skips_the_fence, [Fuse, Root], Fixed;
    late_delete_on_full_array, [Fuse], Fixed;
    half_made_volume_is_adopted, [Fuse], Fixed;
    import_takes_undrained_volume, [], Fixed;
    import_takes_old_volume, [], Fixed;
    two_releases_never_end, [Fuse], Fixed;
    overtaken_command_leaves_a_pin, [], Fixed;
    killed_reuse_forgets_name, [], Fixed;
    release_passes_replaced_lun, [], Fixed;
    drain_passes_lost_image, [Fuse], Fixed;
    incomplete_file_keeps_its_space, [Fuse], Fixed;
    overtaken_draft_stays, [], Fixed;
    restart_lets_running_disk_go, [], Fixed;
    replaced_daemon_hides_clients, [], Fixed;
    running_vm_gets_adopted_file, [], Fixed;
    tcp_client_outlives_its_disk, [], Fixed;
    unseen_client_outlives_its_disk, [], Fixed;
    cut_clone_is_taken, [Fuse], Fixed;
    clone_on_used_lun, [Fuse], Fixed;
    failed_commands_take_effect, [], Fixed;
    import_waits_for_hung_link, [Fuse], Fixed;
    image_delete_misses_unreadable_clone, [Fuse], Fixed;
    image_delete_misses_undrained_overlay, [], Fixed;
    image_delete_misses_saved_overlay, [], Fixed;
    image_delete_misses_nameless_overlay, [], Fixed;
    image_delete_misses_left_out_image, [], Fixed;
    refused_delete_revives_lost_image, [], Fixed;
    incomplete_copy_has_other_path, [LoopDevices], Fixed;
    image_delete_misses_left_out_clone, [], Fixed;
    image_delete_misses_left_out_overlay, [], Fixed;
    killed_delete_misses_overlay, [], Fixed;
    import_takes_left_out_volume, [], Fixed;
    import_takes_incomplete_copy, [], Fixed;
    import_misses_other_path, [LoopDevices], Fixed;
    image_delete_misses_new_overlay, [], Fixed;
    image_delete_misses_overlay_in_snapshot, [], Fixed;
    revert_to_snapshot_without_its_files, [], Fixed;
    eighth_backup_destroys_the_chain, [], Fixed;
    restarted_vm_gets_old_record, [], Fixed;
    paused_host_keeps_old_record, [], Fixed;
    repair_blesses_changed_image, [], Fixed;
}
