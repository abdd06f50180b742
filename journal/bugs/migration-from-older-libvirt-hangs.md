# migration-from-older-libvirt-hangs

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A VM is migrated from a libvirt before 10.5 to a later one, as when hypervisors are upgraded in turn. The hook doesn't refuse that. The
migration succeeds, and the guest's writes hang.

**Cause.** Only the destination checked its libvirt's version, but it is the source that must be told the reason.

**Fix.** The stamp says if its host's libvirt is too old, and the destination refuses it.

**Test.** `libvirt_hook::migrations::a_vm_does_not_migrate_away_from_an_old_libvirt`. The script of this name needs real libvirt.

**Cost.** None known.
