# bare-mount-gives-used-save-back

**Found** by a model, as a tester. A restored VM gets an overlay while its host's mount point of the array is bare, writes, and crashes. Once the array is mounted again, the used save file is restored a second time, and the guest lacks those writes.
P177 says that a save file can be restored again only if nothing has been written since.

**Cause.** `close_resumption` in commands/vms.rs takes the empty list of a bare mount point for proof that the array has no note, and succeeds. `open_resumption` later finds that note.

**Fix.** etcd keeps its note, with a count of logged bytes that no disk has. A restore reads that one first, and finds the disk written.

**Test.** The script of this name. CI has no test of the bare mount point.

**Cost.** None is known. If etcd is also full or lost, the array's note still counts.
