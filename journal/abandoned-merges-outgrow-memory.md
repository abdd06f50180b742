# Reads for partial writes of clients that have hung up are kept without limit

**How it showed.** While a disk's redo log hung, a client sent 128 writes of one sector to uncached blocks, hung up and connected again, 200 times. A daemon of 32 MiB grew to 242 (P55, R30).
A tester of the clients found it.

**Cause.** Each such write begins a read of its block's old content. The hang-up drops the write and its base, but that read has no connection (`Reader::Merge`), so
[`drop_abandoned_reads`](abandoned-reads-outgrow-memory.md) passes it by, and its data is held for the checks of R34. `next_piece` also begins such reads without asking `may_begin`.

**A fix to try.** Count a merge's read as abandoned once `MergeBases` no longer awaits it or no parked write wants its block, and leave partial writes parked while `may_begin` is false.

**Test.** `known_issues/abandoned-merges-outgrow-memory`. With `CONTROL=1` nothing hangs, and the daemon takes 64 MiB.
