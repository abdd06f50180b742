# short-pause-hangs-cached-read

**Found** by a model, as a tester, after one play of `array_down` on a busy machine had left a read of cached blocks unanswered.

**How it shows.** The array hangs. A guest reads blocks that only other hosts have cached, while one of those is paused for 3 s. That host holds no log of the disk. It comes back with its whole cache, but the read waits until the array is back. Without the pause, or with one of 0.5 s, it is answered. Nothing is lost.

**Promise.** P45: with the array down, cached reads go on. Its only exception is a disk that loses a holder.

**Cause.** By reading: a lookup in the pool ends in bounded time, and the read then falls through to the array for good. Nothing asks the pool again while that request hangs.

**Fix.** The cause was rather that a silent home's asks go to the next, and never come back. Now a guest's host asks the page's home again each second. A lookup by fingerprint is still made only once,
so a block that only a paused host has, under another name, still waits for the array. No test shows that. The script of this name failed before, as did `a_read_that_hangs_at_the_array_…`.

**A wrong first version.** A guest waited for the repeated ask even after the array had failed its block, and there always was one. Four of 3,000 trials were stuck. Now such an ask holds nobody.
