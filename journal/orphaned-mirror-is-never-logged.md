# While etcd is down, a dead owner's last writes stay in its peers' memory (open)

**How it showed.** etcd was down. A guest wrote and flushed 1 MiB, and its host lost power. The peer had that write, and the array was idle. 20 s later the
power was cut, and the write was lost. With etcd up, nothing was lost. Found by a tester of the core.

**Promise.** P35: a power cut loses at most 10 s while the array keeps up. Here it loses the owner's last `redo.interval` of writes, however long ago that was.

**Cause.** Only an owner logs, and a peer needs etcd to become one. A host posts a log that it can't log only if it serves the disk (`Disk::close_if_stranded`).
It posts a mirror only while it is leaving (`post_idle_logs` in `dispatch/departure.rs`).

**A way to fix it.** Post a mirror that has overdue writes and a silent owner while etcd doesn't answer, as a leaving host does. To close it would make an owner that was only paused
[wait for etcd](paused-owner-waits-for-etcd.md), which breaks P44. A copy that stands in for no host, and that only a reopen, `recover` and a restore use, needs no closing.

**Test.** `orphaned-mirror-is-never-logged` in `known_issues`.
