# A pod of 12,000 desktops

The aim is three times the storm's desktops on the same 120 hosts and array, in the same 15 minutes, at no more than twice the wait. Images are alike, content compresses 2.2 times, and it is a second morning.

**It holds in the model, if the array's link carries well over 490 MB/s. A sample on real processes keeps up, but has no fair run of 4,000 beside it.** Nothing in the pool binds: the boots are resident, and under 0.1% of what is read moves. It has not run on separate machines.

Each figure is from one run, of a 1/16 sample in a sixteenth of the time. So multiply the waits by 16. A sample has 16 times the costs that come once for each disk.

| Model, `pod` | Desktops | p99 wait, s | Median | Oldest unlogged write, s | Array: ops; MB/s, of the whole pod's |
|---|--:|--:|--:|--:|---|
| 120 hosts, the first 90 s | 400 | 1.56 | 1.07 | 6.4 | |
| | 1,200 | **1.78** | 1.14 | 9.2 | |
| 16 hosts and as large a part of the array, all 15 minutes. Its link has 500 MB/s | 533 | 1.52 | 1.08 | 6.5 | 20%; 165 |
| | 1,600 | **11.2** | 1.24 | 28 | 62%; 500 |
| The same with 1,250 MB/s | 1,600 | **2.15** | 1.21 | 8.8 | 65%; 490 |

The last three are `play pod --hosts 16 --spread 56 --array-iops 2667 --desktops N --array-mb-s 67`, or 167. The first 90 s alone would have hidden the link, since the hosts' buffers take that long to fill.

| Real, 16 hosts of 512 MiB on 32 cores | Desktops | p99 wait, s | Median | Longest stall, s | Array ops | MiB moved, of those read | Logged after the last boot, s |
|---|--:|--:|--:|--:|--:|---|--:|
| `pod-third` | 533 | 3.08 | 1.77 | 0.11 | 37,922 | 24 of 67,930 | 2.7 |
| `pod-small` | 1,600 | **1.11** | 0.89 | 0.08 | 117,317 | 46 of 203,981 | 13.3 |

Those are rows of `scripts/measure-targets`. No read was wrong, no peer or home changed, and the array was checked. The stand-in array has no limit on bytes.

**Their ratio means nothing,** since the machine's cores were kept waiting for 618 s around the first run, and for 72 s around the second. On another machine, also busy, `pod-third` had a median of 0.64 s.
That would make the pod's median 1.4 times as long. There `pod-small` found too few free cores, and waited 68 s.

## What binds next

1. **The array's link.** A boot leaves 35 MB to log, compressed, so the pod writes 490 MB/s for all 15 minutes. Once the link is full, the backlog evicts resident boots and then stops writers.
2. **The array's ops,** of which the real sample took two thirds. Batches are half of those. The rest are read-backs, looks and operations on names, many of them once for each disk, so whole boots need fewer.
3. **A host's cores,** 0.7 of one in the sample. The model's busiest driver was 40% busy.
