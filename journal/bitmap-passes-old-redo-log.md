# A bit that the guest has set lets reopen apply an old redo log over newer data

**How it showed.** A guest writes a block and drains, so that it is the only witness. It writes 64 KiB, and the redo log is copied. It writes them again, sets one bit in the witness, as in a bitmap, and flushes durably.
All that reaches the volume. The power is cut, and the redo log goes back to the copy. The disk waits, rightly. Reopen then says that 4 KiB have changed and "all its other writes are kept", and the older 64 KiB
replace the newer. Before [one bad bit was taken for rot](rotten-witness-costs-the-log.md#two-bad-witnesses-or-no-other), it gave the redo log up and lost nothing. Found by a tester of that fix.

**Promise.** P13, R34. P13 excuses a recent copy that goes unnoticed after a power cut, but this one is noticed. The reopen's line warns only of an old *volume*, and so does power-cuts.md.

**Cause.** Reopen took a witness that was one bit off for rot, also if no other was right. It then applied the chain, and didn't keep the redo log aside. A guest's bitmaps and counters change in the same way.

**Fix.** That change was undone.

**Cost.** The bug that it had narrowed is as before.

**Test.** `known_issues/bitmap-passes-old-redo-log`.
