//! Owners that stop before anyone can succeed them.

use super::*;

scripts! {
    lone_owner_serves_deleted_disk, [Namespaces], Fixed;
    first_write_through_waits_for_etcd, [], Open("a write while etcd is down, after 40 s");
    full_etcd_hangs_plain_disk, [], Open("with etcd full, the guest hangs from its");
    full_etcd_migration_hangs_guest, [], Open("after a migration that could not begin");
    working_peer_without_etcd_is_dropped, [Namespaces], Open("s after its peer has lost etcd, the");
    refused_rename_hangs_guest, [Root], Open("no holder is lost, but the guest hangs");
    crashed_lone_host_needs_reopen, [], Open("after one crash the disk is");
    durable_flush_waits_for_fence, [], Fixed;
    export_waits_for_fence, [], Fixed;
    cut_off_owner_drops_its_peer, [Namespaces], Open("after a partition and one crash the disk");
    reopen_waits_for_fence, [], Open("the reopen fails");
}
