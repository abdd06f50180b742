# failed-start-resets-overlays-base

**Found** by a model, as a tester. A desktop with auto-reset has an overlay. A start from a definition that lacks the overlay fails, as for a missing CD, but resets the disk. The desktop's next start puts the overlay on the reset disk, with no error.
libvirt.md says that a failed start keeps the disk, and so does an overlay until a VM boots without it (P75).

**Cause.** `discards_save` in libvirt/arrival.rs defers the reset only for the mark `saved`, and not for `overlaid`.

**Fix.** Such a boot too gets its disks only at `start`, after libvirt's own checks.

**Test.** The script of this name, and `a_boot_that_libvirt_gives_up_before_qemu_keeps_an_overlays_base`.

**Cost.** None is known. [A failure of QEMU](failed-qemu-resets-saved-desktop.md) still comes after the reset.
