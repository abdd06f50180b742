# snapshot-revert-resets-its-own-disk

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A running desktop's auto-reset disk holds a qcow2. `virsh snapshot-revert` makes the hook reset that disk, which destroys the snapshot and
all the work. The revert fails, and the VM is off.

**Cause.** libvirt ends the VM for a revert, and the hook took that for a shutdown.

**Fix.** That end leaves a last writer that names the VM. `prepare` then skips the reset, but only if its XML has a stamp that the definition lacks, as a
snapshot's has. So a boot after a snapshot with `--halt` still resets.

**Test.** `libvirt_hook::resets::a_revert_to_a_snapshot_keeps_the_disk_and_a_boot_after_a_halting_one_does_not`. The script of this name needs real libvirt.

**Cost.** A snapshot from before 0.3.0 has no serial number, so reverting to it still resets the disk.
