# reads-of-large-map-outgrow-memory

Found by a model that tested large sizes.

**How it showed.** Thousands of random reads of a disk with a million scattered blocks took a daemon of 128 MiB to 234 MiB.

**Cause.** Each lookup that missed held its pages, also after their eviction, and a copy of its leaf's runs. Nothing limited their number.

**Fix.** Runs are shared. Guests' lookups that miss take turns: one for each MiB of the page cache, from 16 to 256, and one more for each disk, so that a folder that hangs stops no other. The reads no longer raise the script's peak.

**Test.** `crates/lab/tests/regressions/memory/reads-of-large-map-outgrow-memory`, and `bounds::thousands_of_reads_that_miss_the_map_take_little_memory` in `crates/store/tests`.

**Cost.** Further misses of the map wait. While a hung folder holds the shared turns, each other disk has one miss under way at a time.
