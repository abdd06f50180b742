# Never slower than no cache

On a load made from recordings of real servers, 0.2.0 waited 1.4 times as long as the bare array, and made 2.2 times its reads. The aim was half its wait, with at most 1.2 times its reads.
That load isn't here, so `servers` was written from its description, and not changed once it had been played. Before this work it gave 2.1 times the bare array's 37,561 reads.

## What the reads were for

In the model, of 81,324 on layered disks:

| | ops | why |
|---|--:|---|
| Old content for partial writes | 46,399 | Each end of an unaligned write was a read of its own |
| Guests' reads | 28,401 | An unaligned 64 KiB is 17 blocks, and so two ops |
| Reading batches back, maps, heads | 6,524 | |

Plain disks added 46,388 for write-back, half of them to read segments whose blocks were still in memory.

## What each change gains

Model, `servers`, one run each. Sharing the reads that are under way is in all rows but the first, since the others need it.

| | read ops | p99 s | median s |
|---|--:|--:|--:|
| Before (3ad9a521) | 81,324 | 17.1 | 1.14 |
| Reads share what is under way | 73,677 | 17.0 | 1.14 |
| and riders alone | 50,195 | 16.2 | 0.50 |
| and reading runs ahead alone | 71,385 | 8.6 | 0.78 |
| and joining writes that meet in a block, alone | 70,511 | 15.6 | 1.14 |
| the same, waiting 2 ms for the next write | 66,434 | 15.7 | 1.14 |

With all of them, how far to read ahead trades ops for waiting:

| share of the run, and limit | read ops | p99 s |
|---|--:|--:|
| none | 42,739 | 14.7 |
| **a quarter, 512 KiB** | 44,545 | 8.4 |
| a quarter, 1 MiB | 45,217 | 8.2 |
| half, 256 KiB | 44,838 | 8.2 |
| half, 1 MiB | 47,126 | 7.3 |
| all, 1 MiB | 49,127 | 6.8 |

These differ only in two constants, which were chosen on this load and seed. Write-back from memory takes `servers-plain` from 92,680 to 67,536, without reading ahead.

## On real processes

Seed 1, one run each, development builds, on a machine with a load of over 100. Only the counts mean much.

| | read ops | to the bare array's | p99 s |
|---|--:|--:|--:|
| Bare array | 37,561 | | 28.9 |
| 0.2.0 | 134,941 | 3.59 | 39.4 |
| Layered: before; after | 79,545; 44,650 | 2.12; 1.19 | 28.4; 19.2 |
| Plain: before; after | 133,142; 67,319 | 3.54; 1.79 | 29.8; 15.3 |

So half the wait is not shown on real processes. The model's 8.4 s is 0.29 of that run of the bare array, and a quiet machine has to decide.

## What stops it

- **Plain disks miss the aim for reads.** Some 20,000 are left for write-back, which reads a block of every write back (D13). Those samples are what notices a volume that goes back, so they stay.
- **A partial write still waits for its block,** which is 18,000 of the reads. Acknowledging it first would put partial blocks into logs, rescues and takeovers, and a bad old block would then cost an acknowledged write. That was not built.

## What it costs

Bytes, for ops. `servers` reads 2,240 MiB and not 1,224, `own-files` 2,714 and not 1,849, `moves` 1,122 and not 706, and `write-burst` 17,714 and not 10,037. Their read ops fall by 15 to 45%.
Reads of a home volume now bridge gaps within an op, as those of segments did, which also counts in the last two.

The first version let 8,192 hung reads all take riders, and a daemon of 512 MiB grew to 570. Guesses now stop while the host waits for 2 MiB.

## Found on the way

With these changes the simulator's seed 461 lost a reopened state. The array had gone back to between a batch's write and its flush. Other files proved that position, so the reopen didn't flush it, and a power cut took it.
`find_end` now also flushes whatever it falls back to.

`pacing_converges_…` went from a read p99 of 23 ms to 41. With riders, runs, packs and copying from memory all switched off, its seeds 0, 2, 3 and 4 gave 24, 40, 47 and 25 ms.
So the pacer had two modes before, and these changes moved the tested seed into the worse one, in which batches are late.
