# durable-flush-passes-broken-trail

**Found** by a model that read the fix of [drain-passes-broken-trail](drain-passes-broken-trail.md). A running disk lost a small segment. A later durable flush was answered, but no other host could open the disk, and its reopen lost that write.

**Cause.** A position needs all headers since its checkpoint, and only a drain looked at them.

**Fix.** While flushes are durable, the owner reads the end of each earlier segment as it records a position. If one is lost, it reports nothing as durable until it has written a checkpoint from its memory.
Damage to both copies of a header in the middle of a segment is still found only by a drain or a check.

**Test.** The script of this name.

**Cost.** One small read for each such segment and flush, beside the record's own requests. A checkpoint ends that until the next new segment. Not measured.
