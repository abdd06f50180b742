# Prefetch along a learned boot order

This is how it was up to 5d7203d. [Boot traces](boot-traces.md) have replaced both the orders and hearsay.

The six images' boot blocks don't fit in one host, so about half of a desktop's bytes come from other hosts, each read
after a round trip. On separate machines, with a round trip of 1.1 ms, that made the median desktop of `storm-small` wait
7.2 s (ebc7449), against a quarter of a second alone.

Two boots of one image make 99% the same reads, in nearly the same order. So each host notes each image's reads in the
order in which it first sees them. For a reader that is seen to follow that order, it fetches the next stretch. It fetches
no more than the reader has already followed, which bounds the waste under random reads. Orders are not stored.

Model figures (`crates/lab/examples/pool_model.rs`), in which a desktop with every block local waits about 0.23 s:

| Lead (b6dafab, 120 µs round trip) | Median wait | Pool requests |
|---|---:|---:|
| None | 0.686 s | 1,467,412 |
| 256 blocks | 0.236 s | 883,902 |
| **1,024 blocks** | 0.236 s | 768,112 |
| 4,096 blocks | 0.237 s | 759,543 |

On the Debian trace the median fell from 0.389 s to 0.145 s, and in `storm-wide` from 0.160 s to 0.062 s.

**A longer lead made things worse** at a round trip of 1.1 ms: 0.356 s with 4,096 blocks against 0.276 s (3dcd66e). Prefetch
skipped the blocks that were here, and those that it fetched then evicted them before the reader arrived. Since a prefetch
counts as the use of what it finds (7c6182e), the figures are 0.236 s and 0.244 s.

## On real processes

The model has no limit on CPU, and that is where it misleads. On one machine of 32 cores the median desktop of
`storm-small` waits about 1.3 s and not 0.24 s, although four blocks in five are local when they are
read. A host's one thread is busy for 30 to 45% of the time, in bursts, and reads queue for it. A profile (of
0b52886, near enough) is spread wide: wake-ups 23%, copies 17%, table look-ups 7%, hashing 4%, TLS 4%. The same
queueing stretches each of the first desktops' misses, so their p99 is 10 to 12 s and not the model's 7.5 s, with the
array only about 60% busy.

I guessed that a whole stretch arriving at once was what held reads up, and let only eight pages be open for prefetch
(58becff, a3a7ab6). Three pairs of runs of a3a7ab6 with and without that limit, in turn, on a very busy machine that was a
little less so in the second of each pair:

| | p99 wait | Median |
|---|---|---|
| Eight pages at a time | 11.9, 11.7, 10.5 s | 1.22, 1.90, 1.39 s |
| **The whole stretch** (4310d1d) | 10.4, 11.8, 10.4 s | 1.09, 1.37, 1.21 s |

It gained nothing, so it went. A lead of 4,096 blocks, three pages at a time, was no better (11.4 s and 1.50 s, one run).
What did help was in the daemon: [a thread for prefetch](bulk-lane.md), and [polling](event-loop.md).

## Hearsay

Reads still waited for other hosts long after the cold start. I guessed that the next stretch was fetched too late, and tried
seven rules for when and how much. None took more than 4% off the model's median. Counting why each read waited, from the 25th to
the 40th second, showed the cause:

| Why a read of `storm-small` waited | 400 MiB for the cache | 280 MiB |
|---|---:|---:|
| Its host had no order for the image yet | 20,255 | 23,976 |
| It was fetched, and still on its way | 3,333 | 9,077 |
| It was fetched, and evicted again | 1,127 | 13,009 |
| Anything else | 1,042 | 1,948 |

So the order has to travel. I considered a home for each image's order, to which all hosts report. It would be a hot spot,
and would collect every host's random reads. Instead a reader whose reads are new to its host tells the last four to a host
drawn at random, which answers with what came next if they lie together in its own order (34ef7e5).

| 34ef7e5, three runs in turn on 32 quiet cores | MiB that reads waited for from other hosts | Pool requests | Median wait, s |
|---|---|---|---|
| Without | 6,939, 6,943, 6,994 | 531, 503, 512 thousand | 0.94, 0.90, 0.90 |
| **With** | 2,445, 2,301, 2,544 | 454, 431, 438 thousand | 0.92, 0.88, 0.89 |

Over loopback the median hardly notices, since only a fifth of the desktops are their host's first. It is for real networks.

Two things were tried beside it, and dropped for gaining only 2% in the model: one more turn before eviction for a prefetched
block (not committed), and a lead of four times what the reader has followed (34ef7e5).
