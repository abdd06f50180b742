# export-mixes-states-across-revert

**Found** by a model, as tester newdata. A disk was reverted while `disk export` read it, and the file was a mix of both states.

**Cause.** The fix of [changing-disk-is-not-exported](changing-disk-is-not-exported.md) followed the disk across the revert. A reader leaves unwritten blocks out, so the file kept what it had there.

**Fix.** The export begins a new file if the disk has been reverted, reset, reopened or replaced, or has left a rescue.

**Test.** The script of this name. **Cost.** None.
