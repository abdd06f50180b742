# reboot-forgets-detach-of-saved-vm

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A host saves a VM while etcd is down, and reboots. The detach is forgotten, so the restore is refused until the operator detaches each disk.

**Cause.** Owed steps were only under /run.

**Fix.** A step that has failed once is also put under /var/lib, and the daemon's start takes it up. `prepare` first takes what is owed to its disks. This holds
for Proxmox's steps too. check/libvirt's hosts now keep that folder across a reboot.

**Test.** `libvirt_hook::saves::a_daemon_that_starts_takes_the_steps_that_its_host_owes`, and the ledger's `a_step_that_is_kept_outlives_run`. The script of
this name needs real libvirt.

**Cost.** None for a step that succeeds at once.
