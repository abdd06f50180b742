# qcow2-variable-store-hangs-migration

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A VM whose firmware variables are a sparse qcow2 on a blockpool disk hangs in its migration's last step. The guest then runs on neither host.

**Cause.** QEMU rewrites the store when it resumes the guest, which allocates clusters, and libvirt waits for that.

**Fix.** `prepare` refuses such a migration. Failing the write instead might come after libvirt calls the VM running, and leave it with no disks.

**Test.** `libvirt_hook::migrations::firmware_variables_migrate_only_if_they_are_raw`. The script of this name needs real libvirt.

**Cost.** A qcow2 store that is fully allocated is refused too.
