# read-across-new-write-needs-array

**Found** by a model, as a tester, by reading `disk/src/procedures/stored.rs`.

**How it shows.** A clone's guest has read a block of its image. The array hangs, and the guest writes the next block. Each of the two can be read, but one read of both waits until the array is back. It doesn't if the guest had read the second block before writing it. Nothing is lost.

**Promise.** P45: with the array down, cached reads go on.

**Cause.** `Gathering::fill_from` asks the pool for the whole of each extent that the map calls unwritten, also for its blocks that the log has. The image's version of such a block is then read from the array, and thrown away. Only a disk's own blocks are filtered by `lacks_any` one by one.

**Fix.** It asks only for the runs of blocks that it lacks.

**Test.** The script of this name, which failed before.

**Cost.** Such a read may make several requests to the pool, as it does anyway once those writes are logged.
That shifts the timing of the scoreboard's rows, so its figures were written anew. The array's ops are the same to within 0.4% in `login`, `office` and `unaligned`. Three figures had left their bounds:

| Figure | Before | After | With no fix, and one more byte in each heartbeat |
|---|--:|--:|--:|
| `login`, drain s | 4.59 | 7.28 | 5.86 |
| `rush`, busiest driver % | 17.7 | 19.9 | within its bounds |
| `morning-few-ops`, p99 s | 12.8 | 10.6 | 8.81 |

So chance alone moves two of them by a quarter or more. Nothing shows that it explains all of the change.
