# rollout-resets-saved-persistent-clone

**Found** by a model, as a tester. A VM on a clone without auto-reset is saved under libvirt before 10.5, or libvirt dies as the save ends. A rollout with no `--force` then discards its disk, and so its save.
operations.md says that a clone which a saved VM needs counts as attached (P76).

**Cause.** `Operator::part` in commands/vms.rs turns `may_be_saved` into the mark `saved` only for a disk with auto-reset.

**Fix.** Any disk counts as saved if the run has left a managed save, or if libvirt's status file names a save as the VM's job at the call `stopped`.
Marking the disk after every end with no reason would have made each later reset or delete need `--force`.

**Test.** The script of this name, and `a_save_for_which_libvirt_gives_no_reason_keeps_a_disk_without_auto_reset`.

**Cost.** A VM whose QEMU dies in the middle of a save counts as saved until its next boot.
