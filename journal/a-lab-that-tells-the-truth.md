# Conditions that real storms have

**The problem.** The lab's images shared half of their content in pairs, its hosts didn't prewarm, and its links were loopback. So it hid what bound the storm on
sixty machines: hosts that move blocks while desktops boot, and writes that queue behind them. The [further conditions](../docs/measuring.md#further-conditions) stand beside the old ones, which are unchanged.

## Giving 0.3.0 the same load

With `--programs`, another build's images had no index. A host without one can't recognise content, so every ratio would have flattered the newer build. The array of 0.3.0 can't generate alike images either.

| Option | Why not |
|---|---|
| This tree's array for both builds | In 0.4.0 a write to a folder is durable by itself, and in 0.3.0 it needs a flush. Each build needs its own stand-in |
| This tree's library writes the old cluster's index | It also borrows boot traces, whose format may change. A trace that 0.3.0 ignored would go unnoticed |
| 0.3.0 indexes by reading, with holes outside the boot | Every wrong guess ahead would then be free |
| **0.3.0's lab is rebuilt with this tree's content and one command, `adopt`** | Chosen. Only its own code writes its formats, and its `blockpool` is unchanged |

These were reasoned, and only the last was built.

## Delays and the parts of the wait

The test machines' kernel has `tbf` and no `netem`. A relay for each TCP connection would hide the delay from TCP, so packets go through a TUN device and a thread of the lab.

0.3.0 doesn't say where a read was answered from, so the reads' parts of the wait are [an estimate](../docs/measuring.md#the-parts-of-the-wait). It errs when links are slow.
With round trips of 2 to 8 ms on a busy machine, one desktop waited 1.98 s for reads of over 4 ms, and the estimate gave other hosts and the array 1.39 s.

## The first figures

`scripts/measure-targets`, seed 1, three runs in turn on 32 idle cores of an AMD EPYC. 5e2391d0 has resident boots, and no threads for hits.

| p99 wait, s | 413b4366 | 5e2391d0 | Ratio of medians | Moved, of what is read |
|---|--:|--:|--:|--:|
| `restart-alike` | 2.68, 2.65, 2.67 | 1.40, 1.40, 1.35 | 0.52 | 98% → 1.1% |
| `warm` | 2.06, 2.12, 2.03 | 2.00, 2.01, 1.83 | 0.97 | 102% → 86% |
| `boots` | 7.59, 7.21, 7.12 | 6.92, 7.09, 6.46 | 0.96 | |

In `restart-alike` the slowest desktop's writes fell from 0.98 s to 0.22, once the links were free. Hits are three quarters of what is left.

The same for 539dd903, which also has threads for hits:

| p99 wait, s | 413b4366 | 539dd903 | Ratio of medians | Moved, of what is read |
|---|--:|--:|--:|--:|
| `restart-alike` | 2.70, 2.71, 2.71 | 1.39, 1.44, 1.49 | 0.53 | 98% → 1.0% |
| `rehearsed` | 2.93, 2.85, 3.02 | 2.40, 2.37, 2.42 | 0.82 | 100% → 55% |
| `cold` | 10.4, 10.1, 10.9 | 10.3, 10.3, 10.3 | 0.99 | 162% → 163% |
| `boots` | 7.46, 6.30, 7.49 | 3.64, 3.89, 3.49 | 0.49 | |

The threads halve 33 boots on one host, and gain nothing with two desktops on a host. A rehearsal takes 0.3.0 itself to 0.28 of its cold wait, and 539dd903 to 0.23 of that wait.

## The other rows, against their targets

Both builds ran in turn, three times each, on a separate idle virtual machine with 32 cores of an AMD EPYC. The rows of `scripts/measure-targets` had seed 2.
Runs are listed in their order, and a ratio is of the medians. No run failed or had an error.

### 4d661f15

The machine's own host had other tenants. Its cores were kept waiting for 347 s in all during 413b4366's second run, for 96 s during 4d661f15's first, and for 13 to 34 s during each other one.

| p99 wait, s | 413b4366 | 4d661f15 | Ratio | Target | | Moved, of what is read |
|---|--:|--:|--:|--:|---|--:|
| `morning-alike` | 2.60, 5.24, 2.31 | 2.07, 1.46, 1.44 | 0.56 | None at this size, 0.25 for the whole storm | | 93% → 1.4% |
| `restart-narrow` | 4.70, 4.44, 3.88 | 3.00, 2.50, 2.42 | 0.56 | 0.7 | met | 100% → 47% |
| `warm` | 1.66, 6.47, 2.35 | 2.47, 2.04, 2.18 | 0.93 | 0.55 | missed | 103% → 88% |
| `restart` | 3.07, 6.44, 2.76 | 2.98, 3.07, 2.31 | 0.97 | 0.65 | missed | 102% → 87% |

`warm` and `restart` show no gain, since their medians lie inside the baseline's range. Hits are over two thirds of their wait.

The lone writer is fio, writing 1 MiB in order at depth 4 to a new layered disk, for 25 s or 3 GiB. The lab has three hosts of 512 MiB and `--backend mount`, and the drain is not timed.
The bare array is the same load for 6 s, with direct I/O to a file on that mount.

| MiB/s | 413b4366 | 4d661f15 | Target | |
|---|--:|--:|--:|---|
| Through blockpool | 25.6, 25.8, 26.0 | 143, 133, 135 | | |
| The bare array | 133, 133, 137 | 136, 136, 136 | | |
| Ratio | 0.19 | 0.99 | 0.9 | met |

The target was set on a machine whose bare mount took 602 MiB/s. These runs don't show that a writer keeps up with that.

### 8e36232e

This commit also has the [floor's](a-floor-for-logging.md) fix for an array that stands still. The cores were kept waiting for at most 15 s in a run.

| p99 wait, s | 413b4366 | 8e36232e | Ratio | Target | | Moved, of what is read |
|---|--:|--:|--:|--:|---|--:|
| `rollout` | 3.26, 3.41, 3.22 | 2.52, 2.78, 2.56 | 0.79 | 0.65 | missed | 165% → 66% |
| `workday` | 5.39, 5.07, 4.91 | 7.39, 5.75, 5.79 | 1.14 | 0.6 | missed, and slower | 98% → 97% |

**`workday` is slower than 0.3.0 in every run,** and its median wait rose from 3.91 s to 4.48. Of the p99 wait, opening rose from 1.26 s to 1.85 and reads of the array from 1.43 to 2.12, while writes fell from 2.02 to 1.74.
The cause has not been traced.

These are from 8e36232e's `one-host --only reads,writes --clock-may-stop false`, with each build's programs. fio speaks NBD to the host, without QEMU.

| | 413b4366 | 8e36232e | Ratio | Target | |
|---|--:|--:|--:|--:|---|
| Reads of 4 KiB, thousands a second | 298, 285, 295 | 389, 292, 368 | 1.25 | 1.5 | missed |
| Reads of 64 KiB, GB/s | 6.94, 6.41, 7.78 | 14.04, 14.06, 17.34 | 2.03 | 1.8 | met |
| The same from other hosts | 0.68, 2.29, 2.27 | 1.97, 2.25, 2.23 | 0.98 | | |
| Writes of 4 KiB, thousands a second | 119, 128, 131 | 132, 118, 116 | 0.92 | 1 | missed |
| Writes of 64 KiB, GB/s | 1.47, 1.32, 1.48 | 1.53, 1.43, 1.39 | 0.97 | 1 | missed |
| Writes of 1 MiB, GB/s | 1.10, 1.53, 1.64 | 1.44, 1.72, 1.76 | 1.12 | 1.2 | missed |
| One read of 4 KiB, µs | 115, 142, 107 | 116, 99, 105 | 0.91 | | |
| One read of 1 MiB, µs | 553, 569, 494 | 465, 490, 444 | 0.84 | | |
| One write of 4 KiB, µs | 206, 192, 212 | 206, 208, 218 | 1.01 | | |
| One write of 1 MiB, µs | 3,162, 3,457, 3,457 | 3,228, 3,523, 3,392 | 0.98 | | |

The two builds' ranges overlap for all writes, so those ratios may be noise.

### The first figures' targets

| 539dd903 | Ratio | Target | |
|---|--:|--:|---|
| `restart-alike` | 0.53 | 0.45 | missed |
| `rehearsed`, against the baseline's `cold` | 0.23 | 0.2 | missed |
| `cold` | 0.99 | 1 | met |
| `boots` | 0.49 | 0.5 | met |

## Later commits

The method is the same. Seed 3 had been used for no tuning. No run failed or had an error.

| p99 wait, s | Commit | Seed | 413b4366 | That commit | Ratio | Target | |
|---|---|--:|--:|--:|--:|--:|---|
| `workday` | 4d75c539 | 2 | 5.70, 5.04, 6.04 | 4.28, 3.90, 6.22 | 0.75 | 0.6 | missed |
| `restart-alike` | b1aa4b66 | 1 | 6.36, 2.72, 2.57 | 1.06, 1.59, 1.07 | 0.39 | 0.45 | met |
| `boots` | b1aa4b66 | 1 | 6.39, 9.44, 6.40 | 3.93, 4.55, 3.23 | 0.61 | 0.5 | missed |
| `boots` | 00719184 | 3 | 6.79, 7.14, 6.83 | 3.43, 4.00, 3.46 | 0.51 | 0.5 | missed |
| `boots-vhost`, against that `boots` | 00719184 | 3 | | 2.44, 2.37, 2.02 | 0.35 | 0.25 | missed |
| `one-boot-vhost`, against `one-boot-rival` | 00719184 | 3 | 0.308, 0.356, 0.367 | 0.556, 0.498, 0.445 | 1.40 | 0.9 | missed, and slower |
| `morning-alike` | 00719184 | 3 | 2.52, 2.74, 2.51 | 1.45, 1.34, 1.46 | 0.58 | | |
| `cold` | 00719184 | 3 | 9.90, 10.51, 10.51 | 10.34, 10.25, 10.46 | 0.98 | 1 | met, within the noise |
| `workday` | 219a252f | 3 | 5.49, 5.35, 4.59 | 3.97, 3.83, 6.22 | 0.74 | 0.6 | missed |
| `login` | 219a252f | 3 | 40.7, 42.5, 40.0 | 55.4, 52.2, 51.5 | 1.28 | 0.7 | missed, and slower |
| `storm-small` | 15ace60d | 3 | 12.54, 11.92, 11.98 | 11.72, 11.62, 11.51 | 0.97 | 0.85 | missed |

| Cores kept waiting in each run, s | 413b4366 | That commit |
|---|--:|--:|
| b1aa4b66 | 47, 33, 0 | 30, 29, 4 |
| 00719184 | 0, 1, 1 | 12, 14, 4 |
| 219a252f | 147, 41, 137 | 25, 120, 99 |
| 15ace60d | 2, 1, 6 | 1, 1, 3 |

- **`login` is slower in every run,** and most of all in the quietest. Its median wait rose from 28.1 s to 31.2. In two runs the extra wait is for reads: 8.3 s for the array against under 0.1, and 10 to 11 s for other hosts against 1 to 4. In the third it is for writes, 42 s against 32 to 38. The cause has not been traced.
- In `one-boot-vhost`, hosts moved 48% to 50% as much as the desktop read, against 1.5% in `boots-vhost`. Whether that explains its wait is not known.
- In `boots-vhost`, writes take 0.85 to 0.92 s of the wait, against 0.62 to 0.69 over NBD.
- `storm-small`'s median wait fell from 0.96 s to 0.76.
- The daemons' CPU for a request rose from 117 µs to 153 in `storm-small`, from 336 to 392 in `cold`, and from 52 to 68 in `boots`. In `morning-alike` it fell from 182 to 109, and the blocks moved from 94% of what was read to 1.9%.

`warm`, `restart`, `rollout` and `rehearsed` were not measured again, and the rows with a fault were not measured in this way.
