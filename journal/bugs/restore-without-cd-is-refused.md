# restore-without-cd-is-refused

Found by a model, as tester newhook.

**How it showed.** A VM was saved with an image in its CD drive. A restore whose XML left the CD out was refused.

**Cause.** The save mixes one sum of the versions of all plain names into the last writer. The restore computed it from the new XML, with fewer names. An
earlier fix had brought this in.

**Fix.** The save also notes the sum's parts in etcd, for each of the VM's disks. The restore takes the dropped names' parts from there. The head's sum still
decides, so a lost or stale note can only refuse. Versions in the stamp were dropped by reasoning: that is written before the save, and a shared disk may change
in between.

**Test.** `libvirt_hook::saves::a_restore_judges_only_the_read_only_disks_that_the_vm_still_has`. The script of this name needs real libvirt.

**Cost.** One etcd key for each disk of a VM that is saved with plain names, pruned with the disk's witness. One write at the save, and one read at a restore.
Not measured. After etcd is rebuilt, an earlier save needs all of its plain names.
