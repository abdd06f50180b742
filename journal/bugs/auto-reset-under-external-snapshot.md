# auto-reset-under-external-snapshot

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** After `virsh snapshot-create-as --disk-only`, a shutdown resets the auto-reset disk underneath the new overlay. The next boot gets a mix of
the image and the last run.

**Cause.** The hook reset every disk in its ledger, whatever that had become in the XML.

**Fix.** A disk that the XML shows as a backing store is marked in the head, and nothing resets or reverts it until a VM boots from the disk itself.

**Test.** `libvirt_hook::resets::nothing_resets_a_disk_under_an_overlay`. The script of this name needs real libvirt.

**Cost.** A desktop with an overlay keeps what it writes.
