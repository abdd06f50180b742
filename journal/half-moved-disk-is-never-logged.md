# If etcd stops during a move, the disk's last writes stay in memory (open)

**How it showed.** A guest wrote and flushed 1 MiB, and moved. etcd stopped during the takeover. No host failed, three had that write, and the array was idle. 20 s later the
power was cut, and the write was lost. With etcd up, nothing was lost. Found by a tester of the core.

**Promise.** P35: a power cut loses at most 10 s while the array keeps up. Here it loses the last `redo.interval` of writes before the move, however long ago that was.

**Cause.** The former owner is deposed, and may not log. The new one may log only after step 5 of R7 or under the flag, and both take a swap. `Disk::close_if_stranded` leaves out a record
that is recovering, and a deposed writer's log is posted only while its host is leaving (`post_idle_logs` in `dispatch/departure.rs`).

**A way to fix it.** Post a deposed writer's log once its batch is late and etcd doesn't answer. That log can no longer change, so nothing has to be closed.
A new owner that has sealed only peers, as in a failover, has to close and post what it has gathered.

**Tried.** Once the batch was 3 s late and etcd had been silent for 3 s, any host posted a deposed writer's log, and a new owner whose swap got no answer closed and posted what it had gathered.
The second is needed in a move too: if the swap of step 5 is made and only its answer is lost, the former writer's log no longer counts. The script then lost nothing. Nor did a test that stopped etcd at each call
of a move, after which the disk went on once etcd was back. The change was made together with [that for a dead owner](orphaned-mirror-is-never-logged.md), which failed a seed of the simulator.
No failure pointed at this part, but it was not tested alone, and the simulator's seeds were not run to their end. So it is not in the code.

**Test.** `half-moved-disk-is-never-logged` in `known_issues`.
