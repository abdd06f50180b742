# rollout-during-revert-resets-running-vm

**Found** by a model, as a tester. A rollout comes while `virsh snapshot-revert` is between a running VM's two QEMUs. It resets the disk at once, so the work and the snapshots are gone, and the VM stays off.
libvirt.md says that a revert keeps the disk, and P76 that a rollout waits for the shutdown.

**Cause.** For the reason `from-snapshot`, `step_for` (libvirt/departure.rs) detaches the disk with no mark that keeps it.

**Fix.** That end marks the disk as saved, until its next attach.

**Test.** The script of this name, and `a_revert_keeps_the_disk_despite_a_rollout_and_even_if_its_snapshot_has_no_stamp`.

**Cost.** libvirt gives the same reason for a snapshot with `--halt`. Until that VM next boots, a reset or a delete of its disk needs `--force`.
