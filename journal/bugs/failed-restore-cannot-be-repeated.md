# failed-restore-cannot-be-repeated

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A restore fails before the guest runs, and the host is rebooted. The saved memory is then refused for good, although nothing has used the
disk.

**Cause.** `prepare` replaced the saved token, and only a note under /run said that the new one stood for it.

**Fix.** A restore only reserves its disks: the head keeps the saved memory as the last writer until `started`. Ending a reserved token, for any reason, neither
resets the disk nor spoils the save.

**Test.** `libvirt_hook::saves::a_restore_that_is_cut_short_can_be_repeated_on_any_host`. The script of this name needs real libvirt.

**Cost.** One more rename for each disk of a restore, at `started`. Not measured.
