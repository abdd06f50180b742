# save-to-file-before-stamp-is-lost

**Found** by a model, which read it in the code. `virsh save` follows a VM's start, or its switch to a new disk, at once. The file can never be restored.

**Cause.** A save was named after the disk's token in the stamp, and the watcher had not yet put that there.

**Fix.** Such a save is named after the VM and the stamp's serial number. A managed one is then known by its file. The hook isn't told the path of any other, and two such files may look alike,
so the refusal prints the `confirm-save` that lets it through. `release` also takes on a disk that the watcher has yet to see.

**Test.** The script of this name, and `a_save_that_is_ahead_of_its_stamp_can_be_confirmed`.

**Cost.** The operator must confirm that save.
