# shutdown-under-older-libvirt-skips-auto-reset

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A desktop is shut down under a libvirt before 10.5, and next boots under a later one, as after its host's upgrade. It is never reset, and the
next user gets the last user's disk.

**Cause.** The boot went by its own libvirt's version to tell whether the last shutdown had reset the disk.

**Fix.** A VM's attach marks the head as used, and only a reset that has counted clears that. Every fresh boot resets a used disk that has auto-reset.

**Test.** `libvirt_hook::resets::a_used_disk_is_reset_at_the_next_boot_however_its_token_has_gone`. The script of this name needs real libvirt.

**Cost.** What a tool writes between an unseen end and the next boot is discarded too. The reset then falls in the boot, which is not measured.
