# revert-to-early-snapshot-resets-disk

**Found** by a model, as a tester. The watching process is slow, and a desktop gets an internal snapshot just after its start. A revert to it, however much later, resets the disk with all of its snapshots.
libvirt.md says that a running VM's revert keeps the disk (P75).

**Cause.** `prepare` (libvirt/arrival.rs) takes XML without a stamp for a boot, even if the last writer is `ended_for_snapshot`.

**Fix.** A start with no stamp is a revert too, if libvirt has just ended the VM for a snapshot and one of its internal snapshots has no stamp. `started` catches a boot that passes for that.

**Test.** The script of this name, and `a_revert_keeps_the_disk_despite_a_rollout_and_even_if_its_snapshot_has_no_stamp`.

**Cost.** It made [a start fail](start-after-halting-snapshot-fails.md), and left out [a saved VM](saved-desktops-early-revert-resets-disk.md). Both are fixed.
