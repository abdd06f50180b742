# A LUN that loses its cache without failing a request loses drained writes

**How it showed.** A disk was a LUN with a volatile cache. A guest overwrote 1 MiB. The LUN lost four of those blocks before their flush and failed no request, as when a controller restarts and the initiator
retries. The drain succeeded, and after the hosts' restart a guest read the old content of those blocks, with no word (P25, P3, P4). If the LUN lost the whole round (`LOST=all`), the disk waited for
`disk reopen --accept-data-loss`. If that flush failed (`FAILS=1`), all was written again. It had been suspected, though only as a wait, and a tester of the array's back ends reproduced it.
The LUN was a loop device on a small NBD server, and no real one was tried.

**Cause.** A flush that succeeds is taken to cover every write that had returned (R31). On a LUN it covers only those that are still in the cache. The witnesses of R34 are a sample, and the round's own are read
when it is too late to write it again, as in [a rollback in a round](rollback-in-a-round.md).

**First fix.** Each write to a block device has `RWF_DSYNC`, which is FUA. That left two gaps. Without FUA, as in the case that first showed the bug, the kernel sends a write and then a flush,
and the cache can be lost between them. A discard has no FUA on any LUN.

**Second fix** (R31). Unless Linux says that the device writes through, each write is read back when it has returned. That is after its flush, so the cache has no newer content than the medium, and a
loss shows. The write is then repeated, and fails with `EIO` after three tries. A discard of zeros is flushed and read back, and each MiB that isn't zeros is written. To write all the zeros instead would end thin provisioning.
A claim to have FUA spares no read, since a mapped device makes that claim if any device under it does.

**Tests.** In `known_issues`: `lun-loses-its-cache`, `lun-loses-a-discard`, and `lun-keeps-writes-in-its-cache`, in which none of the hosts' own flushes reaches the LUN.

**Cost.** One look at sysfs for each write to a LUN that reports no volatile cache. On another, each write waits for the medium and for a read of the same length, and a trim is read in full. That was not measured.

**Limits.** A LUN that has a volatile cache and reports none is believed. So is a file system's flush: one that lies on such a LUN loses its own metadata too, which no read of a file would show.
