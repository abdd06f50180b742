# A TCP client that doesn't read while it sends its first write waits for ever (open)

**How it shows.** A client with one thread and a blocking socket asks for 1 MiB, and sends its first write, of 16 MiB or more, before it takes the reply. Both ends then wait for good, with no fault (P37).
Nothing is lost or wrong. QEMU, libnbd and fio read while they send, and did not meet it.

**Found by** a tester of [the sign of life](dead-destination-writes-late.md#over-tcp), whose author had foreseen it. It is new with that fix.

**Cause.** The read's reply fills the client's receive window, so its kernel acknowledges nothing new. The held writes fill the connection's 4 MiB, so the host stops reading, and the client never gets to read.

**The fix to try.** Count new bytes from the client as a sign of life too, once more have come than a dead client's kernel could have held. That bound is not known to the host, and the bytes would need room. This has not been tried.

**Test.** `known_issues/blocking-client-waits-for-ever` is expected to fail.
