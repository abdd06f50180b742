# redefined-desktop-skips-auto-reset

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** After a host's crash, a desktop that is defined anew with `blockpool libvirt xml` boots from the last user's disk, although that has
auto-reset.

**Cause.** A leftover token counted only if it had this VM's NAME.

**Fix.** A VM's attach marks the head as used, and only a reset that has counted clears that. Every fresh boot resets a used disk that has auto-reset.

**Test.** `libvirt_hook::resets::a_used_disk_is_reset_at_the_next_boot_however_its_token_has_gone`. The script of this name needs real libvirt.

**Cost.** What a tool writes between an unseen end and the next boot is discarded too. The reset then falls in the boot, which is not measured.
