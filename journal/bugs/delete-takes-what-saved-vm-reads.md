# delete-takes-what-saved-vm-reads

**Found** by a model, as a tester. A saved VM reads a clone by its plain name. `disk delete` takes that clone with no `--force`, although a reset is refused, and the VM's memory can never be restored.
operations.md says that a disk which a saved VM may need takes `--force`.

**Cause.** Only `reset_disks` calls `ensure_no_saved_reader` (commands/vms.rs).

**Fix.** A delete without `--force` makes [the same check](rollout-resets-what-saved-vm-reads.md).

**Test.** The script of this name, and `a_disk_is_not_deleted_while_a_saved_vm_reads_it_and_is_free_once_that_is_saved_without_it`.

**Cost.** As on that page.
