# rollout-resets-what-saved-vm-reads

**Found** by a model, as a tester. A saved VM reads a clone by its plain name. A rollout with no `--force` resets that clone, and the VM's memory can never be restored.
operations.md says that a clone which a saved VM needs counts as attached (P76).

**Cause.** A save marks only the disks of which the VM has a token. The restore then rightly refuses the changed one.

**Fix.** A save already notes in etcd which versions its VM was reading. A reset or a revert without `--force` now refuses a disk whose present version is noted there, while that VM's own disk counts as saved.
A mark on the read-only disk was rejected, since nothing could tell when the last of its saved readers has gone.

**Test.** The script of this name, and `a_disk_that_a_saved_vm_reads_is_kept_until_that_has_run_again`.

**Cost.** Each such command lists those notes once. A save that was made while etcd was down [gets its note later](save-without-etcd-leaves-clone-to-rollout.md). One from before a recovery of etcd has none.
