# What slows logins

## Problem

In `login`, 533 desktops on 16 hosts write more than the array can take. The slowest 1% waited 52 s on real processes, against 41 s at 413b4366. The model gave 49.1 and 42.9 s.
The target was 0.7 of 413b4366. The guess was that newer features waste the array's ops. **That was wrong: the ops were the same, and were shared less fairly.**

## Every op

These are the model's, with the drain. The array does 2,667 a second, and is about 98% busy from the 13th second to the last.

| | 413b4366 | dc5e0330 | With [one floor](one-floor-for-all-hosts.md) | And floods kept |
|---|--:|--:|--:|--:|
| Batches | 150,933 | 151,333 | 151,306 | 151,224 |
| Records, new files and other changes | 6,638 | 4,299 | 4,307 | 4,384 |
| Read-backs, about 3,000 of them for the drain | 24,131 | 24,225 | 24,256 | 24,184 |
| Misses of images, merges and traces | 19,105 | 19,037 | 19,523 | 19,574 |
| Read-ahead that was used | 6,455 | 6,572 | 6,243 | 6,486 |
| Read-ahead that was not | 6,143 | 6,909 | 5,982 | 5,939 |
| Images' blocks that were read again | 136 | 85 | 143 | 472 |
| Indexes | 9,547 | 9,382 | 9,749 | 9,938 |
| Own blocks that were evicted, and read again | 9,116 | 8,618 | 10,172 | 1,084 |
| Looks | 4,026 | 2,813 | 2,904 | 2,868 |
| **In all** | **236,230** | **233,273** | **234,585** | **226,153** |
| MiB read; written | 2,418; 9,391 | 2,438; 9,407 | 2,417; 9,405 | 2,294; 9,409 |
| p99 wait, s | 42.9 | 49.1 | 39.9 | 35.9 |

Prewarming is off in this row, and reads of images have all but ended by the 40th second. There are 292 second asks among 5.7 million requests. So none of those matters.

**The least** is the batches and a perfect cache's 19,704 reads: 171,000 ops, or 64 s. The buffers can hold the last 28,000. So the last write could be taken after 54 s, and the desktops power on within 56.
Nearly all of the backlog is thus overhead, and each 2,667 ops of it add a second for the later desktops.

## The cause

We printed each host's buffers, pace and oldest write for each second. At dc5e0330 two to four hosts at a time logged 300 to 400 ops a second, with writes 6 s old and hardly a guest waiting.
Hosts with 22 waiting guests got 40 to 100, and their writes were 20 s old. A host's median wait was anything from 2 to 42 s, and with no floor from 21 to 34.

Those hosts' floors had gained alone. The others' pacers gave way, so no queue showed. [Rounds](a-floor-that-backs-off.md) were meant to prevent that, and didn't.
The missing fact was how the other hosts fare. [One floor for all hosts](one-floor-for-all-hosts.md), made for another fault, tells them, and the medians are now 24 to 33 s.

## Options

Each line is one run of the model with seed 1, unless it gives seeds 1 to 3. A change of no consequence moves the p99 and the oldest write by about 2 s.

