# A container's restart passed for a reboot

**How it showed.** A container was killed with a write in flight, and started again. Its daemon marked the old sessions as fenced, and the write landed on drained data.

**Cause.** LXC and systemd-nspawn mount a new boot id over the kernel's at each start.

**Fix.** If the boot id is not a file of procfs, the machine counts as unknown, and so can't prove a reboot (R31). The id still shows that two daemons ran in
one start of the container, so a restart of the daemon alone works as before.

The guide's test machines faked their reboots in just that way. They now change the boot id that their writers have left on the array, as the lab does.

**Test.** `mounts::a_container_that_starts_again_with_a_new_boot_id_has_not_rebooted`.

**Cost.** In such a container, a writer that was killed with it needs `blockpool fence HOST --powered-off`, even after a real reboot, and on a local file system too.

**What is left.** A sandbox that imitates all of procfs is taken for a kernel.
