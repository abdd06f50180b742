# A cold storm on full links

## The problem

The model said that the cold storm took 0.83 of 0.1.0's time, and 60 real machines said 1.18 ([real-machines.md](real-machines.md#the-model-promised-a-win)).
Their records showed that a desktop spent 51 s in writes against 25, although a write only goes to a peer and back. Each machine was sending and getting about 130 MB/s of the pool's
blocks, through a tunnel that carries about 300. The model gave each connection a rate, and had no link that they shared.

## The instrument (`8b3f862`)

Each machine now has one queue in each direction. At 300 MB/s the model has what the real machines showed, and had lacked before:

| `storm-cold` | No link | 10 Gbit/s | 300 MB/s | Real machines |
|---|--:|--:|--:|--:|
| p99 wait, times 16, s | 181 | 194 | 330 | 296 |
| The same for 0.1.0 | 222 | 229 | 370 | 251 |
| A read's p99, ms | 19 | 21 | 45 | 38 to 50 |
| A write's p99, ms | 19 | 20 | 49 | 62 |
| Changes of homes, not multiplied | 0 | 1 | 662 | 2,851 |

**It still ranks the two builds the wrong way.** The scoreboard uses 10 Gbit/s, which is the least that a real cluster has.

## What was tried

All in the model at 300 MB/s, one run each, as switches in `7815bef`, which `57ec053` takes out again. Runs with the same settings differ by about 1 s.

| Idea | p99, s | Without it | GiB between hosts (141 without) |
|---|--:|--:|--:|
| A lead of 16 MiB along a trace, topped up by 1 MiB, against bursts into one host | 19.9 | 20.6 | 141 |
| Hold back a guest that finds four hosts waiting for the same page, against bursts out of one home | 19.4 | 20.6 | 140 |
| Merge the trace 32 times as often, so that close followers needn't guess | 21.7 | 20.7 | 139 |
| The same, and ask for it more often | 22.6 | 20.7 | 136 |
| A quarter of the guesses | 20.8 | 20.7 | 127 |
| No guesses to other hosts | 24.8 | 20.7 | 97 |
| A home sends a guess only the blocks that other hosts have read | 23.1 to 27.9 | 20.7 | 103 |
| A network that lets other lanes overtake prefetches as they leave | 18.0 | 20.7 | 150 |
| The same as they arrive too | 16.2 | 20.7 | 157 |

Two thirds of the guessed bytes are never read. But the first desktops need the round trips that the other third saves, and they set the figure. Holding followers back gave 9% in
a run with a sample of a quarter, nothing in others, and adds a wait on purpose, so it was not kept. Only priority in the network clearly helps. Marking the bulk lane's packets, or
limiting what it has in flight from one host, is the thing to build next.

## Leaving a slow home doesn't pay in a large cell

A home whose link is full looks slow, and is passed by. Its pages are then read from the array again, which gains nothing: with no home ever left for slowness, two seeds gave 20.1
and 19.5 s, against 20.2, with 9% fewer reads. One home in 120 has under 1% of the pages. So the tolerance now grows with the cell (`7389b25`). On real machines that took the changes from 2,851
to 187, and the reads of each block from 1.13 to 1.01. The aim is 50.

## On real machines

[Four runs](results-fleet.md#with-direct-writes) gave 253 s for 0.1.0, 300 for this tree, 287 for 0.1.0 again, and 324 with 0.1.0's shorter lead. **The machines drift by as much as
the builds differ,** and in both comparisons so far the new build ran second. The next comparison should run it first. One difference does outlast the drift: 560 of a desktop's writes
take 20 to 200 ms, against 180 and 240. Its cause is not known. The shorter lead left 480.

## Wrong guesses

- I first blamed the lead, which had grown from 8 to 32 MiB since 0.1.0, and then a herd at the newest page. Neither the model nor the machines bore that out.
- The link's first form let a thread book it for a later moment, so that earlier messages waited behind one that had not been sent.
- I tried to compare leads on six machines, with a fixed time for each run. The second runs overran it, and gave nothing. Twelve hosts would not have filled a link anyway.
