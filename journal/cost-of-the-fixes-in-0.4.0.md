# What the fixes of 0.4.0 cost

These runs show no large cost, and no gain. They were too noisy to rule out a small cost.

## Method

413b4366 (before) and 2a043235 (after) were each built by `make build`, and played by their own lab with new seeds:

```sh
target/release/blockpool-lab demo
target/release/blockpool-lab run storm-small
```

They ran in turn, three times each, starting with 413b4366 and with no warm-up. The machine was a VM with 32 AMD EPYC cores that ran nothing else.
**But its physical host was shared, and often kept those cores waiting.** The first row says for how long, summed over the cores, in the three minutes of both commands.

## Every run

| Load | Figure | Before: runs 1 / 2 / 3 | After: runs 1 / 2 / 3 | Median before | Median after | Ratio |
|---|---|---|---|--:|--:|--:|
| Both | Cores kept waiting, s | 2 / 844 / 673 | 239 / 774 / 62 | 673 | 239 | |
| `storm-small` | p99 of sending late, µs | 212 / 3,883 / 3,228 | 1,614 / 4,063 / 467 | 3,228 | 1,614 | |
| | p99 wait, s | 12.5 / 18.1 / 17.0 | 12.4 / 22.4 / 13.0 | 17.0 | 13.0 | 0.76 |
| | Median wait, s | 0.926 / 9.81 / 8.45 | 2.27 / 9.93 / 1.01 | 8.45 | 2.27 | 0.27 |
| | p99 of writes, ms | 2.54 / 18.5 / 15.6 | 11.3 / 21.0 / 4.26 | 15.6 | 11.3 | 0.73 |
| | Array ops, thousands | 95.1 / 105.2 / 101.1 | 97.0 / 99.9 / 95.5 | 101.1 | 97.0 | 0.96 |
| | Reads among them | 38.9 / 41.6 / 41.1 | 39.4 / 40.3 / 39.1 | 41.1 | 39.4 | 0.96 |
| | Until all is logged, s | 4.60 / 3.77 / 3.67 | 5.06 / 4.52 / 4.20 | 3.77 | 4.52 | 1.20 |
| | Drain, s | 5.80 / 4.21 / 4.95 | 5.10 / 5.27 / 5.20 | 4.95 | 5.20 | 1.05 |
| | CPU for a request, µs | 125 / 202 / 192 | 139 / 206 / 128 | 192 | 139 | 0.73 |
| | A host's peak memory, MiB | 518 / 519 / 517 | 520 / 522 / 522 | 518 | 522 | 1.01 |
| | Wrong reads and errors | 0 / 0 / 0 | 0 / 0 / 0 | 0 | 0 | |
| `demo` | Median wait, s | 0.14 / 0.20 / 0.17 | 0.15 / 0.19 / 0.13 | 0.17 | 0.15 | 0.88 |
| | Longest wait, s | 2.47 / 4.71 / 2.92 | 2.80 / 2.77 / 2.28 | 2.92 | 2.77 | 0.95 |
| | Read ops | 8,454 / 7,919 / 8,643 | 8,293 / 8,163 / 9,260 | 8,454 | 8,293 | 0.98 |
| | Write ops | 1,522 / 1,632 / 1,561 | 1,505 / 1,500 / 1,594 | 1,561 | 1,505 | 0.96 |
| `demo`, bare array | Median wait, s | 38.0 / 38.9 / 39.0 | 38.3 / 38.6 / 40.7 | 38.9 | 38.6 | 0.99 |
| | Longest wait, s | 40.6 / 41.3 / 41.1 | 40.7 / 41.5 / 42.6 | 41.1 | 41.5 | 1.01 |

## What they show

Both commands passed every time, with every byte checked, and every `storm-small` drained in time.

**The ratios below 1 are not gains.** The waits and the CPU follow the first row, and the older build had two of the three worst turns.
In four of the six storms, requests were sent over a millisecond late at p99, so those runs [measured the machine](../docs/lab.md#one-run).

The fairest comparison is of each build's quietest run: run 1 before, and run 3 after. There the p99 wait is 4% longer, the median wait 9% longer, the CPU for a request 2% more and the array's ops 0.4% more.
The p99 of writes is 4.26 ms instead of 2.54. That is a single pair, picked afterwards, and the newer build's run was the more disturbed, so these differences may be noise.

Logging the last writes after the last desktop was ready took about half a second longer in each pair of runs, though the ranges overlap and it is sampled only once a second.
A host's peak memory is about 3 MiB higher, and those ranges don't overlap. Neither was traced.

## What they don't show

Neither command reports the age of the oldest unlogged write, and `demo` prints no p99 and no CPU.
Both are cold boot storms on the stand-in array, with `clock_may_stop = false`. They say nothing of sustained writes, faults, upgrades, the file back end or what hosts in VMs pay.
