# Prefetch along a learned boot order

The six images' boot blocks don't fit in one host, so about half of a desktop's bytes come from other hosts, each read
after a round trip. On separate machines, with a round trip of 1.1 ms, that made the median desktop of `storm-small` wait
7.2 s (ebc7449), against a quarter of a second alone.

Two boots of one image make 99% the same reads, in nearly the same order. So each host notes each image's reads in the
order in which it first sees them. For a reader that is seen to follow that order, it fetches the next stretch. It fetches
no more than the reader has already followed, which bounds the waste under random reads. Orders are not shared or stored:
a host's first desktop of an image gets [extras](read-ahead.md) instead.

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
What is left to try is in the daemon: serving a first desktop's misses ahead of those who are only catching up with it,
and a second thread for the links.
