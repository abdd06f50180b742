# plug-that-qemu-refuses-resets-saved-desktop

**Found** by a model, as what [an earlier fix](refused-plug-resets-saved-desktop.md) has left. `libvirt plug` gives a saved desktop's disk to another VM, whose QEMU refuses it. The disk is reset all the same, so the save is lost (P75).

**Cause.** The reset must come before QEMU opens the disk.

**Open.** The script of this name shows it. It needs [the same undo as a failed boot](failed-qemu-resets-saved-desktop.md), and that page says how the attempt failed.
