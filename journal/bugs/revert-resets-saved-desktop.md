# revert-resets-saved-desktop

**Found** by a model, as tester guests. `virsh snapshot-revert` of a saved desktop resets its disk, which loses the snapshot, the work and the save.

**Cause.** A start counted as a revert only if libvirt had just ended the VM for one.

**Fix.** It also does if its XML has a stamp that one of libvirt's snapshots has, and the definition lacks.

**Test.** The script of this name, and `a_revert_of_a_saved_vm_keeps_the_disk_and_a_boot_from_other_live_xml_does_not`.

**Cost.** `virsh create` with a snapshot's very XML counts as a revert too.
