# A linked clone lost drained writes to one bad bit

**How it showed.** Two linked clones wrote and wiped blocks, and were drained while their guests went on. After a power cut, with one bit
of a batch flipped, the drained zeros held the image again. If the bit was in the last batch, so did the drained data.

**Cause.** A drain returned once its writes were applied. A note that lists them followed only when the disk came to rest, so until then only the
ring said which blocks the volume holds. Damage to the last batch also passed for an old copy, since no note had its mark.

**Fix.** A drain returns only once a note that was made after its writes were applied counts (R24). The owner writes that note even if it frees nothing.
This holds for every disk. The first form of the fix trusted a note that an unfenced former owner had written and not flushed, which the simulator's seed 16779869 showed.

**Tests.** `a_drain_beside_a_busy_guest_returns_only_once_a_note_lists_its_blocks` in the log's corners. The simulator no longer excuses a drained block that
only the chain has: the note itself must list it. It finds the planted bug `DrainWithoutNote`, which is the old behaviour.

**Cost.** A drain of a disk in use takes up to one more write and flush of its redo log, and waits while the redo log can't be written.

**What is left.** The simulator's `check_drained` excuses no unlisted block. It skips a drain only if the disk is deleted, or if the drain was asked for
before an old copy displaced the disk's files (R25).
