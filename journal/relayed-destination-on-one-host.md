# A dead destination's write landed through a TCP relay if its source was on the same host (open if that uses TCP too)

**How it showed.** A destination connects to its source's own host through a TCP relay, which is paused while it holds the first write. The destination is killed, and the resumed source writes and flushes. When the relay wakes,
the dead write replaces that. With the source on another host the connection is closed. Found by a tester of [the tally](dead-destination-writes-late.md).

**Promise.** P16.

**Cause.** `WriteCounts::ask` gives no tally for this host, since the driver is thought to see its own clients' writes. But it noticed a writer's further writes only once the newcomer's first had arrived.

**Fix** (R10). When a TCP client arrives, the disk's writers at the Unix socket are suspended, unless they have hung up. The next write of each goes the way of a first one, which supersedes every connection over TCP.
Those can read on, and are closed when they write.

**Test.** `regressions/clients/relayed-destination-on-one-host`.

**Cost.** Such a destination has to reconnect if its source has written since its handshake. After each TCP handshake, one write of each local writer waits as a first write does, but needs no new count.

## What is left

A source that uses TCP to the same host is not suspended, and `tcp-source-on-one-host` is expected to fail. One TCP connection writes after another's handshake, and then the other writes. If the first is a resumed source, that last
write must be dropped. If the first is a killed VM whose writes were still on their way, it is the restart's, and must succeed. The host sees the same in both, so it could only close the newcomer in both. This host's own tally would do that, and
fail a restart that doesn't reconnect. It has not been tried.

Writers are suspended when the driver takes the connection, just after the handshake's last reply. A source's write that is taken between the two goes unnoticed. No test shows that.
