# A drain succeeds and leaves a disk dirty whose client has ended (open)

**How it showed.** Of two hosts, the peer dies while a write waits for it. The client says goodbye without waiting for the answer, and ends. `drain` succeeds at once, and the disk stays `dirty`. After a restart of the hosts it
waits for `disk reopen --accept-data-loss`. If the peer comes back instead, the ended client's write changes the volume after that drain. The same two things (dirty, and a later change) happen if a client over TCP is killed amid a
write of 16 MiB. `disk list` shows one client meanwhile. Nothing acknowledged is lost. Found by a tester of [the earlier fix](drained-disk-stays-dirty.md).

**Promise.** P36.

**Cause.** `Drain::result` waits for a clean record only with no client. A connection that has said goodbye is owed its writes, and stays until they are done. One over TCP isn't read while its writes lack room, so its hang-up doesn't show.

**A fix to try.** None has been built. A drain could give up the connections whose clients have gone, as `Clients::close_departed` does for a leaving host, but that drops writes that a goodbye is owed, and wouldn't find the one over TCP.
Better, it could wait for them, which needs the log to know that a client has gone. Until then, check that `disk list` shows the disk as `clean` before the hosts are switched off.

**Test.** `known_issues/drain-passes-departed-client`.
