# readers-of-closed-disks-flood-etcd

**Found** by a model, as tester core. Each read of a disk that has no VM costs one request to etcd and one to the array, even if the block is cached.

**Cause,** at f518cb3a. `while_closed` in crates/disk/src/procedures/queries.rs ends each query with a `look`. That confirms the head on the array and reads etcd. Only queries that overlap share a look.

**Fix.** [Rule S18](../readers-of-closed-disks.md). The script of this name failed before.
