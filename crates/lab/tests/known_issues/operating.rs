//! Drains, reopens, switches and fences.

use super::*;

scripts! {
    switch_costs_sound_writes, [Fuse], Fixed;
    plain_name_outlives_reopen, [], Fixed;
    forked_relay_outlives_reopen, [], Fixed;
    relayed_vm_outlives_reopen, [], Fixed;
    reopen_drops_cut_off_log, [Namespaces], Fixed;
    reopen_believes_firewall, [Namespaces], Fixed;
    reopen_by_name_takes_more, [], Fixed;
    reopen_takes_unmentioned_damage, [], Fixed;
    first_reopen_takes_more, [], Fixed;
    stale_report_covers_new_damage, [], Fixed;
    undrained_report_covers_new_damage, [], Fixed;
    owners_report_covers_new_damage, [], Fixed;
    held_back_lun_loses_sound_writes, [], Fixed;
    drain_passes_lost_volume, [], Fixed;
    drain_refuses_unseen_link, [Namespaces], Fixed;
    drain_passes_failing_volume, [Fuse], Fixed;
    drain_passes_unseen_lun, [Namespaces], Fixed;
    detach_passes_leaving_peer, [Namespaces], Fixed;
    stale_memory_is_restored, [], Fixed;
    flush_misses_the_switch, [], Fixed;
    reopen_hangs_on_full_array, [Fuse], Open("exits with 124, and a drain with 124");
    host_without_session_takes_disk, [Fuse], Fixed;
    guest_waits_on_host_without_session, [Fuse], Open("its write exits with 124");
    silenced_agent_means_off, [Fuse], Fixed;
    agent_with_arguments_reboots, [], Fixed;
    dead_writer_loses_old_writes, [], Fixed;
    eio_write_lands_late, [Fuse], Fixed;
    unreachable_write_lands_late, [Fuse], Fixed;
    local_eio_needs_no_fence, [], Fixed;
    lun_keeps_writes_in_its_cache, [Fuse, LoopDevices], Fixed;
    lun_loses_its_cache, [Fuse, LoopDevices], Fixed;
    lun_loses_a_discard, [Fuse, LoopDevices], Fixed;
    lun_tail_stays_in_page_cache, [Fuse, LoopDevices], Fixed;
    drain_says_nothing_of_failing_volume, [Fuse], Fixed;
    device_read_from_page_cache, [LoopDevices], Fixed;
    full_etcd_shows_ok, [], Fixed;
    full_ring_shows_no_wait, [], Fixed;
    remount_hides_reboot, [Fuse, Root], Fixed;
    drained_disk_stays_dirty, [], Fixed;
    drain_passes_attached_client, [], Open("left the disk dirty");
    drain_blames_answering_host, [], Fixed;
    small_host_waits_for_fence, [Fuse], Fixed;
    idle_disk_needs_reopen, [], Open("had no VM: waiting");
    unused_disk_comes_to_need_a_reopen, [], Fixed;
    unused_disk_is_applied_after_the_fence, [], Fixed;
    last_hosts_flag_stops_disk, [Fuse], Open("all back: hung");
    reopen_advises_removing_sound_file, [], Fixed;
    open_connection_needs_reopen, [], Open("waits for a reopen");
    held_back_lun_claims_a_loss, [], Fixed;
    lun_trim_stalls_writes, [LoopDevices], Open("a write has waited for");
    blind_reopen_drops_posted_mark, [Fuse], Fixed;
    late_reopen_drops_paused_log, [], Fixed;
}
