# save-without-etcd-leaves-clone-to-rollout

**Found** by a model, as a tester. A VM that reads a clone by its plain name is saved while etcd is down. Afterwards a rollout with no `--force` resets that clone, and the restore is refused.
operations.md counts a clone that a saved VM reads as attached.

**Cause.** `version_of_shared` in libvirt/departure.rs tries once to note the versions in etcd. The step that is repeated until etcd is back lacks them, so `ensure_no_saved_reader` finds none.

**Fix.** Such a save leaves the versions from the VM's arrival in the ledger. The step that is owed notes them in etcd before it detaches the disk.

**Test.** The script of this name, and `a_disk_that_a_saved_vm_reads_is_kept_although_etcd_was_down_at_the_save`.

**Cost.** None is known. A reset that comes after etcd's return and before that step is not refused, and a reboot of the host before then forgets the versions.
