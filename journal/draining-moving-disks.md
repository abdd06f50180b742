# Draining a disk that keeps moving

## The problem

Torture now loses etcd under load, recovers, and drains while 26 guests write, and move every few seconds. That drain did not return in 90 s.

There were two faults. The first: each owner drained all that *it* had acknowledged, so the goal moved with the disk. The command now also returns
once the redo log's note starts in a later epoch than the drain did (b4466f8). `a_drain_returns_although_its_disk_leaves_every_owner_with_a_backlog`
gave up after 50 moves without that, and takes 33 s with it.

The second is that the notes don't advance. In one run with both attempts below in place, the command printed each disk's note at every move. In 90 s, and 17 to 28 moves each, not one
of 25 notes moved. In a run without them the array was 97% busy, with 3,500 reads and 330 writes a second, and the machine was 60% idle.

The likely reasons come from reading the code:

- A note passes a batch only when all of that batch's blocks are applied. A new owner reads the chain from the note, and so forgets which
  blocks its predecessor had applied, if the guest has written them again since. A batch must therefore be applied within one stay.
- The chain only grows, and each takeover reads all of it. That takes the array's time from applying.

## What was tried

| | Commit | The stand-in's test, on idle machines of 8 cores |
|---|---|---|
| The command reads the note | b4466f8 | failed 5 of 5 |
| And a drain keeps 32 requests at the array, from all hosts together, instead of 8 | 03ea22b | failed 9 of 9 |
| And an owner's first rounds have 4, 8, 16 extents, so that they end before the next move | 244168d | failed 7 of 7 |
| The first, and moved disks take turns, three at a time, and are applied without pacing | ce2a2cf | in 5 of 5 runs, the drain took at most 25 s |

The second and third are taken out again. Both assumed that applying was only slow, which was a wrong guess, made before anybody had looked at the
notes. A fair share is the wrong thing here: when all disks go at once, none finishes within a stay. The test was never changed.

The cost is that guests' reads queue behind up to 2,048 requests for each disk whose turn it is. That has not been measured. It applies only to a disk that
is drained while it has a client and a backlog from an earlier owner. Until the command has seen such a disk move, it doesn't wait for a turn, so
a drain just after a host's failure may send all that host's disks to the array at once.

At first any disk whose applied mark was in an earlier epoch counted, and that includes one that has never been applied. The scoreboard caught it: drains
took up to 1.9 times as long. Since 1e55ed9 the takeover must have found a backlog. 

**Open: since ce2a2cf, torture on the mount has broken its memory limit in two runs of four,** with 98 and 105 MiB where 96 are allowed. It had not done so before.
The likely cause is that every write in flight has a copy of its bytes, and one host may drain many disks without pacing at once. Let a host do that for one disk at a time.

## What to try next

Without a drain, such a disk's chain still only grows. Let a handover carry each unapplied entry's `behind` (`redo/unapplied.rs`), as it carries the maps. Progress would then outlast a move, and the
new owner would not have to read the chain. Takeovers make 85% of the array's reads in the model's `moves`, so that should help there too.
