# stopping-hosts-leave-lost-path-unlogged

Found by a model that checked a record of clients' requests.

**How it showed.** A host without a mount logged through the others. Once those were told to stop, they went on mirroring its writes, and nothing logged them.

**Cause.** `Peers::helpers` left out every host that is unfit as a new peer, also one that is only leaving.

**Fix.** Every host that answers heartbeats is a helper. Those that are leaving or have lost etcd come last. A peer that mirrors therefore always helps, so no further kind of spare copy was needed.

**Test.** `crates/lab/tests/regressions/late_writes/stopping-hosts-leave-lost-path-unlogged`, and `lost_path::a_peer_that_is_leaving_or_has_lost_etcd_still_helps` in `crates/disk/tests/hosts`.

**Cost.** A request whose helper ends under it waits up to 2 s for the next.
