# migrated-reader-gets-other-content

**Found** by a model, as tester newvms. A VM reads a disk by its plain name, and that disk is reset. Once the VM has migrated, its guest reads on in the new content with no error, over what it has cached of the old.

**Cause.** What a reader had is known only to its connection, and to its host's note of its process. The destination's QEMU is a new reader, and `for_migration` (libvirt/admission.rs) judges only `DISK@NAME`. [A save did the same](saved-reader-gets-other-content.md).

**Fix.** The source's note has the missing fact, also for a disk that was plugged in later. The destination's hook asks the hosts what the processes with the VM's UUID were given, and refuses if a name has other content now.
It asks at `migrate`, and again at `started`, when its own QEMU is bound to what it has opened. The stamp was rejected as the carrier, since a VM with only plain names has none.

**Test.** The script of this name.

**Cost.** A migration of a VM with a plain name asks every host twice, and waits up to 5 s each time for a silent member. If the source's daemon is silent, the migration goes ahead unchecked.
