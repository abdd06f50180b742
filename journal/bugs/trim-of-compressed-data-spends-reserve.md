# trim-of-compressed-data-spends-reserve

**Found** by a model that tested the fixes of late writes, which had caused it.

**How it shows.** On a full array, the writes before a trim of compressed data spend the reserve for good. An orderly shutdown then loses other disks' writes.

**Cause.** The fix of [trim-behind-one-write-frees-nothing](trim-behind-one-write-frees-nothing.md) counted each trimmed block as 4 KiB that would come back.

**Fix.** That fix is undone.

**Test.** `regressions/late_writes/trim-of-compressed-data-spends-reserve`.
