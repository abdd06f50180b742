# silent-owner-waits-for-etcd

**Found** by a model, from the exception in P44. While etcd was down, an owner with unlogged writes was paused for 20 s. Its guest waited until etcd was back. Nothing was lost.

**Cause.** After 10 s the peer seals its copy and saves it as a rescue, since it may have the only one. A sealed disk goes on only under a new head, which etcd must witness.

**Open.** No fix was built. Without the rescue a power cut would lose those writes, and without the witness an array that goes back would go unnoticed.

`an_owner_goes_on_after_a_pause_in_which_its_peer_has_rescued_the_log` in crates/disk/tests/hosts/orphans.rs shows it in virtual time, and is expected to fail too.
