# One forwarded read for each of many hung disks takes their owner past its memory

**How it showed.** The redo logs of 80 disks of one host hung, and a client on a large host gave up one read of 1 MiB of each. The owner, a daemon of 32 MiB, peaked at 114 in two runs of two, where P55 allows 96. With nothing hung it peaked
at 63. With 160 disks it peaked at 205. No data is wrong. Found by a tester of [the fix that brought it in](hung-disks-stop-forwarded-reads.md).

**Promise.** P55, R30.

**Cause.** A disk may always begin one forwarded read (`Memory::has_room_for_forwarded`), of up to 1 MiB, which is held until the check of its redo log has passed. The cache makes way, but only as far as it has anything to give.
So it takes more hung disks than the host has MiB of cache.

**A fix to try.** None has been built. Granting that one read only while the cache could make way would bring back the earlier bug, from as many hung disks on. Pieces of 128 KiB, once the host's 24 MiB are taken,
would need eight times as many disks, and a forwarded read can't be answered in pieces today.

**Test.** `regressions/clients/hung-disks-outgrow-memory`.

**Closed** with the redo log. The script [passes on the new store](switch-tests-clients.md).
