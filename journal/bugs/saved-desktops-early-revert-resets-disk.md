# saved-desktops-early-revert-resets-disk

**Found** by a model, which fixed [the same for a running VM](revert-to-early-snapshot-resets-disk.md). A desktop has an internal snapshot from before its stamp, is saved, and is reverted to that snapshot.
That resets the disk, with all of its snapshots (P75).

**Cause.** The hook is given the same XML as for a boot.

**Fix.** The snapshot [gets a stamp afterwards](start-after-halting-snapshot-fails.md).

**Test.** The script of this name, and `a_snapshot_from_before_the_stamp_gets_one_so_that_a_revert_is_told_from_a_boot`.

**Cost.** As on that page.
