# backup-hangs-while-array-is-down

**Found** by a model, as a tester.

**How it shows.** A client reads a disk that has no VM. The array hangs or fails. A block that it has just read is given again only once the array is back. With a VM on the disk, or on an image or a snapshot, the same read is answered. Nothing is lost.

**Promise.** P45: with the array down, cached reads go on.

**Cause.** That of [backup-hangs-while-etcd-is-down](backup-hangs-while-etcd-is-down.md): `while_closed` confirms each read by a look, which needs both etcd and the array.

**Open.** The script of this name shows it. etcd's word alone would give old reads if etcd went back after a takeover (P11). [It was tried](../readers-of-closed-disks.md#why-etcd-alone-confirms-nothing), and gave old reads beside a copy of etcd.
