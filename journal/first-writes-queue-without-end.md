# First writes queued behind each other without end, on an idle disk

**How it showed.** One connection's writes had waited for room, and were done. Then four connections a second came to that disk over the Unix socket, wrote 4 KiB each, and stayed. The first waited 1 s, and each
later one 0.75 s more: the sixteenth 12 s. The disk was idle. If the first comes 2 s later, none waits. Nothing is lost or wrong. A tester of [the fix for a second restart](twice-restarted-relay-overwrites.md), whose cost this is, found it.

**Cause.** A connection that has waited for a predecessor is *behind* for 1 s more, even if its socket is empty. So the queue feeds itself while more than one connection comes in a second.

**Fix.** Such a connection counts as behind only while bytes wait in its socket. Otherwise no hang-up can be stuck behind them.

**Test.** `regressions/clients/first-writes-queue-without-end`.

**Cost.** One `poll` for each look at such a connection. Those that each bring more than the host reads at once can still queue in this way.
