# reset-naming-spare-strands-host

**Found** by a model, as tester site. Mending one etcd member as the manual says, but naming a host that has no member, succeeds silently and cuts that host off from etcd.

**Cause,** at f518cb3a. `reset` in `crates/blockpool/src/setup/etcd.rs` replaces all endpoints with the one address, and checks nothing unless that is its own.

**Fix.** The keeper finds the members through the array, whichever address was named ([keeping etcd](../keeping-etcd.md)).

**Test.** The script `reset-naming-spare-strands-host`.

**Cost.** None.
