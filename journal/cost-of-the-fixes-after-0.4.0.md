# What the fixes after 0.4.0 cost

## On real processes

183ea040 and 20b9247e ran in turn, three times each with seed 11, on an idle machine of 32 cores. The fixes cost `login` up to 5%, and nothing shows in the other rows.

| Row | Figure | 0.4.0 | With the fixes |
|---|---|--:|--:|
| `login` | Slowest 1%, s | 76.0¹, 38.9, 37.4 | 39.2, 39.2, 39.6 |
| | Oldest unlogged write, s | 15.7¹, 23.5, 23.7 | 26.4, 25.2, 25.7 |
| | CPU for a request, µs | 300¹, 245, 245 | 241, 248, 243 |
| `cold` | The slowest boot by the hosts' own report, s | 9.62, 9.51, 9.29 | 9.62, 9.32, 9.68 |
| `morning-alike` | Slowest 1%, s | 1.39, 1.09, 1.27 | 1.21, 1.11, 1.13 |
| `storm-kill` | Slowest 1%, s | 11.9, 11.8, 12.1 | 12.3, 11.9, 12.2 |
| | Longest stall, s | 1.22, 1.21, 1.23 | 1.07, 1.24, 1.22 |
| | Oldest unlogged write, s | 8.0, 8.8, 7.8 | 9.2, 9.0, 9.8 |

¹ The machine's neighbours kept its cores waiting for 1,200 s in that run.

## In the model

These are the scoreboard's figures, in virtual time and with its one seed, at 183ea040 and a4bc5efc. No change was played by itself, so the causes are guesses.

| Row | Figure | 0.4.0 | Now | Probable cause |
|---|---|--:|--:|---|
| `login` | Slowest 1%, s | 37.3 | 38.9 | Upkeep's share of the pace |
| `login` | Oldest unlogged write, s | 25.5 | 27.5 | The same |
| `storm-cold` | Slowest 1%, s | 8.52 | 9.14 | Unknown. It is [not the window for asks](what-cold-reads-cost.md#what-failed) |
| `storm-second` | Slowest 1%, s | 1.44 | 1.44 | |
| `storm-second` | Pool's links, MiB | 21,192 | 29,154 | [A pull slept for 30 s](dividing-memory.md#a-pull-that-slept), which is fixed |
| `pod` | Pool's links, MiB | 270 | 1,774 | The same |
| `pod` | Write ops | 48,771 | 56,118 | Unknown |
| `storm-kill` | Longest stall, s | 1.09 | 1.09 | |
| `workday` | Slowest 1% of writes, ms | 36.6 | 55.3 | Heavy writers are slowed sooner |
| `moves` | Slowest 1% of writes, ms | 17.3 | 57.2 | Inherited logs count |
| `write-burst` | Median, s | 4.35 | 4.96 | Shares |
| `burst-wide` | Slowest 1% of reads, ms | 541 | 70.7 | Unknown. It varies much with the seed |
| `burst-wide` | Slowest 1% of writes, ms | 45.8 | 103 | Unknown |
| `patch` | Slowest 1% of reads, ms | 0.719 | 3.85 | Checkpoints that shorten the maps' tails |
| `path-narrow` | Oldest unlogged write, s | 26.6 | 28.0 | Shares |

## What was traced later

- **`pod`'s write ops were batches that weren't compressed.** A drain's disks now take turns, so all their batches are under way at once. Each kept room for a copy of its raw size, and those that got none went raw.
  Now a batch gives back what its copy leaves, and waits up to 0.2 s for others that are being compressed. `pod` has 48,659 write ops again.
- **`moves` pays for counting inherited logs.** Without that its writes' p99 is 16.5 ms, but memory has no bound. Counting them only up to 77.5% of the buffers gives 43 ms. We kept it: the row's p99 wait is 13.9 s, below 0.4.0's.
- **`workday`'s writes vary by chance:** 40, 31 and 58 ms with seeds 1 to 3.
- **`login` was not upkeep,** which makes 44 reads there. The difference is within chance, and [the order of guests](first-come-first-served.md) has since gained far more.
- **`burst-wide`** trades reads for writes, by [how long a queue the floors make](a-floor-for-starved-hosts.md).
