# Abandoned reads stopped a live guest's flushes (open for an image's cached blocks)

**How it showed.** A tester of [the fix for abandoned reads](abandoned-reads-outgrow-memory.md) found it, and it was new with that fix. A volume hung, and killed clients left 1,280 reads of it behind.
The guest's flush and its read of a block in memory then waited until the array answered, against P45. Nothing was lost or wrong.

**Cause.** While 1,024 requests were out for nobody, `Owner::step_reads` took nothing from its queue, and flushes are in that queue too.

**Fix** (R30). Every read and flush begins. The limit is kept for each source: the pool, the image, the redo log and the volume. A block whose source is at its limit is postponed, and looked up again
when that source has room. A postponed block has no request out, so nothing is left of it if its client hangs up.

**Test.** `regressions/clients/abandoned-reads-stop-flushes` and `abandoned-reads-stop-cached-reads`.

**Cost.** A disk can have four times as many requests out for nobody. A write to part of a block now waits too, if the old content must come from a source that is at its limit.

**What is left.** The pool answers for an image's blocks whether they are cached or not, and the owner can't tell which beforehand. So when the requests that hang are for a clone's image, its cached blocks wait too.
`abandoned-reads-stop-image-reads` is expected to fail. The fix to try gives the pool a request that never goes to the array.
