# reset-naming-spare-strands-host

**Found** by a model, as tester site. Mending one etcd member as the manual says, but naming a host that has no member, succeeds silently and cuts that host off from etcd.

**Cause,** at f518cb3a. `reset` in `crates/blockpool/src/setup/etcd.rs` replaces all endpoints with the one address, and checks nothing unless that is its own.

**Open,** and untried. The script of this name shows it.
