# Hits skip the driver

**The problem.** One thread answered all of a host's guests. At 413b4366, 33 warm boots through QEMU waited 40.0 s each, and one alone 10.7 s.
[Workers](every-core.md) had taken the sockets off the driver, but each read still went to it and back.

## The roofline

A hit's cost is its wake-ups. On the machine of these runs one costs 20 to 27 µs across cores, a system call 0.25 µs, and sending a typical read of 32 KiB 10 µs.
Through QEMU and NBD a read has four wake-ups if the thread that receives it answers it, and six through a worker and the driver.

A hit now takes one wake-up of the daemon and three system calls: wait, receive and send. In a profile of 33 boots, the look-up in the map was 3% of those threads' time.
Nearly all the rest was the kernel's, and 45% was switching threads. So only another front end can gain much more.

## The options

These are from a prototype with no leases, eviction or budgets. They are the waits for the reads of 33 warm boots through QEMU, on ten cores: the median of three runs, and the worst.

| | Wait, s | The daemon's CPU for a request, µs |
|---|--:|--:|
| A file in the page cache, with io_uring | 9.2 (9.6) | |
| 413b4366 | 40.0 (41.4) | 64 |
| **A thread for each disk** | **20.2** (20.8) | 32 |
| That, with io_uring | 19.9 (20.2) | 32 |
| That, polling for 50 µs | 27.0 (27.3) | 73 |
| That, pinned to QEMU's core | 16.8 (16.9) | 22 |
| Four shared threads (one run) | 25.6 | |
| FUSE | 20.8 (22.0) | 35 |
| vhost-user-blk on the driver | 50.3 (55.7) | 27 |
| vhost-user-blk, a thread for each disk | 6.7 (6.9) | 32 |

Larger socket buffers and `vmsplice` gained nothing. The prototype's threads also took all writes, and those of 4 KiB fell from 107 to 90 thousand a second.

## What was chosen, and why

- **A connection has a thread only while it mostly hits.** So a guest that mostly writes, or has the driver to itself, takes the path that it took before.
  The first plan was to have many more shards and lend them as before. But a writer's shard would then be too small to lend, so connections move instead.
- **Only a read that is answered at once publishes.** A fill that follows a load can be late, and the model shows its stale read (`late_fill`). Without such fills there is no race to win.
  The price is one more read through the driver for each block that was loaded.
- **Rows hold tickets, and not blocks.** A block in a row would outlive its eviction, and so would a weak reference, since a block's bytes share its allocation.
- **One table of fixed size for all disks.** A table for each would need a budget and an eviction of its own. Ending a publication costs nothing, since its number is never asked for again.
- **Plain locks, each held for a few words.** A lock for each disk would let a thread that has lost its core hold up the driver's next commit.
  The one subtle rule is that the version rises after the withdrawal. The model and the interleavings both find the torn read that the other order gives.
- **Hits renew the published lease.** Renewing at each heartbeat would visit every idle disk. After an idle second, one read goes to the driver.
- **The driver replays the hits,** in batches of 32, for eviction and prefetch. That was about a third of its time in the boots. While it is behind, it is told only their number.
- **Where the clock may stop, no thread answers alone.** Reads of one disk that reach the driver in one turn share a question to the peers.
  Making later reads wait for the next question would save more messages, but would add up to a round trip to each. Not built.

## What each change gains

These runs shared 32 cores with a load of 65 to 130, so only the counts can be trusted. Each is one run of `warm-boots --sample 8`.

| Change | Without | With |
|---|---|---|
| The bitmap's second level: the share of the boots' reads that skip the driver | 84% | 97% |
| Keeping a thread through a second of writes: the fewest threads amid the boots, of 33 | 22 | 33 |
| Sharing a question: bytes sent for 100 reads that come together, in virtual time | 1,880 | under 170 |

Through QEMU, in turn with 413b4366:

| | 413b4366 | New |
|---|---|---|
| Median wait, s | 17.6, 12.9, 10.4 | 9.8, 7.4, 9.8 |
| Median read, µs | 963, 934, 799 | 171, 173, 133 |
| Median write, ms | 1.7, 1.9, 1.5 | **3.8, 2.7, 3.8** |
| The hosts' CPU for a request, µs | 50, 68, 66 | 46, 48, 42 |

The new runs are of three successive builds. **The writes took twice as long.** A write now passes the guest's thread, and on so full a machine each thread queues for a core.
So the driver now sends such a write's reply itself, which saves one of its two extra wake-ups. The last run has that, and the noise hides any gain. An idle machine was not to be had.

`one-host --time 500ms --mib 64` gave these on the same full machine. Each figure is one run, with the hosts' CPU for a request in µs.

| | Before | New |
|---|---|---|
| 4 KiB reads, thousands a second, against 413b4366 | 112 (10.3), 42 (9.2) | 137 (6.7), 118 (7.2) |
| 64 KiB reads, GB/s | 2.9 (29), 1.3 (24) | 3.9 (24), 1.5 (27) |
| 4 KiB reads where the clock may stop | 60 (18) | 89 (**29**) |
| 4 KiB writes, against 413b4366 | 54 (17), 30 (29) | **35** (31), **25** (30) |
| 4 KiB writes, against 8ea0c395, where this work began | 59 (36) | 85 (37) |
| 1 MiB writes, GB/s, against the same | 0.53 (5,900) | 0.45 (6,400) |

I did not find out why reads took more CPU where the clock may stop.

With 1,000 busy clones on a host of 1 GiB there were 32 threads for hits, and the process grew from 104 to 150 MiB. Three seconds after the load there were none.

## What failed, and wrong guesses

- I expected the first read of each 8 MiB to be rare. It was a sixth of a sampled boot's reads, so the bitmap got its second level.
- Threads were first taken back as soon as writes outnumbered hits. A boot writes in bursts, and eleven of 33 threads ended and began again within a second. The driver also waited for each to end.
- The first model kept every publication and version apart, and did not end within 40 s. With only those that are still reachable, it has a million states.
- The end-to-end tests and the check of the promises never met a hit at first: on a virtual machine `host.clock_may_stop` is true by default. The check now draws it.

## Not tried

Publishing a resident boot before its first guest reads it. One question for all of an owner's disks. A higher priority for the driver than for the guests' threads.
