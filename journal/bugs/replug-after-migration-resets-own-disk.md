# replug-after-migration-resets-own-disk

**Found** by a model, as a tester. A desktop has an auto-reset disk unplugged, migrates, and gets it back by `libvirt plug`. That resets the disk. Without the migration it is kept.
P75 says that a migration discards nothing.

**Cause.** Only the source host's ledger says whose the unplugged disk is (`is_its_own` in libvirt/plug.rs), and the migration ends that token.

**Open.** The script of this name shows it.
