# offline-migration-skips-auto-reset

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A desktop that is started within 30 s of `virsh migrate --offline` skips a reset that it is owed, here after a power cut and a reopen.

**Cause.** The start was taken for a migration, and only later found to need a plain attach.

**Fix.** An announcement that is in the VM's stored definition is that of an offline migration, so `prepare` takes the call for a start. The time-out of 30 s is
gone.

**Test.** `libvirt_hook::migrations::a_start_after_an_offline_migration_is_a_start`. The script of this name needs real libvirt.

**Cost.** None known.
