# refused-restore-resets-saved-disk

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** If libvirtd dies at the end of a save, the hook later takes the save for a shutdown, and resets the desktop's disk.

**Cause.** Every reason that the hook didn't list led to a reset, and so did a token that an earlier run had left.

**Fix.** Only `shutdown` and `destroyed` reset at once. After any other end the next fresh boot does. `libvirt confirm-save` lets the operator vouch for such a
save.

**Test.** `libvirt_hook::saves::a_save_that_libvirt_has_not_told_of_keeps_its_disks_and_can_be_confirmed`. The script of this name needs real libvirt.

**Cost.** After a crash of QEMU the reset falls in the next boot.
