# Writes before a goodbye were dropped

**How it showed.** A tester of [the fix for dead clients](dead-destination-writes-late.md) found it, and it was new with that fix. A client over TCP sent 24 MiB of writes, a goodbye and a FIN, while the disk had another
connection on that host. It got a reset, and 4.4 MiB were not written. None of those had been answered.

**Cause.** Beside another connection, a hang-up made the host read all that was left, to look for a goodbye. That took more memory than connections may have, and the socket was dropped.

**Fix** (R10). A connection over TCP is no longer searched because of another connection. It stops writing as soon as any other connection of its disk there begins to, or goes on, and its own first writes wait for
[a sign of life](dead-destination-writes-late.md#over-tcp). A hang-up that has come by the time of that sign does start a search, for the sake of relays. If that search runs out of memory, the sign of life stands.
For a while the search was kept [beside a writer](dead-tcp-destination-on-one-host.md), and so was the bug.

**Test.** `regressions/clients/goodbye-loses-its-writes`, `goodbye-beside-a-writer` and `first-writes-over-tcp`.

**Cost.** That of the sign of life.
