# Abandoned reads stop a live guest's flushes

**How it showed.** A tester of [the fix for abandoned reads](abandoned-reads-outgrow-memory.md) found it, and it is new with that fix. A volume hung, and killed clients left 1,280 reads of it behind.
The guest's flush and its read of a block in memory then waited until the array answered, against P45. Nothing was lost or wrong.

**Cause.** While 1,024 requests are out for nobody, `Owner::step_reads` takes nothing from its queue, and flushes are in that queue too.

**Open.** The fix to try sets aside only the reads that would ask the array. It has not been tried. The first fix stays, since without it such clients can have the daemon killed for its memory.

**Test.** `known_issues/abandoned-reads-stop-flushes` is expected to fail.
