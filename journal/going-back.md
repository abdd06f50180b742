# Noticing that the array has gone back

**The problem.** At 2db79e1 a clean record said nothing about where the chain must end, and a running owner never looked at its redo log
again. Two runs on real processes showed the harm. A snapshot's redo log, copied over a drained disk's, was replayed over newer data. A copy
of the array's folder, put in the original's place while the daemons ran, was read as the disk, and `status` was content. A third run flipped
one bit in the first of ten flushed batches before a power cut, and reopen took that for a torn tail.

All of the following is in 004ddda. Only the chosen options were built, so the others have reasons and no figures.

## Where the mark lives

| Option | Cost | Verdict |
|---|---|---|
| Swap the record after every batch | One write to etcd for each busy disk every 5 s: 800 a second for 4,000 disks | Notices every copy, but puts etcd into the steady state |
| Add the mark to swaps that happen anyway, and swap for a drain | None for a disk that is only written; a test counts its calls to etcd. One swap for a drain of a disk in use | Chosen. While hosts live, their watermarks cover the rest |

The mark is added in `RecordView::propose`, so no swap can forget it. It is the end of the chain, and not the log's watermark, which passes a
slice before the slice counts.

## A copy under a running owner

The plan was that an owner checks its newest note in each new session. Reading the code showed three ways past that.

1. Notes are rare, so a copy can have the newest note and lack later batches. The owner now checks its last header too.
2. Reads use no session. A guest that only reads never ends one, and would have gone on reading the copy.
3. A copy can have every note and batch, and lack blocks that the owner has applied and forgotten. Its next note would then pass them.

| Option for 2 and 3 | Verdict |
|---|---|
| Send reads through the session | Reads would wait for etcd whenever another host fences this one |
| Take the disk over again in every new session | One failing LUN renews its host's session again and again. Every other disk would then apply its chain anew each time, and might never finish |
| Write a note after every round of applying | One more write and flush for each round, always |
| Tell the host of a new mount, and take over again only then | Chosen. It costs two swaps for each disk in use, once for each remount |

At first that takeover began at once. On a folder that lacked the disk it then held up writes that had gone on in memory before, and a test
in `identity.rs` hung. It now waits until the redo log can be read on the new mount, and until the disk has a use for the array. The simulator
then found that a takeover which spans a remount can keep the copy's bitmap, so such a takeover still starts again at once. It also found a
disk that moved for ever on a slow array, where a session that was opened during a takeover cost the new owner one more round trip. A session
from before the chain is read now needs no check.

Case 3 also threatens a shortcut of handovers, which skip the blocks that the last owner's map shows as applied. Deleting the shortcut
(004ddda) was a wrong guess: a write-through guest that is moved whenever it stalls then never gets through its backlog, as a test in
`tests/corners/moves.rs` showed. It is back, but a host that has seen a new mount neither hands a map on nor believes one.

Case 3 is still open in two ways: if files are rolled back in place, behind the same mount, and if a disk is handed from a host that is still on
the original to a host that was started on the copy. Only a record on the array of what has been applied would close both. [Witnesses](old-volume-passes.md) are a sample of one.

## Files that go back in place

An audit on real processes overwrote a drained disk's two files with older ones while the daemons ran. No session ended and no mount changed, so
the idle owner served the old data to its next client, and `drain` then exited 0. R25 admitted that, and the operator's pages promised otherwise. The owner now
makes the same check for each drain, and when a disk that had no client gets one. That is one read of the notes, and one of the last stripe if the chain isn't empty. An open that causes a takeover pays nothing.

Passes wait for the check, since a new note would hide the gap. A request joins a check that is under way, or a stream of drains would keep passes out.
A check that hangs counts as stuck destage, as the pass that it holds up would have. A check every few seconds for connected guests was
not built: it would shorten the time of stale reads without ending it, and a guest that writes covers the evidence within one interval. [A check after each read and each round](rollback-in-place.md) has since been added.

## Damage or a torn tail

A later batch that links to a bad one proves that the bad one was flushed. But a bad *header* leaves nothing to link to, and a higher version
proves nothing, since a failed batch is cut again with more in it, on top of its own remains. So each header now names the logged mark at which
it was cut. Any genuine header beyond the chain's end that names a later mark is proof, linked or not.

The search reads the rest of the stripe and one block of the next, and more only while it finds headers. It is skipped when sealed logs
cover the tail and for a disk's first owner, so neither a move nor a boot storm pays for it. Property tests pile torn batches on each other and
on earlier laps, and the simulator runs the search at every imagined power cut.

## Reopen

- The record changes before the manifest, and the new redo log appears last. In the other order, a reopen that died after the manifest would
  leave a later recovery with an empty redo log for a disk that had gone on with its old one.
- A reopen after a power cut does not accept an old copy in the same run. The operator has then agreed to lose seconds, and the wrong mount can
  cost weeks. An old redo log beside a newer volume looks just like an old array, so the operator must say which it is.

## The simulator

One fault copies the array, and later puts the copy, or only its redo log, in the original's place. The checks of reads and drains stay as they
are. The operator puts the original back, or accepts the loss, only if a host has refused the copy.

- The first oracle was wrong. It failed 3 of 2,000 seeds, in each of which a copy arrived between a power cut and the end of the reopen. It
  demanded the state at the cut, where R25 promises only the last drain. Corrected, it passed 20,000.
- A planted bug that let reads in flight through after a remount was not found in 10,000 seeds, because the takeover follows within
  milliseconds. It was dropped for a test in `tests/corners/redo_log.rs` that makes the race happen.
- Trusting a clean record first showed at the 3,376th seed. Going back once more at the end of each run brought that to the second.
- Copies with half a batch are left out. If that batch is the last, the copy passes, and its missing blocks fail as bad blocks (R16).

## Putting the files back

A takeover that has refused a copy reads the chain again every 2 s, so that the operator can put the right files back. The audit found two faults there.

- The takeover kept the bitmap that it had read from the copy, and then served the image's blocks for the clone's own. It now drops its maps while the chain is
  damaged (87b93f2). Always reading the bitmap after the chain would be simpler, but would add a wait for the array to every clone's first write.
- Once, a disk was served after the repair and then waited for good. The guess is that one reading had the copy's note and the original's ring, so that the
  owner's next note got too low a number. A chain that was damaged must now pass twice (03ea22b). This was not reproduced, and no test of its own shows the fix.

## The visits stay

R25 judges one disk, and only in hosts and drains. Without the visits of R19, `disk create` would make a volume on a copy, `disk delete` would
free a name and leave the real volume, images would not be checked at all, and a fence would be asked for in a folder that the session's
holder never reads.

## With several rings and a block map

The mark is a version, which says nothing of rings. `Ring::landmarks` would name the newest note of all rings. Direct writes are logged before
the mark passes them. `Record::accept_going_back` is the one place where the mark falls.
