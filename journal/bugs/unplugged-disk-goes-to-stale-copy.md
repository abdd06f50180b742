# unplugged-disk-goes-to-stale-copy

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A failed migration leaves a stray copy of a VM. The real VM unplugs a disk and migrates elsewhere. The hook hands that disk to the stray
copy, whose old write replaces flushed data.

**Cause.** The source handed over all disks in its ledger, and a handover promotes whichever token is incoming.

**Fix.** Only the disks that the XML still names are handed over. The others are detached.

**Test.** `libvirt_hook::migrations::a_disk_that_was_unplugged_is_not_handed_to_a_stray_copy_and_is_reset_later`. The script of this name needs real libvirt.

**Cost.** None known.
