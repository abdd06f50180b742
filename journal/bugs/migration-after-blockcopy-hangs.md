# migration-after-blockcopy-hangs

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** After a running VM's disk has been moved into blockpool by `virsh blockcopy`, its next migration succeeds, but nothing hands that disk over.
Its writes wait.

**Cause.** The destination went by the XML, and the source by its ledger, which lacked the disk.

**Fix.** The watcher takes a disk into the ledger and the stamp when the live XML gains it. A migration that comes sooner is refused.

**Test.** `libvirt_hook::migrations::a_disk_that_the_vm_has_got_by_a_block_copy_is_handed_over`. The script of this name needs real libvirt.

**Cost.** None known.
