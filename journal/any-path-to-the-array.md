# Any path to the array

## The problem

In 0.3.0 a host that had lost its path could only read and rename through others ([that design](lost-path-to-the-array.md)). Its writes stayed in memory, and three mechanisms made up for that:
two tests of the path, spare copies by its peer, and resigning for a durable flush. Six known issues lay in their gaps. Three lost writes in a power cut, one filled the array, and two pinned a VM.

The earlier page rejected "a peer does all the host's array I/O", since a flush covers only its own client's writes. That objection ends if there is no flush.

## The rule

A write to a folder is durable when it is answered. A request that fails or waits 2 s is also sent through another host, and the first answer counts.

The model needed no change: it knows no sender, and lets each request land at any later time. On Linux's NFS 3 and 4.2, a second client continued the same file within 0.11 to 0.75 s.
The first client's late write harmed nothing, even after a delete. Its late delete removed a name that had been used again, and its late create brought an empty file back.

## Options

| Option | Result |
|---|---|
| A write and a flush for each request, in the core (the prototype) | 400 MiB took 52 s on an array of 200 ops a second, against a limit of 44 |
| **The driver's write is durable** | That test passes. NFS needs no further request. Other file systems get an `fdatasync` for each write, which was not measured |
| Delete `Flush` altogether (the prototype) | Unsafe. A reopen may find a write whose writer died before the answer, or a 0.3.0 that died before its flush. So `Flush` stays for `find_end` and for unproven rescues |
| Each stuck request asks up to eight helpers, with the payload in each repeat (the prototype) | With writes hung for all hosts, a slow link carried 528 MiB in place of 64, and a guest stalled for 6.2 s |
| One hedge at a time, held until it ends | Not built. A file that hangs for everybody would keep every other request from its hedge |
| **One hedge every half second for each host, to each helper in turn** | The same test passes unchanged. The gap doubles, up to 4 s, whenever all helpers have been tried in vain |
| A gap that grows with each request's own wait | At a quarter of it, and with four of five helpers hung, a write was logged after more than 10 s. At less, the slow link carried 72 MiB, since the pacer kept releasing new requests |
| The stuck request as the only probe | After a lazy unmount it may never return. So a detour also ends after a minute, and after twice as long for each request that is still stuck |
| Trying the own path alone when a detour ends | A guest's read waited 2 s each time. It now goes both ways at once |
| A helper closes the file after each errand (the prototype) | It costs an open for each write. Handles close after 30 idle seconds anyway, and a delete closes the deleter's |

## Traps

- **Deleted names.** A checkpoint whose header file was deleted after a rollback now moves to a new segment. Records, packs and the probe file do no harm if they come back empty or go late, and the files of strays never take a detour.
  A sweep renames a file before it deletes it. Both requests would have to stick, on different paths, while the array goes back. That needed two failures before, too.
- **A listing can't be checked.** So a helper first makes a file, which a mount that is only a copy refuses.
- **The copy of a record** was made by the driver that sent the create. It is now an output of its own, so it stays on the owner.
- **A plain disk's log grew without bound,** since write-back is its cleaning. Write-back now makes way while the path is lost, unless somebody waits for it.
- **The lab's mount** kept a deleted file's space until every kernel had forgotten it, although they got `ESTALE` for it. It now frees it, as an NFS 3 server does. It also honours `O_DSYNC`.
- **Errands use the bulk lane,** and their silence is held against nobody. Through `ask`, a full lane would have made a sound peer look dead.

## The eight corner tests that the prototype broke

| Test | Cause | Now |
|---|---|---|
| `a_writer_that_outruns_the_array_…` | A flush for each write | Unchanged |
| `a_cleaning_whose_commit_meets_a_full_array_…` | Not traced further, since it passed once writes had no flush of their own | Unchanged |
| `the_copies_after_a_peers_death_…` | Hedges without a limit | Unchanged |
| `another_host_logs_the_disk_…` | The prototype handed away only plain disks | Unchanged: every disk without a guest is handed away |
| `an_owner_that_is_lossy_itself_…` | Chance. Over 24 seeds of its network, the old code had 0 to 13 changes of peer, with a mean of 6.7, and five seeds were over the limit of 10. The new has 0 to 14, a mean of 8.0, and six. Each mean is uncertain by 0.7 | Unchanged, since [the detector was mended](slow-hosts.md) |
| `a_write_that_has_no_room_…` | It expected the known issue | It must pass, also on a read-only mount |
| `a_migration_seals_no_owner_…` | It expected full buffers | The write must be answered, and the head unchanged. Its hosts have a cache, since the block that it reads is now logged |
| `spare_copies_take_room_…` | It expected spare copies | A lost path may take no more room than one that works |

## Load on an array that is in trouble for everybody

Six hosts with 24 writing guests, for two minutes of virtual time:

