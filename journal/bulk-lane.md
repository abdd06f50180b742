# A lane and a thread for what is fetched ahead

**The problem.** The median desktop of `storm-small` waited four times as long as one alone, although nine bytes in ten were
local when they were read. Hosts exchange 37 GiB in that storm, nearly all of it prefetch. In a profile of the driver
(695fdb3), TCP, TLS, hashing and the six copies that a block makes on its way were about half of its time. Reads queued
behind them, in the thread and in the one connection.

**The options.**

- *Move fewer bytes.* A host has room for about one and a half images, so half of the bytes must travel under any
  [policy](eviction.md).
- *Fewer copies.* Three of the six are inside the TLS library. Not built: it shortens the queue and doesn't remove it.
- *All links on a second thread.* That adds four wake-ups to every remote hit and every cold miss. Not built.
- **A third lane, on its own thread, for what no read waits for yet** (793339d). An ask says whether it is a prefetch, and
  the answer takes the same way back. If an ask has to be repeated it takes the driver's lane, so losing the bulk lane costs
  300 ms and no array read.

`storm-small` on 32 quiet cores, in turn. The first run of 695fdb3 had its cores kept waiting.

| | p99 wait, s | Median, s | CPU a request, µs |
|---|---|---|---|
| One thread (695fdb3) | 11.66, 9.64, 9.70 | 1.39, 1.06, 1.05 | 135, 110, 110 |
| **Bulk thread** (793339d) | 9.86, 9.55, 9.46 | 0.92, 0.90, 0.84 | 128, 126, 116 |

**What it costs.** A tenth more CPU, 6 MiB, and a third connection between each two hosts. Blocks now cross threads, so their
counts are atomic. An atomic waits for the loads before it, so a read first looks all its blocks up without cloning any
(`Store::warm`); I did not measure that by itself. The bulk thread must not allocate blocks, or they would lie in an arena
that the driver's tables can't reuse, so the driver keeps a stock of spares for it.

**A wrong guess.** I expected this to halve the median. It took off a sixth. The median read still took 135 µs against 31
alone, and most of that was [waking threads](event-loop.md).
