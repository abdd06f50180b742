# trim-waits-behind-its-batch

**Found** by a model, as a tester. The array has 7 MiB free. A thin plain disk's guest trims 42 MiB, and writes 10 MiB within the same 5 s. The trim never frees its room, and no drain ends, against P3 and P88.

**Cause.** Trim and writes share a cut. `Logger::batch` logs a cut whole or not at all, so the trim never gets to the round that writes only trims back.

**Open.** The script of this name shows it.
