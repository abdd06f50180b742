# start-after-halting-snapshot-fails

**Found** by a model, as a tester.

A desktop with auto-reset has an internal snapshot from before its stamp, and is halted with another. The next plain `virsh start` fails and says to repeat it.
docs/libvirt.md says that a start needs no further step. It came with the fix of revert-to-early-snapshot-resets-disk.

**Cause.** A definition has no stamp either, so after a halt by a snapshot its boot passes for a revert until QEMU runs.

**Open.** `known_issues/start-after-halting-snapshot-fails` shows it.
