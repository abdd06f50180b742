# A first write closed a connection that waited for its answers after a goodbye

**How it showed.** A libnbd client sends a write on each of two new connections, and calls `nbd_shutdown`. One of the writes is never carried out, against R10's rule for goodbyes. With no fault that was about 6 runs of 15,
and the call often reports no error. The write was never answered, so no confirmed data is lost, and P16 allows it. A tester of [the fix for goodbyes](goodbye-write-lands-late.md) found it. It is older than that fix.

**Cause.** `nbd_shutdown` stops sending after its goodbye. `begin_writing` closed every connection that had stopped sending, unless its goodbye had been taken already (`is_owed_its_writes`).

**Fix** (R10). A first write spares a connection of its own [client](paused-relay-overwrites.md) that has stopped sending but still listens. That one is read to its end, and closed unless a goodbye turns up. Its writes go first, since the client may be a relay whose
guest has ended. Several go in the order of their handshakes. One that has yet to write, and stops sending only while the first write waits, goes after it.

**Test.** `regressions/clients/first-write-cuts-off-shutdown`, and `a_first_write_lets_its_clients_other_…` in `daemon/clients/tests.rs`.

**Cost.** The first write waits for those writes. Another client's first write still closes such a connection, as it closes any writer. So does its own client's, if reads that wait are in front of the goodbye.
