# A failure at the peak

The target: with a host killed at its peak, a storm waits at most 1.2 times as long as without, and nobody else stalls for over 3 s. It had never been measured on an idle machine.

**Both parts are met in the small storms. But the ratio says little, and the median desktop waits three times as long when a rack fails.**

0.3.0 (413b4366) and dc5e0330 ran in turn, three times each, on an idle machine of 32 cores. The newer lab played both, with `SEED=4 scripts/measure-targets`. No run had an error.
The racks' rows have half as many desktops, and fail four of the 16 hosts together. To save time 0.3.0 didn't play them, and nobody played `rack-slow`.

| Seconds, in each run | The slowest 1% wait | The median desktop | The longest stall | That of the desktops on other hosts |
|---|--:|--:|--:|--:|
| 0.3.0: `storm-small` | 12.80; 12.14; 12.24 | 0.95; 0.97; 0.98 | 0.23; 0.25; 0.24 | |
| `storm-kill` | 12.13; 12.08; 12.20 | 0.95; 0.99; 0.99 | 1.17; 1.05; 1.15 | 0.33; 0.17; 0.16 |
| dc5e0330: `storm-small` | 12.08; 11.95; 11.70 | 0.85; 0.80; 0.79 | 0.19; 0.29; 0.19 | |
| `storm-kill` | 11.95; 11.51; 11.82 | 0.82; 0.91; 0.90 | 1.05; 1.23; 1.24 | 0.22; 0.16; 0.22 |
| `racks` | 12.14; 12.58; 12.46 | 0.91; 1.01; 1.03 | 0.24; 0.28; 0.25 | |
| `rack-kill` | 12.22; 12.39; 12.59 | 2.84; 2.53; 2.80 | 1.29; 1.41; 1.27 | 0.24; 0.29; 0.31 |
| `rack-pause` | 12.80; 12.31; 12.56 | 3.47; 3.35; 3.21 | 1.31; 1.30; 1.33 | 0.89; 0.99; 1.07 |

- **The slowest 1% hardly meet the fault.** These storms start cold, so the slowest desktops are the first, and two thirds of their wait is for the array. The fault comes two thirds into the storm.
  So the ratios of 0.99, 0.99 and 1.01 show only that a fault makes nobody slower than a cold start does. We have not compared second mornings, where the same fault might miss the target.
- **The median shows the cost.** It is 1.13 times as long with one host killed, 2.8 times with a rack killed, and 3.3 times with a rack paused.
  All of the failed hosts' desktops boot again at once, on the hosts that are left. We have not split the median into those and the others.
- **0.3.0 met the target too,** for one host. This is no gain of 0.4.0.
- **The daemons use a third more CPU** for a request than 0.3.0's: 161 µs against 121 in `storm-small`. We take that for [polling](polling.md), but no run had it off.
