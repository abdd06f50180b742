# Results

[scenarios.md](../docs/scenarios.md) says what each run is, and [lab.md](../docs/lab.md) how to repeat it. A figure is the median of
its runs, with their range in brackets; the range of a ratio pairs the best run of one side with the worst of the
other. [The last table](#the-runs) gives each measurement's command, scale, commit and machine. In every run all bytes
were checked, links used TLS, and writes had one peer.

**No figure here is of the present store,** for which there are [the benchmarks](../docs/benchmarks.md) and [the scoreboard](../docs/scoreboard.md). Most tables are of version 0.1.0 or earlier, and have not been measured again since the index, boot traces and the redo log
came. Some are known to have got worse. The newest figures are under [With direct writes](#with-direct-writes), and
replace those of the same loads further down. Others since 0.1.0 are under [Restarts and new versions](#restarts-and-new-versions) and in
[the redo log's journal](redo-log.md#three-designs).

## With direct writes

Each figure is the median of three runs, in turn with 0.1.0 (5d7203d), and **the brackets here hold the worst run.** The verdicts are
[the lab's](../docs/lab.md#comparing-two-builds). These runs were started by hand and their reports were not kept, so they are not in the generated tables.

### The lab's loads that write

At 8d779b3, on a virtual machine with 32 cores of an AMD EPYC, with the array's files in memory. The lab of 8d779b3 played both builds, with seeds 1, 2 and 3:

    taskset -c CORES blockpool-lab run SCENARIO --seed S [--programs builds/0.1.0]

0.1.0 ran first in each round, and its images had no index. Up to four loads ran side by side, and nothing else did. `login` and then `burst-wide` had 16 cores,
`burst`, `own-files` and `unaligned` in turn had 10, and the streams shared 6 with the short burst's drain. No read was wrong and no request failed.
The array was checked after every run but those of `burst` and `burst-wide`, which had `--no-drain`.

| Load | Figure | 0.1.0 | 8d779b3 | Times | Target | |
|---|---|--:|--:|--:|---|---|
| `login` | **p99 wait, s** | 120 (122) | 36.2 (36.7) | 0.30 | ≤ 0.333 times | met, but short of cores |
| | Until all is logged, s | | 11.1 (33.4) | | | |
| | Drain, s | 18.2 (18.6) | 128 (137) | 7.1 | | |
| | Array ops, thousands | 456 (457) | 548 (580) | 1.20 | | |
| | Of those, reads | 62.2 (62.3) | 103 (116) | 1.65 | | |
| | Written to the array, MiB | 9,563 (9,633) | 14,118 (14,360) | 1.48 | | |
| `stream` | **Array ops, thousands** | 264 (264) | 263 (263) | 1.00 | ≤ 1.1 times | met |
| | p99 wait, s | 96.6 (97.1) | 96.9 (97.6) | 1.00 | | |
| | Longest stall, s | 0.153 (0.192) | 5.04 (6.17) | 33 | | |
| | Drain, s | 8.53 (9.94) | 6.13 (6.21) | 0.72 | | |
| `burst` | **Writes taken in the last quarter, %** | 8.7 (8.7) | 100 (100) | | ≥ 80 | met |
| | **Writers' p99, ms** | 1,879 (1,904) | 3.00 (6.75) | | ≤ 50 | met |
| | **Jain's index of the writers** | 0.999 (0.999) | 1.00 (1.00) | | ≥ 0.9 | met |
| | Longest write, s | 1.92 (1.93) | 0.462 (0.512) | 0.24 | ≤ 2 | met |
| | Quiet desktops' p99 wait, s | 0.747 (0.770) | 0.967 (1.07) | 1.30 | | |
| | Their uncached reads' p99, ms | 15.0 (15.1) | 21.0 (26.7) | 1.40 | | |
| | The same, times that without the burst | 1.02 (1.19) | 0.936 (0.941) | | ≤ 3 | met |
| | Peak dirty, MiB | 1,792 (1,794) | 12,418 (12,419) | 6.9 | | |
| `burst-wide` | **Writes taken in the last quarter, %** | 9.4 (9.3) | 100 (100) | | ≥ 80 | met |
| | **Writers' p99, ms** | 1,820 (1,820) | 2.18 (2.79) | | ≤ 50 | met |
| | **Jain's index of the writers** | 0.997 (0.997) | 1.00 (1.00) | | ≥ 0.9 | met |
| | Longest write, s | 2.13 (2.18) | 0.468 (0.469) | 0.22 | ≤ 2 | met |
| | Quiet desktops' p99 wait, s | 0.754 (0.757) | 1.11 (1.14) | 1.48 | | |
| | Their uncached reads' p99, ms | 18.4 (18.7) | 69.7 (82.3) | 3.8 | | |
| | The same, times that without the burst | 1.78 (1.93) | 1.97 (3.06) | | ≤ 3 | **missed in the worst run** |
| | Peak dirty, MiB | 3,293 (3,295) | 12,436 (12,437) | 3.8 | | |
| `own-files` | **p99 wait, s** | 1.79 (1.92) | 1.25 (1.30) | 0.70 | ≤ 1 times | met |
| | Array ops for reads, thousands | 50.0 (51.2) | 48.6 (49.5) | 0.97 | | |
| | Drain, s | 0.431 (0.491) | 0.504 (0.912) | 1.17 | | |
| `unaligned` | **p99 wait, s** | 0.789 (0.844) | 0.880 (0.886) | 1.11 | ≤ 1 times | **missed**, within the spread |
| | Array ops for reads, thousands | 95.8 (96.2) | 85.3 (86.0) | 0.89 | | |
| | Written to the array, MiB | 2,306 (2,310) | 4,659 (4,669) | 2.02 | | |
| | Drain, s | 0.521 (0.768) | 1.61 (2.43) | 3.1 | | |

- **`login` was short of cores.** The generator's lateness had a p99 of 2.0 to 2.5 ms with 8d779b3, and 0.4 to 0.6 ms with 0.1.0. That lightens the newer build's load, and
  the target has only a tenth to spare. With either build it was up to 2.3 ms in the full bursts, 1.9 ms in `own-files`, 0.5 ms in `unaligned` and 7.2 ms in `stream`.
- **A stream now stalls for seconds,** though it ends no later. The model shows the same 5 s. The cause has not been looked for.
- **The bursts' index of fairness says little,** since every writer got all that it offered.

**The full bursts' drains were not measured.** Nearly all that was written is still to be applied at the end, and a run was limited to 15 minutes.
`burst --spread 30s --memory 128MiB` is a quarter of the size, and was drained and checked. Four times its drain is 22 minutes, where 0.1.0 [took 3](#writes) for under a quarter of the writes.

| The short burst | 0.1.0 | 8d779b3 |
|---|--:|--:|
| Written by the desktops, MiB | 721 (715) | 3,072 (2,990) |
| **Drain, s** | 48 (49) | 325 (327) |
| Writes taken in the last quarter, % | 8.3 (8.2) | 93.8 (87.9) |
| Writers' p99, ms | 1,980 (2,013) | 292 (388) |
| Longest write, s | 2.02 (2.05) | 4.49 (7.46) |
| Jain's index of the writers | 0.999 (0.999) | 0.977 (0.923) |
| Generator's lateness, p99, ms | 3.5 (4.3) | 7.7 (11.7) |

That would **miss** the full burst's targets for the writers' p99 and the longest write. It had too few cores as well as less memory, and these runs don't say which is to blame.

**On the file back end,** `stream --backend mount` at 8d779b3 had a p99 wait of 101 s (101) and took 275,000 ops (275,000), each 1.04 times the stand-in's. Its longest stall was
4.42 s (4.91), and its drain 6.50 s (6.60). 0.1.0's array has no slow mount, so its three runs failed to start. `patch-storm`, below, was not run on the mount.

### A second load generator, and `storm-small`

At cbd57be, which is before the present [rule for what is written directly](direct-writes.md#how-much-to-write-directly), on the stand-in array. Each load had 16 of 32 cores, with
others running beside it. No read was wrong in the 36 runs.

All but `storm-small` come from a generator that shares no code with the lab and **is not in this repository.** Its desktops differ from each other, and read profiles that nobody else has.
They run on 16 hosts of 512 MiB, with 20,000 array ops a second, unless the table says otherwise.

| Load | Figure | 0.1.0 | cbd57be | Times | Target | |
|---|---|--:|--:|--:|---|---|
| `morning-storm`: 528 desktops boot and log in | p99 wait, s | 1.85 (6.24) | 1.56 (1.59) | 0.84 | ≤ 1 times | met |
| The same with 2,667 ops a second | p99 wait, s | 59.6 (59.9) | 19.7 (20.0) | 0.33 | ≤ 20 | met, with no slack |
| | Drain, s | 30 | 82 | 2.7 | | |
| `patch-storm`: 264 desktops install an update, move, and read it back | p99 wait, s | 0.524 (1.81) | 0.604 (0.625) | 1.15 | ≤ 1 times | **missed** |
| `write-burst`: scattered writes at ten times the array's rate, a move and a read-back | p99 wait, s | 33.4 (38.7) | 7.45 (8.52) | 0.22 | ≤ 9 | met |
| | Drain, s | 10 | 43 | 4.3 | | |
| `moves`: nine disks move between five small hosts | Moves in 25 s | 998 (981) | 863 (760) | 0.86 | ≥ 0.8 times | **missed in the worst run**, at 0.77 |
| `storm-small` | p99 wait, s | 10.25 (11.6) | 10.26 (10.3) | 1.00 | ≤ 1 times | level |
| | Drain, s | 3.6 | 5.7 | 1.6 | ≤ 18.7 | met |
| | CPU for a request, µs | 122 | 123 | 1.01 | ≤ 96 | **missed** |
| | Array ops, thousands | 136.5 | 148.0 | 1.08 | | |

## Two builds in turn

[The scoreboard on real processes](../docs/lab.md#comparing-two-builds). *Before* and *now* are medians. Rows that haven't been played are left out.

<!-- generated: scoreboard -->

| measurement | figure | builds | before | its worst | now | its worst | times | target |  |
|---|---|---|---|---|---|---|---|---|---|
| `head-cold` | p99 wait, s | 5d7203d → 401f4b6 | 66 | 77.1 | 65.4 | 67.7 | 0.991 | ≤ 1 times | met |
| `head-restart-varied` | p99 wait, s | 5d7203d → 401f4b6 | 53.6 | 60.6 | 25.1 | 25.2 | 0.469 | ≤ 0.25 times | **missed** |
| `workday-40s` | p99 wait, s | 5d7203d → 401f4b6 | 9.88 | 10.4 | 7.07 | 7.08 | 0.716 | ≤ 1 times | met |
| `workday-40s` | array ops | 5d7203d → 401f4b6 | 176,529 | 176,799 | 210,680 | 210,887 | 1.19 |  |  |
| `login` | p99 wait, s | 5d7203d → 401f4b6 | 133 | 140 | 99.3 | 104 | 0.749 | ≤ 0.333 times | **missed** |

<!-- end -->

## The boot storm

`storm-small` is the full storm scaled to one machine: 533 desktops on 16 hosts, each replaying a 16th of a Windows boot.

The full storm on separate machines is in [results-fleet.md](results-fleet.md).

All four ran in turn on one machine, three times. Other work ran on eight of its cores throughout, and on more while `array`
ran, which is bound by the array and not by CPU. `per-host` misses the drain limit, and was faster before it had read-ahead: its
best p99 was 120 s (b5cd288), which blockpool beats 13 times.

<!-- generated: storm -->

|  | blockpool | blockpool at `baseline` | `per-host` | `array` |
|---|---|---|---|---|
| **Storage wait, p99, s** | 8.98 (8.77–9.28) | 12.9 (12.8–13.2) | 151 (147–155) | 1,222 (1,221–1,223) |
| Storage wait, median, s | 0.402 (0.338–0.407) | 1.17 (1.15–1.27) | 118 (118–127) | 1,217 (1,214–1,218) |
| Storage wait, worst, s | 9.19 (9.01–9.42) | 13.3 (13.1–13.5) | 154 (152–159) | 1,222 (1,221–1,223) |
| Read p50, µs | 56.3 (49.7–60.9) | 154 (152–168) | 135 (134–142) | 238,027 (236,978–238,027) |
| Read p99, µs | 7,209 (7,078–7,537) | 9,437 (8,782–9,961) | 145,752 (141,558–150,995) | 553,648 (528,482–557,842) |
| Read p99.9, µs | 30,933 (30,540–35,127) | 46,137 (40,370–50,070) | 497,025 (440,402–536,871) | 729,809 (725,615–746,586) |
| Write p50, µs | 118 (97.3–122) | 229 (223–250) | 305 (297–354) | 235,930 (234,881–235,930) |
| Write p99, µs | 1,573 (1,262–1,581) | 2,261 (2,130–2,392) | 448,791 (444,596–1,002,439) | 482,345 (480,248–488,636) |
| Write p99.9, µs | 5,374 (4,456–5,702) | 6,259 (5,997–6,423) | 2,004,877 (1,820,328–2,004,877) | 662,700 (650,117–662,700) |
| Longest stall, s | 0.0967 (0.0817–0.0979) | 0.109 (0.107–0.11) | 4.96 (4.89–5) | 0.903 (0.898–0.958) |
| Array ops, reads | 24,818 (24,583–25,489) | 18,263 | 387,965 (386,772–389,154) | 3,192,670 |
| Array ops, writes | 108,139 (107,927–108,287) | 108,836 (108,807–108,958) | 112,223 (111,546–112,599) | 177,489 |
| Array ops read ahead in vain |  |  |  |  |
| Sent ahead between hosts in vain, MiB |  |  |  |  |
| Peak dirty, MiB | 596 (533–610) | 495 (489–530) | 1,315 (1,094–1,410) |  |
| Until all is logged, s |  |  |  |  |
| Drain, s (limit 18.7) | 1.09 (0.954–1.83) | 1.16 (1.14–1.32) | 23.5 (21.4–25.2) |  |
| Busiest host's CPU, times the mean | 1.06 (1.05–1.06) | 1.07 (1.07–1.12) | 1.03 (1.03–1.05) |  |
| CPU of a host, s | 29 (27.8–30.4) | 17.2 (17.2–18.3) | 26.9 (26.5–27.1) |  |
| CPU for a request, µs | 161 (154–169) | 95.7 (95.5–102) | 149 (147–150) |  |
| Peak RSS of a host, MiB | 540 (539–540) | 522 (520–524) | 532 (532–533) |  |
| Generator's lateness, p99, µs | 104 (84–105) | 96.8 (93.2–101) | 96.3 (94.7–99.3) | 98.3 (88.6–104) |

<!-- end -->

The gain over the baseline costs a third more array reads, for read-ahead that is never used, and more CPU, for
[polling](event-loop.md) on cores that would be idle, which is gone now. The p99 is now the array's: a model with no limit on CPU gives 8.6 s.

The charts are of the first runs.
A read counts as from the array if it waited for an array read, even one that it shared with others.

![Each desktop's wait against its power-on time](results/wait.svg)

![Where reads were served from, over time](results/sources.svg)

![Writes, dirty data and the array's load during the storm](results/storm-writes.svg)

### On the file back end

The same storm, with the hosts on [the slow mount](../docs/lab-faults.md#the-slow-mount), which has the stand-in array's latency and budget. The p99
must be within 1.25 times the stand-in's, and is 1.05 times (0.98–1.07). These are all six runs: at a5763ae, in turn, on an otherwise idle
machine with 32 cores of an AMD EPYC, with `blockpool-lab run storm-small --backend stand-in|mount --seed S`.

| Seeds 1, 2 and 3 | stand-in | mount |
|---|---|---|
| **Storage wait, p99, s** | 10.0, 9.31, 9.41 | 9.87, 9.82, 9.98 |
| Storage wait, median, s | 0.625, 0.609, 0.607 | 0.652, 0.636, 0.654 |
| Read p99, ms | 8.29, 7.83, 7.64 | 8.03, 8.19, 7.86 |
| Write p99, ms | 2.44, 2.16, 2.13 | 2.10, 2.29, 2.18 |
| Longest stall, s | 0.078, 0.094, 0.090 | 0.138, 0.175, 0.191 |
| Array ops, thousands | 136.2, 136.2, 136.0 | 148.6, 149.0, 148.6 |
| Of those, reads | 25.9, 25.8, 25.8 | 28.5, 28.7, 28.4 |
| Drain, s (limit 18.7) | 1.74, 1.96, 2.65 | 4.94, 5.81, 4.75 |

The extra ops are the file back end's own: opening volumes, checking the marker and each volume's identity, and looking for fence
requests. Cloning is not measured. [The journal](slow-mount.md) has more.

## Reads

<!-- generated: reads -->

|  | measured | target |  |
|---|---|---|---|
| `storm-small`: p99 wait, times shorter than `array` | 136 (132–139) | ≥ 50 | met |
| `storm-small`: p99 wait, times shorter than `per-host` | 16.8 (15.8–17.6) | ≥ 5 | met |
| `alone`: wait on a warm cache, s | 0.338 (0.309–0.353) |  |  |
| `storm-small`: median wait, times `alone` | 1.19 (0.957–1.32) | ≤ 3 | met |
| `storm-small`: times that an image's block is read from the array | 1 | ≤ 1.05 | met |
| `storm-debian`: p99 wait, s | 4.02 |  |  |
| `morning`: p99 wait, times `alone` | 2.4 (1.78–3.49) | ≤ 3 | **missed in the worst run** |
| `morning`: share of bytes read without the array | 1 | ≥ 0.99 | met |
| `storm-wide`: pool requests to the busiest host, times the mean | 1.26 (1.23–1.28) |  |  |
| `hot-blocks`: the same | 1.49 (1.47–1.5) |  |  |
| `hot-blocks`: more pool requests with twice the desktops, % | -16.9 (-41.3–-8.67) | ≤ 10 | met |
| `one-pool`: hits through the second host, % | 99.8 (99.6–99.9) | ≥ 95 | met |
| `one-pool`: bytes kept of six images, times their distinct content | 1.01 (0.999–1.02) |  |  |
| `leave-and-join`: directory entries moved by a host's leaving, times its share | 0.985 (0.982–1) |  |  |
| `leave-and-join`: the same for its joining | 0.985 (0.982–1) |  |  |
| `leave-and-join`: hits afterwards, % | 93.6 (93.3–94.2) |  |  |
| `patch`: most memory pinned, for each byte written | 0.03 |  |  |
| `patch`: mirroring traffic, for each byte written | 0.0435 (0.0364–0.0454) |  |  |
| `scan`: fall in the others' hit rate, points | 0.739 (0.656–0.855) | ≤ 5 | met |

<!-- end -->

<!-- generated: memory -->
Over all runs, a host's peak RSS exceeded `--memory` by at most 53 MiB, in `one-pool`. The target is 48 MiB: **missed**.
<!-- end -->

That is one host in one of three runs; the others were 36 and 46 MiB over, and no other scenario passed 33. I suspect the host that
takes in eight streams at once, but have not shown it. Before the daemon [watched its own size](memory-limit.md), one full storm went 90 MiB over and one collapsed `scan` 49.7.
The two full storms since were 5 MiB under and 3 over.

**On a second machine,** a virtual one with 32 cores of an AMD EPYC, warm waits are longer. These are `alone` and `morning` at
07abbf4, in turn with 695fdb3, which had one thread for all links and kept overwritten blocks. Its cores were often kept waiting:
for 220, 78 and 9 core-seconds in the old commit's rounds, and 253, 98 and 606 in the new one's, which were twice as long.

| Wait, s | 695fdb3 | 07abbf4 | Times `alone` | Target |
|---|---|---|---|---|
| `alone` | 0.32, 0.34, 0.24 | 0.32, 0.35, 0.36 | | |
| `storm-small`, p99 | 9.9, 9.9, 9.5 | 8.9, 9.6, 9.4 | | |
| `storm-small`, median | 1.30, 1.01, 1.03 | 0.61, 0.63, 0.64 | 1.9, 1.8, 1.8 | ≤ 3: met |
| `morning`, p99 | 11.0, 9.1, 3.1 | 1.58, 1.07, 6.62 | 4.9, 3.1, 18 | ≤ 3: **missed** |

So `morning` is at its limit: within it in two runs of three on the first machine, and in none on the second. What is left is
threads waking and queueing when four or five desktops boot on one host, which has room for about a third of the boot blocks. On the
EPYC a lone desktop is probably a little slower for the polling, which flatters the ratios: against the old commit's best, the
median is 2.7 times.

`hot-blocks` is within its limit as the lab runs it, with hosts starting over a few seconds. If all start within one round trip
and read 64 KiB at a time, the model gives [four times the mean](hot-pages.md). Its requests fall with more desktops
because slower hosts are further apart, and prefetch more.

`scan` counts any read slower than 5 ms as a miss, so it needs a quiet machine. Three earlier runs (a3a7ab6) on an overloaded one
fell by 0.9, 3.8 and 19.6 points.

## Restarts and new versions

<!-- generated: starts -->

|  | measured | target |  |
|---|---|---|---|
| `storm-head`, warm: p99 wait, s |  |  | not measured |
| `storm-head`, restart: p99 wait, times the earlier build's |  | ≤ 0.25 | not measured |
| The same, times that on a warm pool |  | ≤ 1.3 | not measured |
| The same: share of what was read ahead from the array that went unused |  | ≤ 0.2 | not measured |
| The same from other hosts |  | ≤ 0.2 | not measured |
| `storm-head`, rollout: p99 wait, times the earlier build's |  | ≤ 0.25 | not measured |
| The same, times that on a warm pool |  | ≤ 1.3 | not measured |
| The same: share of what was read ahead from the array that went unused |  | ≤ 0.2 | not measured |
| The same from other hosts |  | ≤ 0.2 | not measured |
| `storm-head`, rollout: p99 wait, s, against a quarter of 5d7203d's from `cold` |  | ≤ 15 | not measured |
| `storm-head`, rollout: share of the boot's bytes read from the array, besides indexes |  | ≤ 0.15 | not measured |
| `storm-head`, cold, varied: p99 wait, times the earlier build's |  | ≤ 1 | not measured |
| `storm-head`, warm, varied: p99 wait, s |  |  | not measured |
| `storm-head`, restart, varied: p99 wait, times that on a warm pool |  | ≤ 1.3 | not measured |
| The same: share of what was read ahead from the array that went unused | 0.159 (0.154–0.159) | ≤ 0.2 | met |
| The same from other hosts | 0.133 (0.132–0.134) | ≤ 0.2 | met |
| `storm-head`, rollout, varied: p99 wait, times that on a warm pool |  | ≤ 1.3 | not measured |
| The same: share of what was read ahead from the array that went unused |  | ≤ 0.2 | not measured |
| The same from other hosts |  | ≤ 0.2 | not measured |
| `storm-head`, rollout, varied: share of the boot's bytes read from the array, besides indexes |  | ≤ 0.15 | not measured |
| `storm-debian`, rollout, varied: the same |  | ≤ 0.15 | not measured |
| `storm-head`, cold: bytes read from the array, for each byte of the boot | 2.61 (2.6–2.62) |  |  |
| `storm-head`, warm: sent between hosts, MiB |  |  | not measured |
| `storm-head`, warm: share of what was read ahead from other hosts that went unused |  | ≤ 0.2 | not measured |

<!-- end -->

These were run by hand on a 32-core EPYC that ran nothing else, so they are not in the table. 5d7203d polls by default, and later
commits don't. [journal/boot-traces.md](boot-traces.md) has the reasons behind them.

**Cold,** three runs in turn. Each ran `storm-head` and `storm-small` side by side, which slows both. ab92588 has an index.

| | 5d7203d | ab92588 | target |
|---|---|---|---|
| `storm-head`: p99 wait, s | 71.5, 67.3, 65.2 | 70.4, 70.2, 69.6 | no worse: **missed** by 4% |
| CPU for a request, µs | 496, 361, 351 | 273, 275, 276 | |
| Sent between hosts, GiB | 41.6, 41.7, 41.7 | 34.5, 34.6, 34.7 | |
| Bytes from the array for each byte of the boot | 2.50, 2.54, 2.53 | 2.46, 2.49, 2.48 | |
| `storm-small`: p99 wait, s | 10.4, 9.1, 9.7 | 11.4, 10.9, 11.4 | no worse: **missed** by 18% |
| Median wait, s | 0.87, 0.78, 0.72 | 0.94, 0.92, 0.93 | |
| Reads of the array | 25,212, 26,416, 26,189 | 29,545, 29,697, 29,280 | |
| CPU for a request, µs | 146, 155, 154 | 120, 119, 118 | ≤ 80: **missed** |

`storm-small` waits for the array's ops, and reading the index adds to them. Alone and without an index, its one run had 26,299 reads
and a p99 of 10.2 s.

**`storm-head` with a trace,** one run each, two at a time on 16 cores each, with `--index none`. The build was f0f1add with polling off
and with changes to guessing that later commits partly took back. 5d7203d saves nothing, so its restart is its cold start above.

| | p99 wait, s | median | unused, of what was read ahead from the array | from hosts | reads of the array |
|---|--:|--:|--:|--:|--:|
| `--start warm` | 12.5 | 12.2 | | 7% | 79 |
| `--start restart` | 13.8 | 13.0 | 1% | 3% | 288,457 |
| `--start restart --vary` | 15.2 | 14.1 | 12% | 14% | 290,922 |

That is 1.11 and 1.22 times the warm, unvaried figure. Against a limit of 15 s, a quarter of the 60 s that 5d7203d takes when it runs
alone, the varied run just misses. Read-ahead from the array is counted in ops of 64 KiB, and an op counts as used if any of it is read.

**Varied restarts and rollouts with the index and the redo log,** at 04d3c4e, one at a time on all 32 cores:

    blockpool-lab run storm-head --start restart --vary --no-drain
    blockpool-lab run storm-head --start rollout --vary --no-drain

The two took turns. Three runs of each were planned and two finished: a limit on the total time ended the third restart during its
earlier storm, and the third rollout never began. They were not run in turn with 5d7203d, whose published figure is 60 s.
`--no-drain` leaves out only the drain and the check of the array after the measured storm. The earlier storm was whole.

| | restart | rollout | target |
|---|---|---|---|
| Seed | 448317032, 3558720208 | 33786158, 2366674666 | |
| p99 wait, s | 22.7, 18.4 | 21.5, 22.5 | ≤ 15: **missed** by both |
| The same, times the warm 12.5 s | 1.81, 1.47 | 1.72, 1.80 | ≤ 1.3: **missed** by both |
| Median wait, s | 21.1, 16.5 | 20.0, 20.1 | |
| Share of the boot's bytes read from the array, besides indexes | 1.03, 1.04 | 0.044, 0.045 | rollout ≤ 0.15: met |
| The same, counting all reads | 1.05, 1.06 | 0.39, 0.40 | |
| Read from the array between the storms, MiB | 0, 0 | 4,264, 4,264 | |
| Unused, of what was read ahead from the array | 12.8%, 12.8% | 23.6%, 22.9% | ≤ 20%: met by restart, **missed** by rollout |
| The same from other hosts | 12.5%, 13.2% | 13.3%, 12.9% | ≤ 20%: met |
| Reads of the array during the storm | 295,425, 296,138 | 120,262, 120,859 | |
| Sent between hosts for the pool, GiB | 25.2, 25.3 | 37.3, 37.3 | |
| CPU for a request, µs | 253, 201 | 200, 203 | |
| Errors and wrong reads | 0, 0 | 0, 0 | |

The warm figure is the single run above: unvaried, without an index, on 16 cores and of an earlier build. So the ratios to it are
rough. Both restarts are slower than that build's 15.2 s. These runs don't say whether the index, the redo log or something else
is the cause.

Two more single runs, of 503e528 on an overloaded machine, so only their counts say anything:

- `storm-debian --start restart --desktops 60 --spread 8s` learns from one recorded boot and replays the other. 1% of what was read
  ahead from the array went unused, and 2% of that from hosts.
- In `hot-blocks` the busiest host served 4.0 times the mean of pool requests. The target is 2, which is **missed**, and was met
  before boot traces. The cause has not been found. The image's keeper is the first suspect.

## Writes

<!-- generated: writes -->

|  | measured | target |  |
|---|---|---|---|
| `storm-small`: array ops for writes, flushes and metadata, times those issued | 0.62 (0.618–0.621) | ≤ 0.7 | met |
| `storm-small`: drain, s | 1.09 (0.954–1.83) | ≤ 18.7 | met |
| On the harsher array: p99 wait, times `storm-small`'s | 1.82 (1.76–1.89) |  |  |
| On the harsher array: drain, s | 45.1 (43.8–45.7) |  |  |
| `burst`: errors | 0 | ≤ 0 | met |
| `burst`: array busy once buffers are full, % | 97.8 (96.9–97.9) | ≥ 90 | met |
| `burst`: longest write, s | 1.91 (1.89–1.92) | ≤ 2 | met |
| `burst`: Jain's index of the writers | 0.999 | ≥ 0.9 | met |
| `burst`: Jain's index of the hosts | 0.999 | ≥ 0.9 | met |
| `burst`: quiet desktops' p99 write, times that without the burst | 0.39 (0.354–0.468) | ≤ 3 | met |
| `burst`: the same for uncached reads | 0.967 (0.947–1.23) | ≤ 3 | met |
| `burst`: boot set still in the pool afterwards, % | 99.7 (99.7–99.8) |  |  |
| `burst-wide`: array busy, % | 95.2 (95.2–96.8) | ≥ 90 | met |
| `burst-wide`: longest write, s | 2.17 (2.13–2.21) | ≤ 2 | **missed** |
| `burst-wide`: Jain's index of the writers | 0.998 | ≥ 0.9 | met |
| `burst-wide`: quiet desktops' p99 uncached read, times that without | 1.51 (1.2–1.76) | ≤ 3 | met |
| Array stopped for 60 s: errors | 0 | ≤ 0 | met |
| Array stopped for 60 s: reads answered in the worst second | 216 (214–224) | ≥ 1 | met |
| Array stopped for 60 s: writes accepted meanwhile | 107,890 (107,785–107,977) |  |  |

<!-- end -->

![Offered writes, dirty data and the array's load during the burst](results/burst.svg)

The bursts and the harsher array ran two or three at a time, at raised priority, on a machine that had other work. So the
harsher array's ratio compares runs made under different conditions; its own p99 wait was 16.4 s (16.4–16.6).

**The burst.** Writers run free for 14 s, and are then slowed to what the array takes. The longest write has little slack:
16 requests in flight at about 9 writes a second wait 1.8 s each, however evenly they are served. On 120 hosts that is missed
by a tenth, since a host gets only 22 ops a second and its share wanders more. Draining afterwards takes 177 s, and 339 s on
120 hosts.

**The quiet desktops' ratios flatter.** Without the burst, their p99 is 6 to 9 ms for a write and 11 to 17 ms for an uncached
read, probably because that run is short and includes each disk's first requests. With the burst, an uncached read's p99 is
15.3 ms, and 18 to 20 ms on 120 hosts. Against the idle array's 5.3 ms, that is 2.9 times, and 3.5 to 3.8 times.

**With the array stopped** for 60 s, cached reads and the quiet desktops' writes go on. Heavy writers fill the buffers and are
slowed to a trickle, with waits of up to 16 s. Uncached reads wait the whole minute. All drains afterwards.

**On the harsher array** the storm's writes alone are 82 s of the array's time, so the backlog peaks at 1.4 GiB and needs 45 s to
drain. By the rule for storms, that run would not count.

The policies that lost are in [journal/pacing.md](pacing.md) and
[journal/destage-order.md](destage-order.md). One weakness remains: among writers that are being slowed, those on a
host with a long or noisy path to the array get less than their share.

## Single requests

`blockpool-lab yardsticks --time 1500ms`, at 07abbf4, on the EPYC: fio over a unix socket, 4 KiB at random, three rounds, each job
in turn with `nbdkit memory`. Reads are of a clone. CPU is that of all four hosts. fio does not check the timed requests; afterwards
the clones are compared with their image, and the array with the written disk. The baseline ran another time, so compare only its ratios.

| | blockpool | nbdkit | Ratio | At `baseline` | Target |
| --- | --: | --: | --: | --: | --- |
| Local hit, p50 | 31 µs | 67 µs | 0.46 (0.42-0.47) | 1.24 (1.19-1.40) | at most 1: met |
| Local hits a second, 4 x depth 32 | 327,000 | 229,000 | 1.30 (1.25-1.52) | 1.45 (1.08-1.72) | at least 1: met |
| CPU for each of those | 4.6 µs | 26 µs | 0.20 (0.17-0.20) | 0.11 (0.11-0.16) | at most 0.5: met |
| Hit on another host, p50 | 87 µs | 70 µs | 1.27 (1.23-1.31) | 2.22 (2.21-2.64) | at most 3.5: met |
| 128 KiB from another host, p50, against a 91 µs TCP round trip | 338 µs | | 3.36 (3.10-3.75) | 7.50 (5.56-7.79) | at most 3: **missed** |
| Write, N=1, p50 | 88 µs | 62 µs | 1.49 (1.42-1.69) | 3.31 (3.14-3.86) | at most 3.5: met |
| Writes a second, N=1, 4 x depth 32 | 81,000 | 237,000 | 0.36 (0.34-0.38) | 0.36 (0.26-0.44) | at least 0.4: **missed** |
| Write, N=2, p50 (at 2c84cd8) | 200 µs | 67 µs | 2.98 (2.85-3.02) | 4.00 (3.74-4.00) | |
| Writes a second, N=2 (at 2c84cd8) | 58,000 | 209,000 | 0.28 (0.27-0.28) | 0.22 (0.21-0.23) | |
| An idle owner, of one core | 0.4% (0.4-0.5) | | | 0.5% (0.5-0.7) | under 1%: met |

Three earlier rounds of nearly the same code (d536819) gave 3.9 to 4.4 for the 128 KiB. The latencies at depth 1 depend on polling:
a chain of remote hits or of writes keeps two hosts spinning, at five times nbdkit's CPU.
[journal/event-loop.md](event-loop.md) has that, and the profiles behind the two misses.

The daemon has since lost polling and two helper threads, and the targets for single requests' p50 and for writes a second are withdrawn.
[journal/fewer-threads.md](fewer-threads.md) has the newer figures.

## Peaks of writes

<!-- generated: peaks -->

|  | measured | target |  |
|---|---|---|---|
| `login`: until all is logged, s | 6.95 (6.48–7.22) |  |  |
| `login`: until all is applied, s | 165 (163–166) |  |  |
| `burst`: share of the offered writes taken, in the last quarter |  | ≥ 0.8 | not measured |
| `burst`: writers' p99, µs | 1,870,660 (1,870,660–1,887,437) | ≤ 50,000 | **missed** |
| `burst-wide`: share of the offered writes taken, in the last quarter |  | ≥ 0.8 | not measured |
| `burst-wide`: writers' p99, µs | 1,820,328 (1,803,551–1,837,105) | ≤ 50,000 | **missed** |
| `storm-small --spread 4s`: p99 wait, times the usual spread's |  | ≤ 1.5 | not measured |
| On the harsher array: p99 wait, times the earlier build's |  |  | not measured |
| `workday`: p99 wait, times the earlier build's |  |  | not measured |
| `workday`: array ops, times the earlier build's |  |  | not measured |
| `workday`: until all is applied, s |  |  | not measured |
| `stream`: until all is applied, s |  |  | not measured |

<!-- end -->

## Through QEMU's block layer

<!-- generated: qemu -->

|  | measured | target |  |
|---|---|---|---|
| QEMU on blockpool: wait, s |  |  | not measured |
| The same: CPU for a request, µs |  |  | not measured |
| With an iothread that never polls: wait, s |  |  | not measured |
| The same: CPU for a request, µs |  |  | not measured |
| With an iothread that polls: wait, s |  |  | not measured |
| The same: CPU for a request, µs |  |  | not measured |
| With one that polls for up to 200 µs: wait, s |  |  | not measured |
| The same: CPU for a request, µs |  |  | not measured |
| QEMU on the page cache: wait, s |  |  | not measured |
| The same: CPU for a request, µs |  |  | not measured |
| With io_uring: wait, s |  |  | not measured |
| The same: CPU for a request, µs |  |  | not measured |

<!-- end -->

## What a fault costs

Each kind is two storms with five faults each, and a run's figure is that of its worst fault. So the upper end of a range is
the worst of ten.

<!-- generated: faults -->

|  | measured | target |  |
|---|---|---|---|
| Host killed: other desktops' longest stall, s | 0.168 (0.144–0.193) | ≤ 0.5 | met |
| Host paused: the same | 1.05 (1.01–1.09) | ≤ 1.5 | met |
| Host cut off: the same | 1.04 (0.993–1.09) | ≤ 1.5 | met |
| Host killed: other desktops' errors | 0 | ≤ 0 | met |
| Host paused: the same | 0 | ≤ 0 | met |
| Host cut off: the same | 0 | ≤ 0 | met |
| Host killed: until the last of its disks serves elsewhere, s | 1.23 | ≤ 5 | met |
| Host paused: the same | 3.48 (3.42–3.53) | ≤ 5 | met |
| Host cut off: the same | 2.92 (2.5–3.34) | ≤ 5 | met |
| Host killed: until every disk has N+1 copies, s | 1.4 | ≤ 10 | met |
| Host paused: the same | 3.65 (3.64–3.65) | ≤ 10 | met |
| Host cut off: the same | 3.1 (2.66–3.53) | ≤ 10 | met |
| Handover with 64 MiB dirty, worst of 10, ms | 159 | ≤ 300 | met |
| One host killed: the others' p99 wait, times `storm-small`'s | 1.02 (0.965–1.05) | ≤ 1.25 | met |
| One host killed: its own desktops' median wait, takeover included, s | 2.16 (2.16–2.3) |  |  |

<!-- end -->

The five-fault storms above are of an earlier commit. One run of each kind at c255ba1, on the EPYC, gave for a kill, a pause and a cut:
others' longest stall 0.49, 0.99 and 1.11 s; serving elsewhere after 1.3, 4.3 and 3.7 s; and N+1 copies after 1.4, 4.5 and 3.8 s.
All are within their limits, the first only just.

## What one disk's or one host's trouble costs the others

Three runs of [`isolation`](../docs/scenarios.md#isolation) at 66a7396, two troubles at a time, on a virtual machine with 32 cores of an AMD
EPYC. Every answer was right. Each cell gives the runs in order. The targets are a longest wait of 1.5 s, and a p99 within three
times the normal one from 5 s on.

| Trouble | Longest wait, s | Writes' p99, times normal | Reads of own blocks | Cold reads | |
|---|---|---|---|---|---|
| `none` | 0.03, 0.08, 0.06 | 1.5, 9.7, 1.1 | 3.0, 9.3, 1.4 | 1.3, 3.2, 1.2 | the noise |
| `hung-volume` | 0.05, 0.09, 0.06 | 1.3, 1.4, 1.5 | **16, 7.6, 10** | 1.0, 1.1, 1.1 | **missed** for own blocks |
| `failing-volume` | 0.07, 0.12, 0.05 | 1.3, 1.0, 1.7 | **17, 8.2, 11** | 1.1, 1.1, 1.3 | **missed** for own blocks |
| `trims` | 0.03, 0.04, 0.03 | 2.5, **5.1, 4.6** | **3.1, 5.6, 5.3** | 1.3, 1.9, 1.9 | **missed** |
| `flood` | 0.04, 0.03, 0.04 | 1.9, **12**, 2.5 | **8.6, 30, 4.1** | 1.3, **3.1**, 1.4 | **missed** |
| `slow-peer` | 0.51, 0.51, 0.50 | 1.4, 1.2, 1.3 | 1.4, 1.1, 1.3 | 1.2, 1.1, 1.1 | met |
| `lossy-peer` | 0.25, 0.31, 0.23 | 1.3, 0.9, 1.3 | 1.4, 0.8, 1.1 | **9.1**, 0.9, 1.1 | **missed in one run** |
| `no-array-path` | 0.38, 0.42, 0.42 | 0.8, 0.9, 1.3 | 0.5, 0.8, 1.1 | 0.9, 0.8, 1.1 | met |

The longest wait is met everywhere. The p99 is not:

- **The machine was noisy.** Its cores were kept waiting for 34, 317 and 132 core-seconds, so the first run says most. Normal p99s
  were 0.8 to 4.3 ms for writes, 0.3 to 1.1 ms for own blocks, and 6.7 to 12 ms for cold reads. `none` ran beside `flood`.
- **Beside a hung or failing volume,** the p99 of reads of own blocks is one read of the array, 6 to 7.4 ms. The stuck log fills the
  buffers, so the host's other disks are destaged at once and not after 30 s. The cold reads have filled the pool by then, and
  probably push a few of those blocks out.
- **Trims** were not yet ranges, and ran at a limit of 1 GiB a second, on the thread that serves every disk of the host. The bystanders' p99 was 2.0, 8.9
  and 12 ms for writes, and 0.9, 4.0 and 5.8 ms for own blocks.
- **A flood** of 320 to 460 MiB a second is not slowed while it overwrites the same blocks, and shares that thread too.
- **A lossy host** was left by all logs within 3 s. In one run a cold read still waited 0.2 s for it in the sixth second.

`storm-small` ran after each of these. No disk changed its peers and no home was passed by. Its p99 was 10.1, 13.1 and 10.8 s, with
no run of an earlier commit beside it to compare with.

## From 16 to 120 hosts on one machine

120 hosts and their desktops take most of 32 cores, and 16 hosts a tenth of them. So the CPU ratio includes contention that separate
machines wouldn't have. It is taken with polling off, which would otherwise raise the small cluster's CPU and give 0.8 to 0.9.

The table has one pair of runs. Three pairs in turn on the EPYC (07abbf4) gave 1.61, 1.50 and 1.74, which is a clear **miss**. To
tell the cluster's size from the machine's load, seven 16-host clusters then ran side by side, in turn with one of 120 (c255ba1, with
`--generators 1` each). A request took 149, 143 and 138 µs in the median small cluster, and 166, 158 and 158 in the large:
**1.12, 1.10 and 1.14 times.**

<!-- generated: scale -->

|  | measured | target |  |
|---|---|---|---|
| `storm-wide`: p99 wait, s | 2.02 (1.88–2.15) |  |  |
| `storm-wide`: median wait, s | 0.146 (0.124–0.157) |  |  |
| `storm-wide`: drain, s | 1.58 (1.55–2.21) | ≤ 20 | met |
| CPU for a request on 120 hosts, times that on 16 | 1.26 | ≤ 1.25 | **missed** |
| etcd ops for each desktop, at 1/64 of a boot | 4.97 (4.97–4.98) |  |  |
| etcd ops for each desktop, at four times that I/O | 4.08 (4.06–4.1) |  |  |

<!-- end -->

## From 16 to 1,000 hosts in the simulator

`blockpool-sim scale 16 120 250 500 1000`, at 07abbf4. These are counts in simulated time, over 90 s, and no machine changes them.
Each host has 33 desktops and 167 array ops a second. A desktop makes 49 requests of a made-up boot, so the figures compare
sizes and say nothing of a real storm. One host in 16 crashes and restarts. Every byte read is checked, and every disk drains.

| Per host: mean (most) | 16 hosts | 120 hosts | 250 hosts | 500 hosts | 1000 hosts |
| --- | --: | --: | --: | --: | --: |
| Desktops, in all | 528 | 3960 | 8250 | 16500 | 33000 |
| Hosts that failed, in all | 1 | 8 | 16 | 31 | 63 |
| Pool messages sent | 4990 (5544) | 5273 (6213) | 5257 (6108) | 5203 (6125) | 5261 (6092) |
| Log messages sent | 2745 (3146) | 2917 (3319) | 2685 (3450) | 2615 (3232) | 2580 (3401) |
| Hosts talked to | 15 (15) | 119 (119) | 125 (133) | 125 (137) | 126 (147) |
| Peak directory bytes | 38642 (42120) | 11729 (14680) | 11735 (14920) | 11760 (15400) | 11797 (16480) |
| etcd operations | 103 (120) | 103 (115) | 102 (127) | 103 (126) | 103 (132) |
| Changes of membership heard | 18 (18) | 136 (136) | 271 (275) | 399 (411) | 531 (557) |
| Most members held | 16 (16) | 120 (120) | 125 (131) | 125 (133) | 126 (141) |
| Peers replaced | 0 (2) | 0 (4) | 0 (6) | 0 (4) | 0 (7) |
| Takeovers, first openings included | 33 (36) | 32 (36) | 32 (37) | 32 (37) | 32 (38) |
| Array ops | 917 (1170) | 592 (719) | 583 (823) | 581 (802) | 578 (853) |
| Seconds with dirty data | 21 (22) | 21 (22) | 21 (22) | 21 (22) | 21 (23) |
| Mean storage wait of its desktops, ms | 61 (207) | 24 (181) | 23 (240) | 24 (270) | 24 (264) |

The cluster is split into cells of at most about 128 hosts, so links, messages, the directory and the list of members stop
growing there. **No cost grows faster than the logarithm.** Changes of membership heard grow by about 130 for each doubling,
since hosts join one by one here and each split makes a host list its cell again. Before cells bounded them, there were 1,124
at 1,000 hosts. [The journal](membership.md) has the figures for a real etcd with 1,000 members, and for its stalls.

## The runs

<!-- generated: runs -->

| measurement | command | scale | runs | commit | machine | cores busy before |
|---|---|---|---|---|---|---|
| [alone](results/runs/alone.json) | `blockpool-lab run alone` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 8 |
| [array](results/runs/array.json) | `blockpool-lab run storm-small --against array` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 879b5b6 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 7 |
| [array-stopped](results/runs/array-stopped.json) | `blockpool-lab run burst-array-stopped` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | bf465db | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 25 |
| [baseline](results/runs/baseline.json) | `blockpool-lab run storm-small` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | b2ad817 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 6 |
| [burst](results/runs/burst.json) | `blockpool-lab run burst` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 906ee79 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 29 |
| [burst-wide](results/runs/burst-wide.json) | `blockpool-lab run burst-wide` | 120 × 128 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 906ee79 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 27 |
| [cuts](results/runs/cuts.json) | `blockpool-lab run storm-cut --faults 5` | scaled: 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 2 | 89cef07 | 32 cores of AMD EPYC, 125 GiB |  |
| [handover](results/runs/handover.json) | `blockpool-lab run handover` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 1 | 89cef07 | 32 cores of AMD EPYC, 125 GiB |  |
| [harsh-array](results/runs/harsh-array.json) | `blockpool-lab run storm-small --array-write-cost 2 --array-bandwidth 83MiB` | scaled: 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | bf465db | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 25 |
| [head-cold](results/runs/head-cold.json) | `blockpool-lab run storm-head --start cold --memory 4GiB` | scaled: 6 × 4096 MiB, 12 desktops, 1/1, 20000 ops/s | 3 | 401f4b6 | 8 cores of AMD EPYC, 31 GiB | 0 |
| [head-cold-before](results/runs/head-cold-before.json) | `blockpool-lab run storm-head --start cold --memory 4GiB --programs DIR` | scaled: 6 × 4096 MiB, 12 desktops, 1/1, 20000 ops/s | 3 | 5d7203d | 8 cores of AMD EPYC, 31 GiB | 0 |
| [head-restart-varied](results/runs/head-restart-varied.json) | `blockpool-lab run storm-head --start restart --vary --memory 4GiB` | scaled: 6 × 4096 MiB, 12 desktops, 1/1, 20000 ops/s | 3 | 401f4b6 | 8 cores of AMD EPYC, 31 GiB | 0 |
| [head-restart-varied-before](results/runs/head-restart-varied-before.json) | `blockpool-lab run storm-head --start restart --vary --memory 4GiB --programs DIR` | scaled: 6 × 4096 MiB, 12 desktops, 1/1, 20000 ops/s | 3 | 5d7203d | 8 cores of AMD EPYC, 31 GiB | 0 |
| [hot-blocks](results/runs/hot-blocks.json) | `blockpool-lab run hot-blocks` | 120 × 128 MiB, 4000 desktops, 1/64, 5000 ops/s | 3 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 8 |
| [kills](results/runs/kills.json) | `blockpool-lab run storm-kill --faults 5` | scaled: 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 2 | 89cef07 | 32 cores of AMD EPYC, 125 GiB |  |
| [leave-and-join](results/runs/leave-and-join.json) | `blockpool-lab run leave-and-join` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 8 |
| [login](results/runs/login.json) | `blockpool-lab run login` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 401f4b6 | 8 cores of AMD EPYC, 31 GiB | 0 |
| [login-before](results/runs/login-before.json) | `blockpool-lab run login --programs DIR` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 5d7203d | 8 cores of AMD EPYC, 31 GiB | 0 |
| [morning](results/runs/morning.json) | `blockpool-lab run morning` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 8 |
| [narrow-cpu](results/runs/narrow-cpu.json) | `blockpool-lab run storm-wide --set host.polling=false --hosts 16 --desktops 533 --array-iops 667` | scaled: 16 × 128 MiB, 533 desktops, 1/64, 667 ops/s | 1 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 0 |
| [one-kill](results/runs/one-kill.json) | `blockpool-lab run storm-kill` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 3 |
| [one-pool](results/runs/one-pool.json) | `blockpool-lab run one-pool` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 0 |
| [patch](results/runs/patch.json) | `blockpool-lab run patch` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 0 |
| [pauses](results/runs/pauses.json) | `blockpool-lab run storm-pause --faults 5` | scaled: 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 2 | 89cef07 | 32 cores of AMD EPYC, 125 GiB |  |
| [per-host](results/runs/per-host.json) | `blockpool-lab run storm-small --against per-host` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 879b5b6 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 5 |
| [scan](results/runs/scan.json) | `blockpool-lab run scan` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 0 |
| [storm-debian](results/runs/storm-debian.json) | `blockpool-lab run storm-debian` | 16 × 512 MiB, 533 desktops, 1/4, 2667 ops/s | 1 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 0 |
| [storm-small](results/runs/storm-small.json) | `blockpool-lab run storm-small` | 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 879b5b6 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 7 |
| [storm-wide](results/runs/storm-wide.json) | `blockpool-lab run storm-wide` | 120 × 128 MiB, 4000 desktops, 1/64, 5000 ops/s | 3 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 6 |
| [wide-cpu](results/runs/wide-cpu.json) | `blockpool-lab run storm-wide --set host.polling=false` | scaled: 120 × 128 MiB, 4000 desktops, 1/64, 5000 ops/s | 1 | 07abbf4 | 32 cores of Intel(R) Xeon(R) Processor, 125 GiB | 0 |
| [workday-40s](results/runs/workday-40s.json) | `blockpool-lab run workday --spread 40s` | scaled: 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 401f4b6 | 8 cores of AMD EPYC, 31 GiB | 0 |
| [workday-40s-before](results/runs/workday-40s-before.json) | `blockpool-lab run workday --spread 40s --programs DIR` | scaled: 16 × 512 MiB, 533 desktops, 1/16, 2667 ops/s | 3 | 5d7203d | 8 cores of AMD EPYC, 31 GiB | 0 |

<!-- end -->
