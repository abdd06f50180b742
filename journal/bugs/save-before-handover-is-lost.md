# save-before-handover-is-lost

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A migrated VM is saved on its destination while the source's handover is late. The save succeeds, but its memory is refused for good,
although nothing has used the disk.

**Cause.** The save detached the incoming token, so the handover had nobody to promote.

**Fix.** A save's step stays owed while its token is incoming.

**Test.** `libvirt_hook::saves::a_save_that_was_waiting_for_a_migration_is_restored`. The script of this name needs real libvirt.

**Cost.** The restore is refused until the handover has come.
