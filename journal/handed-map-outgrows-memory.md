# A handover takes the new owner past its memory

**How it showed.** A guest has read 16 GiB of its own disk, and moves. From a host of 2 GiB to one of 64 MiB, the second peaked at 164 to 180 MiB. Between two of 1,280 MiB, the second with a full cache, its peak
went from 1,300 to 1,414 MiB in one run. The excess is up to a tenth of the former owner's memory for each move under way (P55, R30). No data is wrong, but a daemon that is killed for it has crashed for all its disks.

**Found by** the tester who ran the check of the promises.

**Cause.** `Sealing::merge` (`takeover/seal.rs`) kept the fingerprints of every sealed page, with no limit and no charge. `fit_maps` (`dispatch/disks.rs`) counts and shrinks only the maps of owners, and only at the next tick.
By reading, a bookmark's entries and the maps in a former writer's log go uncounted too.

**Fix** (R30). Fingerprints may be forgotten. All of a host's takeovers together keep no more of them than its owners may, a tenth of its memory, and a page beyond that. The cache makes way for them.

**Test.** `regressions/clients/handed-map-outgrows-memory`. The new owner peaked at 182 MiB without the fix, and at 46 with it.

**Cost.** Blocks whose fingerprints are dropped are read from the array again, and a rollback of them is noticed only by the witnesses, as after a crash. A lone disk's map was cut to the same size at the next tick.
