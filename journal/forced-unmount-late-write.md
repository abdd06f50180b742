# A write that NFS had given up counted as over

**How it showed.** After `umount -f -l` of a hung mount, the host's write failed and its session was fenced. Another host drained newer data, and then the old write landed.

**Cause.** The writer took every write that had returned for over. A forced unmount ends the call, but its packets stay queued.

**Fix.** The error differs between kernels: 6.1 lets `ERESTARTSYS` out, and older ones give `EIO`. So on NFS only a list of refusals counts as over
(`DirectFile::may_still_land`). On other files a timeout or an interruption doesn't, and an interrupted write is no longer repeated. The writer keeps such a write
listed, waits for its other writes to return, and ends without answering. From there on all goes as for a killed writer (R12, R31).

**Test.** `writer_process::a_write_that_the_mount_has_given_up_holds_up_its_disks_drain_until_a_reboot_and_no_other`, with the slow mount's new fault
`abandoned-writes`, and the scene `a_mount_is_unmounted_by_force_with_writes_in_flight` on Linux's NFS.

**Cost.** Availability. The disk is served, but is not drained until that host has rebooted. That now follows an `EIO` from the NFS server too, since
the client shows it just as it shows its own. A server that fails writes with `EIO` for a moment can thus cost a reboot of each host that was writing.

**A twin.** SMB, CephFS, Lustre, 9p, GlusterFS and SSHFS are now known by their names in the mount table, and treated like NFS. That refuses a `soft` SMB mount, which is SMB's default.
Only the reading of the table is tested (`other_network_file_systems_are_trusted_no_more_than_nfs`).

**What is left.** No test makes a real NFS server give `EIO`. Other file systems have [their own page](eio-write-lands-late.md).
