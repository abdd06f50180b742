# replug-after-migration-resets-own-disk

**Found** by a model, as a tester. A desktop has an auto-reset disk unplugged, migrates, and gets it back by `libvirt plug`. That resets the disk. Without the migration it is kept.
P75 says that a migration discards nothing.

**Cause.** Only the source host's ledger says whose the unplugged disk is (`is_its_own` in libvirt/plug.rs), and the migration ends that token.

**Fix.** The stamp carries the last token of each disk that has left the VM, through migrations and saves. `plug` keeps a disk whose last writer is that token. A boot forgets those tokens.

**Test.** The script of this name, and `an_unplugged_disk_stays_its_vms_own_through_migrations_and_a_save_but_not_a_boot`.

**Cost.** The stamp has a new element, which earlier versions pass over.
