# A write outlived the FUSE process that had taken it

**How it showed.** A review of [the fix for `EIO`](eio-write-lands-late.md) found it. A mount failed a write with `ECONNABORTED`, as FUSE does when its process dies. Another host drained newer data, and then the old write landed.

**Cause.** That error and `ENOTCONN` counted as the end of a write. But the kernel goes on sending what a dead process has put into a socket. The errors had been left out because the tortures kill the slow mount,
and demand a drain afterwards with no reboot.

**Fix** (R31). Both now count as `EIO` does: the write may still land, unless the file is a device or local. The one exception is the slow mount, once its process is seen to have ended. That process is the server too,
so nothing can be on its way. A writer tells that mount by its source in the mount table, before its first write to a file.

**Tests.** `regressions/clients/aborted-write-lands-late`, whose mount gives the error and lives on, and `a_write_may_outlive_the_process_…` in `files/direct.rs`, for a file system that is not known.

**Cost.** If an unknown FUSE file system dies under a host, the disks that this host then tries to write are served, but not drained until it has rebooted.
