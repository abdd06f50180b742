# memory-snapshot-resumes-on-changed-disk

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A snapshot of a VM's memory is restored after a later save of the same run. The hook lets it resume on a disk that has changed since.

**Cause.** All copies of one run's memory had the same stamp.

**Fix.** The watcher stays with the VM, and draws a new serial number for each copy. A save records its number in the head. A save that was already waiting
during the snapshot can still share its number, as can one after the watcher was killed.

**Test.** `libvirt_hook::saves::a_snapshot_of_the_memory_does_not_pass_for_a_later_save`. The script of this name needs real libvirt.

**Cost.** Two idle processes for each running VM. Their memory is not measured.
