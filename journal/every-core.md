# Using more cores on one host

**The problem.** One thread served a host. One warm Windows boot waited 5.6 s, and 8, 16 and 33 at once waited 10.4, 17.7 and 37.4 s
(d766f73, 8 cores, single runs). The driver topped out at 52,000 requests a second, and sockets and wake-ups took 63% of it. With two
replicas in memory and no encryption, Vitastor 3.2 and Ceph 16 took 1 MiB writes at 1.19 and 2.07 GB/s, against our 0.60.

Helper threads had been [removed](fewer-threads.md), and so had [hashing many blocks at once](event-loop.md), because `storm-small` didn't miss
them. That storm never fills a driver. `warm-boots` does.

## The result

`blockpool-lab one-host --only reads,writes --time 500ms --mib 64`, in turn with 0.2.0, on a virtual machine with 32 cores of an AMD EPYC. That machine was
noisy. In the first new run its cores were kept waiting for 58 s, and in the first old one for 24 s. The new build is b7bd12ba, or for fio the same changes a few
commits earlier. It also has the new store.

| | 0.2.0 | New | Ratio of medians | Target |
|---|---|---|--:|--:|
| `warm-boots --sample 4`, median wait, s | 12.1, 12.4, 12.2 | 3.9, 4.3, 4.2 | 0.34 | 0.4 |
| Its CPU for a request, µs | 31, 28, 27 | 48, 52, 50 | **1.8** | |
| 4 KiB reads, thousands a second | 137, 148, 162 | 271, 335, 296 | 2.0 | 2 |
| 64 KiB reads, GB/s | 1.8, 2.2, 2.0 | 6.5, 6.8, 6.4 | 3.3 | 2.3 |
| The same from other hosts | 0.49, 0.71, 0.59 | 1.52, 1.94, 2.34 | 3.3 | 3 |
| 4 KiB writes, thousands a second | 62, 61, 67 | **25**, 116, 117 | 1.9 | |
| 64 KiB writes, GB/s | 0.49, 0.52, 0.58 | 0.57, 1.17, 1.44 | **2.3** | 3 |
| 1 MiB writes, GB/s | 0.56, 0.58, 0.48 | 1.57, 1.35, 1.39 | **2.5** | 3.5 |
| One 4 KiB read, µs | 119, 105, 92 | 105, 92, 115 | 1.0 | |
| One 1 MiB read, µs | 692, 522, 469 | 668, 461, 717 | 1.3 | |
| One 4 KiB write, µs | 334, 208, 157 | 226, 185, 159 | 0.9 | |
| One 1 MiB write, ms | 4.4, 3.9, 4.0 | 8.2, 4.1, 3.5 | 1.0 | |
| A storm's CPU for a request, µs | 147, 133, 136 | 126, 135, 127 | **0.94** | 0.65 |

The storm is `storm-small --hosts 8 --desktops 133 --spread 14s --array-iops 20000`. Neither it nor the boots were compared at full size.
On a quieter machine, and before the last two changes below, one run each gave 215 and 341 thousand 4 KiB reads, which is only 1.6 times as many.
So that target is not safely met. A request now passes more threads, and the run with 25 thousand writes suggests that stolen cores hurt it more.

## The roofline

For 4 KiB, a copy from memory takes 0.3 to 0.5 µs, BLAKE3 1.8 µs alone and 0.5 among sixteen, and AES-GCM 0.5. A wake-up takes about 29 µs.

| Load | The limit | Reached |
|---|---|---|
| Long reads | The copy into the socket, at about 2.5 GB/s for a thread. Four workers give 10 | 6.4 to 9.2 GB/s |
| Small reads | Two, four and seven workers give the same rate, so it is the driver or fio. I did not find out which | 270 to 340 thousand |
| Long writes | A link's receiver decrypts, hashes and copies four times: about 2.5 µs a block, or 1.6 GB/s for each link. A new daemon also clears each page that it first uses, which was 38% of the owner's profile | 1.2 to 1.7 GB/s in all, with up to three links |
| Boots | The host's own work. With workers, the driver's profile is flat: 15% in the store's table, 7% in the log and the map, 11% in the C library, and a third in the kernel | |

Writes are furthest from their limit. I did not measure a daemon whose heap is already full.
The storm's hosts have 512 MiB and so no workers. Its CPU goes on wake-ups and on blocks that travel between hosts, and more threads reduce neither.

## The options

