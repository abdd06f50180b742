# On NFS with `noatime`, a restore from the live folder misses that the disk has changed

**How it showed.** `disk restore --from` names the array's own folder, on NFS 4.2 that is mounted `noatime`. While it copies, the guest writes one block, flushes, and writes another, and both are applied. The restore succeeds. The new disk has the second write and lacks
the first, which the disk never did. Without `noatime` the command refuses: "has changed while it was read". A review suspected it, and a tester of the operator's tools reproduced it, also with the default times of the attribute cache.

**Promise.** P24. A live folder is no snapshot, but the command has a check for that, and the guide names that folder for a disk without a manifest.

**Cause.** `Source::ensure_unchanged` asks `File::metadata`. NFS answers from its cache for 3 to 60 s. By the look of it, only the time of access, which each read makes stale, sends other mounts to the server.

**Fix.** The time is asked of the server, with `AT_STATX_FORCE_SYNC`.

**Cost.** Two calls to the server for each file.

**Test.** `regressions/stored/restore-misses-change-on-nfs`, in `scripts/nfs-machine`.
