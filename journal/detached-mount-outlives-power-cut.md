# The lab's power cut spared a detached mount

**How it showed.** Twice in the check's `restless_array`, a flush through a mount that had been detached vouched for writes that `mount-power-cut` had undone, and the disk waited.

**Cause.** The lab was wrong. It forgot a mount when it detached it, so the cut made only the present mounts stale.

**Fix.** A mount point remembers its detached mounts, and a cut severs those too.

**Cost.** None.

**Test.** `no_flush_through_a_detached_mount_…` in `crates/lab/tests/mount.rs`. `restless_array` still detaches nothing, and could again.
