# former-save-blocks-rollout

**Found** by a model, as a tester. A VM was once saved with a clone as its CD, and has ejected that since. Whenever it is saved again, a reset or rollout of the clone is refused without `--force`.
operations.md counts a clone as attached only if a saved VM needs it.

**Cause.** `version_of_shared` in libvirt/departure.rs returns early for a VM with no read-only disk, so the former save's versions stay in etcd. `ensure_no_saved_reader` takes them for those of the present save.

**Fix.** The detach of a VM that is saved with no read-only disk removes that entry.

**Test.** The script of this name, and `a_disk_is_not_deleted_while_a_saved_vm_reads_it_and_is_free_once_that_is_saved_without_it`.

**Cost.** One more write to etcd for each disk of such a save.
