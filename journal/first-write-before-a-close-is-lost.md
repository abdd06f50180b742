# A first write over TCP is dropped if its client says goodbye and closes at once (open after a move)

**How it shows.** A libnbd client connects over TCP, sends one write of several MiB and a goodbye, and closes its socket without waiting. None of the write lands, against R10's rule for goodbyes.
With default buffers and no fault that was 3 of 10 writes of 3 to 16 MiB, and none before. The write was never answered, so no confirmed data is lost, and P16 allows it.

**Found by** a tester of [the sign of life](dead-destination-writes-late.md#over-tcp). It is new with that fix.

**Cause.** The client's kernel still holds the end of the write and the goodbye. It answers the early bytes with a reset, and throws those away. Before, the host sent nothing until it had the whole write.
A client that leaves several requests behind in this way could always lose the later ones, since the first reply has the same effect.

**Fix** (R10). Only a connection that another client could overtake unnoticed is asked for a sign of life: its disk has another writer here, or its handshake's record names another host or an earlier run. Any other writer has yet to make
its first write, and that closes this connection.

**Test.** `regressions/clients/first-write-before-a-close-is-lost`, and `writes_over_tcp_that_nobody_can_overtake_…` in `daemon/clients/tests.rs`.

**Cost.** None. Such a first write saves a round trip.

**What is left.** In the other cases the client has ended, and a source may have been resumed and written since. To carry the write out would break P16, so
[it is dropped even if the goodbye is seen](goodbye-write-lands-late.md). A client that waits for the host to hang up, as `nbd_shutdown` does, loses nothing. `regressions/clients/moved-write-before-a-close-is-lost` is expected to fail.
