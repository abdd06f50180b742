# What the fixes after 0.4.0 cost

These are the scoreboard's figures, in virtual time and with its one seed, at 183ea040 and a4bc5efc. Nothing was timed on real processes. No change was played by itself, so the causes are guesses.

| Row | Figure | 0.4.0 | Now | Probable cause |
|---|---|--:|--:|---|
| `login` | Slowest 1%, s | 37.3 | 38.9 | Upkeep's share of the pace |
| `login` | Oldest unlogged write, s | 25.5 | 27.5 | The same |
| `storm-cold` | Slowest 1%, s | 8.52 | 9.14 | The window for asks |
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
