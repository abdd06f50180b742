# Long upkeep of a closed disk never ends

**Found by** a model, as tester `array`.

**How it showed.** On a slow array, a closed disk's folder grew by the cleaner's copies and fell back, every five minutes.

**Cause.** Each look of the sweeper cancelled the work of the last, and a round of cleaning was all or nothing.

**Fix.** The work outlives the look, and later looks leave that disk out. A round copies one segment's worth, or a fiftieth of the live data if that is more, and cleaning stays due until the goal is reached.
A closed disk's write-back commits every 30 s.

**Cost.** More commits, and the map is read twice for each round. That is at most as much as the round copies. Not measured.

**Test.** `regressions/upkeep/long-upkeep-of-closed-disk-never-ends`, which is too long for CI, and `a_disk_is_cleaned_although_no_owner_stays_…` in `crates/store/tests/store/bounds.rs`.
