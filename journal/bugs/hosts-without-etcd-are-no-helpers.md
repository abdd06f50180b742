# hosts-without-etcd-are-no-helpers

Found by a model that followed up the testers' leads.

**How it showed.** A host without a mount logged through its peer, until that had been without etcd for 30 s. The peer went on mirroring, and nothing was logged.

**Cause.** Only members were helpers.

**Fix.** That of [stopping-hosts-leave-lost-path-unlogged](stopping-hosts-leave-lost-path-unlogged.md).

**Test.** `crates/lab/tests/regressions/late_writes/hosts-without-etcd-are-no-helpers`, and `lost_path::a_peer_that_is_leaving_or_has_lost_etcd_still_helps` in `crates/disk/tests/hosts`.

**Cost.** None. A host that is neither a member nor a peer gets no heartbeats, and is still not asked.
