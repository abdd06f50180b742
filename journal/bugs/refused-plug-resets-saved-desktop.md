# refused-plug-resets-saved-desktop

**Found** by a model, as a tester. `libvirt plug` of a saved desktop's disk into another VM resets that disk, even if libvirt then refuses the plug. The save is lost too.
libvirt.md keeps such a disk until the restored VM shuts down or a VM boots from it (P75).

**Cause.** `plug` (libvirt/plug.rs) calls `attach_afresh` before it asks libvirt, and `reset_before_start` ignores the marks `saved` and `overlaid`.

**Fix.** The command checks that the target is free before it resets. QEMU must open the disk after the reset, so any other refusal, such as for want of a slot, [still comes too late](plug-that-qemu-refuses-resets-saved-desktop.md).
Refusing every disk that is marked as saved would also refuse a crashed desktop's.

**Test.** The script of this name, and `a_plug_whose_target_is_taken_resets_nothing`.

**Cost.** None is known.
