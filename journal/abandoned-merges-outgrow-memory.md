# Reads for partial writes of clients that had hung up were kept without limit

**How it showed.** While a disk's redo log hung, a client sent 128 writes of one sector to uncached blocks, hung up and connected again, 200 times. A daemon of 32 MiB grew to 242 (P55, R30).
A tester of the clients found it.

**Cause.** Each such write begins a read of its block's old content. The hang-up drops the write and its base, but that read has no connection (`Reader::Merge`), so
[`drop_abandoned_reads`](abandoned-reads-outgrow-memory.md) passes it by, and its data is held for the checks of R34.

**Fix** (R30). A merge's read counts as abandoned once no queued or parked write wants its block, and is dropped with the others. Its base is forgotten too, so that a later write doesn't wait for it.

**Test.** `regressions/clients/abandoned-merges-outgrow-memory`.

**Cost.** These reads count towards the 1,024 unwanted requests after which [a source is asked for nothing more](abandoned-reads-stop-flushes.md), until it answers.
