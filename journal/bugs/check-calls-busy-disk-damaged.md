# check-calls-busy-disk-damaged

**Found** by a model, as tester admin. `disk check` called a sound disk damaged while its owner wrote a checkpoint.

**Cause.** The check of a plain disk opened the last checkpoint before the third copy of its header was written.

**Fix.** Beyond the newest record it takes only a checkpoint that is finished. No other's write-back can have begun.

**Test.** The script of this name. **Cost.** One more read.
