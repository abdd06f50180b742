# A host with an old record answered a durable flush at once

**How it showed.** A host with a client was paused while `disk durable-flush on` ran, or later served a new client from an old reading while etcd was down. It answered a flush at once, and a power cut lost
a write that had been acknowledged before, through another host. A tester of the clients found it.

**Cause.** Each host answered flushes by its own copy of the record, and the command told only the members that had a client just then.

**Fix.** Every flush goes to the owner like a read (R9). The owner answers at once if the disk has no durable flush. The command tells the owner, and any later owner has a later record, so it no longer calls other hosts.

**Test.** `flush-misses-the-switch`, which shows the second way with `SEEN=1`.

**Cost.** A flush waits whenever a read of a cached block would: for a takeover, for etcd if the owner has no lease, and for a round trip if another host owns the disk.
So with etcd down, a flush that is a connection's first request may wait until etcd is back. It was answered at once before.
