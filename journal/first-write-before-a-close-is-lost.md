# A first write over TCP is dropped if its client says goodbye and closes at once (open)

**How it shows.** A libnbd client connects over TCP, sends one write of several MiB and a goodbye, and closes its socket without waiting. None of the write lands, against R10's rule for goodbyes.
With default buffers and no fault that was 3 of 10 writes of 3 to 16 MiB, and none before. The write was never answered, so no confirmed data is lost, and P16 allows it.

**Found by** a tester of [the sign of life](dead-destination-writes-late.md#over-tcp). It is new with that fix.

**Cause.** The client's kernel still holds the end of the write and the goodbye. It answers the early bytes with a reset, and throws those away. Before, the host sent nothing until it had the whole write.
A client that leaves several requests behind in this way could always lose the later ones, since the first reply has the same effect.

**The fix to try.** None is known. The goodbye is stuck behind data just as a dead client's FIN is, so the host can't tell the two apart without taking all of that data. A client that waits for the host to hang up, as `nbd_shutdown` does, loses nothing.

**Test.** `known_issues/first-write-before-a-close-is-lost` is expected to fail.