| On the old floor, at dc5e0330 | p99 wait, s | Median, s | Oldest write, s | Read ops |
|---|--:|--:|--:|--:|
| As it was | 49.1 | 28.2 | 28.8 | 77,641 |
| No floor | 42.0 | 24.7 | 30.4 | 77,088 |
| 1. A floor waits until its batch has 0.8 of the age of the logs that its host mirrors ([patch](trials/floor-waits-for-later-hosts.patch), for 709186e4) | 43.1 | 26.8 | 26.8 | 76,577 |
| 2. The same, with all of that age | 44.4 | 27.5 | 28.3 | 78,159 |
| 2, and late hosts share 16 ops in flight, not 24 | 42.6 | 29.1 | **37.0** | 80,191 |
| 2, and floods always go to the pool | 45.0 | 23.9 | 28.6 | 71,349 |
| 2, and the least read-ahead factor is 0.25, not 1.5 | 43.3 | 27.3 | 26.6 | 74,789 |
| 2, and a slowed writer's share doubles every 6 s, up to 16 times ([patch](trials/longest-slowed-gets-more.patch)) | 37.8 | 24.0 | **34.8** | 76,730 |
| 3. As 1, and floods always go to the pool | 45.3 | 27.8 | 28.3 | 74,652 |
| 3, and the factor of 0.25 | 42.3 | 25.6 | 29.4 | 69,666 |
| 3, and the doubling | 42.8 | 21.5 | 25.8 | 70,693 |
| 3, and the pacer bears a queue of 12 ms, not 7 | 43.9 | 26.5 | 29.7 | 73,061 |
| 1, and floods are kept as below | 47.1 | 27.2 | 28.2 | 73,077 |

| On the new floor, shortly before cda88233 | p99 wait, s | Median, s | Oldest write, s | Read ops |
|---|--:|--:|--:|--:|
| Alone | 39.9, 39.6, 38.2 | 28.0, 27.7, 26.6 | 26.7, 25.5, 26.3 | 78,972, 80,371, 78,725 |
| **Floods are kept, as built** | 35.9, 37.7, 36.2 | 24.0, 24.7, 23.5 | **29.5**, 22.8, 26.0 | 70,545, 71,478, 70,049 |
| The factor of 0.25 | 37.6 | 25.1 | 28.0 | 72,914 |
| No guess while a home's window is at its least | 40.3 | 27.9 | 24.5 | 79,043 |
| The doubling | 39.3 | 24.9 | 27.2 | 79,187 |
| Floods kept, the factor and the doubling | 34.4 | 21.1 | 27.7 | 67,124 |

- **Option 1** needs no message, since a peer sees how old its owners' writes are. The new floor made it needless.
- **On the old floor we nearly dropped the kept floods.** They saved ops, but chance among the hosts hid that in the p99.
- **Floods that always go to the pool** evict images, of which up to 3,200 ops were read again. `own-files` then waits 1.17 s, and not 1.05.
- **The factor of 0.25** is a trade. `workday` falls from 6.8 to 5.7 s. But `morning-few-ops` rises from 13.4 to 14.8 s, `storm-cold` from about 8.8 to 9.2 and `head-cold` from 54.0 to 54.9.
  The factor also limits what is fetched from other hosts, and moves only when the array is read. Parting those two is the next thing to try.
- **The doubling** serves desktops nearly in the order in which they came. It gains little in the p99, and gives a guest that writes for ever 16 times a newcomer's share.

## Floods are kept while guests come back for them

A *flood* is a batch of a heavy writer. Its blocks [stayed out of the pool](destage-order.md), and were only local copies. In a storm those are soon pushed out by copies of images, and a login reads some of what it has just written.

Now a host notes when a guest has waited for the array for a block of its present epoch. For the next minute its floods go to the pool as prefetched blocks, which make way for all that have been used.
Where nobody reads a flood, nothing changes. `own-files`, `burst`, `patch` and `servers` wait within about 5% of what they did.

On real processes, in turn with cda88233 and with seed 4:

| | Without | With |
|---|--:|--:|
| p99 wait, s | 46.3, 44.2, 42.3 | 41.2, 41.5, 43.1 |
| Median wait, s | 32.2, 30.6, 30.4 | 27.1, 27.8, 28.3 |
| Array ops, thousands | 249, 246, 246 | 242, 241, 241 |
| Until all was logged, s | 11.1, 11.6, 12.4 | 10.2, 11.0, 11.8 |
| GiB between hosts | 156, 161, 159 | **171, 174, 177** |
| Mean wait for other hosts, s | 5.7, 6.4, 5.9 | **12.5, 12.4**, 6.9 |

The floods take room from copies of images, so a tenth more crosses the links, in a row that already moves more than its guests read. On narrow links that may cost more than it gains, which we have not measured.

