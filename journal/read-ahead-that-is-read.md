# Read-ahead that is read

## Problem

In `login`, hosts moved more between them than their guests read. The guess was that the leads were too long for the hosts' room. **That was the smallest of five causes.**

All figures are the model's, one run each with seed 1 unless they say otherwise. Chance moves `login`'s p99 by about 2 s, and its bytes by about 2%.
[The patch](trials/read-ahead-switches.patch), for 20b9247e, has the counters and most options as environment switches.

**The limit.** Guests read 125 GiB of the images. In the backlog a host has 28 MiB for copies, and the six boots have about 1,200 MiB. So from the 30th second on, nearly every block must cross a link once for each guest.
If none crossed in vain and the caches hit as they now do, about 85 GiB would move. Half of the former 154 is out of reach.

## What each change gains

Each line includes those above it.

| `login` | GiB moved | Thousands of messages |
|---|--:|--:|
| 20b9247e | 154 | 9,014 |
| 1. Awaited blocks outlast read ones, the leads share their room, and no block is sent twice | 146 | 8,833 |
| 2. A second track for reading files again | 144 | 8,155 |
| 3. A host offers only lasting room, and one awaited block in 16 is readmitted, not one in 4 | 126 | 7,174 |
| 4. A detour fetches two blocks for each that is read | 109 | 7,241 |
| 1.5 blocks, on a later tree in which the earliest guest writes first | 110 | 7,080 |
| 5. The trace has the blocks that all guests read again | **102** | **5,085** |

1. **Awaited blocks.** Probation is first in, first out, so blocks that fast guests had read pushed out those of a guest that stalled on a write. Now a block's probation begins with its read.
   With 24 boots on one real host, 1,120 MiB were fetched ahead and guests waited for 957 more. They now wait for 8 ([the bug](bugs/many-boots-evict-their-read-ahead.md)).
   Guests also caught up with 9 GiB of prefetches on the link, and asked for them again. They now wait for those, and a home leaves out of a delayed prefetch what a guest has asked for since.
2. **Two tracks.** A ninth of a Windows login is read twice. Four such reads in a row made the keeper find the guest at the earlier place, and it lost its own.
3. **Passing blocks to and fro.** This was no read-ahead at all. Each swelling of a host's buffers evicted the pool's blocks, which went to a host whose buffers had just shrunk, and soon on from there: 13.4 GiB, now 0.2.
   The price is in `morning`, where 15,000 ops read an image's blocks again and not 11,300. That is 3% of its reads, and its waits are the same.
4. **Detours.** The end of a login reads single blocks all over the trace. Each was on the trace, and so paid for seven more. 19 GiB of awaited blocks were evicted unread, and then 3 to 5.
5. **Repeats.** Those single reads are the same for all guests, and each was a round trip. A block that a boot reads again after 256 steps now gets new votes. Guests' asks fell from 1,283,000 to 397,000.
   With seeds 1 and 2 the p99 is 27.3 and 24.9 s, against 25.4 and 25.8 without. **The price** is in `head-restart`: 11.2 and 12.1 s against 10.9 and 11.8. Its cause was not isolated.
   Seed 1 had 11.7 s until a track asked again for a stretch that hadn't come, since the keeper may now find a guest in two places.
   `morning-few-ops` has 16.2 s with repeats and the credit for holes, and 15.5 without. On slightly earlier code it had 18.2, so that may be chance.

**Blocks that a guest leaves out** were at first awaited for a minute, and pushed out copies that were in use. In `updated`, where guests have overwritten 40% of their boot, the median wait rose from 0.94 to 1.06 s.
Their probation now begins once the guest is 128 steps beyond them. That row has 0.96 s, and moves 1.7 GiB against 2.1 at 20b9247e. `head-second` moves 9.6 GiB.
Making them the first to go gave 0.94 s, and `login` 105 GiB and a p99 of 25.4 s. But `head-second` then took 16,000 read ops and not 8,800, for a reason that we did not find.

**Holes.** In `morning`, guests stray from the trace for single blocks of their profiles, and the trace's hits paid for a whole page each time. With a credit of their own the row moves 40 GiB, against 54 without and 65 at 20b9247e.
With no such guesses at all it moves 36, but restarts and rollouts have real holes.

| Other rows, GiB moved | 20b9247e | With 1 to 4 |
|---|--:|--:|
| `head-second` | 11.9 | 10.9 |
| `storm-second` | 28.5 | 28.3 |
| `head-restart` | 21.8 | 21.0 |
| `storm-small` | 30.0 | 29.3 |

Their p99 waits are within 3% of what they were.

## What failed

| Tried in `login` | Result |
|---|---|
| Leads of at most 2 MiB, as sizing them by each guest's pace would give | 2% fewer bytes. A lead costs only room, since the guest does come. So no pace is measured |
| Awaited blocks may take three quarters of the copies' room, with leads half as long | 2% more bytes |
| Copies may take the room of primaries that nobody has used | No gain, with up to three eighths or three quarters of the memory |
| Never-used primaries are dropped and not passed on | 130 GiB against 126 with lasting room, and 1,500 more ops read images again |
| Three uses to leave probation; readmitting every missed copy, and one awaited in 64 | Within chance. No choice among 28 MiB hits much |
| A block that is here when the lead reaches it becomes awaited too | 2% fewer bytes, so it was left out |
| Repeats after 256 of the merge's rounds | 2% fewer bytes. Five alike boots go five steps in a round, so that was 1,280 steps, and most repeats are closer |
| Holes earn from all right guesses | `morning` moved 48 GiB, since the guesses around other misses paid for them |

## What stands in the way

- **`head-second` and `storm-second` waste little.** They fetch 9.7 and 27.4 GiB along traces, and a tenth of that is for regions that the desktop leaves out, which nothing foretells. The rest is what doesn't fit among the residents.
- **`login`** still moves 7 GiB of guesses in its cold start, and 17 GiB for misses, most of them before the traces exist.
