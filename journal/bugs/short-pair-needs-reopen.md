# short-pair-needs-reopen

**Found** by a model, as tester record. With N=2, one of three hosts was stopped and the other two crashed. Each open disk waited for a reopen, although the array had all its writes.

**Cause.** A head with too few peers takes no writes, but S15 covered only one with none.

**Fix.** An owner takes N peers or none.

**Test.** The script of this name.

**Cost.** While a cell has too few hosts, no disk has a lease, so each read waits for the array's or etcd's confirmation. Not measured.
