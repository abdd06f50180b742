# failed-qemu-resets-saved-desktop

**Found** by a model, which read it in the code. A desktop with auto-reset is saved to a file. A `virsh start` then fails in QEMU. The disk is reset all the same, so the save is lost, as it would be had the start worked.

**Cause.** The reset must come before QEMU opens the disk, and libvirt's next call comes only when the guest runs or the start has failed.

**Open.** The script of this name shows it. [libvirt's own failures](failed-start-resets-saved-desktop.md) no longer cost the save.

**Tried.** An undo, as a prototype from the program's own commands under libvirt 11.3: a snapshot before the start, and after the failure a revert, an attach and `confirm-save`.
The snapshot took 60 ms, and the save was then restored with all its data. But a revert clears the mark `used`. When the undo was cut short after it, the next boot got the last user's data, with no error.
That is worse than losing a save which the operator's start was meant to discard, so it was not built into the hook. A sound undo needs a revert that sets the marks and the last writer in the same rename, which is a change to the disk's protocol.
It must also remove the snapshot after a crash, and keep a rollout that was due.

| Also weighed | Why not |
|---|---|
| Reset at `started`, and have the boot repeated | It fails each `start --force-boot` once, and before libvirt 10.5 each boot of a desktop |
| Check the files that the XML names before the reset | It covers only one of QEMU's reasons to fail |
