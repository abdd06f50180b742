# save-after-migration-is-dropped

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A `virsh managedsave` that was asked for while the VM was arriving succeeds. The next `virsh start` silently deletes that save, and reports
success.

**Cause.** `migrate` removed the stamp, and the new one was set only after the migration. A save that was waiting came first.

**Fix.** `migrate` draws the tokens and puts them into the XML, so the VM always has its stamp.

**Test.** `libvirt_hook::saves::a_save_that_was_waiting_for_a_migration_is_restored`. The script of this name needs real libvirt.

**Cost.** A migration or a restore that races with another change of the attachments fails, and must be repeated.
