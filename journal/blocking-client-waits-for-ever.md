# A TCP client that doesn't read while it sends its first write waited for ever

**How it showed.** A client with one thread and a blocking socket asks for 1 MiB, and sends its first write, of 16 MiB or more, before it takes the reply. Both ends then wait for good, with no fault (P37).
Nothing is lost or wrong. QEMU, libnbd and fio read while they send, and did not meet it.

**Found by** a tester of [the sign of life](dead-destination-writes-late.md#over-tcp), whose author had foreseen it. It is new with that fix.

**Cause.** The read's reply fills the client's receive window, so its kernel acknowledges nothing new. The held writes fill the connection's 4 MiB, so the host stops reading, and the client never gets to read.

**Fix** (R10). Most first writes [no longer need a sign of life](first-write-before-a-close-is-lost.md). Where one does, a connection that can send no more and shows none for 10 s is closed. It has been counted by then, and
the disk's other writers, which have been idle for as long, are displaced. So its next connection needs none. New bytes from the client can't count as a sign of life, since the host doesn't know how many a dead client's kernel may hold.

**Test.** `regressions/clients/blocking-client-waits-for-ever` and `moved-blocking-client-waits`.

**Cost.** After a move, or beside a writer, such a client waits 10 s, and has to reconnect. So does one that is paused just then, with its receive window full. An idle writer beside it has to reconnect too.
