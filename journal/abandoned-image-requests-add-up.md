# The array's requests for abandoned reads of a large image pile up (open)

**How it showed.** While an image of 3 GiB hung, a client sent 32 reads of 4 KiB, each of another part of it, hung up and connected again, 1,536 times. A daemon of 32 MiB grew to about 130 (P55, R30), and to 56 if nothing hung.
A developer found it in the search for [a peak that had been seen](suspicions.md). It takes a long hang, and a client that retries fast or many clients. Nothing is lost or wrong.

**Cause.** A hang-up [drops the pool's reads and waiters](abandoned-image-reads-outgrow-memory.md), but not their requests to the array. `ArrayQueue::read` sends a waiting guest's at once, however many are out, and each
takes over 1 KiB until it is answered. Only the image's size bounds their number. A clone's owner stops at [1,024 of its own](abandoned-reads-stop-flushes.md), but a client of the image itself has no owner.

**The fix to try.** Limit each image's requests at the array, keep the rest in the queue, and take them off it when their last waiter goes. The limit must not be for the host, or one image that hangs would stop the others. It has not been tried.

**Test.** `known_issues/abandoned-image-requests-add-up` is expected to fail. It has 5 GiB, hangs up only once the daemon has taken the reads, waits 20 ms and not 5, and makes up to two passes: on a busy machine the first form once stayed at 96 MiB.
