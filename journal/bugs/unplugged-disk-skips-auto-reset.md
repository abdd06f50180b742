# unplugged-disk-skips-auto-reset

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A desktop's auto-reset disk is unplugged, and the desktop is then migrated. That disk is never reset, and the next user boots with the last
user's data on it.

**Cause.** A migration only detached an unplugged disk, which left no sign of the missed reset.

**Fix.** A VM's attach marks the head as used, and only a reset that has counted clears that. Every fresh boot resets a used disk that has auto-reset.

**Test.** `libvirt_hook::migrations::a_disk_that_was_unplugged_is_not_handed_to_a_stray_copy_and_is_reset_later`. The script of this name needs real libvirt.

**Cost.** What a tool writes between an unseen end and the next boot is discarded too. The reset then falls in the boot, which is not measured.
