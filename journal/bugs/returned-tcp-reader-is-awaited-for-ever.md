# returned-tcp-reader-is-awaited-for-ever

**Found** by a model, as a tester.

The only reader over TCP reconnects after a restart of its daemon, finishes, and hangs up in order. After any later reset, its machine is refused that disk until `disk detach --readers` (P112).
It came with the fix of neighbour-lets-tcp-reader-mix.

**Cause.** A hang-up over TCP no longer ends the wait for a reader that was cut off, since another program of that machine may be the awaited one.

**Open.** `known_issues/returned-tcp-reader-is-awaited-for-ever` shows it. The fix that caused it stays, since the bug before was a wrong answer.

**Tried.** A relay recorded a QEMU's reconnection, and a new QEMU that made the same read. Their bytes are identical, from the first flags through the request's cookie to the goodbye.
So the host sees the same here as when a second tool reads and leaves while the first is idle. There the first must get errors (tcp-reader-is-awaited-until-detached), and nothing in NBD can give both.

At the Unix socket the kernel tells them apart, since [the idle one still has its old socket](second-drive-lets-reader-mix.md). Over TCP that socket is on another machine, and the host's end has gone with the daemon.
A fix needs a name that includes the content, as a snapshot's pinned name does. Readers of those are never refused.
