# A handover's bookmark takes the new owner past its memory

**How it showed.** A guest on a host of 2 GiB trims 786,000 scattered blocks, and moves to a host of 64 MiB before they are applied. That daemon peaked at 216 MiB, and at 281 with a million
trims. If the former owner has been restarted, so that the same entries are read from the redo log, it peaks at 88. No fault is needed, and no data is wrong. Found by a tester of
[the limit on handed fingerprints](handed-map-outgrows-memory.md).

**Promise.** P55, R30.

**Cause.** That limit is only for fingerprints. `Sealing::merge` keeps every page of the bookmark, uncounted, and `Bookmark::resume` builds all its entries before the chain's reader cuts them to a range that fits.

**Fix** (R17). A takeover drops a bookmark that has more entries than its host's own disks could have yet to apply (`Memory::could_take`). The chain is then read from its note, as after a crash.

**Test.** `regressions/clients/handed-bookmark-outgrows-memory`. The new owner peaked at 216 MiB without the fix, and at 92 with it.

**Cost.** Such a handover reads the whole chain, applies again what the former owner had applied since its note, and has only the note's witnesses.

**Limit.** By reading: smaller bookmarks of several disks at once are still uncounted.
