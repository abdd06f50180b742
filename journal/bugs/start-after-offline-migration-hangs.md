# start-after-offline-migration-hangs

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A VM that died with its host is moved by `virsh migrate --offline` and started. The hook takes that for a live migration, and all writes
wait.

**Cause.** An offline migration's note counted for 30 s, so the start got an incoming token.

**Fix.** An announcement that is in the VM's stored definition is that of an offline migration, so `prepare` takes the call for a start. The time-out of 30 s is
gone.

**Test.** `libvirt_hook::migrations::a_start_after_an_offline_migration_is_a_start`. The script of this name needs real libvirt.

**Cost.** None known.
