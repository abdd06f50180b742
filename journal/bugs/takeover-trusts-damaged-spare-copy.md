# takeover-trusts-damaged-spare-copy

**Found** by a model that tested the fixes of late writes, which had caused it.

**How it shows.** One bit of a spare copy flips, and the owner then dies. A flushed write is lost, although its peer has run all along.

**Cause.** The peer made the copy its rescue by reading only its header, and then let its own log go.

**Fix.** It reads the copy through first, and otherwise writes a whole rescue.

**Test.** `regressions/late_writes/takeover-trusts-damaged-spare-copy`, and `a_takeover_passes_over_a_damaged_spare_copy`.
