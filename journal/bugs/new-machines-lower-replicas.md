# new-machines-lower-replicas

**Found** by a model, as tester site. A site with N=2 that is rebuilt by the manual's `init --recover` silently runs with N=1, so two crashes can then lose acknowledged writes.

**Cause,** at f518cb3a. `init` in `crates/blockpool/src/setup/init.rs` takes `replicas.unwrap_or(1)`, also with `--recover`. Only etcd and the hosts' files had N.

**Fix.** Each daemon keeps the agreed N on the array, as a notice. `init --recover` takes it from there, and says so if the array is from a version that kept none. `redo.interval` and the fence agent are each host's own settings, and the manual says to set them again.

**Test.** The script `new-machines-lower-replicas`.

**Cost.** One listing at a daemon's start.
