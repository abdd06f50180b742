# oldest-segment-blocks-write-back-that-frees-room

**Found** by a model that tested the fixes of late writes, which had caused it.

**How it shows.** On a full array, a write-back that would free 42 MiB never starts.

**Cause.** Its last resort was the oldest segment, which alone would have grown.

**Fix.** The round is then judged as a whole, by the holes that it really fills.

**Test.** `regressions/late_writes/oldest-segment-blocks-write-back-that-frees-room`.
