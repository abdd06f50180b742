# migration-from-host-without-etcd-hangs-guest

**Found** by a model, as tester record. A host had lost only etcd, and its guest worked. `disk attach --incoming` took the disk from it, and the guest's writes hung, also after the migration was given up.

**Cause.** When the owner answered that it had no etcd, another host made the change. The writer's host must then take the disk back, which needs etcd.

**Fix.** A change that leaves the writer there waits for that host's etcd, and seals nothing.

**Test.** The script of this name.

**Cost.** Such a migration is refused. A start on another host still works.
