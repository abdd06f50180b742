# stale-copy-migrates-with-own-xml

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A VM's copy that has lost its disk gets it back by `virsh migrate --xml`. Its old memory then overwrites what a later VM has flushed.

**Cause.** A migration with no stamp was taken for a start after an offline one.

**Fix.** The two are told apart by the VM's stored definition. A live migration with no stamp gets only a disk that was never attached.

**Test.** `libvirt_hook::migrations::a_live_migration_whose_xml_has_no_stamp_gets_no_disk_that_was_ever_attached`. The script of this name needs real libvirt.

**Cost.** The file for `migrate --xml` must come from the live XML.
