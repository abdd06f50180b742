# reopen-misses-last-flushes

**Found by** a model, when it gave `a_flushed_disk_whose_creates_or_renames_are_lost_…` its reopen back. The array lost a durable flush as all the disk's holders lost power. The reopen returned to an earlier moment, and didn't say so.

**Cause.** Only the folder and the holders know of a flush at once. etcd learns of it within 10 s, and not at all while it is down.

**Open.** The script reopen-misses-last-flushes shows it. The loss itself has no fix, since the array has broken its word. Reporting it needs a third witness before each flush is answered:

| Witness | Cost |
|---|---|
| etcd | Guests hang while etcd is down, against P44, and it fills within hours |
| A file on the owner's own disk | One local `fsync` for each durable flush. It helps only if that host is back before the reopen. Not built |
