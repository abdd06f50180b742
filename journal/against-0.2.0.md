# The new store against 0.2.0, on real processes

**The question.** The work on speed was steered by [the model](storm-model.md). Do its gains show on real processes? Those in writing do. Cold storms wait as long as before.

[The method](#the-medians-and-the-method) is below. Runs are listed by seed: 7301, 7302 and 7303. Every finished run ended with status 0, no wrong read and no error.

## In turn: d766f73 and de8aed7e

`workday --spread 40s` and `storm-head` ran side by side, to save time. The pacer has changed since de8aed7e, and these runs were not repeated.

| | 0.2.0 | New | Ratio of medians | Target |
|---|---|---|--:|---|
| `storm-small`: p99 wait, s | 12.49, 11.94, 12.07 | 12.33, 12.08, 12.57 | 1.02 | 0.8, **missed** |
| Median wait, s | 0.99, 1.01, 1.03 | 0.98, 0.94, 0.93 | 0.94 | |
| Write ops | 124,746, 124,742, 124,599 | 54,989, 55,103, 54,745 | 0.44 | |
| Read ops | 38,065, 38,237, 38,227 | 36,519, 36,928, 36,719 | 0.96 | |
| Drain, s | 8.5, 7.2, 7.5 | 3.6, 3.9, 3.6 | 0.49 | |
| CPU for a request, µs | 140, 130, 133 | 121, 116, 114 | 0.87 | 0.65, **missed** |
| `workday`: p99 wait, s | 10.30, 9.98, 9.92 | 6.82, 7.36, 7.09 | 0.71 | 0.35, **missed** |
| Longest stall, s | 5.4, 4.4, 5.4 | 1.2, 1.3, 1.3 | 0.24 | |
| Write ops | 171,868, 168,747, 169,657 | 59,331, 58,188, 58,744 | 0.35 | |
| Read ops | 65,974, 65,065, 65,381 | 56,758, 56,501, 56,008 | 0.86 | |
| Drain, s | 51.0, 50.8, 50.5 | 6.0, 5.7, 6.1 | 0.12 | |
| `storm-head`, cold: p99 wait, s | 78.0, 71.3, 71.2 | 69.3, 69.0, 68.2 | 0.97 | 0.6, **missed** |
| Write ops | 48,304, 47,959, 48,062 | 15,981, 15,887, 16,245 | 0.33 | |
| Read ops | 601,219, 608,171, 613,240 | 666,760, 675,055, 672,750 | **1.11** | |
| p99 of a write, ms | 7.2, 6.6, 6.7 | 8.0, 7.8, 7.8 | **1.17** | |

`sent_late_p99_us` was 200 to 590, but 1,573 in the first `workday` of 0.2.0.

## All at once: 4c7052ba

Up to eight labs shared the machine for 630 s, and its cores were kept waiting for 694 s in all. `sent_late_p99_us` was 1,500 to 2,100 in `burst` and in the first pair of `servers`, and otherwise under 800.

| | Rival | New | Ratio | Target |
|---|---|---|--:|---|
| `alone`, against 0.2.0: the last boot's write ops | 3,738, 3,698, 3,740 | 1,713, 1,627 | 0.45 | 0.36, **missed** |
| Its read ops | 100, 104, 100 | **2,368, 667** | | |
| The boots' median wait, s | 12.1, 12.0, 11.6 | 11.8, 12.2 | 1.0 | |
| `servers`, against the bare array: p99 wait, s | 31.4, 31.5, 27.7 | 16.5, 11.6, 11.7 | 0.37 | 0.5, met, but 0.52 in the worst run |
| Read ops | 39,136, 38,757, 37,992 | 45,517, 46,174, 44,211 | 1.17 | 1.2, met |
| MiB read | 1,703, 1,664, 1,584 | 2,280, 2,337, 2,244 | **1.37** | |
| Write ops | 69,843, 69,224, 67,646 | 39,500, 38,430, 37,702 | 0.56 | |
| `burst`: writes not taken | | 0.7%, 0.5% | | none, **narrowly missed** |
| Longest write, s | | 1.10, 0.84 | | 2 s, met |
| Write ops with the drain | | 262,252, 264,360 | | 0.1 of 0.2.0's, which was not run |
| Drain, s | | 12, 13 | | The same |
| `storm-head --start overnight`, against 0.2.0's cold runs above: p99 wait, s | | 71.5 | 1.0 | 0.15 for the full storm, **no gain seen** |

Six runs were cut off by the limit of 630 s, and gave no figures: the third `alone` and `burst`, the second `overnight`, and all three of `alone --compressible`.

## Not explained

- The night gained nothing in its one run, which reports 551,061 read ops. Six hosts have room for less than a fifth of the images, where the full storm's have room for all. The crowded machine may also hide a gain.
- A warm boot in `alone` read 134 and 31 MiB from the array, against 1.5 in 0.2.0.
- A boot costs 1,330 write ops in `storm-head`, but about 1,670 in `alone`.

## The medians, and the method

Each build was played by its own `blockpool-lab run`. *Write ops* are all array ops but reads, the drain's included. The machine was a virtual one with 32 cores of an AMD EPYC. Ranges are in brackets.

Three runs each of d766f73 and de8aed7e, in turn and with the same seeds. All start cold. `storm-small` had the machine to itself, and the other two shared it.

| load | figure | 0.2.0 | de8aed7e | ratio |
|---|---|--:|--:|--:|
| `storm-small` | p99 wait, s | 12.1 (11.9 to 12.5) | 12.3 (12.1 to 12.6) | 1.02 |
| | write ops, thousands | 124.7 (124.6 to 124.7) | 55.0 (54.7 to 55.1) | 0.44 |
| | CPU for a request, µs | 133 (130 to 140) | 116 (114 to 121) | 0.87 |
| `workday --spread 40s`, in place of five minutes | p99 wait, s | 10.0 (9.9 to 10.3) | 7.1 (6.8 to 7.4) | 0.71 |
| | write ops, thousands | 170 (169 to 172) | 58.7 (58.2 to 59.3) | 0.35 |
| | drain, s | 50.8 (50.5 to 51.0) | 6.0 (5.7 to 6.1) | 0.12 |
| `storm-head` | p99 wait, s | 71.3 (71.2 to 78.0) | 69.0 (68.2 to 69.3) | 0.97 |
| | write ops, thousands | 48.1 (48.0 to 48.3) | 16.0 (15.9 to 16.2) | 0.33 |
| | read ops, thousands | 608 (601 to 613) | 673 (667 to 675) | 1.11 |

## The medians on a crowded machine

These are of 4c7052ba. Up to eight labs ran at once, and the machine's cores were often kept waiting, so the times are rough.

| load | runs | figure | 4c7052ba | compared with |
|---|--:|---|--:|---|
| `servers` | 3 | p99 wait, s | 11.7 (11.6 to 16.5) | 31.4 (27.7 to 31.5) with `--against array` |
| | | read ops, thousands | 45.5 (44.2 to 46.2) | 38.8 (38.0 to 39.1) likewise |
| `alone --sample 1 --hosts 2 --memory 6GB --array-iops 20000` | 2 | a boot's write ops | 1,627 and 1,713 | 3,738 (3,698 to 3,740) in three runs of 0.2.0 |
| `burst` | 2 | writes taken | 99.3% and 99.5% | |
| | | longest write, s | 0.8 and 1.1 | |
| | | drain, s | 12 and 13 | |
| `storm-head --start overnight` | 1 | p99 wait, s | 71.5 | no better than cold, above |
