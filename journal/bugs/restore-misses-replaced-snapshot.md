# restore-misses-replaced-snapshot

**Found** by a model, as tester guests. A saved VM reads a snapshot, which is replaced under its name. The restore goes ahead.

**Cause.** `DISK/SNAPSHOT` was looked up as a disk's name, and so always had the same version.

**Fix.** Its version is the snapshot's identity. Earlier saves, which have the constant one, are still restored.

**Test.** The script of this name, and `a_restore_notices_that_a_snapshot_which_the_vm_reads_was_replaced`.

**Cost.** None is known.
