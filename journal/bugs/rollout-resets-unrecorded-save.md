# rollout-resets-unrecorded-save

**Found** by a model, as tester guests. libvirtd dies at the end of a desktop's save. A rollout then resets its disk.

**Cause.** libvirt reports such an end as a crash, and the hook didn't mark the disk as saved.

**Fix.** After any end that may have been a save, a disk with auto-reset counts as saved until its next boot.

**Test.** The script of this name, and `a_rollout_waits_for_a_save_that_libvirt_has_not_told_of`.

**Cost.** A desktop whose QEMU has crashed gets a rollout at its next boot. Until then a reset or a delete needs `--force`.
