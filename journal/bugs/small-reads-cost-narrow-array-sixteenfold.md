# small-reads-cost-narrow-array-sixteenfold

**Found** by a model that tested the overload.

**How it showed.** Clones read 4 KiB at random from an image that didn't fit the pool, on an array whose link was its limit. The array sent 13.7 bytes for each that they read, and they got a tenth of the bare array's reads.

**Cause.** Every miss was widened to its window of 64 KiB, since that costs no more ops. Nothing asked whether those *riders* were ever read.

**Fix.** A home keeps an account for each image (`pool/src/image/riders.rs`). Every miss takes riders while those of one in five are soon used, and otherwise one miss in 32 does.
They are free while the cache has room. *Soon* means within the rides that would fill a twentieth of the cache.

**A wrong guess.** At first any use before eviction counted, and the script still gave 12.9. A cache that holds a seventh of the image answers a seventh of random reads, whatever is in it. While that was all riders, they seemed to pay.

**Cost.** On an array that is limited by ops alone, a load whose riders are seldom used can take more ops: a fifth more, and further ones if its riders would have been used late.

**Tests.** `small_reads_of_an_image_that_does_not_fit_…` in `crates/pool/tests/pool/speed.rs`, and [the script](../../crates/lab/tests/regressions/queues/small-reads-cost-narrow-array-sixteenfold).
