# What cold reads cost

**The target for `cold` was 0.85 of 0.4.0, and its floor was put at 0.65. The floor is higher, and these changes don't reach the target.** A boot is a chain of misses, each known only when the one before has come.
The array's queue and the unused guesses hardly matter there. They do in `login` and `storm-small`, where the array is full.

Model figures are single runs at 20b9247e with [switches](trials/cold-reads-switches.patch), unless they say otherwise. That patch also traces every miss and read, in the model and on real processes.
*Real* is the row `cold`, on a machine that others kept busy, with the variants side by side.

## What a desktop waits for

The mean desktop, with an eighth of the boot. The real run fell into a quiet minute, and its p99 was 10.1 s.

| Seconds | Model | Real |
|---|--:|--:|
| The first miss of a page | 3.78 | 4.27 |
| Blocks that are on their way from the array, for a guess or the other desktop | 3.35 | 3.37 |
| A second miss in a page | 0.08 | 0.07 |
| Blocks that the page's home has | 0.26 | 0.51 |
| The rest: hits, writes, opening, and from the pool's answer to the guest | 0.8 | 1.4 |

A real miss's read takes 5 ms of latency, 0.24 in the array's queue, and 1.14 on the way: through the stand-in, the daemon's background thread and its driver.

**The limit.** With an array of a million ops a second and every page guessed whole, the model still gives 7.6 s for 8.4. That is 0.76 of the real 10.0 s, with the model's cheap hosts.
Only knowing the next page goes further, as a trace or prewarming does.

## What was changed

| Change, each by itself | Measure | Before | After |
|---|---|--:|--:|
| [Riders only while they are used](bugs/small-reads-cost-narrow-array-sixteenfold.md) | Real: bytes from a narrow array for each that is read; reads a second | 13.7; 890 | 2.7; 4,260 |
| A branch of the index counts as used when a host asks for it (with a first form of the riders) | Model `login`: ops for the index; all read ops; p99, s | 9,945; 72,606; 39.0 | 8,664; 68,934; 36.6 |
| A queue is six slow *bursts* in a row, not six slow reads | Real p99, s, three seeds | 16.3, 20.2, 11.6 | 15.5, 19.1, 10.7 |
| | Model: `head-cold --sample 8`; the first 40 desktops of `storm-small`; `workday --spread 4` | 8.36; 11.0; 4.56 | 8.39; 10.9; 4.66 |
| The driver takes long answers in between its turns | Real median, s, three seeds | 15.1, 18.5, 10.4 | 14.8, 17.8, 10.3 |
| | The same: p99, s | 15.5, 19.1, 10.7 | 15.0, 18.8, 10.7 |

The real "after" of the bursts has other changes of the same hour too, among them less polling. A p99 of the model moves by 5% by chance, so of `login`'s gain only the ops are sure.

**Branches.** The host that reads a branch for the cell read each five times in `login`. Of its sixteen blocks only one had been used, and the others were evicted.

**Bursts.** A page's parts and its piece are five or six reads that arrive together. So one hiccup of 2 ms passed for a queue, and the factor took a second to recover. Meanwhile nobody scouted, and pages took two misses.
Replaying the latencies of a busy machine, the factor allows scouts 89% of the time, and not 52%. On a quiet machine it mostly did before, so expect little gain there.

## What failed

| Option | Result |
|---|---|
| Whole pages, whatever the array's latency | `head-cold --sample 8`: 8.29 for 8.37 |
| No scouts | 8.72 |
| Guesses in reads of 64 or 128 KiB | 8.43, 8.33 |
| The factor recovers faster the longer reads are quick | Scouts 94% of the time in that replay. But a host whose least latency is itself a queued one recovers too, and an overload's test took 1.67 ops a read for 1.06 |
| The factor follows the mean of the rounds' quickest reads | The first 60 desktops of `storm-small`: 12.4 for 11.4 |
| A shrinking is undone if the queue is gone within three latencies | No cost, and on real processes 20.0 for 20.7 |
| On a full array, a home that has the piece asks the directory before it reads a window | `storm-small`: 3% fewer ops, and 11.5. No more with `--alike`, or with claims sent at once |
| The same, and long misses get the piece first | No better there. The first 150 of `login`: 4% fewer ops |
| On a full array: no guess behind a miss; a reach of 12 blocks at most; only after adjacent reads; a least factor of 0.5 | 3 to 5% fewer ops, and 11.6, 11.4, 12.0, 11.6 for 11.4. Each guess that is saved is nearly a miss more |
| No window for asks | The first 240 desktops of `storm-cold`, two runs: 8.13 for 7.99. So the window [was blamed](cost-of-the-fixes-after-0.4.0.md) without cause, at least for them |

I expected look-ups to save a quarter of the ops, since the lab's images share that much. Probably an image that finds blocks under another catches up with it, and then both miss at once. That would take sharing reads that are under way.

## What stands in the way

- **The 1.14 ms on a miss's way** are 1.4 s of the 10. Part is the stand-in's own, and the rest was not split up. The driver could send and receive the array's reads itself.
- **A delay that reads don't cause** shrinks the factor as a queue does. On 64 machines, logging filled the array's inbound link while its ops were idle, and guesses stopped.
  Latency alone can't tell that from `login`, where writes take the ops and guesses do harm. A request that bypasses the array's queue could. It was not tried.
- **A piece costs an op for each page:** 6,600 in `login`. It is also why random reads get half of the bare array's rate.
- **The first host to want a branch reads it too,** since its piece comes before the other host's answer. That is about 300 ops.
