# drain-of-many-disks-outgrows-memory

**Found** by CI, where `hung-disks-outgrow-memory` failed by 1 MiB.

**How it shows.** A drain of 160 plain disks took a daemon of 32 MiB to 99 MiB, where P55 allows 96. With 183ea040 it took 93. Each figure is from three runs.

**Cause.** A heap profile showed mostly futures, and few blocks. The store's `side_by_side` kept each future in a list and again in its queue, which has one more slot of that size, and its calls nest. Each command's task also had room for the largest command.

**Fix.** Those futures are boxed, so each takes its room once, and only while it is needed. The same drain now peaks at 80 MiB, in two runs.

**Test.** `clients/hung-disks-outgrow-memory`, unchanged.
