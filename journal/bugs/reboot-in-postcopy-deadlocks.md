# reboot-in-postcopy-deadlocks

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A guest restarts without a sync during a post-copy migration, while one of its writes waits. The guest and `virsh migrate` then hang until
the operator hands the disk over.

**Cause.** QEMU serves no monitor while it resets a device with an open request. That request waited for the handover, and the handover for the monitor.

**Fix.** The destination's watcher takes the disks as soon as libvirt says that the guest runs in post-copy.

**Test.** `libvirt_hook::migrations::a_guest_writes_as_soon_as_it_runs_in_postcopy`. The script of this name needs real libvirt.

**Cost.** None known.
