# Writes before a goodbye were dropped

**How it showed.** A tester of [the fix for dead clients](dead-destination-writes-late.md) found it, and it was new with that fix. A client over TCP sent 24 MiB of writes, a goodbye and a FIN, while the disk had another
connection on that host. It got a reset, and 4.4 MiB were not written. None of those had been answered.

**Cause.** Beside another connection, a hang-up made the host read all that was left, to look for a goodbye. That took more memory than connections may have, and the socket was dropped.

**Fix** (R10). A connection over TCP is searched for that reason only if it [began to write beside a writer](dead-tcp-destination-on-one-host.md). It already stops writing as soon as any other connection of its disk there begins to, or goes on.

**Test.** `known_issues/goodbye-loses-its-writes`.

**What is left.** Beside such a writer the bug is still there, and `known_issues/goodbye-beside-a-writer` is expected to fail. The fix to try lets one connection at a time read to its end.
