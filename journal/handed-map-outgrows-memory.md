# A handover takes the new owner past its memory (open)

**How it shows.** A guest has read 16 GiB of its own disk, and moves. From a host of 2 GiB to one of 64 MiB, the second peaked at 164 to 180 MiB. Between two of 1,280 MiB, the second with a full cache, its peak
went from 1,300 to 1,414 MiB in one run. The excess is up to a tenth of the former owner's memory for each move under way (P55, R30). No data is wrong, but a daemon that is killed for it has crashed for all its disks.

**Found by** the tester who ran the check of the promises.

**Cause.** `Sealing::merge` (`takeover/seal.rs`) keeps the fingerprints of every sealed page, with no limit and no charge. `fit_maps` (`dispatch/disks.rs`) counts and shrinks only the maps of owners, and only at the next tick.
By reading, a bookmark's entries and the maps in a former writer's log go uncounted too.

**The fix to try.** Fingerprints may be forgotten. Drop those beyond this host's free share of the maps' memory, and charge the maps of takeovers. This has not been tried.

**Test.** `known_issues/handed-map-outgrows-memory` is expected to fail.
