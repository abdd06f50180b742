# start-after-halting-snapshot-fails

**Found** by a model, as a tester.

A desktop with auto-reset has an internal snapshot from before its stamp, and is halted with another. The next plain `virsh start` fails and says to repeat it.
docs/libvirt.md says that a start needs no further step. It came with the fix of revert-to-early-snapshot-resets-disk.

**Cause.** A definition has no stamp either, so after a halt by a snapshot its boot passes for a revert until QEMU runs.

**Fix.** Once the VM has its stamp, the watcher redefines each internal snapshot that lacks one, with a stamp of its own (libvirt/early_snapshots.rs). XML with no stamp is then a boot.

**Test.** The script of this name, and `a_snapshot_from_before_the_stamp_gets_one_so_that_a_revert_is_told_from_a_boot`.

**Cost.** blockpool now edits libvirt's metadata of such a snapshot. If the VM ends before it ever has a stamp, the snapshot gets one only in the next run.

**Wrong guesses.** That the hook could tell the two apart. Under libvirt 11.3 their XML differed only in the run's number, at `prepare` and at `start`, and libvirt had no other file open.
A halt could be known by the snapshot that it adds, but a revert of the halted VM would then pass for a boot, and lose the disk.