| The array | Errands | All requests |
|---|--:|--:|
| Sound | 0 | 2,224 |
| Full | 0 | 4,182 |
| 3 s for each request | 12 | 779 |
| 10 s for each request | 60 | 526 |
| Fails every request | 14,992 | 29,919 |

So only an array that fails everything gets each request twice. In 1,000 simulated trials, 124,696 changes went through a helper, 25,835 landed by a second path, and 102 helpers died amid an errand.

Of 3,000 further seeds one failed, 95100311. Its reopen had kept a holder's log, which the checker of that commit took for giving it up.

Beside 30 failing volumes, a sound one's write-back of 1,000 blocks came to need over the 120 s that its test allows. Their tries filled the pacer's queue.
A failed write-back now also rests as long as its try took, and the sound one needs 50 to 70 s.

## An array whose link is full

In [the second whole storm](where-the-time-goes.md) the array's link filled, and answers took seconds, by chance. A helper often won a hedge, so all 120 hosts took their paths for lost.
Their detours filled the link further, and disks without a guest passed from peer to peer. Our test of a slow array had delayed every answer equally, so there no helper ever won.

The missing fact was that **a lost path gives no answers, and a slow one gives slow answers.** After a slow answer of its own, a host begins no detour for as long as that answer took, between 2 and 10 s. It still hedges, and a failure still begins a detour.

| Six hosts and 96 disks. Each answer takes up to | 4 s | 8 s | 15 s | 30 s |
|---|--:|--:|--:|--:|
| Before: helpers' share of the requests; disks that moved | 53%; 84 | | | |
| No detour for 2 s after a slow answer | 8%; 0 | 8%; 0 | 9%; 7 | 47%; 6 |
| **For as long as that answer took** | 8%; 0 | 8%; 0 | 9%; 0 | 19%; 0 |

A review feared that a host whose path alone is slow would now never take a detour. With requests of 3 s or more, its oldest write went from 9 s to 10, and heeding two prompt helpers in a row changed nothing.
With requests of 1 or 2 s it was 11 or 15 s, before as after, until [races](#a-path-that-alone-is-slow).

We also thought of counting any answer as proof of a path. But a host whose writes alone hang, or only one folder's, would then never take a detour.

## A path that alone is slow

A batch takes five requests in turn. At 2 s each, none waited long enough for a hedge, and writes stayed unlogged for 15 s. A shorter silence would have brought back the detours of a full link.
The missing fact was **whether other hosts are quick,** and a hedge can't tell that, since it starts 2 s late. So after a slow answer, a new request goes both ways at once, every 4 s.
If a helper answers in a quarter of that slow answer's time, twice in a row, a detour begins. It lasts until the own path's copy of that request returns, and then the next request races.

| The oldest unlogged write of 16 disks, s, if each request takes | 1 s | 1.5 s | 2 s | Helpers' share on an array that is slow for all |
|---|--:|--:|--:|--:|
| No races | 11 | | 15 | 8% |
| One race at a time, every 2 s | 8 | 9 | 12 | 14% |
| Every 4 s, and a detour's stuck request counts as a slow answer | 8 | 9 | 12 | 11% |
| **The same, and every request races between two such detours** | 5 | 5 | 5 | 11% |

We first blamed the 12 s on hedges, which begin at just 2 s. A trace showed that disks fell into step with the detours, and sent each request in the 5 ms between two.
Sending all requests both ways, with no detour, was not built: a path that is slow because it is narrow would gather copies without bound.

Such a path counts as lost only once a request has stuck for 10 s, so no disk moves because of a race.

## Reads of images

The check found that all this held only for blank disks. The pool read images by the host's own path alone. Other hosts pass by a home whose reads hang, but the host itself still took its share of the pages.
With four hosts, 18 of a clone's 63 cold reads had no answer after 40 s. If the mount failed, the guest got errors.

| Option | Against |
|---|---|
| A guest that has waited a second asks the page's second home | Each such read costs that second. It does nothing for errors, for block status, or for a host that doesn't share. With the array hung for all, the asks spread to every host |
| The host passes itself by as a home | The same for errors, and it is a second judge of the same path |
| **The pool's reads go through the same code as the disks' requests** | A task for each read of the array. Boot traces are left out, since no guest waits for them and a missing one is usual |

Only the last was built. At first images and disks shared one verdict on the path, and the simulator failed 2 seeds of 179: one hung read of an index had made two hosts take their paths for lost, and they passed a disk back and forth. So each has its own verdict.
A hung read is now a task, and the simulator's last check wants no task left. So it answers the hung reads of indexes just before that check, and no earlier.

## What is left

- A drain of a plain disk with a guest, and a flush with write-through, wait for the owner's own path (S13).
- Creating, deleting and reopening a disk still use that host's own path for some steps.
- Helpers are tried half a second apart. So if more than about five in a row hang too, the first batch is logged after more than 10 s.
