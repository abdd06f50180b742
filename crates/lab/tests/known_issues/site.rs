//! A site's etcd, hosts and certificates.

use super::*;

scripts! {
    rejoin_discards_hosts_configuration, [Namespaces], Fixed;
    abandoned_hosts_key_cannot_be_revoked, [Namespaces], Fixed;
    expired_token_joins_from_snapshot, [Namespaces], Open("an expired token has given a new machine a");
    forgotten_host_makes_new_certificate, [Namespaces], Open("the forgotten host has made a certificate");
    old_array_undoes_revocation_later, [Namespaces], Fixed;
    revoked_key_passes_for_etcd, [Namespaces], Open("has succeeded and lacks vm1: it believed a");
    unproven_alert_ends_site, [Namespaces], Fixed;
    restored_etcd_undoes_revocation, [Namespaces], Fixed;
    old_member_panics_for_ever, [Namespaces], Open("times in 60 s, and is still out; its log");
    host_off_during_refresh_never_returns, [Namespaces], Open("hv4 still calls only");
    reset_naming_spare_strands_host, [Namespaces], Open("etcd reset has succeeded in silence, and a");
    interrupted_forget_revokes_host_later, [Namespaces], Fixed;
    moved_spare_never_takes_etcds_seat, [Namespaces], Open("status was OK after the move, but hv4");
    #[ignore = "depends on a race or on the machine's speed"]
    refused_twin_takes_etcds_seat, [Namespaces], Open("the refused machine has a vote in etcd");
    restored_etcd_is_accepted, [], Open("hosts and commands use this etcd, and it");
    #[ignore = "depends on a race or on the machine's speed"]
    broken_spare_keeps_etcds_seat, [Namespaces], Open("hv4, which can't run etcd, has taken the");
    replaced_host_puts_etcd_in_one_rack, [Namespaces], Open("two of them in rack a, and status said OK");
    new_machines_lower_replicas, [Namespaces], Open("2, and nothing has said that it is now");
    repeated_init_marks_bare_mount_point, [Namespaces], Open("and with the real one mounted it exits");
    emptied_state_folder_strands_host, [Namespaces], Open("with its state folder emptied, neither");
    one_old_member_evicts_the_others, [Namespaces], Fixed;
    #[ignore = "downloads a package"]
    too_old_etcd_blames_network, [Namespaces], Open("starts of etcd, and doesn't name the");
    etcd_outage_raises_no_alert, [Namespaces], Open("etcd has had no quorum for 150 s, and no");
    hung_etcd_member_passes_for_healthy, [Namespaces, LoopDevices], Open("hv3's member has answered no read for 45 s");
    #[ignore = "depends on a race or on the machine's speed"]
    earlier_token_ends_join_too_soon, [Namespaces], Open("join has said that etcd has 3 members, and");
    revived_etcd_advises_reopen, [Namespaces], Open("vm1 is served and has lost nothing, but");
}
