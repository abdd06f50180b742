# Logins against 0.4.0, on real processes

183ea040 and a later commit ran in turn on a machine of 32 cores that did nothing else, with `scripts/measure-targets` and the later commit's lab.
The machine is virtual. *Kept waiting* is the time for which its neighbours held its cores, in all rows of a run together. Runs with over 200 s of that measure the neighbours.

## 65dd3202, with seed 12

It has the line of starting guests before its two fixes, and most of the changes to read-ahead.

| In the order of the runs | 0.4.0 | 65dd3202 |
|---|--:|--:|
| Cores kept waiting, s | 9, **1,825, 962** | 49, **3,681**, 9 |
| `login`: p99 wait, s | 36.2, 102, 77.5 | 27.7, 173, 27.9 |
| Its oldest unlogged write, s | 22.4, 10.4, 15.8 | 28.4, 11.0, 27.3 |
| Its blocks moved, % of what was read | 140, 100, 122 | 94, 55, 95 |
| Its CPU for a request, µs | 249, 311, 319 | 205, 300, 204 |
| `cold`: p99 wait, s | 10.2, 12.7, 11.8 | 9.9, 20.0, 9.8 |
| Its CPU for a request, µs | 362, 514, 503 | 316, 610, 313 |
| `morning`: p99 wait, s | 1.67, 8.86, 1.55 | 3.47, 2.23, 1.81 |
| Its blocks moved, % | 50, 52, 51 | 42, 42, 43 |

## e1b5c960, with seed 13

It has all of the changes.

| In the order of the runs | 0.4.0 | e1b5c960 | Ratio of the medians | Target |
|---|--:|--:|--:|--:|
| Cores kept waiting, s | **380**, 20, 49 | 13, **251**, 105 | | |
| `login`: p99 wait, s | 47.1, 35.1, 36.9 | 28.4, 27.6, 32.0 | **0.77** | 0.7 |
| Its median wait, s | 32.0, 22.4, 24.3 | 16.9, 17.4, 18.3 | 0.72 | |
| Its oldest unlogged write, s | 22.1, 22.4, 24.5 | 27.8, 25.9, 25.9 | **1.16** | 1 |
| Its blocks moved, % | 133, 141, 142 | 91, 92, 89 | 0.64 | |
| Its CPU for a request, µs | 271, 252, 255 | 191, 204, 202 | 0.79 | 0.8 |
| `cold`: p99 wait, s | 10.6, 10.2, 9.8 | 10.0, 10.2, 10.5 | **1.00** | 0.85 |
| Its CPU for a request, µs | 405, 366, 347 | 320, 336, 368 | 0.92 | |
| `morning`: p99 wait, s | 1.91, 1.85, 2.25 | 1.74, 1.61, 1.92 | **0.91** | 0.7 |
| Its blocks moved, % | 50.1, 50.4, 50.6 | 41.4, 41.5, 41.6 | **0.82** | 0.5 |
| `morning-alike`: p99 wait, s | 1.12, 1.40, 1.46 | 1.32, 1.13, 1.44 | 0.94 | 1.05 |
| `warm-files`: p99 wait, s | 40.1, 40.1, 40.1 | 34.6, 34.8, 35.6 | 0.87 | |
| Its median wait, s | 34.9, 34.8, 34.6 | 6.8, 5.7, 6.0 | 0.17 | |
| Its array ops, thousands | 111, 112, 112 | 36, 36, 37 | 0.33 | |

The model had promised more: 0.65 for `login`, and a younger oldest write. The other rows of the benchmarks were not timed, nor was each change by itself.

## What stands in the way of twice the limit

- **`login`.** The slowest desktops are now the first, and 22 of their 28 s are reads from the array. [A cold boot is a chain of misses](what-cold-reads-cost.md), each of which costs a whole latency. The last desktops wait for the whole backlog, which is 19 s in the model.
- **`cold`.** 8 of its 10 s are that chain. With an array that has no limit, the model still takes 0.76 of 0.4.0's time.
- **`morning`.** The lab starts each desktop on a host that has never run its image, and six boots don't fit. [All of the memory would move 0.46](dividing-memory.md) of what 0.4.0 does.
- **The whole cold storm** waits 31 times the limit. [Logging fills the array's link, and guessing stops](the-whole-cold-storm.md#what-stands-in-the-way-of-twice-the-limit). These changes gain nothing certain there.
