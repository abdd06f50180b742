# A LUN that loses its cache without failing a request loses drained writes (partly open)

**How it showed.** A disk was a LUN with a volatile cache. A guest overwrote 1 MiB. The LUN lost four of those blocks before their flush and failed no request, as when a controller restarts and the initiator
retries. The drain succeeded, and after the hosts' restart a guest read the old content of those blocks, with no word (P25, P3, P4). If the LUN lost the whole round (`LOST=all`), the disk waited for
`disk reopen --accept-data-loss`. If that flush failed (`FAILS=1`), all was written again. It had been suspected, though only as a wait, and a tester of the array's back ends reproduced it.
The LUN was a loop device on a small NBD server, and no real one was tried.

**Cause.** A flush that succeeds is taken to cover every write that had returned (R31). On a LUN it covers only those that are still in the cache. The witnesses of R34 are a sample, and the round's own are read
when it is too late to write it again, as in [a rollback in a round](rollback-in-a-round.md).

**Fix.** Each write to a block device has `RWF_DSYNC`, which is FUA. So it is durable when it returns, as on NFS.

**Test.** `known_issues/lun-keeps-writes-in-its-cache`, in which none of the hosts' own flushes reaches the LUN.

**Cost.** None on a LUN that reports no volatile cache. On another, each write waits for the medium, and without FUA for a flush. That was not measured.

**What is left.** The case that first showed the bug still fails, and `known_issues/lun-loses-its-cache` is expected to. Its LUN has no FUA, so the kernel sends a write and then a flush, and the cache is lost between them.
A discard has the same gap on any LUN. Only reading each block back after its flush would show such a loss, which doubles the LUN's work and has not been tried. A file system on that LUN would be harmed too.
