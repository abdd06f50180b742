# `EIO` from an unknown network file system counted as a write that was over

**How it showed.** A FUSE mount gave a write up with `EIO`. Another host drained newer data, and then the old write landed.

**Cause.** Only a list of network file systems was distrusted, and every other passed for local.

**Fix** (R31). `EIO` ends a write only on a device, or on a file system that is known to be local. The slow mount's own failures were `EIO` too, and nothing could tell them from
this one. Except for reads they are now `EREMOTEIO`, which is what a client gives when the server has answered with a failure.
The errors of a network, such as `EHOSTDOWN` and `ECONNRESET`, had the same fault, and count as `EIO` does.

**Tests.** The known issues' scripts `eio-write-lands-late` and `unreachable-write-lands-late`. `local-eio-needs-no-fence` tries the other side, on plain files.

**Cost.** On such a file system, a disk whose write fails with `EIO` is served, but is not drained until that host has rebooted. A subvolume of btrfs counts as unknown.

The death of a FUSE mount's process was [a twin of this](aborted-write-lands-late.md).
