# Each disk's forwarded reads could take 16 MiB beyond the memory

**How it showed.** The redo logs of six disks hung, and clients on another host than their owner hung up on 48 reads of 512 KiB of each. The owner, a daemon of 32 MiB, grew to 124 (P55, R30). A developer found it in the search for
[a peak that had been seen](suspicions.md).

**Cause.** [The limit on forwarded reads](forwarded-reads-outgrow-memory.md) was for each disk, and the cache didn't make way for them.

**Fix** (R30). The 16 MiB are for all of a host's disks. Another 8 MiB are for disks that have less than 128 KiB under way, so that one which hangs doesn't stop the others. The cache makes way for all beyond 8 MiB.

**Test.** `regressions/clients/forwarded-reads-add-up`, which now peaks at 55 MiB.

**Cost.** While the 16 MiB are taken, another disk's large forwarded reads go one at a time. Eight or more further disks with such reads can take the 8 MiB too, whether they hang or are only busy.
The rest then have [one read at a time](hung-disks-stop-forwarded-reads.md).
