# rollout-resets-what-halted-vm-reads

**Found** by a model, as a tester. A VM that reads a clone by its plain name is halted with a snapshot. A rollout with no `--force` resets that clone, and the revert to the snapshot is then refused.
operations.md counts a clone that a saved VM reads as attached, and libvirt.md treats a halted VM like a saved one.

**Cause.** `release` in libvirt/departure.rs notes the versions of read-only disks only if `is_save`, which leaves out the reason `from-snapshot`.

**Fix.** An end for a snapshot notes those versions [as a save does](rollout-resets-what-saved-vm-reads.md).

**Test.** The script of this name, and `a_disk_that_a_halted_vm_reads_is_kept_until_that_has_run_again`.

**Cost.** The halt or revert of such a VM asks etcd and its daemon, for at most 5 s.
