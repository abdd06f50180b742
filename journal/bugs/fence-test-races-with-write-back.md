# fence-test-races-with-write-back

**Found by** a fixer's run, in which `a_reopen_says_that_the_volume_waits_for_a_fence_and_may_be_run_again` failed once: the reopen needed no fence. About 200 runs under load didn't repeat that, but 4 of them failed at the last line.

**Cause.** The test had two races.

- It took for granted that the owner dies before its write-back ends. In the failed run the folder had only the dead owner's last segment, so nothing seems to have been left to write back.
- Its last write moves the disk, and the new owner fences the living former one. A reopen in that moment is refused too, but names that fence.

**Fix.** The test stops the owner's writer process and flushes one more write. At its end it waits out the fence of a living host, and every reopen meanwhile must be refused.

**Test.** The test itself, with all its former checks.

**Cost.** None for the product.
