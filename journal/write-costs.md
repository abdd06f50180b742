# What writing costs

The new store had targets against 0.2.0, and several rows of the model had got [worse with it](switch-in-the-model.md). Most of the targets had never been measured.
Figures from real processes are single runs of a development build, on a machine with a load of 60 to 170. Their counts mean something, and their times little.
Those from the model are single runs too, and four for the table on moves.

## The targets

| | 0.2.0 | Now | With `--compressible` | Target | |
|---|--:|--:|--:|--:|---|
| A boot's ops but reads | 3,636 | 1,612 (and 1,910) | 954 | 0.36 | 0.44 to 0.53; 0.26 |
| With the login | 11,086 | 5,197 | 3,477 | 0.36 | 0.47; 0.31 |
| `burst`: ops | 945,000 (model) | 233,000 | 155,000 | 0.1 | Missed. The model's burst is a third as long. Model against model it is 0.09 |
| `burst`: drain | 354 s (model) | 19 s | 16 s | 0.1 | Met |
| `burst`: not taken; longest stall | 20%; 20 s (model) | 2.7%; 1.4 s | 0.7%; 1.2 s (and 7.9%; 2.4 s) | none; 2 s | The first is missed |
| `stream`: ops but reads, for each that was issued | 1.00 (model) | 1.098 | | 1.1 | Met. Its longest stall was 0.6 s, and an earlier 8 s didn't recur |
| `login`, p99, in the model | 55 s | 38.5 s | 25 s, with a median of 2.8 s | 0.25 | Missed |
| `scatter`, writes a second | 1,207 | 5,194 | | 10 times | 4.3 times, with the array 16% busy |
| A host dies: the others' stall, light load | | 0.08 s | | 3 s | No guest was on that host |
| With full buffers | 7 to 11 s | 7 to 11 s | | 5 s | Missed. It was 33 to 48 s |
| A migration holds writes, 64 VMs: median; worst | | 0.04; 0.45 s | | 0.5 s | Met |
| With 533 VMs, 70 migrations a second | | 0.57; 7.2 s | | 0.5 s | Missed |
| An aged clone's ops a day, read-backs and the cleaner's reads included (counted) | 257,000 | 112,000 | | 0.4 | 0.44. Its space peaks at 1.46 times |
| `database`, ops for a write, last third | 1.12 (counted) | 0.22 | | 0.6 | Met |

A boot's folder has 72 MiB, which is 1,150 ops, but the array got 96 MiB. The rest is probably the image's boot trace, which has 2.3 MB and is saved as often as every 1.25 s while a boot is recorded.
That wasn't confirmed. In a storm few boots are recorded, and the model's `head-cold` has 0.32.

`login` can't reach its target with content that doesn't compress. It has 151,000 ops of batches, of which the buffers hold 34,000, and 80,000 other ops. That is 74 s of the array, for desktops that power on within 56 s.

## Content that compresses

The store already compressed each block alone, on other threads. No load showed it.
A mark in the seed's top bits passes to every pattern, and such a block keeps 3 or 4 bits of each byte. So the lab's array, generators and checks need no option. Masks are hard to predict: two that differed by a quarter of a bit for each byte gave 2.13 and 2.14.
The model's blocks are a few repeated words, so its build has a stand-in for zstd with frames of 1,864 bytes.

A batch's compressed copy was in no budget, and one `burst` took 57 MiB more than the hosts' memory. Now two full cuts may be compressed at a time, and any further batch goes raw.
With the array stopped, that gave 28 MiB against 36, and the same ops. Waiting for room would have let one hung disk stop the others. Shrinking the cache gives no memory back.

## Moves

I first blamed write-back and the headers that each owner reads. A trace of one disk's ops showed that its log kept growing.
Each owner began a cut, a batch takes one cut, and a stay had time for at most one batch. Now a sealed log's small cuts are joined.

| `moves`, p99. 0.2.0 has 11.5 s | Alone | With joined cuts | |
|---|--:|--:|---|
| Nothing else | 17.0 s | 10.9 s | Kept |
| A host that has had the disk reads only the newer headers | 13.2 s | 10.6 s | Dropped |
| Write-back waits until the disk has been owned for 1 s | 16.3 s | 10.9 s | Dropped |
| A batch's read-backs go side by side | 17.4 s | | Dropped. The 13.2 s and the second column were measured with it |
| Inherited writes wait until they are due | | 11.1 s | Dropped |

[trials/cheaper-moves.patch](trials/cheaper-moves.patch) has those. The last is also in [trials/unhurried-inheritance.patch](trials/unhurried-inheritance.patch), and is worth another look.
On real processes with 533 VMs, it took a migration's p99 from 6.4 to 2.5 s in one run.

## The pacer

**After an outage it crawled.** An answer counted for at most eight times the mean latency. But requests pile up during an outage, and each answer raised the mean for the next.
The limit now goes by the mean when the request was sent. That alone took the stalls of `backlog-crash` from 33 to 48 s down to 8 to 10 s.

**It had two modes.** A late batch gets a fixed share of the array, and the pacer learnt its window from one that included that share. So a host kept it, and made others late.

| | Read p99 on 120 hosts, by seed | `burst-wide`: not taken; stall | `rush`, p99 | |
|---|--:|--:|--:|---|
| Before | 24 to 47 ms | 5.2%; 1.0 s | 13.1 s | |
| The share is never kept. Late hosts share 16 ops | 19 to 23 ms | 6.7%; 2.3 s | 16.1 s | A lone host on an array that has slowed is 10.5 s late |
| 24 | 21 to 23 ms | 3.1%; 0.8 s | 14.7 s | |
| 32 | 23, 37 ms | 3.2%; 1.0 s | 13.1 s | |
| 64 | | 1.8%; 1.2 s | 10.5 s | Reads in `burst-wide` take 61 ms, not 42 |
| 24, and it is kept unless several disks fill the buffers | 21 to 24 ms | 4.5%; 1.8 s | 14.7 s | Chosen |

So `rush` pays for steady reads. Also worse: `login`'s longest stall is 6.1 s and was 3.4, and `burst` leaves 0.8% of its writes and left 0.06%.
The aim for the queue went from 8 to 7 ms, since reads in a tenfold burst had come to take 15.4 ms, against a limit of 15. They now take 14.3.

| Also tried, each alone, before those changes | Result |
|---|---|
| Writes of 512 KiB | `stream`'s read-backs fall from 14% to 7%, which meets their aim. But it is no faster, its writes are unlogged for 23 s and not 17, and `login` takes 47 s and not 41 |
| Writers are slowed from 75% of the buffers, not 60% | No writer of a tenfold burst is slowed. `login` takes 43.5 s |
| Large logs go from 35%, not 15% | `rush` 12.2 s and `login` 39.3 s, but `burst-wide` leaves 8.4% |
| No extra weight for a host's first writers, or for one that is late ([patch](trials/plainer-pacer.patch)) | `login` and `rush` stay. With the later pacer, reads in a tenfold burst take 18 ms for one seed in four |

No heuristic was found that had only served the redo log.

## What stays worse than in 0.2.0

- **`write-burst` drains in 78 s, not 44.** Each write to a home volume is read back (D13). Samples would miss an array that fails over to a copy which lags by a few writes.
- **`workday`'s write p99 is 0.7 s, not 27 ms.** Writes wait behind a partial one whose block is being read. Letting them pass would weaken A4, and wasn't tried.
