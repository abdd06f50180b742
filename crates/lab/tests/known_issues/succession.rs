//! Owners that stop before anyone can succeed them.

use super::*;

scripts! {
    lone_owner_serves_deleted_disk, [Namespaces], Fixed;
    first_write_through_waits_for_etcd, [], Fixed;
    full_etcd_hangs_plain_disk, [], Fixed;
    full_etcd_migration_hangs_guest, [], Fixed;
    working_peer_without_etcd_is_dropped, [Namespaces], Fixed;
    refused_rename_hangs_guest, [Root], Fixed;
    crashed_lone_host_needs_reopen, [], Fixed;
    durable_flush_waits_for_fence, [], Fixed;
    export_waits_for_fence, [], Fixed;
    cut_off_owner_drops_its_peer, [Namespaces], Fixed;
    dead_lone_owner_advises_reopen, [], Fixed;
    short_pair_needs_reopen, [], Fixed;
    moved_write_through_disk_waits_for_etcd, [], Fixed;
    #[ignore = "takes 45 s, and crates/disk has it in virtual time"]
    migration_from_host_without_etcd_hangs_guest, [Namespaces], Fixed;
    #[ignore = "takes a minute, and crates/disk has it in virtual time"]
    first_write_drops_peer_without_etcd, [Namespaces], Fixed;
    #[ignore = "takes 45 s, and crates/disk has it in virtual time"]
    former_owners_reader_hangs_after_etcd_outage, [], Fixed;
    recovered_site_cannot_fence_forgotten_host, [], Fixed;
    interrupted_revert_fails_running_vm, [], Fixed;
    reopen_waits_for_fence, [], Open("the reopen fails");
}
