# While etcd is down, a dead owner's last writes stay in its peers' memory (open)

**How it showed.** etcd was down. A guest wrote and flushed 1 MiB, and its host lost power. The peer had that write, and the array was idle. 20 s later the
power was cut, and the write was lost. With etcd up, nothing was lost. Found by a tester of the core.

**Promise.** P35: a power cut loses at most 10 s while the array keeps up. Here it loses the owner's last `redo.interval` of writes, however long ago that was.

**Cause.** Only an owner logs, and a peer needs etcd to become one. A host posts a log that it can't log only if it serves the disk (`Disk::close_if_stranded`).
It posts a mirror only while it is leaving (`post_idle_logs` in `dispatch/departure.rs`).

**A way to fix it.** Post a mirror that has overdue writes and a silent owner while etcd doesn't answer, as a leaving host does. To close it would make an owner that was only paused
[wait for etcd](paused-owner-waits-for-etcd.md), which breaks P44. A copy that stands in for no host, and that only a reopen, `recover` and a restore use, needs no closing.

**Tried.** A peer posted a *spare copy* of a whole mirror once its batch was 3 s late and both its owner and etcd had been silent for 3 s. The mirror stayed open, and no record named the copy as a parting log.
`disk reopen` made it the disk's saved log as it gave the segments up. `recover` and `disk restore` took it alone, and only if it had writes of a later epoch than any whole log's, since it may have a hole that was filled later.

The script then lost nothing, and nor did `recover` or a restore in the same scene. The tests of the log crate passed, and 31 other scripts about saved logs and reopens gave their usual results.
But `a_power_cut_leaves_each_disk_as_it_once_was` failed, at seed 536873855. There a disk had been reopened without the copy's writes, and its next owner had yet to log a batch. A `recover` at that moment would have
taken the copy, and so brought back writes that had been given up. The simulator's reopen had not been taught to use the copy, as the command did, which probably explains it. That was not shown,
and the real command would meet the same with a copy that it had passed over. The other long searches of `seeds.rs` were not run to their end. So it is not in the code.

The next attempt should begin with the simulator's reopen, and keep `recover` from a copy that a reopen has passed over. This one had two more limits. A mirror that follows another segment gave no copy, so writes to a peer that was
just replacing another were still lost. And a reopen that had a copy to keep needed room for it.

**Test.** `orphaned-mirror-is-never-logged` in `known_issues`.
