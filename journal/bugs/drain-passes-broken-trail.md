# A drain passed a broken trail

**Found by** a model, as the tester `array`.

**How it showed.** A running disk lost a small segment with no live data. Drains succeeded, but no other host could open the disk, and its reopen lost the later writes.

**Cause.** A position needs all headers since its checkpoint, and a drain looked only at the last.

**Fix.** A drain reads them all. If an earlier one is lost, the owner writes a checkpoint from its memory, and the drain waits for that. A durable flush had [the same gap](durable-flush-passes-broken-trail.md).

**Test.** The script [drain-passes-broken-trail](../../crates/lab/tests/regressions/proofs/drain-passes-broken-trail).

**Cost.** Up to 32 more small reads for each drained disk, side by side. Not measured.