## The result

413b4366 and 5ea60b3c ran in turn on real processes, with seed 5. **The machine's neighbours spoilt three of the six runs.** Its cores were kept waiting, and the daemons lacked CPU.

| In the order of the runs | 413b4366 | 5ea60b3c |
|---|--:|--:|
| Cores kept waiting, s | 9, 103, **1,159** | **934, 1,439**, 5 |
| `login`, p99 wait, s | 37.3, 37.5, **69.8** | **70.8, 74.2**, 34.7 |
| Its median wait, s | 25.9, 23.4, 49.0 | 46.5, 55.0, 22.2 |
| Its array ops, thousands | 241, 239, 270 | 260, 262, 236 |
| Its CPU for a request, µs | 191, 188, 231 | 268, 255, 248 |
| `workday --spread 40s`, p99 wait, s | 4.56, 5.72, 4.98 | 3.87, 5.20, 4.44 |

By the medians that is 1.89 for `login`, and 0.89 for `workday`. Like for like, `login` has 0.93 in the quiet runs and 1.04 in the starved ones, with a single run on one side each time.
The further CPU was there before floods were kept, and we have not traced it.

So we measured once more, with seed 6 and the programs of 422350e9, built at 93ee5ee3. Images' reads from the array take another way through that code, so we added `cold` and `morning-alike`.
These are all six runs. Neighbours took far less, though not nothing. The cores' wait is for a run's three rows together.

| In the order of the runs | 413b4366 | 422350e9 | Ratio of the medians |
|---|--:|--:|--:|
| Cores kept waiting, s | 27, 263, 82 | 43, 44, 177 | |
| `login`, p99 wait, s | 42.87, 39.99, 44.30 | 42.34, 36.11, 37.73 | 0.88 |
| Its median wait, s | 31.3, 26.9, 30.6 | 27.6, 25.8, 26.3 | 0.86 |
| Its longest stall, s | 2.08, 1.85, 3.51 | 2.00, 1.79, 1.80 | 0.87 |
| Its blocks moved between hosts, % of what was read | 111, 115, 111 | 134, 143, 141 | **1.27** |
| Its CPU for a request, µs | 196, 209, 197 | 247, 252, 254 | **1.28** |
| `cold`, p99 wait, s | 9.90, 10.25, 10.07 | 9.94, 9.95, 10.52 | 0.99 |
| Its median wait, s | 9.70, 9.91, 9.77 | 9.76, 9.79, 10.26 | 1.00 |
| Its CPU for a request, µs | 291, 313, 306 | 361, 362, 402 | **1.18** |
| `morning-alike`, p99 wait, s | 2.505, 2.433, 2.810 | 1.366, 1.216, 1.503 | 0.55 |
| Its median wait, s | 2.13, 2.17, 2.51 | 1.18, 1.07, 1.32 | 0.54 |
| Its CPU for a request, µs | 165, 170, 192 | 109, 106, 113 | 0.64 |

The loss of a quarter in `login` is gone. 422350e9 won each pair of runs, but the ranges overlap, so a gain is not certain. **The target of 0.7 is missed.**
`cold` waits as long as it did. The further CPU shows in every run of `login` and `cold`, so it stays a known issue.

At 5ea60b3c the model gives `login` 37.3 s with an oldest write of 25.5 s, and `workday` 6.73 s with 16.1 s. At dc5e0330 those writes were 28.8 and 20.8 s old.

## What is left

- **Read-backs** are 21,000 ops before the drain, or 8 s. They are rule D2. [Longer writes](the-arrays-ops.md) need fewer, and made the wait longer with the old floor.
- **Indexes** are 9,900 ops, and **wrong guesses** 5,900 in the model and 8,000 to 11,600 on real processes.
- **The links.** Hosts fetch 100 GiB ahead from each other, and use under half. The daemons then take half of a 32-core machine, and the real p99 is 5 s above the model's.
