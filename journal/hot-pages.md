# Hot pages

When every host wants the same page at once, its home serves them all. The target is that no host serves more than twice
the mean of pool requests. A busy home therefore names *deputies*: askers to whom it sends the next few askers.

The first version (6b374c3) passed a test in which 120 hosts read 3,000 blocks in lockstep. On real processes
(`hot-blocks`, 6b3a7dd) the busiest host served 6.65 times the mean. I first suspected prefetch of sending a page's asks
before the home's advice could arrive. But a model in which each host merely starts at its own time and reads at its own
pace gave the same fault. The home appointed the quietest asker that it knew, and that was whoever came first: the same
few front-runners for every page, judged by the load that they had reported before any follower arrived.

Busiest host against the mean in that model, over 8 seeds with the starts spread over 1 ms to 3 s (12 seeds in the first
row). The variants were a few lines each behind a switch, and only the first and the last are commits.

| Who is appointed | Askers for each deputy | A deputy's own reads | Busiest / mean |
|---|---:|---|---|
| The quietest so far (6b3a7dd) | 16 | block by block | 3.9 to 7.2 |
| The quietest so far | 4 | block by block | 1.7 to 2.5 |
| The quietest so far | 2 | block by block | 2.3 to 4.8 |
| The next asker that is quieter than average | 16 | block by block | 2.0 to 2.7 |
| The same | 8 | block by block | 1.7 to 2.6 |
| The same, and it adds the work that it expects to its load | 8 | block by block | 2.0 to 2.4 |
| The next quiet asker | 2 | by 64 KiB windows | 1.8 to 2.6 |
| The same | 4 | by 64 KiB windows | 1.6 to 2.0 |
| **The same (8f76a44)** | **8** | **by 64 KiB windows** | **1.5 to 1.8** |

Fewer askers for each deputy spread the work better, but make more deputies, who all ask the home. So the home now tells
a deputy that it is one, and the deputy fetches whole windows for its own reads too. Counting expected work didn't help.

On real processes, one run each on a busy machine: `hot-blocks` fell from 6.65 to 1.78, and doubling the desktops added
1.7% to the requests. `storm-wide` was at 1.19 before this change, and 1.20 after.
Three later runs (a3a7ab6, overloaded machine) gave 1.82, 2.08 and 2.14, so the target is not reliably met.
