# qemu-death-in-restore-resets-disk

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** QEMU is killed while it loads a saved desktop, or a slow restore is ended by `virsh destroy`. The hook at once resets the disk, and the save
is refused for good.

**Cause.** Only the reason `failed` counted as a failed restore.

**Fix.** A restore only reserves its disks: the head keeps the saved memory as the last writer until `started`. Ending a reserved token, for any reason, neither
resets the disk nor spoils the save.

**Test.** `libvirt_hook::saves::a_restore_that_is_cut_short_can_be_repeated_on_any_host`. The script of this name needs real libvirt.

**Cost.** One more rename for each disk of a restore, at `started`. Not measured.
