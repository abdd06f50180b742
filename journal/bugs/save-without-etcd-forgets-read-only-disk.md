# save-without-etcd-forgets-read-only-disk

**Found** by a model, as a lead in the code, and shown by the model that fixed it. A VM is saved while etcd is down, and a disk that it only reads is then changed. The restore goes ahead.

**Cause.** The save could not read that disk's version, and recorded none.

**Fix.** The hook notes those versions when the VM comes to its host, and such a save goes by them.

**Test.** The script of this name, and `a_restore_judges_a_read_only_disk_although_etcd_was_down_at_the_save`.

**Cost.** Such a save must be confirmed if the disk had a writer while the VM ran, was added to the running VM, or is left out of the restore.
