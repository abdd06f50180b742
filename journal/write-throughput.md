# More writes a second than one thread can take

**The problem.** Mirrored 4 KiB writes from four connections at depth 32 ran at a quarter of `nbdkit memory`'s rate, for a target of
0.4. The owner's driver was always busy. Hashing was 14% of its process's profile, the kernel 30% (mostly reading the clients'
sockets and waking threads), encryption 4%, and most of the rest was the log's tables and the allocator.

**The result: 1.5 times as many, and 0.34 of nbdkit. The target is still missed.**

All figures are from virtual machines with 8 cores of an AMD EPYC, each running a whole lab on loopback. The same build varied by a
third from run to run, so builds ran in turn, and a cell gives the median and the range.

## The options

All lend a socket to another thread for one read or write, and only while the driver works 85% of the time or more. A hand-off costs
two wake-ups, which a single request must not pay. Threads that own the sockets for good would make every request pay, so that was
not built. Nine runs each, on three machines, of 890c6b4's design with its parts switched off one by one:

| What is lent | Thousands a second | CPU of all hosts, µs a write |
|---|---|---|
| Nothing | 76 (57–87) | 26.6 |
| **Reading the clients, and hashing their blocks** (af73fcd) | 108 (84–139) | 25.5 |
| That, and encrypting and sending to the peer | 98 (73–123) | 31.4 |
| That, and the peer's reading, decrypting and hashing (890c6b4) | 85 (71–120) | 32.0 |

**The wrong guess** was that each thing moved off the driver would add to the gain, for 1.6 times in all. With the links lent too,
the driver spent a good part of its time polling for work. The clients keep 128 writes open, and these travel in a few batches, so
once no thread is saturated the rate is 128 divided by a batch's round trip. Each further hand-off lengthens that. This explanation
fits the profiles, and was not tested with a deeper queue.

Tried with switches that were not committed, in one run on each of four machines, and dropped:

- Helpers that poll for 100 µs before they sleep: from 2% fewer to 19% more writes, mostly for a tenth more CPU.
- Reads of at most 50 KB, for a finer pipeline: 5% to 21% fewer writes.
- Flushing after every event, not once a turn: no better on the whole, and up to a third worse.

## What was kept

The helper guesses where payloads lie in what it has read, and makes blocks of them. The driver parses the same bytes as ever, and
takes the blocks only where it expects a payload of just that length. So budgets, order, R9 and R10 have no second implementation.
Whole blocks that the driver reads itself now take the same request to the log, which spared them a copy (eeb95de).

`blockpool-lab`'s single requests, nine rounds each, in turn. The last column also has other changes of the same hour, to the pool.

| | 5d7203d | 224451c | With the request reader |
|---|---|---|---|
| Writes at 4 x 32, thousands a second | 85 (70–101) | 76 (61–93) | **118** (61–151) |
| The same, against nbdkit | 0.25 (0.22–0.29) | 0.24 (0.18–0.25) | **0.34** (0.28–0.38) |
| Their CPU, µs | 24.6 | 26.9 | 23.7 |
| One write, p50, µs | 76 | 77 | 73 |
| Local hit, p50, µs | 31 | 30 | 32 |
| Local hits at 4 x 32, thousands a second | 259 | 271 | 299 |
| Remote hit, p50, µs | 82 | 84 | 84 |
| Remote 128 KiB, p50, µs | 272 (241–358) | 322 (285–379) | 317 (289–416) |

**What it costs where cores are short.** Three runs each, without the request reader and with it:

| | Without | With |
|---|---|---|
| All on 4 cores, thousands of writes a second | 45, 46, 71 | 51, 69, 81 |
| All on 2 cores | 46, 43, 43 | 50, 43, 39 |
| Beside a busy loop for each core | 32, 34, 31 | 35, 34, 30 |
| Their CPU, µs | 22.4, 22.4, 25.3 | 24.3, 24.2, 26.9 |
| One write beside those loops, mean µs | 209, 66, 235 | 208, 217, 205 |
| `storm-small` on 8 cores, CPU a request, µs | 109, 91, 91 | 90, 93, 101 |

So with no idle core it gains nothing, and a flood costs 8% more CPU. That seemed too little for a second test of the machine's load.
It does nothing for the storm's CPU, whose profile is led by wake-ups, the copy into the guest's socket and the store's lookups.
A client that uses TLS gains nothing either, since its cipher's state stays with the driver.

## What had become slower since 5d7203d

The middle column above lost a tenth of the writes, and 50 µs on a remote 128 KiB read. Most of that is
[hashing one block at a time](event-loop.md). Just before c215595 and at it, writes ran at 99, 108, 105 and 102 thousand a second
against 94, 97, 95 and 94. The remote read took 245 and 196 µs before it, and 272 in the one run at it. Nothing else showed above the noise.

## With the redo log

Measured on cf97264 with the request reader added, three runs each. On a disk of 64 GiB the same load ran at 139, 138 and 139 thousand
a second, against 142, 138 and 143 without a redo log, and 94, 92 and 92 with one but without the request reader. On the benchmark's own
disk of 128 MiB it ran at **35, 59 and 54**. That disk's ring was 512 MiB, and a batch is cut at an eighth of the ring, which is less than
the load overwrites. So about half of all writes were logged, and the writer was throttled to the array's pace.
