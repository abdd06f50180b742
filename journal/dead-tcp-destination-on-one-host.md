# A dead client's write over TCP landed on a live one's, on one host

**How it showed.** A tester of [the fix for goodbyes](goodbye-loses-its-writes.md) found it, and it was new with that fix. While the host was paused, a client over TCP sent its first writes and was killed.
A client on the Unix socket then wrote and flushed, and the dead one's writes landed on top.

**Cause.** That fix stopped looking for the hang-up of any connection over TCP. One that begins to write just after another's last write is superseded by nothing.

**Fix** (R10). The first fix looked for the hang-up again if another connection was writing. That brought the bug with goodbyes back, and missed a FIN that was stuck behind data, as a tester showed three times of three.
Now a TCP connection's first writes wait for [a sign of life](dead-destination-writes-late.md#over-tcp), which is asked for after the other connections' next writes have been made to count as first ones.

**Test.** `regressions/clients/dead-tcp-destination-on-one-host` and `dead-tcp-destination-sends-no-fin`.

**Cost.** That of the sign of life.
