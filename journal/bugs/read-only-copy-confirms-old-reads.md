# read-only-copy-confirms-old-reads

**Found** by a model that tested reads.

**How it shows.** A host reads a closed disk, gets a copy of the array at its mount point, and is cut off. The disk is written elsewhere, and the reader goes on getting the old content.

**Cause.** Only writes waited for the trial. The copy confirmed the head, and lacked the taker's notice.

**Fix.** Nothing is answered from [a doubted directory](../a-doubted-directory.md), and no directory that has replaced another confirms a head before its trial.

**Test.** `regressions/going_back/read-only-copy-confirms-old-reads`.
