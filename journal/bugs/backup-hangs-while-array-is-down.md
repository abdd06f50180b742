# backup-hangs-while-array-is-down

**Found** by a model, as a tester.

**How it shows.** A client reads a disk that has no VM. The array hangs or fails. A block that it has just read is given again only once the array is back. With a VM on the disk, or on an image or a snapshot, the same read is answered. Nothing is lost.

**Promise.** P45: with the array down, cached reads go on.

**Cause.** That of [backup-hangs-while-etcd-is-down](backup-hangs-while-etcd-is-down.md): `while_closed` confirms each read by a look, which needs both etcd and the array.

**Fix.** [Rule S18](../readers-of-closed-disks.md). The script of this name failed before.
