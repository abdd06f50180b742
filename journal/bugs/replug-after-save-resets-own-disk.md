# replug-after-save-resets-own-disk

**Found** by a model, as a tester. A desktop has an auto-reset disk unplugged, is saved and restored, and gets the disk back by `libvirt plug`. That resets the disk. Without the save it is kept.
P75 says that a save discards nothing.

**Cause.** Only the ledger of the run says whose the unplugged disk is (`is_its_own` in libvirt/plug.rs), and the save ends that token with no mark.

**Fix.** That of [the same after a migration](replug-after-migration-resets-own-disk.md).

**Test.** The script of this name, and `an_unplugged_disk_stays_its_vms_own_through_migrations_and_a_save_but_not_a_boot`.

**Cost.** As on that page.
