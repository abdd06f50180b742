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

The second and third were taken out again. Both assumed that applying was only slow, which was a wrong guess, made before anybody had looked at the
notes. With a fair share, no disk finished within a stay. The test was never changed.

The cost was that guests' reads queued behind up to 2,048 requests for each disk whose turn it was. That was never measured. It applied only to a disk that
was drained while it had a client and a backlog from an earlier owner.

At first any disk whose applied mark was in an earlier epoch counted, and that includes one that has never been applied. The scoreboard caught it: drains
took up to 1.9 times as long. From 1e55ed9 on, the takeover had to have found a backlog.

## That broke the limit on memory

After ce2a2cf, torture on the mount used 98 to 107 MiB in about three runs of five, where 96 are allowed. We had suspected the unpaced drain, without
measuring. So we sampled each host's memory ten times a second in four runs, and in two of them recorded a stack whenever the live heap reached a new peak.
The peaks were 88, 93, 104 and 107 MiB, and there were three causes:

| When | What | How we know |
|---|---|---|
| In the drain after `recover` | A copy of each write in flight, and on files a thread for each | 81 to 102 MiB in 3 s. The stacks show the copies. Only part of the growth was in the heap, and the threads are a guess for the rest |
| When three full logs moved to one host, with no drain of them | Each newcomer sends 128 writes without pacing, which is 8 MiB | 82 to 104 MiB in 0.6 s, as logs of 1,563 to 2,438 blocks arrived. That run had no stacks. The others show steps of 8 MiB |
| On the first host to start after `recover` | It takes over nearly every disk at once, and each takeover reads up to 128 stripes ahead | 93 and 94 MiB once the other two were mended, on the stand-in too. Inferred from the log, and a test then counted 500 reads in flight |

So the suspicion was a third of the truth, and draining one disk at a time would not have been enough. All of a host's passes now share a number of requests, one
for each 2 MiB of its memory, and so do its takeovers. The first version counted bytes (fcfd265), but a short request takes a thread too.

What remains is 80 to 88 MiB. The highest came when a paused host woke. Reads of files that take over 250 ms still stop counting against the host's share.

## Progress that outlasts a move

The unpaced drain and the command's turns are gone. The times are from the restart after `recover` to the end of the drain, which may take 90 s. The machine had
32 cores and a load of 30 to 290, so they show only what can go wrong.

| | Commit | The crowd on the stand-in | The crowd on files | The mount |
|---|---|---|---|---|
| A handover carries each entry's `behind`. First rounds are short, and a drain doesn't hurry later writes into the ring | fcfd265, a3c60ad | 35 and 90 s, and two runs failed | 6 s | 2 runs passed |
| It carries a *bookmark*: the entries themselves, and the chain's end. The new owner reads only from there | 13fb4fe | 35 s, and 41, 42 and 51 s just before that commit | failed 1 of 1 | 44 and 80 s |
| A drain keeps 32 requests at the array, from all hosts together | 7a7bc7c | 15, 19 and 93 s | 7 and 10 s, and one run failed | 10 to 31 s in 6 runs |
| Each host that drains keeps 8, up to 128 in all. With direct writes | 0f46f3e | 17 and 20 s, and 54 s on two shared cores | 28 and 33 s, and 94 s on two shared cores | 19 to 90 s in 6 runs |

A time can exceed 90 s, since it includes the wait for the guests. The last row's three longest came together, while guests made no progress for 20 s. Its runs on the mount used 82 to 88 MiB.
One of its runs on files broke another promise, at a load of over 200: with etcd down, a heavy writer got about 50 KB a second, and so seemed stuck. That
fits a pacer at its ordinary floor, but the cause has not been established.

With the marks alone the notes did advance, so the earlier reading of the code was right. But the hosts made only 20 to 40 ops a second each, and logging took most of those.
A takeover took 0.2 to 0.8 s, and read a chain of up to 17,000 blocks. The pacer takes any long latency for a queue, also that of a starved machine, and then falls to its
floor. So the two attempts that had failed before were both needed after all, once progress was kept.

The price is up to 128 requests at the array during a drain of the whole site, which is 32 ms of an array with 4,000 ops a second. What that does to guests' reads has not been measured.

In the model (7a7bc7c), `moves` went from 18.0 to 10.0 s, and its takeovers from 25,356 reads to 8,432. `write-burst` went from 9.3 to 6.3 s. Bookmarks cost traffic and CPU:
`patch` sends 375 MiB on the log's links instead of 206, and the busiest driver of `write-burst` is 45% busy instead of 35. In `moves` that driver went from 5.7% to 10.8%, and the array's writes from 258 MiB to 310.

A bookmark gives up one check. A handover no longer notices damage in the middle of the chain, just as an owner that stays doesn't. Each block is still checked when it is read back.
And a host that has ever seen a new mount believes no bookmark until it is restarted, so there a move still undoes the applying.

## A guest's stall after a move

A log that is too long for its new host is logged as one batch, which frees nothing until its end. Its guest could add only 64 blocks meanwhile, and then
stalled for 2.0 s in `corners/moves.rs`, whose test had never looked at stalls. It may now add an eighth of what has been written, and its longest stall is 0.6 s.
A larger part would let a disk that keeps moving grow faster.

The test of that log checks once a second again, as it did before the redo log. It still looks at `unlogged_bytes`, which is what `dirty_bytes` meant then.

## On a starved machine

At a load average of 300, the torture's drains after an absence took about four minutes in all. What follows is from reading. It has not been reproduced, and nothing has been changed.

- Nothing is applied during an absence, so each guest's disk has a backlog. The drains come one after another, while the guests still move every 4 s, and are restarted elsewhere after any stall of 2 s.
  Those times don't grow with the load, but a takeover's does. So less and less of a stay is left for applying.
- A drain is not handed on. The command asks each new owner, which reads the record first. Until then that owner has no drain's window, and on a starved machine its pacer is at the floor.
- Each owner's first passes have 4, 8 and 16 extents, with a flush each, and one that a move cuts short is lost. So a short stay applies a few dozen extents, or none.
- No owner is likely to finish all that it has acknowledged, so the command ends only by a note that starts in a later epoch. No owner knows of that goal, or hurries that note.

A drain thus has no bound if a disk moves about as fast as it can be taken over. Nothing is lost, and it ends once the disk stays. A fix to try: hand the drain on with the bookmark, with its first goal. That changes a message, and needs a rule
for a takeover that is no handover.
