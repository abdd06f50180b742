# A share for each class

## Problem

Several queues served one class until it was empty. Under load it never was. So [flushes kept a neighbour unlogged](bugs/durable-flushes-keep-neighbour-unlogged.md),
[a backlog kept a write-through guest waiting](bugs/write-through-guest-hangs-beside-backlog.md), and [reads kept logging from a helper](bugs/busy-helper-strands-logging.md).

## The rule

Whatever is shared gives each class a share, and a class without work leaves its share to the others.

The pacer (`policy/turns.rs`) gives 16 parts to what is awaited, 16 to batches, 8 to an awaited write-back, 4 to commands and sweeps, and 1 to jobs.
The job of a folder that is beyond its bound gets 4. With 1, a plain disk of 128 MiB whose guest outran the array reached 2.9 GiB, and with 4 it stops at 1.7. That is still above D6's 1.2.
Batches go oldest first. In the other classes the disks take turns, so a light guest's flush doesn't wait behind all of a heavy one's. The parts are reasoned, and were not searched for.

## Options

| | Result |
|---|---|
| Let a late batch count as awaited | Not built. A backlog would then starve every flush |
| Stamp a job once, at its start | Not built. It still waits for the whole backlog once, which may be 200 s |
| Equal shares for the awaited, awaited write-backs and due batches | A trial. No block lost where 57 were, and the write-through write took 3 s for 39. Upkeep still starved |
| **Five classes, read anew whenever a disk's waiters change** | No block lost, and 2 s |
| Helpers: a queue for each helper at the asker | Not built. A request that waits for 2 s is in doubt, so it would stand in several queues and be read several times |
| Helpers: a queue at the helper | Not built. It needs a new message, and holds the writes' bytes |
| **Helpers: one queue at the asker, before a helper is chosen** | 5,000 reads at once all end, at the array's pace, with under 10% more requests |

**A wrong guess.** With the shares, a heavy writer stalled for 2.1 s after a neighbour's death, and its test allows 2. We suspected the commands' share: with 1 to 16 parts the stall was 1.9 to 2.0 s, and with a quarter of a part 1.1 s.
A trace showed that to be luck. The writer was let in at the pace of all the host's logging, half of which went to the orphan's log and made no room for it. So its buffers ran full. It now gets only its own logs' part, and stalls for 1.1 s.

## Write-back beside logging

**A write-back beside a heavy writer made logging late on an uneven path.** `blockpool-sim burst` hid that, since its adopted disks wait for fingerprints. These runs had fingerprinting make way at once.
They are the oldest write in seconds, for six seeds, with `--hosts 3 --memory-mib 2048 --write-blocks 16 --array-iops 4500 --offered-percent 20 --seconds 36`.

| | `--path longer --writers 2` | `--path jittery --writers 1` | `--path jittery --writers 4 --later-iops 1800` |
|---|--:|--:|--:|
| No write-back | 7.5 to 7.7 | 9.3 to 10.1 | 7.5 to 7.8 |
| Jobs go only when nothing else waits, and the floor isn't rescaled, much as before | 11.6 to 13.3 | 9.2 to 18.4 | 8.1 to 8.8 |
| Shares | 13.8 to 14.8 | 10.4 to 25.8 | 7.6 to 21.4 |
| Shares, and the floor isn't rescaled | the same | the same | 7.9 to 8.4 |
| Shares, and a job takes no more than its own between a batch's steps | 13.8 to 14.8 | 9.4 to 15.4 | 7.5 to 21.4 |
| **The same, and a commit counts as a batch under way** | 7.5 to 7.8 | 9.4 to 10.1 | 7.5 to 7.6 |

**A wrong guess.** We blamed the floor's rescaling for the last load, since switching it off helped. Rescaling only from a ratio of 3 changed nothing.
A trace showed the floor at 100 ops, and not in use: [a job's commit had no floor](bugs/commit-has-no-floor.md). That was the cause in all three loads, and the rescaling stays as it is.

## Every queue with priorities

| Queue | Verdict |
|---|---|
| The pacer's classes | Was strict. Has shares |
| Batches within the pacer | Oldest first, and each batch ages. Sound |
| The pacer's idle class | Starves by design. Only fingerprinting uses it, which now [gives up the job's slot](bugs/fingerprinting-stops-write-back-of-busy-disk.md). A host that never stops logging still fingerprints next to nothing |
| A helper's room | Was one for all. Has halves, and a part for each folder. Several askers that fill one helper take their chances with each repeat, and hedge after 2 s |
| Hedges | Two a second, by chance. Requests that a helper has dropped or refused no longer need one |
| A disk's one job | Chores take turns, but cleaning [waited for a write-back to succeed](bugs/failing-write-back-fills-array-with-garbage.md). It no longer does. A write-back that hangs on a sound path still holds the slot |
| A logger's steps | A job's result and its start go before batches. We took each for short, but [a commit could take 16 s](bugs/commit-has-no-floor.md). It now has the batch's pace |
| Cleaners on a full array | In order, for at most 5 s each. Sound |
| Room for writes | The oldest write first, with a part kept for light writers. A heavy writer's pace counted inherited logs, and no longer does |
| Loading boots | [Cache hits stopped it](bugs/cached-reads-keep-boots-unloaded.md), and now slow it. Over 33 misses or 500 requests to the array a second still stop it for as long as they last, as the manual says |
| Loading the rest of the images | Only in idle time, by design. It holds nothing that other work needs |
| Prefetches and misses | A prefetch needs room in a window of one op or more. It may starve, and the guest then misses. Sound |
| The array's threads | In order, with a part for each volume and direction. Sound |
| Links | Each lane has its own connection. Errands share theirs with prefetches, in order. Sound |
| Hits that the host has yet to hear of | A few between its turns, each connection in turn. Sound |

The verdicts without a bug come from reading the code.
