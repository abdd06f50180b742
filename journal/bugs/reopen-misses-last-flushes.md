# reopen-misses-last-flushes

**Found by** a model, when it gave `a_flushed_disk_whose_creates_or_renames_are_lost_…` its reopen back. The array lost a durable flush as all the disk's holders lost power. The reopen returned to an earlier moment, and didn't say so.

**Cause.** Only the folder and the holders know of a flush at once. etcd learns of it within 10 s, and not at all while it is down.

**Fix.** The loss itself has none, since the array has broken its word. Reporting it takes a third witness before each flush is answered:

| Witness | Verdict |
|---|---|
| etcd | Guests would hang while etcd is down, against P44, and it would fill within hours |
| A file on the owner's own disk | Chosen. Each record is copied there while the array makes it, and the next daemon tells etcd before it registers |

The copies name their cluster. `recover` begins another, so a site that is restored from a backup by the manual is not refused for what the backup lacks.

**What no fix can do.** Take two runs: in one the guest flushes and the array loses that, and in the other it doesn't flush. With etcd down and all memory lost, they differ only on the holders' own disks.
While those are off no reopen can tell the runs apart, and it must not wait for a dead host (P42). So it says that it can't check, and which host can. Peers keep no copy, which would add their flush to each round trip.

**Still silent.** If the owner's own disk fails, or takes over 1 s, its daemon warns and goes on without the copy. The reopen knows nothing of that, nor of a host that was installed anew.
That is [reopen-is-silent-without-own-record](reopen-is-silent-without-own-record.md).

**Tests.** The scripts reopen-misses-last-flushes and reopen-without-owner-is-silent. Both failed before.

**Cost.** One local `fdatasync` for each record, beside the array's create and shared among disks. It was not measured.
