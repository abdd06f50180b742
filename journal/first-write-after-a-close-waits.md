# A writing guest's idle connection waits for etcd after another has closed (open)

**How it showed.** A guest had three connections, and had written through two. One of those ended while etcd was up. Then etcd stopped, and the first write through the third got no answer (P44), while the second went on.
It is answered when etcd is back. Nothing is lost or wrong.

**Found by** a tester of [the fix for idle connections](ghost-write-past-idle-connection.md), whose cost this is.

**Cause.** `ClientWrites::uncount_idle` takes the shared count from every connection that has yet to write when any writer ends. It can't tell a guest's own connection from a migration's destination.

**Why it stays.** The count could stay with a connection whose [client](paused-relay-overwrites.md) still has another that has written. But the same three connections may be three guests behind one relay: a source that has migrated
and not yet ended, its successor, which was killed and started on another host, and an idle destination. The host sees the same in both cases, and in the second only a new count keeps a ghost write out (P16). A wait is the lesser harm.
Counting at once would not do either: it would close a guest that has been started elsewhere.

**Test.** `regressions/clients/first-write-after-a-close-waits`.
