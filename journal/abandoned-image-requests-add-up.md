# The array's requests for abandoned reads of a large image piled up

**How it showed.** While an image of 3 GiB hung, a client sent 32 reads of 4 KiB, each of another part of it, hung up and connected again, 1,536 times. A daemon of 32 MiB grew to about 130 (P55, R30), and to 56 if nothing hung.
A developer found it in the search for [a peak that had been seen](suspicions.md). It takes a long hang, and a client that retries fast or many clients. Nothing is lost or wrong.

**Cause.** A hang-up [dropped the pool's reads and waiters](abandoned-image-reads-outgrow-memory.md), but not their requests to the array. `ArrayQueue::read` sent a waiting guest's at once, however many were out, and each
takes over 1 KiB until it is answered. Only the image's size bounded their number. A clone's owner stops at [1,024 of its own](abandoned-reads-stop-flushes.md), but a client of the image itself has no owner.

**Fix** (R30). While an image has 2,048 requests at the array, its further reads wait in the queue, in order. Each tick drops those in pages that nobody waits for. The limit is not for the host, or one image that hangs would stop the others.

**Cost.** A few MiB stay for each image that hangs. Prefetches in a page that is dropped are given up with it.

**Tests.** `regressions/clients/abandoned-image-requests-add-up`, in which the daemon now reaches 51 MiB, and `reads_of_an_image_that_hangs_…` in the pool's `memory.rs`.
