# Where a block is kept

A 128 KiB read is 32 fingerprints. If each leads to another host, the read costs 32 requests and waits for the slowest.

- **(a) On its fingerprint's directory owner.** No directory is needed, and load spreads evenly. Whoever reads a block
  from the array or destages it must send it there.
- **(b) With the blocks that it is read with.** An image's block stays on the home of its 512 KiB page, and a disk's own
  block on the host that destaged it. The directory is consulted only for doubles, passed blocks and moved disks.

Both are in b6dafab (`TRIAL_AT_OWNER=1` is (a)). The figures are from the model, `crates/lab/examples/pool_model.rs`:
the real pool in virtual time, with a 120 µs round trip, no destage and no limit on CPU. One run each, since it is
deterministic. [Real processes](#on-real-processes) follow.

| Storm | Placement | p99 wait | Median | Pool requests | MiB sent | Busiest / mean |
|---|---|---:|---:|---:|---:|---:|
| `storm-small` | (a) | 7.55 s | 0.234 s | 2,965,881 | 43,671 | 1.04 |
| | **(b)** | 7.55 s | 0.236 s | 768,112 | 38,427 | 1.08 |
| Debian, first 25 s | (a) | 3.02 s | 0.150 s | 404,034 | 12,781 | 1.15 |
| | **(b)** | 3.02 s | 0.145 s | 170,401 | 10,128 | 1.30 |
| `storm-wide`, first 25 s | (a) | 0.88 s | 0.061 s | 2,335,877 | 30,280 | 1.47 |
| | **(b)** | 0.88 s | 0.062 s | 819,665 | 27,628 | 2.40 |

The waits are the same where CPU is free. It isn't: a request costs two wake-ups and four system calls, and (a) makes 2.4
to 3.9 times as many. So (b) stayed (dc72b1d). Its weakness is the last column, which [deputies](hot-pages.md) mend.

## On real processes

Both were built again in 3389be9, with prefetch on the bulk lane in either. Three runs each in turn on 32 cores of an AMD EPYC,
whose cores were kept waiting in the first round. `storm-small` is the first half of `morning`, so only its waits were kept.

| Scenario | | p99 wait, s | Median, s | CPU a request, µs | Pool requests, millions | Busiest / mean |
|---|---|---|---|---|---|---|
| `storm-small` | (a) | 9.88, 9.72, 9.64 | 1.04, 0.88, 0.89 | | | |
| | **(b)** | 11.09, 9.86, 9.48 | 1.04, 0.85, 0.84 | | | |
| `morning` | (a) | 2.00, 1.31, 1.37 | 1.15, 0.98, 0.99 | 165, 142, 141 | 3.8 to 4.2 | 1.04 |
| | **(b)** | 1.68, 1.15, 1.17 | 1.25, 0.96, 1.01 | 160, 125, 138 | 0.8 to 0.9 | 1.1 to 1.2 |
| `storm-wide` | (a) | 2.37, 2.29, 2.38 | 0.47, 0.37, 0.37 | 228, 225, 227 | 6.6 to 7.1 | 1.2 |
| | **(b)** | 2.79, 2.21, 2.26 | 0.32, 0.29, 0.29 | 170, 157, 153 | 0.8 to 1.0 | 1.8 to 1.9 |

In `scan` (one run each, on a Xeon) the others' hit rate fell by 0.8 points with (a) and 0.7 with (b), for 742 and 553 µs a request.

(a) is closer than I had expected: on a cold pool the array decides, and prefetch hides the fan-out from the rest. It loses where
hosts are many, since a prefetch of one page then touches most of them. (b) stayed (fbb3767).

## What else follows from (b)

**The home finds the blocks, not the asker.** An asker sends one message for a page and gets blocks back. Their hashes
are the map, so no fingerprints travel, and a block can't be separated from its proof. The answer names its page and
blocks, so it is true however late or often it comes. The price is that the home is trusted: an answer is taken only from
a host that was asked, and refused if it contradicts the map, but a hostile member could lie about a page first.

**A slow home and a dead one look the same,** since a home may be waiting for the array. So a late answer only starts a
probe. A host that leaves probes unanswered for 0.5 s loses its pages to others until it answers. Time is counted in
ticks, so a host that was itself paused blames nobody. A home that answers probes and not asks, as when it alone is cut
off from the array, is given 2 s.

**Cells.** Every host of a pool talks to every other. Routing over an overlay would keep links logarithmic, and put
several hops in each remote hit on 120 hosts, which have no need of it. Instead a cluster of over 128 hosts splits
into cells that are separate pools. Each cell reads an image once, and a disk that moves to another cell finds its own
blocks on the array. In the simulator a host talks to 15, 119 and 126 others in clusters of 16, 120 and 1,000.
A host now also [hears only of its own cell](membership.md#hearing-only-of-ones-cell).

**Known cost.** A host that joins becomes the home of pages whose maps it doesn't have, and reads them from the array
again, although the former home still keeps the blocks. The directory itself moves no more than it must: in
`leave-and-join`, 1.01 times one host's share each way.
