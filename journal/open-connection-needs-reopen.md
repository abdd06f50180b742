# A connection that stays open through a shutdown without etcd costs a reopen (open)

**How it shows.** etcd dies and all hosts are told to stop. An idle connection stays open on the disk's owner until the power goes. After the next start the disk waits for `disk reopen --accept-data-loss`, although nothing is lost.
A tester found it with the check's `shutdown_amid_moves`, seed 1001, where a guest had moved 48 ms before etcd died and kept its old connection. 9614435 does the same.

**Promise.** P43.

**Cause.** By reading: `Disk::close_if_idle` posts an owner's log only once the disk has no client, since that client may still write.

**A fix to try.** Post the log of an owner whose clients have long been idle, and make a later write wait for etcd. That would stop an idle guest during a long outage, against P44. It has not been tried.

**Test.** `regressions/operating/open-connection-needs-reopen`.
