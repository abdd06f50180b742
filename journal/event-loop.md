# The event loop, and the cost of one request

A hit in memory is a few microseconds of work. Waking a sleeping thread took about 35 µs on the virtual machines that we
measure on, and as much CPU. So the daemon is built to wake as few threads as it can: one thread owns the host and every
established socket, reads each ready socket once a turn, and writes each socket once a turn. Handshakes, etcd and the
array take milliseconds, and go to a tokio thread. I did not build the same daemon on tokio alone, so there is no figure
for that.

The instrument is `blockpool-lab yardsticks`. *Quiet* is 32 idle cores of an AMD EPYC (AVX2). *Busy* is 32 cores of a
Xeon (AVX-512) at a load average of 30 to 80, where only runs in turn mean anything, and those not much.

## Polling, first for chains of hits (c2a52c6)

The surprise of the first quiet run was a local hit 1.4 times slower than nbdkit, with less CPU. All of the time is the
two wake-ups, and ours out of `epoll_wait` are slower than nbdkit's out of `recv`. I don't know why.

| Quiet, 3 runs each | Local hit p50 / nbdkit's | Its CPU, µs | Remote hit p50, µs | Its CPU, µs |
|---|---|---|---|---|
| Always sleep | 1.41 to 1.42 | 39 to 43 | 157 to 181 | 102 to 113 |
| Poll for 60 µs after every event (four lines behind a switch, not committed) | 0.53 to 0.77 | 44 to 61 | 173 to 185 | 218 to 239 |
| **Poll for 100 µs, once a streak of short waits has earned it** (at 2c84cd8, measured later) | 0.51 to 0.75 | 43 (median) | 171 (median) | 113 (median) |

A fixed poll doubles the CPU of whatever it just fails to catch, so a poll that finds nothing doubles the streak needed.

**It does nothing for the storm.** One quiet `storm-small` each way at 2c84cd8 gave a median wait of 1.10 s with polling
and 1.08 s without, a p99 of 10.5 and 9.8 s, and 123 and 112 µs of CPU a request. So it costs a tenth more CPU there, and
pays only for one guest's chain of dependent reads. `host.polling = false` turns it off.

## Polling, then for the storm (d536819)

That conclusion was wrong. It did nothing for the storm because it hardly ever ran there: any long gap ended the streak, and a boot
is full of them. Now the loop polls whenever three in ten of its recent waits were short. `storm-small`, three runs of each in turn
on the quiet EPYC, in three sittings:

| | Median wait, s | Median read, µs | CPU a request, µs |
|---|---|---|---|
| After a streak, for 100 µs (34ef7e5) | 0.92, 0.88, 0.89 | 131 to 138 | 113 to 132 |
| At odds of one in two, for 100 µs | 0.74, 0.74, 0.68 | 100 to 109 | 143 to 155 |
| At three in ten, for 250 µs | 0.66, 0.59, 0.60 | 79 to 91 | 181 to 201 |
| The same, with a rest whenever another thread takes the offered core (3389be9) | 1.04, 0.85, 0.84 | | |
| **The same, while fewer threads run than 80% of the cores** (d536819) | 0.65, 0.71, 0.62 | 83 to 97 | 186 to 200 |
| That, without offering the core | 0.67, 0.64, 0.61 | 81 to 89 | 188 to 198 |

The p99 doesn't change, since it is the array's. **The price is 60% more CPU in a storm,** about 0.6 of a core for each host in
place of 0.35, and desktops that boot want cores too. So it must take only idle ones. My first test for that, resting after a
slow `sched_yield`, worked on the Xeon (0.37 s) and switched polling off on the EPYC with twenty cores idle. I think its kernel
wakes the guest on the waker's core. The count of running threads means the same everywhere. With 120 hosts on 32 cores a request
took 161 to 184 µs of CPU, and 171 to 179 in a later sitting with polling off. A lone desktop on the EPYC seems to lose by it:
0.32, 0.35 and 0.36 s, against 0.32, 0.34 and 0.24 for the old rule. On the Xeon it gains: 0.38 and 0.37 s, against 0.50 and 0.57.

It also showed in an idle host's CPU, which rose from 0.4% to 0.8% of a core, as it polled after each heartbeat. A wait of 20 ms
now clears the odds.

## Hashing sixteen blocks at once: built (b310c5c), and taken out again

BLAKE3 was the largest entry in a write's profile, at 9.3% (busy), because one block fills only four SIMD lanes. With a
block to each lane it was 5.9%. Fingerprints are computed lazily so that blocks from different messages share a pass.
The price is a pinned version of the library. Alone, the gain is within the noise of the yardsticks.

