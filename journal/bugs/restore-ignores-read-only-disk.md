# restore-ignores-read-only-disk

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A saved VM has a shared disk by its plain name, with `<readonly/>`. That disk is updated, and the restore is still accepted. The guest reads
a mix of both versions.

**Cause.** A disk that is read by its plain name has no token, so nothing tied the memory to it.

**Fix.** A hash of each such disk's identity and last writer becomes part of the name that the save leaves in its other disks' heads. A change still goes
unnoticed if the VM has no other blockpool disk, if etcd was down at the save, or if one writer stayed attached throughout.

**Test.** `libvirt_hook::saves::a_restore_notices_that_a_read_only_disk_has_changed`. The script of this name needs real libvirt.

**Cost.** Updating a shared disk voids the saves of the VMs that read it.
