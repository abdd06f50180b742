# delete-misses-reader-on-host-without-etcd

**Found** by a model that tested the network.

**How it showed.** A backup began on a host that had lost only etcd. `disk delete` without `--force` removed the disk under it.

**Cause.** Only members were asked for their readers, and such a host can't note a reader in etcd either.

**Fix.** [Lapsed hosts](status-misses-host-that-lost-etcd.md) are asked too. That also serves the deletes of a set, and the check before a migration.

**Cost.** While a dead host drops packets, a delete waits 2 s for it, and so does the migration of a VM that has read-only disks.

**Test.** The script of this name, and in CI `without_etcd/lapsed-host-is-asked`.
