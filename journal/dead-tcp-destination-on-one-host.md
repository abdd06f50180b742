# A dead client's write over TCP landed on a live one's, on one host

**How it showed.** A tester of [the fix for goodbyes](goodbye-loses-its-writes.md) found it, and it was new with that fix. While the host was paused, a client over TCP sent its first writes and was killed.
A client on the Unix socket then wrote and flushed, and the dead one's writes landed on top.

**Cause.** That fix stopped looking for the hang-up of any connection over TCP. One that begins to write just after another's last write is superseded by nothing.

**Fix** (R10). It is looked for again if another connection was writing when this one began to.

**Test.** `known_issues/dead-tcp-destination-on-one-host`.

**Cost.** In that case the bug with goodbyes is back.

**What is left.** If the FIN doesn't arrive, the write can still land, as [it can from another host](dead-destination-writes-late.md). A tester showed that three times of three, with `ZEROS=20000` in that script.
