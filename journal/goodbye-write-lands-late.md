# A write before a goodbye landed on the resumed source's

**How it showed.** A migration's destination made its first write while etcd was paused. It gave up, sent `NBD_CMD_DISC` with that write unanswered, and ended. The source was resumed, wrote the same block and
flushed. Once etcd answered, the ended client's write replaced that (P16, P4). Both used Unix sockets, on two hosts or on one (`TARGET=0`). It had been suspected, and a tester of the clients reproduced it.
The client was libnbd. QEMU was not tried, and is thought to wait for its requests before it says goodbye.

**Cause.** A connection that has said goodbye is owed its writes, however long they wait. Only a *first* write on the same host waits for them (`begin_writing`). The source had been counted long before.

**Fix** (R10). A goodbye no longer keeps a connection whose client has closed its socket altogether, if another client could write ahead of it unnoticed. That is so if another connection on that host has been allowed to write
to the disk. It is also so until its first write is answered, if the handshake's record names another host as the owner or as the last one counted. Such a connection is closed as for any hang-up, which drops its unnumbered writes.
A client that only stops sending, and waits for its answers, is owed them as before.

Over TCP the two look alike until the host sends something. So in those cases a goodbye doesn't release held first writes. They wait for [the sign of life](dead-destination-writes-late.md#over-tcp), and another connection's first
write closes their connection. Behind a relay, an ended client can still look like one that waits. That is [the open issue](dead-destination-writes-late.md) of relayed destinations.

**Test.** `regressions/clients/goodbye-write-lands-late` and `tcp-goodbye-write-lands-late`. In `daemon/clients/tests.rs`, `first_writes_on_another_hosts_disk_…` and `writes_before_a_goodbye_…`.

**Cost.** NBD asks a server to carry out all requests before a goodbye. In the cases above, a client that ends without waiting for their answers can lose them. That includes a client with several connections that write,
and the first client after a daemon's restart. No answered write is affected.
