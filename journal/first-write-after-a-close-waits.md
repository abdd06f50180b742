# A writing guest's idle connection waits for etcd after another has closed (open)

**How it showed.** A guest had three connections, and had written through two. One of those ended while etcd was up. Then etcd stopped, and the first write through the third got no answer (P44), while the second went on.
It is answered when etcd is back. Nothing is lost or wrong.

**Found by** a tester of [the fix for idle connections](ghost-write-past-idle-connection.md), whose cost this is.

**Cause.** `ClientWrites::uncount_idle` takes the shared count from every connection that has yet to write when any writer ends. It can't tell a guest's own connection from a migration's destination.

**A fix to try.** Leave the count with a connection whose process, on the Unix socket, still has another that has written. Counting at once would not do: it would close a guest that has been started elsewhere.

**Test.** `known_issues/first-write-after-a-close-waits`.
