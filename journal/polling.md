# Polling on spare cores, and chores out of a request's way

**The problem.** In [the whole storm](where-the-time-goes.md#what-a-request-waits-for) the machines were three quarters idle, and the median desktop still waited 2.5 times the limit.
A hit took 105 µs, of which the daemon computed 6. One read in five went to the driver. And threads for hits had made the writes of 33 boots slower: 0.87 s against 0.64.

## The roofline

A wake-up of a sleeping core takes 35 to 46 µs on these virtual machines, and a system call 0.25 µs. So only the wake-ups count. A guest that sleeps must be woken once, and no daemon can save that.

| Wake-ups, with the guest's | Before | Now, while the driver polls | The least |
|---|--:|--:|--:|
| A hit | 2 | 1 | 1 |
| The first read of a block on its host, from a guest with a thread of its own | 3 | 2 for one in seven, and otherwise a hit | 1 |
| A mirrored write, with a peer that answers within 250 µs | 4 | 2 | 1 |
| The same with a distant peer | 4 | 3 | 1 |
| The same from a guest with a thread of its own, which doesn't poll | 5 | 4 or 5 | 1 |

A hit on the driver makes four system calls, and copies its data into the socket and out of it. A write is copied six times on its owner and five times on its peer, which for 4 KiB is 4 µs in all.
Unless its driver is full, a host already sends a write, acknowledges it and answers it on the thread that received it. So there was only one hand-over left to remove: from a guest's own thread to the driver.

## Polling

It was [built](event-loop.md) and [removed](fewer-threads.md) before, since the slowest desktops then waited for the array. Now they wait for wake-ups.

The Windows trace says how long to poll. These are the times from an answer to the next request, in its first 30 s.

| Within, µs | 25 | 50 | 100 | 150 | 200 | 300 | 500 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Requests | 32% | 66% | 84% | 90% | 93% | 95% | 97% |
| The mean time spent polling, µs | 22 | 34 | 45 | 52 | 56 | 62 | 71 |

The guest's own wake-ups come on top: one without QEMU, and three with it. That is why the 50 µs of [an earlier trial](hits-skip-the-driver.md#the-options) caught nothing. The window is now 250 µs.

- **Only work for a guest starts it.** The first polling followed any event, and doubled an idle host's CPU.
- **Requests and answers have their own odds.** So a host polls for a near peer's answer to an idle guest, and for a busy guest's next request although its peer is far.
- **Only idle cores are used.** KVM polls while nothing else wants its core, but a process can only find that out by yielding, and then waits a whole time slice. So the daemon reads `/proc/stat` for the cores
  that it may use, ten times a second and only while some thread wants to poll. It takes at most half of the idle ones. So it needs two whole idle cores, and a host that has only two hardly ever polls.
- **Guests stay longer on a driver that may poll:** until it works half of the time, in place of a fifth. One core then polls for all of them, and their writes need no hand-over.

These are three runs each in turn, of one build with polling off and on, on 32 cores of an idle virtual machine. In this trial all workers polled, up to eight at once.
The second pair of runs lost 66 and 23 s to stolen cores, and the first with polling 19 s.

| | Off | On | The hosts' CPU for a request, µs: off | On |
|---|---|---|---|---|
| One read of 4 KiB, µs | 94, 115, 98 | **38, 39, 45** | 38, 61, 44 | 44, 48, 53 |
| One write of 4 KiB, µs | 167, 212, 183 | 183, 169, 142 | 148, 187, 157 | 254, 216, 183 |
| `restart-alike`: the p99 wait, s | 1.28, 1.69, 1.24 | 1.20, 1.50, 1.18 | 79, 95, 75 | **151, 156, 146** |
| Its median wait, s | 1.21, 1.51, 1.15 | 1.08, 1.36, 1.05 | | |
| Its typical write, µs | 418, 516, 399 | 303, 367, 305 | | |
| Its typical read, µs | 65, 76, 59 | **75, 86, 73** | | |
| Eight deep queues: 4 KiB reads, thousands a second | 402, 333, 381 | 341, 376, 363 | 11, 12, 11 | 18, 16, 18 |
| 64 KiB reads, GB/s | 16.0, 16.4, 15.7 | 14.4, 11.2, 14.8 | 31, 28, 29 | 35, 41, 27 |
| 4 KiB writes, thousands a second | 106, 42, 108 | 101, 104, 131 | 32, 48, 34 | 58, 56, 49 |
| 64 KiB writes, GB/s | 1.43, 0.91, 1.49 | 1.18, 1.37, 1.34 | 285, 354, 286 | 377, 350, 328 |

**A lone read takes two fifths of the time, but a boot gains only a tenth, for twice the CPU.** That is 0.6 s of an idle core for each 0.1 s that a desktop saves.
Deep queues gained nothing, since a thread that sleeps finds more requests when it wakes. So the threads for hits and for links don't poll. The clients' workers always did, and now do so only on idle cores.

The limit of those 4 KiB reads seems to be fio's. Without polling, the hosts used 4.2 cores for eight connections, so no thread was full, and with no wake-ups to wait for the rate didn't rise.
I did not find what limits the writes. Their profile is flat: copies 10%, hashing 8%, AES 6% and the store's table 10%, on a machine too busy for the driver to lend anything.

**Where cores are short, nothing polls.** This is `restart-alike` with three hosts and three desktops, no limits on the links, and `--host-cores 2 --busy-guests 2`. It is one run each on an overloaded machine, so only the counts can be trusted.

| | 57756598 | With all of this page |
|---|--:|--:|
| Polls | | 0 |
| Of 26,720 reads, those that skipped the driver | 912 | 21,553 |
| The hosts' CPU for a request, µs | 97 | 90 |
| The median wait, s | 3.06 | 3.06 |

## The read in five

A boot reads 96% of its blocks for the first time, and only a read through the driver published a block. In the whole storm each host had 33 desktops of six images, so 17% of all reads were a host's first of their blocks.
That is most of the 20%. I did not count the rest.

The driver now publishes the blocks around such a read, 32 at a time, after the reply has gone. These are counted from the trace, for the first guest of an image whose boot is in memory.

| Published around a read | Nothing | 128 KiB | 256 KiB | **512 KiB** | 2 MiB |
|---|--:|--:|--:|--:|--:|
| Of 78,408 reads, those that go to the driver | 75,385 | 20,407 | 14,398 | **10,574** | 6,157 |
| Blocks looked up for that, in millions | 0.57 | 0.9 | 1.1 | 1.5 | 3.2 |

Where the clock may stop, images were published although no disk could read them. That has ended.

## Writes behind hits

The driver replays each hit for eviction and prefetch, which takes it about as long as a read. A connection's hits went to it ahead of that connection's next request of any kind, and in batches of 32 or more.
So a write waited for up to 31 hits of its own guest, and for the batches of all others. On the driver's own sockets, each 32nd reply even waited for the replay before it was sent.

Now hits queue by connection, and the driver replays eight between its turns. Only a connection's own miss still waits for them, since prefetch follows its reads in order.
Within a turn, replies and acknowledgements are also sent before the driver takes what the array and the bulk lane have brought. I have not measured that by itself.

## All of it, against 0.3.0

Three runs in turn of 413b4366 and b1aa4b66, which also has other changes to prefetch. Only the third pair was quiet: the others each lost 29 to 47 s to stolen cores.

| | 413b4366 | b1aa4b66 | Ratio of the medians; of the quiet pair | At 539dd903 | Target |
|---|---|---|--:|--:|--:|
| `restart-alike`, p99 wait, s | 6.36, 2.72, 2.57 | 1.06, 1.59, 1.07 | 0.39; 0.42 | 0.53 | 0.45 |
| Its CPU for a request, µs | 285, 188, 167 | 104, 123, 102 | 0.55; 0.61 | | |
| `boots`, p99 wait, s | 6.39, 9.44, 6.40 | 3.93, 4.55, 3.23 | **0.61; 0.51** | 0.49 | 0.5 |
| The writes in that, s | 0.61, 0.83, 0.58 | 0.68, 0.76, 0.54 | 1.11; 0.93 | 1.36 | 1 |
| Its CPU for a request, µs | 49, 65, 48 | 73, 77, 64 | **1.49; 1.33** | | |

The boots' writes are about as fast as 0.3.0's again. I put that down to the hits that they no longer wait for, but did not measure that change by itself.
**The 33 boots as a whole gained nothing,** and these runs can't rule out a loss. Their reads are on threads that don't poll.

## Wrong guesses

- I expected polling to take 45 µs off each of a boot's reads. The typical one got 12 µs slower, and only the slower ones gained. Without polling it took 60 µs, which is less than two wake-ups.
  This kernel packs lightly loaded threads onto one core, where a wake-up costs 3 µs, and I suppose that a polling thread is too busy for that. I have not traced it, or measured an ordinary kernel.
  In the whole storm a hit did pay both wake-ups.
- I expected polling workers to spare the driver the cost of waking them, and so to speed deep queues up.

## Not built

- **Any thread runs the `Host`, under a lock.** That would remove the last hand-over, which is 3% of a write in the whole storm. It would put the log's tables into several of glibc's arenas, and the memory bound rests on one.
- **A peer that polls** would save one more wake-up of a write that follows another at once, for a core on a second host.
- **Polling for a distant peer.** With the storm's round trips, a boot would spend 11 s of a core to save 0.2.
- **A few polling threads that share all readers,** in place of a sleeping one for each.
