# A write before a goodbye lands on the resumed source's

**How it showed.** A migration's destination made its first write while etcd was paused. It gave up, sent `NBD_CMD_DISC` with that write unanswered, and ended. The source was resumed, wrote the same block and
flushed. Once etcd answered, the ended client's write replaced that (P16, P4). Both used Unix sockets, on two hosts or on one (`TARGET=0`). It had been suspected, and a tester of the clients reproduced it.
The client was libnbd. QEMU was not tried, and is thought to wait for its requests before it says goodbye.

**Cause.** A connection that has said goodbye is owed its writes, however long they wait. Only a *first* write on the same host waits for them (`begin_writing`). The source had been counted long before.

**A fix to try.** Once a client that has said goodbye has also closed its socket for reading (`POLLHUP`, where a half-close gives only `POLLRDHUP`), nobody waits for its answers. Drop its unnumbered writes then, as
for any hang-up, at least if its first write is not yet counted or the disk has another writer on this host. They were never answered, so nothing is lost.

**Test.** `known_issues/goodbye-write-lands-late`. It passes with `CONTROL=1`, where the client ends without a goodbye.
