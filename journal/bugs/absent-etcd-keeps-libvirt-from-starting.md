# absent-etcd-keeps-libvirt-from-starting

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** If a host boots while etcd is down, libvirt never starts. `virsh` hangs, and VMs with no blockpool disk can't run either.

**Cause.** libvirt is ordered after the daemon, which reported that it was ready only once it had reached etcd.

**Fix.** After a minute the daemon reports that it is ready if systemd has a job for libvirt. It doesn't otherwise, since `init`, `join` and a rolling restart
take readiness for proof.

**Test.** `libvirt_hook::a_daemon_that_waits_for_etcd_lets_libvirt_start`. The script of this name needs real libvirt.

**Cost.** If etcd takes longer than that, libvirt's autostart fails for VMs with blockpool disks.
