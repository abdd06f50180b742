# A drain waited for ever for a volume that was gone

**How it showed.** After `rm` of a disk's volume, `drain` and `disk release` neither returned nor said a word.

**Cause.** The owner tries again for ever, as it should, and the command had no reason to stop waiting.

**Fix.** Every 15 s, if the disk's oldest write has not become younger, the command looks for the volume. If the array is there and the volume or its name is not, it ends with one line. Reopen drains in the same way.

**Test.** `a_drain_and_a_release_say_that_a_volume_is_gone`.

**Cost.** One flush of the volume in 15 s for each drain that is not advancing.

## A volume that fails or hangs

This is `drain-says-nothing-of-failing-volume`. Such trouble may pass, so the drain rightly goes on waiting, but it said nothing. At the same check it now prints what the disk's
host finds wrong with the array, the volume or the redo log, once for each reason. The script of that name plays a volume that fails and one that hangs, and checks that the drain ends afterwards.
