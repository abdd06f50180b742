# migrated-reader-gets-other-content

**Found** by a model, as tester newvms. A VM reads a disk by its plain name, and that disk is reset. Once the VM has migrated, its guest reads on in the new content with no error, over what it has cached of the old.

**Cause.** What a reader had is known only to its connection, and to its host's note of its process. The destination's QEMU is a new reader, and `for_migration` (libvirt/admission.rs) judges only `DISK@NAME`. By the code a save after the reset, and its restore, do the same, since the version is taken at the save. `shared/UUID` has what the VM began with.

**Open.** The script of this name shows it.
