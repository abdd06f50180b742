# returned-tcp-reader-is-awaited-for-ever

**Found** by a model, as a tester.

The only reader over TCP reconnects after a restart of its daemon, finishes, and hangs up in order. After any later reset, its machine is refused that disk until `disk detach --readers` (P112).
It came with the fix of neighbour-lets-tcp-reader-mix.

**Cause.** A hang-up over TCP no longer ends the wait for a reader that was cut off, since another program of that machine may be the awaited one.

**Open.** `known_issues/returned-tcp-reader-is-awaited-for-ever` shows it.
