//! The README's known issues, as tests that are expected to fail.
//!
//! Each is a script in this folder, whose first lines say what should hold. It exits with 1 while its bug is there, with
//! 0 once it is gone, and with 2 if it couldn't set its scene. A test here passes only if its script exits with 1 and
//! ends on the line that tells of that very bug. Once a bug is fixed, its script is marked so and must exit with 0.
//!
//! To run one by hand: `BLOCKPOOL_BIN=target/debug crates/lab/tests/known_issues/NAME`.

use Bug::{Fixed, Open};
use blockpool_lab::abilities::Ability::{self, Fuse, LoopDevices, Namespaces, Qemu, Root};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::RwLock;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/known_issues");
const README: &str = include_str!("../../../../README.md");
/// These judge how long something takes, so no other script runs beside them.
const TIMED: [&str; 2] = ["handover-waits-for-notices", "forwarded-read-starves"];

#[derive(PartialEq)]
enum Bug {
    /// With an extended regular expression for the script's last line.
    Open(&'static str),
    Fixed,
}

/// Each test's script, what it needs, and the state of its bug.
macro_rules! scripts {
    ($($name:ident, $needs:expr, $bug:expr;)*) => {
        const SCRIPTS: &[(&str, Bug)] = &[$((stringify!($name), $bug)),*];
        $(#[test] fn $name() { play(&stringify!($name).replace('_', "-"), &$needs, $bug) })*
    };
}

scripts! {
    changed_image_served, [], Fixed;
    unindexed_image_changes, [], Fixed;
    older_image_is_unchecked, [], Fixed;
    lost_manifest_loses_digest, [], Fixed;
    older_clone_loses_digest, [], Fixed;
    rollback_in_place, [], Fixed;
    old_volume_passes, [], Fixed;
    bytes_past_the_end_stop_disk, [], Fixed;
    rotten_witness_costs_the_log, [], Fixed;
    bad_bits_cost_the_log, [], Open("that are lost: [1-9]");
    read_error_costs_the_log, [], Fixed;
    rollback_taken_for_rot, [], Fixed;
    waiver_outlives_its_block, [], Fixed;
    waiver_ends_before_older_note, [], Fixed;
    waived_witness_spoils_snapshots, [], Fixed;
    last_batch_lost_silently, [], Fixed;
    recover_loses_drained_writes, [], Fixed;
    busy_disk_loses_batches_silently, [], Fixed;
    salvage_undoes_applied_writes, [], Fixed;
    salvage_undoes_unnoted_writes, [Fuse], Fixed;
    lost_part_undoes_unnoted_writes, [Fuse], Fixed;
    lost_headers_undo_unnoted_writes, [Fuse], Open("with older ones: [1-9]");
    lookalike_hides_no_write, [Fuse], Fixed;
    switch_costs_sound_writes, [Fuse], Fixed;
    recovered_switch_costs_sound_writes, [Fuse], Fixed;
    search_copies_changed_image, [], Fixed;
    second_search_keeps_changed_image, [], Fixed;
    move_copies_changed_image, [], Fixed;
    older_command_loses_writes, [], Fixed;
    older_recover_takes_early_marker, [], Fixed;
    older_forget_hides_clients, [], Fixed;
    copied_etcd_serves_old_data, [], Fixed;
    etcd_member_old_in_partition, [Namespaces], Fixed;
    bumped_etcd_loses_writes, [], Fixed;
    paused_owner_believes_old_etcd, [], Fixed;
    etcd_goes_back_while_array_is_down, [], Open("with no reopen: [1-9]");
    owner_reads_beside_second_etcd, [Fuse], Fixed;
    etcds_side_by_side, [Fuse], Open("reads as older ones: [1-9]");
    dirty_owner_reads_beside_second_etcd, [Fuse, Namespaces], Fixed;

    plain_name_outlives_reopen, [], Fixed;
    forked_relay_outlives_reopen, [], Fixed;
    probe_makes_relay_forgotten, [], Fixed;
    listing_taints_relay, [], Fixed;
    probe_passes_for_the_vm, [], Fixed;
    relayed_vm_outlives_reopen, [], Fixed;
    reopen_drops_cut_off_log, [Namespaces], Fixed;
    reopen_believes_firewall, [Namespaces], Fixed;
    reopen_by_name_takes_more, [], Fixed;
    reopen_takes_unmentioned_damage, [], Fixed;
    first_reopen_takes_more, [], Fixed;
    stale_report_covers_new_damage, [], Fixed;
    undrained_report_covers_new_damage, [], Fixed;
    owners_report_covers_new_damage, [], Fixed;
    clone_without_map_loses_zeros, [], Fixed;
    bad_block_brings_leftovers_back, [], Fixed;
    bad_sector_brings_leftovers_back, [], Fixed;
    bad_block_erases_earlier_write, [], Fixed;
    write_through_keeps_leftovers, [], Fixed;
    leftovers_outlive_redo_log, [], Open("has read zeros: [1-9]");

    deleted_disk_comes_back, [Root], Fixed;
    lost_manifest_undoes_durable_flush, [], Fixed;
    second_cut_loses_parted_writes, [], Fixed;
    restore_skips_daemons_files, [], Fixed;
    adoption_skips_saved_log, [], Fixed;
    adoption_skips_the_fence, [Fuse, Root], Fixed;
    spent_redo_log_undoes_writes, [], Fixed;
    spent_redo_log_outlives_its_volume, [], Open("has undone: 4096");
    lost_marker_loses_parted_writes, [], Fixed;
    lost_marker_amid_recover, [], Fixed;
    lost_marker_stops_recover, [], Fixed;
    old_saved_log_overwrites_lun, [LoopDevices], Fixed;
    running_daemon_vouches_for_old_folder, [LoopDevices], Fixed;
    held_back_lun_loses_sound_writes, [], Fixed;
    hung_lun_log_blocks_recover, [Fuse], Fixed;
    late_delete_on_full_array, [Fuse], Fixed;
    draft_blocks_recover, [Fuse], Fixed;
    hung_manifest_blocks_recover, [Fuse], Fixed;
    daemon_ends_on_lost_request, [Fuse], Fixed;
    unanswered_write_returns_after_a_move, [Namespaces], Fixed;

    half_made_volume_is_adopted, [Fuse], Fixed;
    import_takes_undrained_volume, [], Fixed;
    import_takes_old_volume, [], Fixed;
    drain_passes_lost_volume, [], Fixed;
    late_upgrade_takes_new_image, [], Fixed;
    two_releases_never_end, [Fuse], Fixed;
    overtaken_command_leaves_a_pin, [], Fixed;
    killed_adopt_makes_image_original, [], Fixed;
    damaged_memory_makes_image_original, [], Fixed;
    killed_reuse_forgets_name, [], Fixed;
    drain_refuses_unseen_link, [Namespaces], Fixed;
    drain_passes_failing_volume, [Fuse], Fixed;
    drain_passes_unseen_lun, [Namespaces], Fixed;
    release_passes_replaced_lun, [], Fixed;
    drain_passes_lost_image, [Fuse], Fixed;
    incomplete_file_keeps_its_space, [Fuse], Fixed;
    overtaken_draft_stays, [], Fixed;

    both_copies_run_after_migration, [], Fixed;
    returning_vm_gets_old_token, [], Fixed;
    detach_passes_leaving_peer, [Namespaces], Fixed;
    stale_memory_is_restored, [], Fixed;
    restart_lets_running_disk_go, [], Fixed;
    killed_tcp_client_writes_late, [], Fixed;
    tcp_ghost_overwrites, [], Fixed;
    dead_destination_writes_late, [], Fixed;
    dead_tcp_destination_writes_late, [], Fixed;
    dead_tcp_destination_sends_no_fin, [], Fixed;
    first_writes_over_tcp, [Namespaces], Fixed;
    goodbye_over_tls_is_reset, [Namespaces], Fixed;
    relayed_destination_writes_late, [], Fixed;
    unix_relayed_destination_writes_late, [], Fixed;
    live_tcp_destination_goes_on, [], Fixed;
    relayed_destination_on_one_host, [], Fixed;
    tcp_source_on_one_host, [], Fixed;
    handshake_amid_takeover, [], Fixed;
    silent_source_is_overwritten, [], Fixed;
    reconnecting_relay_overwrites, [], Fixed;
    exporting_emulator_overwrites, [Qemu], Fixed;
    newcomer_stops_displaced_vm, [], Fixed;
    goodbye_write_lands_late, [], Fixed;
    tcp_goodbye_write_lands_late, [], Fixed;
    relayed_ghost_overwrites, [], Fixed;
    paused_relay_overwrites, [], Fixed;
    shared_relay_overwrites, [], Fixed;
    forwarded_reads_outgrow_memory, [Fuse], Fixed;
    forwarded_reads_add_up, [Fuse], Fixed;
    abandoned_merges_outgrow_memory, [Fuse], Fixed;
    abandoned_image_reads_outgrow_memory, [Fuse], Fixed;
    abandoned_image_requests_add_up, [Fuse], Fixed;
    flush_misses_the_switch, [], Fixed;
    abandoned_reads_outgrow_memory, [Fuse], Fixed;
    abandoned_reads_stop_flushes, [Fuse], Fixed;
    abandoned_reads_stop_cached_reads, [Fuse], Fixed;
    abandoned_reads_stop_image_reads, [Fuse], Open("is cached: hung. .* is back: 0");
    goodbye_loses_its_writes, [], Fixed;
    goodbye_beside_a_writer, [Namespaces], Fixed;
    dead_tcp_destination_on_one_host, [], Fixed;
    shutdown_loses_writes, [], Fixed;
    first_write_cuts_off_shutdown, [], Fixed;
    twice_restarted_relay_overwrites, [], Fixed;
    relay_behind_goodbye_overwrites, [], Fixed;
    relay_overwrites_earlier_connection, [], Fixed;
    first_writes_queue_without_end, [], Fixed;
    crowd_closes_slow_reader, [], Fixed;
    backup_stops_writes, [Fuse], Fixed;
    retried_backup_stops_writes, [Fuse], Fixed;
    forwarded_read_starves, [Fuse], Fixed;
    first_write_before_a_close_is_lost, [Namespaces], Fixed;
    moved_write_before_a_close_is_lost, [Namespaces], Fixed;
    blocking_client_waits_for_ever, [], Fixed;
    moved_blocking_client_waits, [], Fixed;
    reopen_hangs_on_full_array, [Fuse], Open("exits with 124, and a drain with 124");
    long_read_waits_for_a_write, [], Fixed;
    replaced_daemon_hides_clients, [], Fixed;
    host_without_session_takes_disk, [Fuse], Fixed;
    host_starts_on_full_ext4, [LoopDevices], Fixed;
    recover_on_full_ext4, [LoopDevices], Fixed;
    guest_waits_on_host_without_session, [Fuse], Open("its write exits with 124");
    recover_stuck_on_full_array, [Fuse], Open("recover exits with 1, and a delete that would make room with 1");

    restore_takes_older_volume, [], Fixed;
    grown_clone_restored_without_image, [Fuse], Fixed;
    running_vm_gets_adopted_file, [], Fixed;
    tcp_client_outlives_its_disk, [], Fixed;
    unseen_client_outlives_its_disk, [], Fixed;
    cut_linked_clone_is_taken, [Fuse], Open("the copy lacks: [1-9]");
    linked_clone_on_used_lun, [Fuse], Open("the copy lacks: [1-9]");
    silenced_agent_means_off, [Fuse], Fixed;
    agent_with_arguments_reboots, [], Fixed;
    failed_write_stops_logging_without_etcd, [Fuse], Fixed;
    dead_writer_loses_old_writes, [], Fixed;
    failed_flush_stops_logging_without_etcd, [], Fixed;
    eio_write_lands_late, [Fuse], Fixed;
    unreachable_write_lands_late, [Fuse], Fixed;
    aborted_write_lands_late, [Fuse], Fixed;
    local_eio_needs_no_fence, [], Fixed;
    lun_keeps_writes_in_its_cache, [Fuse, LoopDevices], Fixed;
    lun_loses_its_cache, [Fuse, LoopDevices], Fixed;
    lun_loses_a_discard, [Fuse, LoopDevices], Fixed;
    lun_tail_stays_in_page_cache, [Fuse, LoopDevices], Fixed;

    drain_says_nothing_of_failing_volume, [Fuse], Fixed;
    threads_outgrow_memory, [Fuse], Fixed;
    no_hole_is_ignored, [], Open("has kept: [0-7] of 8");
    wide_flood_drops_known_callers, [], Fixed;
    speaking_flood_drops_callers, [], Open("is hung up on");
    handover_waits_for_notices, [Fuse], Fixed;
    first_write_waits_for_etcd, [], Fixed;
    first_write_of_a_reader_waits, [], Fixed;
    mistaken_n_starts_first, [], Fixed;
    twin_takes_live_name, [], Fixed;
    device_read_from_page_cache, [LoopDevices], Fixed;
    long_hellos_outgrow_memory, [Namespaces], Fixed;
    half_certificates_outgrow_memory, [Namespaces], Fixed;
    listings_outgrow_memory, [], Fixed;
    unset_clock_prunes_tombstone, [Namespaces], Fixed;
    failed_commands_take_effect, [], Fixed;
    full_etcd_shows_ok, [], Fixed;
    full_ring_shows_no_wait, [], Fixed;
    remount_hides_reboot, [Fuse, Root], Fixed;
    new_mount_waits_for_etcd, [Fuse], Open("no answer for 15 s");

    handed_map_outgrows_memory, [], Fixed;
    handed_bookmark_outgrows_memory, [Fuse], Fixed;
    drained_disk_stays_dirty, [], Fixed;
    drain_passes_departed_client, [], Fixed;
    drain_passes_attached_client, [], Open("left the disk dirty");
    drain_awaits_departed_clients, [], Fixed;
    drain_blames_answering_host, [], Fixed;
    last_host_never_logs, [], Fixed;
    small_host_waits_for_fence, [Fuse], Fixed;
    small_host_applies_before_serving, [Fuse], Open("within 30 s: hung");
    idle_disk_needs_reopen, [], Open("had no VM: waiting");
    unused_disk_comes_to_need_a_reopen, [], Fixed;
    unused_disk_is_applied_after_the_fence, [], Fixed;
    paused_owner_waits_for_etcd, [], Open("both hosts running: hung");
    last_hosts_flag_stops_disk, [Fuse], Open("all back: hung");
    last_batch_gets_no_note_without_etcd, [], Fixed;
    first_write_after_a_close_waits, [], Fixed;
    kill_after_parting_waits_for_fence, [], Fixed;
    short_pause_waits_for_etcd, [], Fixed;
    tcp_reader_closes_destination, [], Fixed;
    unclaimed_copy_lists_given_up_blocks, [], Fixed;
    read_only_reopen_keeps_given_up_blocks, [Root], Fixed;
    reopen_leaves_label_unflushed, [Fuse], Fixed;
    import_waits_for_hung_link, [Fuse], Fixed;
    image_delete_misses_unreadable_clone, [Fuse], Fixed;
    image_delete_misses_undrained_overlay, [], Fixed;
    image_delete_misses_saved_overlay, [], Fixed;
    image_delete_misses_nameless_overlay, [], Fixed;
    image_delete_misses_left_out_image, [], Open("from under an overlay");
    recovery_forgets_held_drain, [], Fixed;
    full_array_skips_map_copy, [LoopDevices], Fixed;
    full_array_keeps_given_up_blocks, [LoopDevices], Open("never had: [1-9]");
    overtaken_drain_lists_given_up_blocks, [], Fixed;
    full_etcd_skips_map_copy, [], Fixed;
    bitmap_passes_old_redo_log, [], Fixed;
    holed_mirror_beats_owner, [Namespaces], Fixed;
    restore_takes_holed_mirror, [Namespaces], Fixed;
    orphaned_mirror_is_never_logged, [], Open("before the power cut: [1-9]");
    half_moved_disk_is_never_logged, [Fuse], Open("before the power cut: [1-9]");
    posted_disk_waits_for_redo_log, [Fuse], Open("only the redo log failing: hung");
    stale_saved_file_beats_mirror, [Root], Fixed;
    held_drain_lists_given_up_blocks, [], Fixed;
    late_redo_log_keeps_its_name, [], Fixed;
    refused_delete_revives_lost_image, [], Fixed;
    incomplete_copy_has_other_path, [LoopDevices], Fixed;
    unremoved_file_spoils_restore, [], Fixed;
    recover_advises_removing_sound_file, [], Fixed;
    reopen_advises_removing_sound_file, [], Fixed;
    tidy_removes_backups_saved_file, [], Fixed;
    withdrawn_stop_hides_marker, [], Fixed;
    take_over_ends_daemons_with_writes, [], Fixed;
    upgrade_trusts_left_out_clone, [], Fixed;
    upgrade_trusts_clone_without_redo_log, [], Fixed;
    upgrade_trusts_clone_without_a_past, [], Open("its image's again: [1-9]");
    image_delete_misses_left_out_clone, [], Fixed;
    image_delete_misses_left_out_overlay, [], Fixed;
    killed_delete_misses_overlay, [], Fixed;
    open_connection_needs_reopen, [], Open("waits for a reopen");
    hung_disks_stop_forwarded_reads, [Fuse], Fixed;
    hung_disks_outgrow_memory, [Fuse], Open("160 disks: (9[7-9]|[0-9]{3})");
    import_takes_left_out_volume, [], Fixed;
    recovered_backup_hides_daemons_files, [], Fixed;
    take_over_drops_saved_writes, [], Fixed;
    restore_applies_earlier_clusters_file, [], Fixed;
    overwrite_drops_shared_block, [Fuse], Fixed;
    rewritten_content_loses_its_copy, [], Open("came from the array: [1-9]");
    destination_never_starts, [Fuse, Qemu], Open("still not started");
    second_program_closes_the_first, [], Fixed;
    parallel_programs_fail, [], Fixed;
    unknown_program_is_closed, [], Fixed;
    paused_backup_stops_writes, [Fuse], Fixed;
    failed_volume_flush_waits_for_etcd, [], Fixed;
    idle_writer_death_waits_for_etcd, [], Fixed;
    many_connections_wait_minutes, [], Fixed;
    displaced_vm_waits_for_etcd, [], Fixed;
    unknown_vm_waits_for_etcd, [], Fixed;
    newcomer_stops_second_connection, [], Fixed;
    held_back_lun_claims_a_loss, [], Fixed;
    restore_reuses_image_name, [], Fixed;
    import_takes_incomplete_copy, [], Fixed;
    import_misses_other_path, [LoopDevices], Fixed;
    image_delete_misses_new_overlay, [], Fixed;
    slow_copy_restores_zeros, [], Open("never had: [1-9]");
    old_clone_volume_reads_zeros, [], Fixed;
    old_clone_volume_keeps_new_map, [], Fixed;
    repeated_reopen_keeps_new_map, [], Fixed;
    older_drain_replaces_map_copy, [], Fixed;
    killed_drain_leaves_older_map_copy, [], Fixed;
    killed_drains_leave_older_map_copies, [], Fixed;
    killed_drain_lists_given_up_blocks, [], Fixed;
    map_copy_grows_only_when_claimed, [], Fixed;
    lun_trim_stalls_writes, [LoopDevices], Open("a write has waited for");
    blind_reopen_drops_posted_mark, [Fuse], Fixed;
    restarted_vm_gets_old_record, [], Fixed;
    cut_off_host_refuses_new_vm, [Namespaces], Fixed;
    paused_host_keeps_old_record, [], Fixed;
    restore_misses_change_on_nfs, [Qemu], Fixed;
    restore_blames_a_witness, [], Fixed;
    late_reopen_drops_paused_log, [], Fixed;
    repeated_upgrade_trusts_old_bitmap, [], Fixed;
    repair_blesses_changed_image, [], Fixed;
}

fn play(script: &str, needs: &[Ability], bug: Bug) {
    if !needs.iter().all(|ability| ability.is_here_or_skip()) {
        return;
    }
    static MACHINE: RwLock<()> = RwLock::new(());
    let _turn = if TIMED.contains(&script) { (None, Some(MACHINE.write())) } else { (Some(MACHINE.read()), None) };
    // Not pipes, which a process that the script has left behind would keep open.
    let folder = tempfile::tempdir().unwrap();
    let [out, errors] = ["out", "errors"].map(|name| folder.path().join(name));
    let status = Command::new("timeout")
        .args(["600", &format!("{FOLDER}/{script}")])
        .env("BLOCKPOOL_BIN", Path::new(env!("CARGO_BIN_EXE_blockpool-lab")).parent().unwrap())
        .stdin(Stdio::null())
        .stdout(std::fs::File::create(&out).unwrap())
        .stderr(std::fs::File::create(&errors).unwrap())
        .status()
        .unwrap();
    let said = [&errors, &out].map(|path| String::from_utf8_lossy(&std::fs::read(path).unwrap()).into_owned()).concat();
    let Open(symptom) = bug else { return assert!(status.success(), "{script} fails ({status}):\n{said}") };
    assert!(!status.success(), "{script} passes now, so mark it as fixed and take it out of the README:\n{said}");
    let mut grep = Command::new("sh");
    let has_symptom =
        grep.args(["-c", r#"tail -n 1 "$1" | grep -qE "$0""#, symptom]).arg(out).status().unwrap().success();
    assert!(status.code() == Some(1) && has_symptom, "{script} fails for another reason ({status}):\n{said}");
}

#[test]
fn a_script_harms_no_lab_that_runs_beside_it() {
    play("neighbours.sh", &[], Fixed);
}

#[test]
fn every_script_is_run_and_those_of_open_bugs_are_in_the_readme() {
    let names = std::fs::read_dir(FOLDER).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    for script in names.filter(|name| !name.contains('.')) {
        let row = SCRIPTS.iter().find(|(name, _)| *name == script.replace('-', "_"));
        let (_, bug) = row.unwrap_or_else(|| panic!("no test runs {script}"));
        let is_listed = README.contains(&format!("known_issues/{script})"));
        assert_eq!(is_listed, *bug != Fixed, "whether the README's known issues have {script}");
    }
}
