# late-host-starves-behind-starters

**Found** by a model that tested [the line of starting guests](../first-come-first-served.md) on real processes.

**How it showed.** Three hosts of 256 MiB had 24 heavy guests each, on an array of 200 ops a second. Those of one host started 35 s after the others, beside five light ones.

| On the late host, at worst, s | 0.4.0 | With the line | Now |
|---|--:|--:|--:|
| A light guest's write | 2.0 | 5.1 | 2.7 |
| A heavy guest's write | 16 | 41 | 23 |
| The oldest unlogged write | 31 | 58 | 38 |

The last column is one run, on a busy machine.

**Cause.** Guests that never get to the end of their start keep their age for five minutes. That outweighed the age of the late host's batches, so it stayed at a third of a share.

**Fix.** A host's least share rises from a third to a whole one while its oldest batch goes from 12 to 20 s of age.

**Cost.** None shows in the model's `login`, with seeds 1 to 3.

**What is left.** The late host still falls behind once, while its buffers first fill. It had caught up after a minute.

**Test.** `a_host_whose_guests_came_late_is_not_starved_…`. Without the fix, that host logs 0.6 of what another does.
