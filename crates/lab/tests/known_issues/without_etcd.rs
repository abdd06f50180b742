//! An etcd that is down, lost or old.

use super::*;

scripts! {
    recover_loses_drained_writes, [], Fixed;
    recovered_switch_costs_sound_writes, [Fuse], Fixed;
    copied_etcd_serves_old_data, [], Fixed;
    etcd_member_old_in_partition, [Namespaces], Fixed;
    bumped_etcd_loses_writes, [], Fixed;
    paused_owner_believes_old_etcd, [Fuse], Fixed;
    etcd_goes_back_while_array_is_down, [], Fixed;
    owner_reads_beside_second_etcd, [Fuse], Fixed;
    etcds_side_by_side, [Fuse], Fixed;
    dirty_owner_reads_beside_second_etcd, [Fuse, Namespaces], Fixed;
    deleted_disk_comes_back, [Root], Fixed;
    second_cut_loses_parted_writes, [], Fixed;
    adoption_skips_saved_log, [], Fixed;
    lost_marker_loses_parted_writes, [], Fixed;
    lost_marker_amid_recover, [], Fixed;
    lost_marker_stops_recover, [], Fixed;
    old_saved_log_overwrites_lun, [LoopDevices], Fixed;
    running_daemon_vouches_for_old_folder, [LoopDevices], Fixed;
    hung_lun_log_blocks_recover, [Fuse], Fixed;
    draft_blocks_recover, [Fuse], Fixed;
    hung_manifest_blocks_recover, [Fuse], Fixed;
    unanswered_write_returns_after_a_move, [Namespaces], Fixed;
    shutdown_loses_writes, [], Fixed;
    recover_on_full_ext4, [LoopDevices], Fixed;
    recover_stuck_on_full_array, [Fuse], Fixed;
    recover_after_making_room, [LoopDevices], Fixed;
    failed_write_stops_logging_without_etcd, [Fuse], Fixed;
    failed_flush_stops_logging_without_etcd, [], Fixed;
    first_write_waits_for_etcd, [], Fixed;
    mistaken_n_starts_first, [], Fixed;
    twin_takes_live_name, [], Fixed;
    unset_clock_prunes_tombstone, [Namespaces], Fixed;
    new_mount_waits_for_etcd, [Fuse], Fixed;
    drain_passes_departed_client, [], Fixed;
    drain_awaits_departed_clients, [], Fixed;
    last_host_never_logs, [], Fixed;
    paused_owner_waits_for_etcd, [], Fixed;
    last_batch_gets_no_note_without_etcd, [], Fixed;
    kill_after_parting_waits_for_fence, [], Fixed;
    short_pause_waits_for_etcd, [], Fixed;
    recovery_forgets_held_drain, [], Fixed;
    holed_mirror_beats_owner, [Namespaces], Fixed;
    orphaned_mirror_is_never_logged, [], Fixed;
    half_moved_disk_is_never_logged, [], Fixed;
    posted_disk_waits_for_redo_log, [Fuse], Fixed;
    stale_saved_file_beats_mirror, [Root], Fixed;
    recover_advises_removing_sound_file, [], Fixed;
    tidy_removes_backups_saved_file, [], Fixed;
    withdrawn_stop_hides_marker, [], Fixed;
    take_over_ends_daemons_with_writes, [], Fixed;
    recovered_backup_hides_daemons_files, [], Fixed;
    take_over_drops_saved_writes, [], Fixed;
    drain_hangs_on_bystanders_lost_path, [Root, Fuse], Fixed;
    read_across_new_write_needs_array, [Fuse], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    short_pause_hangs_cached_read, [Fuse], Open("the read was answered only once the array was");
    write_through_after_new_mount_waits_for_etcd, [Fuse], Open("the write was answered only once etcd was");
    lost_path_pins_vm_with_full_buffers, [Root, Fuse, Qemu], Open("QEMU waited for a write that had no room");
    durable_flush_on_lost_path_waits_for_etcd, [Root, Fuse], Fixed;
    failed_volume_flush_waits_for_etcd, [], Fixed;
    idle_writer_death_waits_for_etcd, [], Fixed;
    displaced_vm_waits_for_etcd, [], Fixed;
    unknown_vm_waits_for_etcd, [], Fixed;
    ups_stops_etcd_first, [], Fixed;
    image_without_manifest_vanishes, [], Fixed;
    recover_and_init_ask_for_each_other, [], Fixed;
    #[ignore = "depends on when the peer gives its owner up"]
    silent_owner_waits_for_etcd, [], Open("its guest waits for etcd");
    #[ignore = "depends on which daemon stops first"]
    stopping_holders_wait_for_etcd, [], Open("it waits for etcd");
    unfit_mount_is_accepted, [], Fixed;
}
