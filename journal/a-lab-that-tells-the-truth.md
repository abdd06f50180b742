# Conditions that real storms have

**The problem.** The lab's images shared half of their content in pairs, its hosts didn't prewarm, and its links were loopback. So it hid what bound the storm on
sixty machines: hosts that move blocks while desktops boot, and writes that queue behind them. The [further conditions](../docs/scenarios.md#further-conditions) stand beside the old ones, which are unchanged.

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

0.3.0 doesn't say where a read was answered from, so the reads' parts of the wait are [an estimate](../docs/scenarios.md#the-parts-of-the-wait). It errs when links are slow.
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
