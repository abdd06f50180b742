# The reopen of a LUN that was only held back claims a loss

**How it showed.** After `recover` from a current folder, the reopen by name says that the redo log is old and that drained writes are lost. Nothing is. Found by a tester of the operator's tools.

**Promise.** P52.

**Cause.** Holding back is a mark that no chain reaches, so it gets the words for an old redo log.

**Fix.** The reopen has words of its own for a disk that was only held back.

**Cost.** None.

**What is left.** `status` and the first reopen still say that the redo log ends early.

**Test.** `regressions/operating/held-back-lun-claims-a-loss`.
