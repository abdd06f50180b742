# delete-without-etcd-takes-saved-vms-disk

**Found** by a model, as a tester. etcd is lost and the array is full, so the operator deletes a disk that is drained and not attached, as recovery.md says. It is a saved VM's. The command deletes it with no `--force` and no word, and refuses the same with etcd.

That breaks P15, and "A disk that a saved VM or an overlay may need takes `--force` too" in operations.md.

**Cause.** `discard` in recover/make_room.rs has its own test of an unused disk, which lacks `marks.is_kept()`. So by the code an overlay's base goes too. Nor does it ask for readers, or whether this machine sees the LUN.

**Fix.** Both deletes share the test of the marks, and `--force` passes it in both. Readers and LUNs are still not asked about without etcd.

**Cost.** None.

**Test.** The script of this name, which failed before. It needs real libvirt, so CI doesn't play it.
