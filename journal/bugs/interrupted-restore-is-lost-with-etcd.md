# interrupted-restore-is-lost-with-etcd

**Found** by a model, as the fixer of [interrupted-restore-is-used-up](interrupted-restore-is-used-up.md), whose page admitted it. A host crashes at the end of a restore, before the guest has run, and etcd is lost too. The save is refused for good.

**Cause.** Only etcd had the note of how much the disk had logged at that restore.

**Fix.** The note is also a notice on the array, which is read if etcd has none that fits. It is removed when etcd's keys of deleted disks are. etcd keeps its copy, since a full array may take no new file.

**Test.** The script of this name.

**Cost.** Each restore makes one empty file for each disk, and removes the one before, within the same 20 s.
