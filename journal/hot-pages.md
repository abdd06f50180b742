# Hot pages

When every host wants the same page at once, its home serves them all. The target is that no host serves more than twice
the mean of pool requests. So hosts ask through *deputies*, who ask the home once for several of them.

## Appointed by the home: removed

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

## Computed by the asker: kept

That scheme passed only while hosts asked block by block, 3,000 times each. Once [boot orders were shared](boot-order.md),
hosts prefetched and asked a tenth as often, and `hot-blocks` showed **6.4** times the mean (34ef7e5). A host must ask a
page's home to hear of its deputy, and with a few asks for each page, those first contacts are most of the load. I could
have kept hearsay from small reads and kept the figure. That would have slowed desktops for the sake of a ratio.

Now a busy home tells all hosts that the *image* is hot, and for four seconds they compute each deputy themselves. Busiest
host against the mean in the model, with 4 KiB reads on 120 hosts, four seeds each, by how far the hosts' starts are spread:

| Deputies | 1 ms | 0.3 s | 3 s | Requests, 0.3 s |
|---|---|---|---|---:|
| 15 for each page, taking turns by page number (cf9076c) | 2.0 to 2.3 | 2.2 to 3.2 | 3.2 to 5.3 | 69,000 |
| Groups of 16 hosts, whose members take turns by window | 1.4 to 1.6 | 1.3 to 1.7 | 1.6 to 2.2 | 225,000 |
| The same, and a second ask in a window is for the rest of it (e9cb6aa) | 2.3 to 2.6 | 1.4 to 1.6 | 1.5 to 1.8 | 38,000 |
| **The same, also before the image is hot** (df67b0f) | 1.7 to 2.0 | 1.4 to 1.6 | 1.7 to 2.0 | about the same |

Turns by page number are even only if the hot pages are consecutive, and they aren't: some hosts got six pages where the
mean was three. The eight windows of one page always are. On real processes e9cb6aa gave 1.52 and 1.69, and the busiest
host served about 400 requests where it had served 6,000.

**A mistake that a test caught.** With only one host reading, every home is busier than those who ask it, so the image
became hot and each remote hit took two hops. A page must now also have six askers.

**Homes with more than their share.** That left `storm-wide`, where no page is hot and some homes just have more of the popular
image's 184 pages, at 1.83, 1.83 and 1.92 (3389be9). So a home at 1.4 times its askers' load turns its own pages over to deputies:
1.28, 1.24 and 1.34, for a fifth more requests (d536819). Among 16 hosts that only added a hop to cold misses, and 1.5% to the
model's p99, so it needs more than 32.

**What is left.** If all hosts start within one round trip, their first asks reach one home before it can warn them. With
64 KiB reads, which make few requests in all, that is four times the mean in the model: 700 requests against 180.
