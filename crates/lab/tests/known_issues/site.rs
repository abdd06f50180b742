//! A site's etcd, hosts and certificates.

use super::*;

scripts! {
    rejoin_discards_hosts_configuration, [Namespaces], Fixed;
    abandoned_hosts_key_cannot_be_revoked, [Namespaces], Fixed;
    expired_token_joins_from_snapshot, [Namespaces], Fixed;
    forgotten_host_makes_new_certificate, [Namespaces], Fixed;
    old_array_undoes_revocation_later, [Namespaces], Fixed;
    revoked_key_passes_for_etcd, [Namespaces], Fixed;
    unproven_alert_ends_site, [Namespaces], Fixed;
    restored_etcd_undoes_revocation, [Namespaces], Fixed;
    old_member_panics_for_ever, [Namespaces], Fixed;
    host_off_during_refresh_never_returns, [Namespaces], Fixed;
    reset_naming_spare_strands_host, [Namespaces], Fixed;
    interrupted_forget_revokes_host_later, [Namespaces], Fixed;
    moved_spare_never_takes_etcds_seat, [Namespaces], Fixed;
    refused_twin_takes_etcds_seat, [Namespaces], Fixed;
    restored_etcd_is_accepted, [], Fixed;
    broken_spare_keeps_etcds_seat, [Namespaces], Fixed;
    replaced_host_puts_etcd_in_one_rack, [Namespaces], Fixed;
    new_machines_lower_replicas, [Namespaces], Fixed;
    repeated_init_marks_bare_mount_point, [Namespaces], Fixed;
    emptied_state_folder_strands_host, [Namespaces], Fixed;
    one_old_member_evicts_the_others, [Namespaces], Fixed;
    #[ignore = "downloads a package"]
    too_old_etcd_blames_network, [Namespaces], Fixed;
    etcd_outage_raises_no_alert, [Namespaces], Fixed;
    hung_etcd_member_passes_for_healthy, [Namespaces, LoopDevices], Fixed;
    earlier_token_ends_join_too_soon, [Namespaces], Fixed;
    revived_etcd_advises_reopen, [Namespaces], Fixed;
    revoking_old_certificates_ends_etcd, [Namespaces], Fixed;
    moved_spare_removes_anothers_member, [Namespaces], Fixed;
    earlier_token_strands_host_after_new_n, [Namespaces], Fixed;
    learner_keeps_outdated_members, [Namespaces], Fixed;
    former_authoritys_certificates_are_valid, [Namespaces], Fixed;
    restored_array_hides_valid_certificate, [Namespaces], Fixed;
    mistaken_n_starts_first_after_recovery, [], Fixed;
    second_recovery_forgets_stuck_daemons, [], Fixed;
    running_daemon_blesses_older_array, [Namespaces], Fixed;
    moved_seat_spoils_join_token, [Namespaces], Fixed;
    array_of_another_user_admits_no_host, [Namespaces], Fixed;
    rebuilt_site_refuses_former_hosts, [Namespaces], Fixed;
    restarted_recovery_forgets_paused_daemons, [], Fixed;
    recovery_killed_at_marker_forgets_daemons, [], Fixed;
    passing_read_error_becomes_zeros, [], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    failing_mount_lets_two_keep_copy, [], Fixed;
    #[ignore = "needs the programs of 0.2.0"]
    upgrade_erases_newer_volume, [], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    abandoned_pair_serves_reopened_disk, [Namespaces, Fuse], Fixed;
    replaced_pair_is_taken_for_off, [Namespaces], Fixed;
    returning_spares_reset_ends_new_etcd, [Namespaces], Fixed;
    reset_amid_promotion_ends_etcd, [Namespaces], Fixed;
    renumbered_replacement_keeps_dead_member, [Namespaces], Fixed;
    cluster_on_empty_folder_cannot_invite, [Namespaces], Fixed;
    #[ignore = "needs the programs of the preview"]
    restart_before_upgrade_ends_etcd, [Namespaces], Fixed;
    #[ignore = "needs the programs of the preview"]
    upgrade_on_spare_host_is_refused, [Namespaces], Fixed;
    hung_mount_blames_etcds_members, [Namespaces, Fuse], Fixed;
    inviters_lost_mount_stops_join, [Namespaces, Fuse], Fixed;
    sound_member_is_given_up_with_no_spare, [Namespaces], Fixed;
}
