# A reopen took a rollback for one rotten block

**How it showed.** A volume went back after a guest had written 128 MiB directly. The reopen said that it gave up 4 KiB, and 71 MiB were gone. A tester of [that fix](rotten-witness-costs-the-log.md) found it.

**Cause.** It read only the note's witnesses, which were all older than the copy. The owner had newer ones, but recorded only the first that it missed.

**Fix** (R34). The owner records all its other witnesses with that one, later owners keep them, and the reopen reads them too. The owner itself reads no more than before.

**Tests.** `known_issues/rollback-taken-for-rot`, and `the_record_keeps_the_other_witnesses_…`.

**Cost.** The record of a disk that waits is a few kilobytes longer, and a reopen reads up to 64 blocks more.

**What is left.** A rollback that only one witness shows still looks like rot, as one [in the middle of a round](rollback-in-a-round.md) can. The reopen's line says that the volume may be an old copy.
