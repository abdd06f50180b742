# interrupted-restore-destroys-the-save

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** If libvirtd dies during a restore, before QEMU starts, then repeating the restore resets the desktop's disk and is refused. Disk and memory
are both lost.

**Cause.** `prepare` retired the tokens of the earlier try, which reset the disk.

**Fix.** A restore only reserves its disks: the head keeps the saved memory as the last writer until `started`. Ending a reserved token, for any reason, neither
resets the disk nor spoils the save.

**Test.** `libvirt_hook::saves::a_restore_that_is_cut_short_can_be_repeated_on_any_host`. The script of this name needs real libvirt.

**Cost.** One more rename for each disk of a restore, at `started`. Not measured.
