//! Whether a disk is in use.

use super::*;

scripts! {
    delete_empties_volume_of_running_qemu, [], Fixed;
    free_deletes_idle_vms_volume, [Qemu], Fixed;
    silent_host_loses_running_disk, [Qemu], Fixed;
    cut_off_pair_serves_deleted_disk, [Namespaces], Fixed;
    delete_without_etcd_takes_running_disk, [LoopDevices], Fixed;
    forced_reset_wipes_paused_hosts_vm, [], Fixed;
    idle_vms_volume_has_no_lock, [], Fixed;
    pair_without_etcd_serves_deleted_disk, [Namespaces], Fixed;
    forgotten_pair_without_array_serves_on, [Namespaces, Fuse], Fixed;
    forgotten_pair_serves_reopened_disk, [Namespaces], Fixed;
    old_vm_takes_new_token_by_name, [Qemu], Fixed;
    deactivation_on_target_strands_vm, [Qemu], Fixed;
    two_full_clones_break_each_other, [], Fixed;
    reset_denies_what_it_has_done, [], Fixed;
    reopen_denies_what_it_has_done, [], Fixed;
    past_trouble_blocks_reopen, [], Fixed;
    reopen_takes_lapsed_hosts_for_stopped, [Namespaces], Fixed;
    handover_forgets_that_source_has_run, [], Fixed;
    attach_takes_upgraded_vms_disk, [Qemu], Fixed;
    evacuate_misses_idle_vm, [Qemu], Fixed;
    idle_tcp_vm_loses_disk_to_attach, [Qemu], Fixed;
    broken_connection_frees_running_disk, [Qemu], Fixed;
    broken_connection_lets_reader_mix, [Qemu], Fixed;
    attach_takes_disk_over_broken_connection, [Qemu], Open("from a running VM whose connection was broken");
    socket_relay_lets_reader_mix, [Qemu], Open("the reader behind the relay has gone on");
    closing_proxy_lets_reader_mix, [Qemu], Fixed;
    probe_frees_tcp_vms_disk, [Qemu], Fixed;
    lost_tcp_vm_pins_waiting_disk, [Qemu], Fixed;
    failed_migration_frees_tcp_vms_disk, [Qemu], Fixed;
    container_daemon_gives_old_vm_new_token, [Namespaces, Qemu], Fixed;
    rebooted_host_frees_tcp_vms_disk, [Qemu], Fixed;
    ended_tcp_vm_frees_its_disk, [], Fixed;
    image_delete_misses_idle_vm, [Qemu], Fixed;
    delete_ignores_readers, [], Fixed;
    #[ignore = "takes 40 s"]
    known_reader_waits_for_etcd, [], Fixed;
    new_reader_gets_errors_after_reset, [], Fixed;
    reader_from_before_start_waits_for_etcd, [], Fixed;
    #[ignore = "takes 35 s"]
    reader_is_refused_amid_change_without_etcd, [], Open("has had the disk open lets no reader in");
    closed_disks_reader_is_refused_without_etcd, [], Fixed;
    parallel_copy_of_grown_disk_is_short, [Namespaces], Fixed;
    reader_is_offered_stale_size, [], Fixed;
    renamed_qemu_gets_other_content, [Qemu], Fixed;
    tcp_reader_is_awaited_until_detached, [], Fixed;
    image_delete_misses_idle_reader, [], Fixed;
}
