# killed-hook-spoils-saved-memory

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** The hook is killed during a restore, when it has attached one of two disks. The saved memory is then refused for good, although no guest ran.

**Cause.** `prepare` noted its tokens only after all attaches had returned, and each had replaced the saved token.

**Fix.** A restore only reserves its disks: the head keeps the saved memory as the last writer until `started`. Ending a reserved token, for any reason, neither
resets the disk nor spoils the save. Each token is in the ledger before its attach is sent.

**Test.** `libvirt_hook::saves::a_restore_that_is_cut_short_can_be_repeated_on_any_host`. The script of this name needs real libvirt.

**Cost.** One more rename for each disk of a restore, at `started`. Not measured.
