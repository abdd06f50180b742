# stopping-holders-wait-for-etcd

**Found** by a model, from an admission in the journal. While etcd was down, an owner and its peer both got SIGTERM. Both stayed, since a guest still ran, but its reads and writes waited until etcd was back. Nothing was lost.

**Cause,** inferred and not traced. Holders that stop without etcd seal the disk to save its log, and a sealed disk goes on only under a new head, which etcd must witness.

**Open.** No fix was built.
