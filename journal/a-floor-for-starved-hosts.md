# A floor for starved hosts

## Problem

In `burst-wide`, 120 hosts write ten times what the array takes. The slowest 1% of reads took 43 to 541 ms with 0.4.0, by the seed. At 20b9247e they took 71, 56 and 424 ms with seeds 1 to 3. The target was 50 ms with each of four seeds.

## The cause

We printed each host's [floor](one-floor-for-all-hosts.md) twice a second, with seed 3. A host there has about five answers a second, and so less than one in a rest. The array's queue stood at 300 to 500 ms, for three reasons.

- **A floor grew without evidence.** With few answers the slowdown counted for nearly nothing, and the tolerance counted in full. That came from a single old answer, which had met a queue.
- **One slow answer in a rest passed for a longer path,** and multiplied the floor. That happened 430 times.
- **A floor was kept while it wasn't used.** Hosts fall due in waves, and each began with the 10 to 30 ops in flight that it had last had.

## The rule

A host is *starved* if its buffers fill and the pacer allows it less than one op at a time. Its tolerance then counts only as much as its slowdown does, a longer path takes three answers, and an unused floor loses a tenth in each tick.

## Options

Each is one run of the model with seed 3. [The switches](trials/first-come-switches.patch) apply to 20b9247e.

| | Read p99, ms | Oldest write, s |
|---|--:|--:|
| As it was | 424 | 10.6 |
| 1. No growth without answers, and three for a longer path | 54 | 16.3 |
| As 1, and the floor may sink to an eighth of the pacer's window | 67 | 19.6 |
| As 1, and the tolerance goes by the lowest latency of 8 s | 57 | 20.1 |
| **As 1, and an unused floor fades** | 34 | 14.1 |
| All of these | 31 | 17.8 |
| The floor may sink, isn't pulled up on a full array, and never follows a path | 34 | 20.5 |

| As built, seeds 1 to 4 | |
|---|--:|
| Read p99, ms | 29, 36, 41, 35 |
| Oldest write, s | 16.1, 13.8, 13.5, 14.7 |
| Write p99 of the quiet desktops, ms | 260, 187, 208, 251 |

**The cost.** The long queue kept the array busy at every moment. With seeds 1 to 3 the oldest write was 13.6, 16.3 and 10.6 s old, and the writes' p99 was 103, 262 and 1 ms.
`path-narrow` is the same to the digit with seeds 2 and 3. With seed 1 its p99 rises from 7.6 to 8.5 s, and its oldest write from 28 to 32 s. We haven't traced that.

## What failed

- **We blamed the pull toward the others' share,** since a host with a small backlog reports a high one. Letting floors sink below the pacer's window cures that, and only made writes older.
- **At first the rule held for every host whose buffers fill.** A lone heavy writer on a jittery path then had a write 10.7 s old, where its test allows 10.
- With a stricter need for answers, light guests in a test waited for a new peer for over the 6 s that it allows.
