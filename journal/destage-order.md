# What to destage next, and how much memory may be dirty

All rivals here can be selected at `468ff9e` or `33fdb0f` with `BLOCKPOOL_WRITE_TRIAL`, and were removed in `8f26f69`.

## When, and which disk

A storm's writes need two thirds of the array even when merged, and its first seconds need all of it for reads. Four choices
on `storm-small` at `468ff9e`, in turn, seeds 1 to 3. The machine was busy, and the waits follow the generator's lateness more
than the policy; the counts don't. *Cold* is the time until 90% of the array's reads are done.

| | ops for writes, times those issued | of them while cold | peak dirty, MiB | p99 wait, s |
|---|---|---|---|---|
| At once, oldest disk first | 0.688, 0.692, 0.692 | 13,305, 15,438, 14,497 | 389, 392, 403 | 12.3, 12.6, 13.3 |
| A second after a disk falls quiet | 0.624, 0.623, 0.624 | 4,166, 6,478, 5,867 | 465, 498, 452 | 11.7, 11.1, 12.2 |
| The same, but not while the host has many misses | 0.622, 0.621, 0.622 | 345, 639, 374 | 668, 596, 740 | 12.1, 9.6, 14.0 |
| The same, largest backlog first | 0.619, 0.621, 0.623 | 104, 687, 175 | 573, 587, 653 | 9.6, 10.5, 11.2 |

The third is kept. Waiting saves a tenth of the ops. Holding back while the cache is cold takes nine tenths of the writes out of
the reads' way; **no gain in the wait could be shown** through the noise, and it costs 40% more dirty data at the peak.

Largest first has the lowest waits here, but while the cache is cold, which decides the p99, neither order sends more than
a few hundred ops, so that is taken for noise. In a shortened `burst` on a quiet machine the two were alike too (longest write
2.04, 1.99, 2.07 s against 2.11, 2.04, 2.10). It never reaches a quiet disk while heavy ones write, so it doesn't bound the age
of dirty data. That decided it.

Age is bounded only as far as the array allows: a block is due after 30 s, and under overload waits its turn behind the whole
backlog, which in `burst` is three minutes.

## The split of memory

The cache always had whatever the logs didn't use, up to the logs' fixed ceiling of 60%. But a larger backlog only carries a
longer burst, while each popular block that it pushes out is a read that the array must do again. Now (`split.rs`, `45acecf`)
the ceiling falls, to a third of itself at the least, to leave room for blocks that have been read more than once. It never
falls so fast that writers stop.

`storm-small --memory 96MiB`, where the boot set is half the pool; two seeds, on a busy machine, at `9fde8a9`:

| | array reads | ops for writes, times those issued | peak dirty, MiB | p99 wait, s |
|---|---|---|---|---|
| Fixed ceiling | 91,474, 32,231 | 0.668, 0.672 | 374, 229 | 35.8, 15.7 |
| Following the cache | 27,309, 29,911 | 0.709, 0.684 | 161, 214 | 24.1, 13.6 |

With the fixed ceiling, one run of two tipped over: the backlog evicted the boot set, the reads held destage back, and the
backlog grew further. Two runs are thin evidence. The price is less merging. At the usual 512 MiB the ceiling is not lowered.

## What is destaged stays in the cache, unless it is a flood

After a shortened `burst` with the first destage, 61% of the boot set was left in the pool: blocks that had been read once were
washed out by blocks that had been written once. A throttled writer's blocks are now kept only as local copies, in memory that
nothing else wants. Afterwards the figure was 99.4 to 99.5%, though the pool had other changes in between. Such a disk is cold for
its own writes if it moves.
