# new-machines-lower-replicas

**Found** by a model, as tester site. A site with N=2 that is rebuilt by the manual's `init --recover` silently runs with N=1, so two crashes can then lose acknowledged writes.

**Cause,** at f518cb3a. `init` in `crates/blockpool/src/setup/init.rs` takes `replicas.unwrap_or(1)`, also with `--recover`. Only etcd and the hosts' files had N.

**Open,** and untried. The script of this name shows it.