It went because the fingerprint is what every read's correctness rests on, and this computed it through an interface that the
library doesn't promise to keep, with a queue of unhashed blocks on each thread. `make bench` shows what that costs. Medians of
three runs, on a busy Xeon:

| Copying and hashing | 1 block | 4 blocks | 32 blocks |
|---|---|---|---|
| A block to each lane | 1.33, 1.32, 1.62 µs | 4.7, 4.7, 6.2 µs | 26.0, 26.3, 31.5 µs |
| **`blake3::hash`** | 1.51, 1.24, 1.24 µs | 6.0, 4.8, 4.8 µs | 45.7, 38.7, 38.6 µs |

So a block that arrives among many costs about 0.4 µs more, or 13 µs for 128 KiB.

## The heap: huge pages, faults taken ahead, and spare blocks

| Quiet, 3 runs each | Remote 128 KiB p50, µs | CPU a write at 4 x 32, µs |
|---|---|---|
| Small pages | 510, 619, 643 | 20.8, 23.5, 25.7 |
| Huge pages (013884f) | 404, 428, 444 | 17.6, 21.3, 23.4 |

I had expected local hits to gain most. They did not gain at all: 226 to 299 thousand a second, against 285 to 316 with
small pages. Blocks got no arena of their own, because it could not give memory back when the log's tables grow, and
mimalloc and jemalloc round a block up by a quarter.

Huge pages moved the cost of first touching memory into stalls of the whole loop: while a cache filled, clearing pages
was 37% of the profile. A thread now touches them just ahead (ac643e6).

That went wrong at first. `storm-small`'s RSS rose from 14 MiB over `--memory` to 49. Part of it was the new thread taking
the second of two arenas, which put the background thread's allocations between the blocks; four arenas gave 33 MiB. The
rest went when dropped blocks were reused directly and not through `malloc` (2993184): 21 MiB. I take that to be evicted
blocks' places being cut up for the partial messages that cee066a made more frequent, but did not isolate it.

## A courier for deep queues: kept, with one thread (b551418)

With four clients at depth 32 the loop is the bottleneck, and the kernel's side of writing replies is about two fifths of
it. c5d90f7 hands such writes to other threads.

| Busy, thousands of local hits a second (nbdkit in turn) | | | | |
|---|---|---|---|---|
| No courier | 145 (189) | 123 (162) | 173 (198) | 167 (204) |
| **One** | 203 (157) | 220 (195) | 224 (192) | 227 (192) |
| Two | 181 (144) | 234 (164) | 245 (200) | 230 (194) |

The quiet machine met the target without it (1.17 to 1.36 times nbdkit, and 1.29 to 1.53 later with it). It is used only
for eight replies or more in a busy turn, since otherwise it adds a wake-up.

## Smaller things

- Sending a long message in 48 KiB bursts (218e2d4) lets the receiver decrypt while the sender encrypts. A remote 128 KiB
  read took 354, 399 and 237 µs, against 404, 444 and 371 (busy). Kept, on weak evidence.
- Thin LTO with one codegen unit showed nothing above the noise (busy), and lengthens the build. Not used.
- io_uring was not built. It saves entries into the kernel, and the profiles show the kernel's time in copies, page
  clearing and wake-ups, which it keeps.

## The two misses

**Writes at 4 x 32: 0.35 of nbdkit, for a target of 0.4.** The owner's thread is 98% busy and the peer's 50%. The profile
(busy) is flat: receiving from the clients 23%, the log's three B-trees 14%, sending to the peer 11%, hashing 6%, copies
5%, encryption 3%. nbdkit spreads the same load over seven cores. I thought that the link's encryption and writes
should move to another thread next, and [was wrong](write-throughput.md): it was the clients' reads that paid. The B-trees are slow here only because fio overwrites 128 MiB twice a second, which no desktop does.

**A remote 128 KiB read: 4.7 round trips' time, for a target of 3.** It makes one round trip between hosts, and the client's
own is a second. The rest is 128 KiB being encrypted, decrypted, hashed and copied, mostly in sequence, which takes longer
than a round trip on loopback. Polling brought it to about 4 (d536819), and a remote read of one block to about 1. Answering in
pieces of eight blocks, so that the asker hashes one while the home encrypts the next, took 261, 281 and 309 µs against 305, 222
and 226 in turn, and was not committed. The rest is about 9 µs a block, which a network with a real round trip would hide.
