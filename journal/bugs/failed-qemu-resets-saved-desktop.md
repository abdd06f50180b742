# failed-qemu-resets-saved-desktop

**Found** by a model, which read it in the code. A desktop with auto-reset is saved to a file. A `virsh start` then fails in QEMU. The disk is reset all the same, so the save is lost, as it would be had the start worked.

**Cause.** The reset must come before QEMU opens the disk, and libvirt's next call comes only when the guest runs or the start has failed.

**Open.** The script of this name shows it. [libvirt's own failures](failed-start-resets-saved-desktop.md) no longer cost the save. For QEMU's these were weighed, and none was built:

| Option | Why not |
|---|---|
| Reset at `started`, and have the boot repeated | It fails each `start --force-boot` once, and before libvirt 10.5 each boot of a desktop |
| Take a snapshot first, and revert after a failure | A crash would leave the last user's data in a snapshot, which also pins the old image. The revert would undo a rollout |
