# Boot traces, and two kinds of prefetch

The first desktops of an image waited for 10,574 misses in a row while the array was four fifths idle, and what they taught the pool
was lost at every restart. Seven kinds of reading ahead tried to make up for that: within a page, extras, neighbours, streams,
widened asks, boot orders and hearsay. [design.md](../docs/policies.md#prefetch) has what replaced them (f0f1add), and
[results.md](results.md#restarts-and-new-versions) the figures from real processes.

Figures here are from the model (`crates/lab/examples/pool_model.rs`: no index, no destage, no limit on CPU), one run each. The
variants were a line or two behind a switch, and are not commits. *Head* is `storm-head` with a quarter of the boot, *small* the first
20 s of `storm-small`, and *far* the same, varied, with 20,000 ops a second, 2 ms of jitter and a round trip of 1.1 ms.

## One keeper, and no copies

[boot-order.md](boot-order.md) rejected a home for each image's order as a hot spot that would collect random reads. But something
has to merge and save. The alternative, a whole copy on every host, needs revisions and a way to spread changes.

So only the keeper has the trace. It takes reports from at most six desktops, and a reader's host holds only its next 4,096 steps.
A trace that is still growing needs no extra mechanism, since the next stretch is simply cut from the newest merge.

The hot spot was real at first. With 120 hosts reading the same cold blocks, the busiest served 4,560 requests where the mean was 268,
because each reader kept asking where it was. Now only a miss that jumps to an unrelated page counts towards an ask, and a reader
doesn't ask for more once it has the trace's end. That is enough for the model, which has one desktop on each host. With 33 on each,
one run of `hot-blocks` on an overloaded machine still gave 4.0 times the mean, and I have not found out whether that is the keeper.

## Merging

Keeping five whole boots, and deriving the trace from them, makes the merge a pure function and gives each desktop exactly one vote.
Votes on each step of a single list would be smaller, but a step's place would have to move when habits change. I didn't build that.

Two votes are needed only from four boots on. A desktop that leaves out a tenth of the regions then loses 0.4% of the trace with four
boots, by arithmetic, but would lose 2.8% with three and 19% with two. The price is that among three boots or fewer a hostile one
can fill the trace with as much junk as there are true steps. Its neighbours' budgets limit what that costs.

Waking, migrating and being backed up all look like booting, and on a working day they are far more common. Hence the rules on
length and on address order. They are tested only on made-up loads.

## What each part is worth

p99 or only wait in seconds, on f0f1add:

| | head, cold | head, restart | small, cold | small, restart | far, cold | Debian as recorded, cold |
|---|--:|--:|--:|--:|--:|--:|
| The seven kinds | 15.5 | 15.6 | 8.98 | 8.92 | 3.85 | 8.92 |
| **The two** | 15.4 | 1.56 | 8.74 | 5.49 | 3.64 | 8.44 |
| No guess around a miss | | | 11.5 | 5.16 | 7.60 | 33.4 |
| Guesses stay on the home (no extras) | | | 8.88 | 5.47 | 5.57 | 11.9 |
| Guesses stop at the page's end (no streams or neighbours) | | | | | | 11.5 |
| Homes don't preload the trace | 15.4 | 1.75 | 8.74 | 4.59 | | |
| A lead of 8 MiB, not 32 | 15.3 | 1.92 | 8.65 | 5.26 | | |

So what extras, streams and neighbours did is still needed, and lives on as the reach of one rule, which the reader's host applies.
Widened asks went with no replacement.

**Preloading is a trade.** It loses where the array is the limit, I suppose because it serves images evenly where finishing one first
would be better. On real processes at full size it took `storm-head`'s restart from 14.6 to 13.8 s, and what reads waited for from the
array from 358 to 8 MiB (one run each). `image warm` needs it anyway.

**Bringing a whole guess to the reader** sent 15.8 GB between hosts in a cold head, where extras sent 10.4. Bringing only the nearest
part, and leaving the rest on the home, sends 8.2 at the same wait.

## The budget pulls two ways

A guess on a cold boot is right one time in three, and skewed random reads must not keep guessing alive. The load in
`skewed_random_reads_cost_little_more_than_their_own_windows` may cost 1.2 times its windows.

| Reward, and pages remembered | Windows as recorded, cold, 1 ms round trip | Skewed reads |
|---|--:|--:|
| The seven kinds | 60.2 s, 172,000 ops | |
| 8, and 64 pages | 80.4 s, 96,000 | under 1.2 |
| 8, and 256 | 63.6 s, 116,000 | 1.52 |
| 16, and 64 | 64.4 s, 113,000 | 1.36 |
| 8, and 32 within the last four pages | 65.4 s, 110,000 | 1.21 |
| **7, and 21 within the last two** (503e528) | 67.2 s, 109,000 | just under 1.2 |

That boot is 12% slower than it was, for 37% fewer ops. The scenarios shuffle pages and can't show it. It is paid once for each image.

## Wrong guesses

- I meant one number to set both how far to guess and how many prefetches may be at the array. It starts high, which suits guesses,
  and on a slow array a real miss then waited behind hundreds of preloads. The window now starts at four ops and grows as TCP's does.
- A trace's own loads give the array a queue, so the guess around a region that the trace lacked was as timid as it could be. An image
  that only one varied desktop had booted took 5.6 s in the head, and takes 4.4 with a bold guess there. That is still three times
  the unvaried figure: what no desktop has read can't be foreseen.
- Not counting a guess as a use of its blocks let a scan push out a boot set that three hosts had read, since much of it had come by
  guesses. Hosts now tell homes which guesses were right.
- A flood of unused guesses cost 16,320 of 16,384 blocks that had been read once. Unused blocks had become guests while there was room,
  and outlasted older, used ones. They now have a queue of their own, which is emptied first.
- The first save came after a second of quiet, or after 20 s. A short boot followed at once by a crash could be lost whole.

## What was not achieved

- **Fewer constants.** Prefetch had 30 named constants and has 52. There are fewer kinds, but learning, voting and saving are new.
- **Less waste on a cold start.** It still reads 2.5 times the boot's bytes. Without guesses it reads the least, and *far* takes twice as long.
- **80 µs of CPU for a request.** In `storm-small` it is 119 with polling off, from 154. In a profile, three tenths of the daemons' time is
  the kernel's waking of other threads, and a quarter the thread that carries prefetched blocks. Following the trace is under 1%.
  Only hosts with room for more of the boot set would move fewer blocks.

## Polling

It is now off unless configured. [Through QEMU](through-qemu.md) it bought nothing for 2.4 times the CPU, and on busy cores it has to
stand down anyway. Its gate compared the whole machine's running threads with the daemon's own cores, and now looks at how idle those
cores are. On the lab's idle cores polling does shorten waits, so figures against 5d7203d, which polls, are the worse for this. I did
not time `storm-small` on busy cores with and without it.
