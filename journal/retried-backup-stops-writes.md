# A backup that was tried again and again still stopped a guest while its volume hung

**How it showed.** A guest wrote a block and read it back while its volume hung. A backup on another host gave up 16 times, each time with 512 reads unanswered. Ten seconds into its next try
the disk was `recovering`, and the guest's writes waited. That broke P45. Nothing was lost or wrong. A tester of [the first fix](backup-stops-writes.md) found it.

**Cause.** Nobody tells an owner that a forwarded read's client has gone, so such reads filled its queue. It dropped later reads without a word, and said `InUse` only of a read that it held.

**Fix.** It says `InUse` of a read that it has no room for, too.

**Cost.** None.

**Test.** `regressions/clients/retried-backup-stops-writes`.
