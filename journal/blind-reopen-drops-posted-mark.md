# A reopen that can't read the redo log drops the posted mark

**How it showed.** The power is cut during a peak, and the last batches of a busy disk are damaged. The operator's machine gets errors for that redo log while `disk reopen` runs, and the hosts don't.
The reopen succeeds, and writes of over ten seconds ago are lost without a word. If that machine can read it, the loss is reported. Found by a tester of [the posted marks](unawaited-batch-lost-silently.md).

**Promise.** R32.

**Cause.** `mark_to_reach` leaves the mark out if the chain shows damage by itself. `examine` also gives `Unreadable` or `Missing` when only this machine can't read the file. The swap then forgets the writer, and so the mark.

**Fix.** The mark is left out only if the chain was read and shows other damage.

**Cost.** If that machine can't read a redo log that also has a gap which can't be rebuilt, the sound writes before the gap may be given up. That is reported.

**Test.** `regressions/operating/blind-reopen-drops-posted-mark`.
