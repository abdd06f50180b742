# What the fixes of 0.3.0 cost

These figures of the storm model have moved by more than the scoreboard allows.
The last column also has [records that count against the pace](records-count-against-the-pace.md), and is the committed one.

| Row | Figure | Before | With the fixes | And the pace |
|---|---|---|---|---|
| `rush` | Read ops | 54,317 | 62,638 | 62,481 |
| `login` | p99 wait, s | 38.5 | 38.9 | 42.8 |
| `burst` | p99 wait, s | 1.21 | 1.38 | 1.32 |
| | Median and warm median, s | 0.851, 0.838 | 1.06, 1.03 | 1.03, 1.01 |
| | Read ops | 30,608 | 35,307 | 35,055 |
| | Read-backs among them | 14,141 | 18,272 | 18,061 |
| `burst-wide` | p99 wait, s | 0.974 | 1.14 | 1.17 |
| | Median and warm median, s | 0.725, 0.715 | 0.902, 0.902 | 0.905, 0.910 |
| | Read ops | 26,791 | 32,380 | 32,144 |
| | Read-backs among them | 15,234 | 20,137 | 19,887 |
| `hot-blocks` | Read ops | 22,511 | 26,605 | 26,605 |
| | Looks among them | 14,427 | 18,519 | 18,519 |
| `morning-few-ops` | p99 wait, s | 8.66 | 10.3 | 9.39 |
| `patch` | Read ops | 27,228 | 30,704 | 30,287 |
| | Read-backs among them | 5,754 | 9,152 | 8,978 |
| | Flushes and other changes | 1,597 | 2,358 | 2,372 |

## Causes that were measured

**Looks, and the bursts' waits.** The first look at a disk of which etcd knows nothing now lists its folder, to notice an old head. The model makes its disks behind etcd's back, so each pays that op as its desktop starts.
Without the listing, `burst` has a median of 0.844 s and a p99 of 1.16 s. A real disk is in etcd from its creation on, so it pays then, or after etcd has lost it. The model was left as it is.

**`morning-few-ops` moves by chance.** Its p99 is from one run. Without the listing it was 11.1 s, and without the `.epoch` file as well it was 14.4 s.

**So does `login`.** With its chance reshuffled twice, its p99 was 40.8 and 40.1 s without the change to the pace, and 41.2 and 39.1 s with it.

**The pace.** It takes `rush` from a median of 9.11 s to 9.41 s and from a p99 of 15.2 s to 16.0 s, and the p99 of reads in `burst` from 28.2 ms down to 25.6 ms.
These are single runs, so some of this may be chance.

## Causes that were read from the code

**Read-backs.** A drain now reads every header since the checkpoint, up to 32 for each disk, and these rows end with a drain. In `burst` that takes 6.54 s instead of 4.97 s.
A sweep also confirms its folder once more, and a takeover confirms a new base.

**Other changes.** Each epoch that logs makes an `.epoch` file, and a file is renamed before it is deleted. In `patch` every disk gets a new epoch, and sweeps the last one's files.

## Single requests, on real processes

fio's NBD engine made random requests of 4 KiB for 3 s, on a cached layered disk of 64 MiB in a lab of three hosts. The machine was a quiet VM with 32 AMD EPYC cores.
f518cb3a and 4a5eed5e ran in turn, three times each. The figures are requests a second: the median, and the range.

| Load | f518cb3a | With the fixes, in a VM | With `clock_may_stop = false` |
|---|---|---|---|
| Reads, one at a time | 8,866 (7,596 to 9,141) | 4,449 (4,083 to 4,840) | 8,324 (8,156 to 9,366) |
| Reads, 32 at a time | 112,335 (99,568 to 112,796) | 87,107 (84,475 to 91,841) | 114,581 (98,362 to 123,724) |
| Writes, one at a time | 4,399 (4,375 to 4,445) | 4,046 (4,018 to 4,086) | 3,978 (3,973 to 4,044) |
| Writes, 32 at a time | 43,826 (35,130 to 46,874) | 34,980 (28,997 to 45,817) | 20,031 (18,420 to 44,211) |

A host in a VM pays a round trip for each read, and bare metal pays nothing. Single writes are 8% slower, and the cause is not traced.
Deep writes vary too much to say. The last column ran after the middle one in the same lab, so it began with that one's backlog.

## The fixes after 3bd29fad

3bd29fad and 061b97ed ran in turn in the same way, in a VM.

| Load | 3bd29fad | 061b97ed |
|---|---|---|
| Reads, one at a time | 4,709 (4,357 to 4,919) | 4,850 (4,670 to 5,210) |
| Writes, one at a time | 4,590 (4,296 to 4,899) | 4,533 (4,150 to 4,702) |
| Writes, 32 at a time | 49,500 (47,700 to 55,600) | 46,500 (46,100 to 50,000) |
| A write and a durable flush | 514 (448 to 515) | 411 (407 to 451) |

