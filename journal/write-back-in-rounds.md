# Write-back in rounds

## The problem

A pass of write-back was all or nothing, and the outside check found two drains of plain disks that had no end.

1. A takeover lost the pass. A disk that changed owner every second was never drained.
2. Every other 512 KiB of a disk was trimmed, and then the rest. The drain waited for a pass over a checkpoint that had only the first half, with one discard for each trim.
   A rule gave up outdated passes. But it spared those that began while somebody waited, and it measured a pass by the newest mark, and not by its checkpoint.

## What was chosen

A pass may end a *round* early. It flushes, and commits its layer with the extents that it has not reached left as they are, just as it does for blocks that fail.

- **A round lasts about as long as the disk had been owned before it.** So rounds start at 32 runs of blocks and grow, and an owner of long standing has only one.
- **The next round goes on with the same layer**, which no checkpoint merges meanwhile. It writes only versions that counted when the pass began (S13), and a busy guest can't prolong it.
- **A pass is left after its round if all who wait need another anyway.** This replaces the old rule, and loses no work.

Simulated times, in the rig of `crates/disk/tests/hosts`:

| | Before | After |
|---|--:|--:|
| Drain of 3,000 scattered blocks at 500 ops/s, with a move each second | no end in 200 s | 54 s |
| With a move every 2 s | no end in 400 s | 42 s |
| With no move | 13.3 s | 13.8 s |
| Write-through, a backlog of 6,000 blocks, stays of 1 s: writes answered, of 400 | 0 | 328 |
| 600 blocks, stays of 0.5 s | 0 | 376 |
| 600 blocks, stays of 0.3 s | 0 | 0 |
| 1 block, stays of 0.3 s | 400 | 400 |
| 1 block, stays of 0.15 s | 0 | 0 |
| Drain after twice 40,000 trims at 200 ops/s, 7 s apart | 360 s | 17 s |
| 30 s apart | 409 s | 36 s |

"After" is the first version, which counted ownership from the start of the epoch. That made an old test fail, with 994 of 1,000 blocks at home in its time: naming a session takes a new epoch, so a disk that never moved got small rounds too.
Now the epoch before counts if it was the same host's.

## Options that were not built

| Option | Why not |
|---|---|
| The oldest segments first, as on a full array | A segment has up to 16,384 blocks or more, and trims have none. And an empty old segment doesn't show that a drain is done, since its blocks may just have been written again |
| Each round takes the newest checkpoint | Beside a guest that outruns the write-back, no round would be the last |

## A pass that outlives its epoch

With rounds alone, a new owner's pass took in all that had been written so far, and the drain asked each new owner for all of that too.
So a drain had no end if the disk kept moving *and* each stay left more than it wrote back. Two facts were missing, and a checkpoint now holds both:

- **The unfinished pass:** its goal, which is a position, and how many layers hold the writes up to there. No later layer is merged with those. Any owner goes on with it, so `Writer::resume` has gone.
- **How far the volume has got,** as a position. It replaces two of the owner's counters, whose numbers meant nothing in another epoch.

A drain first makes the log durable, which gives a position. It then asks every owner for that same position.
The cleaner takes a version that has been written over for dead, while the pass may still need it. So a job that drops a segment ends the pass. It runs only if the owner can't write back.

With 500 scattered writes in each stay of 1 s, on 500 ops a second, the drain of the first 3,000 blocks now ends. So does the test on real processes.
Never merging layers that aren't at home would have needed no new field, but their number has no bound while a fence is awaited.

## What is still open

- A write-through write takes about 300 ms on an array with a latency of 5 ms, and the shortest round with its commit over 140 ms. A guest that is restarted every 150 ms gets no answer, with or without a backlog. It was a wrong guess that the backlog was the cause.
- A drain has no end while no owner stays for a takeover, the shortest round and its commit, which are some 30 requests in a row. A fence and a second takeover come first if the last owner had a write under way.
  The check's `two_programs` (mount, N = 1, seed 2002) held once with the pass that outlives its epoch. In another play on an overloaded machine, stays lasted 0.64 s, and the volume stood still for up to a minute.
  Making a move wait for the round would end that, at the guest's cost.
- In `trims_in_turns` (mount, N = 2, seed 2001) the drain now takes 10 s. The `disk release` of that 64 GiB disk, later in the episode, had no end in twice 90 s on the same machine, which was not traced either.

## A resumed pass put older versions over newer ones

The outside check saw it on a volume (P7; `partings`, seed 9201). An owner left an outdated pass only in memory, wrote newer versions, and lost that round. Its successor found the old pass in the
checkpoint and resumed it. Reads and the final drain were right. Never leaving a pass would mend it, but a write-through would then wait for versions that are long overwritten.
So leaving a pass is now a commit of its own, which must count before the next job starts.