- **Several `Host`s** would split the deduplication. Not built.
- **Any thread runs the `Host`, under a lock.** That needs no hand-offs. But glibc gives each thread an arena, and what the log's tables free in one, the cache
  can't use in another. The memory bound rests on that. Not built.
- **Workers own the sockets for good.** Each lone request would pay two more wake-ups, and each idle daemon eight threads. Not built.
- **The driver lends shards of sockets while it is full.** Chosen. A shard is the same `Clients` and `Links` whoever serves it, so budgets, order and
  goodbyes have one implementation. The bulk thread became one such worker.

## What each change gains

Single runs of trial builds, on three machines. Compare only within a row, where the noise is about a fifth.

| Change | Without | With |
|---|---|---|
| Workers alone: 4 KiB and 64 KiB reads | 220 thousand, 2.6 GB/s | 326 thousand, 7.9 GB/s |
| Workers, given the new hashing: 64 KiB writes | 0.58 GB/s | 1.62 |
| Workers and hashing: boots | 14.0 s, 33 µs of CPU | 6.0 s, 47 µs |
| Hashing sixteen at once, given workers: 64 KiB writes | 1.55 GB/s, 307 µs | 1.62 GB/s, 275 µs |
| Touching up to 128 MiB of the heap ahead in place of 16: 1 MiB writes, on different machines and half as long | 0.58 to 0.65 GB/s | 1.29 |
| Several threads for that, on different machines | 1.29 | 1.26 to 1.66 |
| Polling for 50 µs: boots | 5.9 s, 51 µs | 4.3 s, 52 µs |
| Lending from a load of 0.5 in place of 0.8: boots. It is now 0.7, since one writer at depth 1 is near 0.5 | 5.9 s | 5.5 s |
| Four shards of clients in place of two: boots, and 64 KiB reads | 7.0 s, 4.8 GB/s | 5.9 s, 6.4 GB/s |

The evidence for several threads that touch the heap is weak. Polling was [once removed](fewer-threads.md) for its CPU time. Here it costs next to none,
since it runs only on a full host, where it replaces wake-ups.

Hashing uses an interface that `blake3` hides, so its version is pinned. Unlike in the first attempt, no block exists before its fingerprint.

## What failed

[The patch](trials/one-host-switches.patch) has the first three.

- Loading the store's entries in stages: boots waited 5.9 s against 6.0.
- Socket buffers of 1 MB for clients: 7.1 GB/s against 9.2.
- Credit of 16 MB from each peer in place of 4: 1.66 GB/s against 1.50.
- Seven shards of each kind: 271 thousand 4 KiB reads against 320, and 8.0 GB/s against 8.3.
- The first rule lent whenever the driver was full. One guest's 1 MiB reads fill it, and then took 550 to 630 µs against 490. Now two shards must be busy.
- I expected workers to speed up 1 MiB writes as they did those of 64 KiB. They gained nothing, because the driver was taking page faults.

Not tried: another library for AES, letting workers answer hits, and vhost-user-blk.

## Why it is safe

The `Host` reads no socket, and always had to allow for bytes that wait in one. A worker only makes that wait longer. The driver reads the clock after it
has taken an input (R9), and the `Host` checks a write's token when it numbers it (A4). Before a command, the driver reads the clients' sockets itself, so a
drain hears of a goodbye that came first.

Workers make blocks from spares that the driver has allocated, and wait if there are too few. Each possible worker takes 8 MiB from the store.

Most tests have hosts too small for workers. So `shards/tests.rs` moves a shard on every turn, and [a patch](trials/restless-shards.patch) makes real daemons do so every 10 ms.
With it, eight episodes of the check held: `crashes`, `orderly`, `partings`, `restless_links`, `medley`, `stale_owner`, `failed_migrations` and `two_programs`.
The memory bound has not been measured on a large host that is full and has all its workers.

## The array's read buffers

A reply to a folder's read used to count against the host's read buffers until the `Host` dropped it. A long read of upkeep once hung on its own parts. No other caller could
deadlock, but the answer to another host's errand held its room for as long as it lay in a link's queue. The driver now copies each reply, so the `Host` holds no room at all.

## A hang that the workers brought

An outside test found it: of 400 readers, 50 never got an answer. A connection cut a piece to fit the budget, and then asked for it. If another thread had
exhausted the budget in between, the piece was refused, and a connection that holds nothing is never woken. Such a connection now always gets its piece, which overdraws the budget by at most one piece for each thread.
A lock around both steps would do too, but every request would take it.
