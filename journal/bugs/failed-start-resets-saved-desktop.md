# failed-start-resets-saved-desktop

**Found** by a model, as a tester. A desktop is saved to a file. A `virsh start` that fails before any QEMU runs resets its disk all the same, and the save can never be restored.
libvirt.md says that the disk of a VM that fails to start is kept (P75).

**Cause.** `prepare` makes the reset (`attach_afresh` in libvirt/arrival.rs), before libvirt has checked anything. `Parting::back_to` undoes only the attach after it.

**Fix.** If a boot would reset a saved disk, `prepare` only judges. The reset and the attach follow at `start`, after libvirt has checked the VM's files, networks and devices. [A failure of QEMU itself](failed-qemu-resets-saved-desktop.md) is still too late.

**Test.** The script of this name, and `a_boot_that_libvirt_gives_up_before_qemu_keeps_the_save`.

**Cost.** Such a boot judges its disks twice. Before libvirt 10.5 that is each boot of a used desktop.
