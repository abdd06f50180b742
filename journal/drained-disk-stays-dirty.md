# A drain of a disk with no VM succeeds and leaves it dirty (open)

**How it shows.** Of two hosts, the peer dies while a write is numbered and not committed. The VM is stopped. `drain` succeeds, and the disk stays `dirty` for as long as there is no peer (P36). Nothing acknowledged is lost, and the
guide's check before a shutdown shows it. But once the hosts are switched off, the disk needs `disk reopen --accept-data-loss`. By reading, if a peer comes instead, the stopped VM's write commits and changes the volume after that drain.

**Found by** the tester who ran the check of the promises.

**Cause.** `Drain::result` (`disk/drain.rs`) waits for a clean record only if the owner has no uncommitted write.

**The fix to try.** `Replication::give_way` raises the epoch for such writes, so that a takeover destages them, but only on a host that is leaving. Do the same when a drain waits, there is no client and the writes are stuck.
This has not been tried.

**Test.** `known_issues/drained-disk-stays-dirty` is expected to fail.
