# shutdown-during-migration-skips-auto-reset

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A desktop that shuts down while it is being migrated is never reset. The next user boots from the last user's disk.

**Cause.** The reset was left out for the destination's token, and once both tokens were gone nothing showed that it was due.

**Fix.** A VM's attach marks the head as used, and only a reset that has counted clears that. Every fresh boot resets a used disk that has auto-reset.

**Test.** `libvirt_hook::resets::a_used_disk_is_reset_at_the_next_boot_however_its_token_has_gone`. The script of this name needs real libvirt.

**Cost.** What a tool writes between an unseen end and the next boot is discarded too. The reset then falls in the boot, which is not measured.
