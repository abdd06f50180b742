# After a large trim of a LUN, its guest's writes wait until all of it is read back (open)

**How it shows.** A disk is a LUN that reports a volatile cache. Its guest trims 256 GiB, as `mkfs` or `fstrim` does, and goes on writing. Once the ring is full, after 1,440 MiB, a write waited for over 150 s, when the test gave up. `status` said "OK".
With 64 GiB it was answered after 96 s. Before [the read-back](lun-loses-its-cache.md), the longest wait after 256 GiB was 17 s, and without the trim it is 1 s. The LUN was a sparse loop device. Nothing is lost. Found by a tester of that fix.

**Promise.** None of data. But no fault is needed, and guests give a request up after 30 s or so.

**Cause.** `settle_zeros` reads every trimmed byte, so a trim is applied only as fast as the LUN reads. By reading, the ring isn't freed past a batch until all of that is applied.

**Fixes to try.** Count the zeros that are yet to be applied to such a LUN as backlog, and answer trims only as fast as they are applied. Or log what is left of them again, so that the ring can be freed.
Neither has been tried. The first only moves the wait to the trim, which would still take as long as the read-back.
To read back only samples, or to discard twice and read nothing, would bring the silent loss back, if more rarely.

**Test.** `regressions/operating/lun-trim-stalls-writes`, which is expected to fail. It takes two minutes.