So durable flushes are about a fifth slower. They now confirm earlier segments, and batches repeat earlier headers. Neither was timed alone.

These figures of the storm model have moved by more than the scoreboard allows. None was traced.

| Row | Figure | Before | After |
|---|---|---|---|
| `burst-wide` | p99 of writes, ms | 379 | 573 |
| | Writes not taken, % | 4.35 | 7.06 |
| | Oldest unlogged write, s | 18.7 | 25.4 |
| `morning-few-ops` | p99 wait, s | 9.39 | 12.8 |
| `login` | Drain, s | 7.35 | 4.59 |

## The fixes after 01f35fa8

01f35fa8 and bb744153 ran in turn, three times each, with 6 s for each load on disks of 256 MiB.

| Load | 01f35fa8 | bb744153 |
|---|---|---|
| Reads, one at a time | 4,197 (4,033 to 4,565) | 4,769 (4,710 to 4,819) |
| Writes, one at a time | 4,227 (4,068 to 4,329) | 4,334 (4,297 to 4,589) |
| Writes, 32 at a time | 39,700 (39,100 to 42,300) | 49,100 (45,500 to 50,100) |
| A write and a durable flush | 455 (419 to 507) | 458 (425 to 522) |

Nothing got slower there. No fix aimed at the gains, and they are not traced. A durable flush now also waits for the host's own disk, which in this lab is the array's too, so a slow one would cost more.

## All the fixes, from f518cb3a to ee701e2f

The two release builds ran in turn, three times each, on a VM with 32 AMD EPYC cores that ran nothing else. Each was played by its own `blockpool-lab`, with new seeds:
`run storm-small`, `run workday --spread 40s` and `single-requests --rounds 1 --time 1s --only reads,writes`. The figures are medians, with the range.
No run had a wrong read or an error, and every check after a drain passed.

| Load | Figure | f518cb3a | ee701e2f |
|---|---|---|---|
| `storm-small` | Median wait, s | 0.960 (0.947 to 1.00) | 0.983 (0.915 to 0.988) |
| | p99 wait, s | 12.0 (11.6 to 12.8) | 12.2 (11.7 to 12.5) |
| | Array ops, thousands | 92.1 (91.2 to 92.5) | 95.3 (94.7 to 95.5) |
| | Reads among them | 36.8 (36.4 to 37.1) | 38.9 (38.8 to 39.2) |
| | Drain, s | 3.68 (3.48 to 3.71) | 4.89 (4.40 to 4.95) |
| `workday` | Median wait, s | 5.55 (5.48 to 5.86) | 5.52 (5.19 to 5.96) |
| | p99 wait, s | 7.32 (7.26 to 7.46) | 7.01 (6.96 to 7.60) |
| | Array ops, thousands | 116.6 (116.2 to 116.9) | 122.6 (122.1 to 122.9) |
| | Reads among them | 57.1 (57.0 to 57.3) | 62.3 (62.0 to 63.1) |
| | Drain, s | 5.43 (5.30 to 5.91) | 7.92 (7.84 to 8.00) |
| | CPU for a request, µs | 523 (514 to 535) | 563 (540 to 563) |
| Local hits of 4 KiB | p50, µs | 105 (97 to 117) | 212 (210 to 214) |
| | p99, µs | 204 (169 to 206) | 412 (395 to 412) |
| | At 4 x 32, thousands a second | 311 (297 to 459) | 107 (96 to 124) |
| Remote hits of 4 KiB | p50, µs | 200 (181 to 232) | 297 (289 to 326) |
| | p99, µs | 416 (379 to 428) | 514 (485 to 700) |
| Remote hits of 128 KiB | p50, µs | 449 (395 to 545) | 537 (490 to 594) |
| Writes of 4 KiB, one peer | p50, µs | 210 (183 to 214) | 208 (198 to 232) |
| | p99, µs | 354 (342 to 408) | 391 (354 to 416) |
| | At 4 x 32, thousands a second | 98.6 (97.9 to 99.3) | 96.8 (95.7 to 99.6) |

The desktops' waits and the single writes have ranges that overlap. The array does 3 to 5% more ops, mostly reads, and drains take 33 to 46% longer. A request of `workday` takes 8% more CPU.

A local hit takes twice as long, and deep reads reach a third of their rate, which is a greater loss than the fifth measured above on one connection.
The likely cause is the round trip that a host in a VM pays for each read. `single-requests` pays it, and was not repeated without it.
`run` sets `clock_may_stop = false`, so **the two scenarios stand for bare metal**, and don't show what hosts in VMs pay. The loads of `single-requests` were short, so its figures are rough.
