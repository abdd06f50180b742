# An old volume beside the right redo log was served

**How it showed.** A volume went back to a snapshot, as a LUN does, and its redo log didn't. Drained data read back older, and `drain` and `status` were content.

**Cause.** Nothing checked a volume. It is a plain copy of the disk, so it has no room for a stamp.

**Fix.** R34. Owners, notes and bookmarks keep *witnesses*: addresses and hashes of blocks that were lately flushed there. If one is missing and the chain can't make up for it, the disk waits and says why.
It goes on once the right file is back, or is reopened by name.

A first form kept two witnesses of each round and three in a note, and forgot one as soon as its block was logged again. Under heavy writers `rollback_volume` still read wrong data in one play of two.
Four things were changed together, each for a way in which the evidence was lost:

- A witness holds until a round writes there, there are more of them, and a handover keeps those of dirty blocks.
- A takeover makes up for a missing one only if the newest one that the chain has passed is there. Before, it threw all others away unread.
- The record names the missing one, so a crash or a move doesn't end the wait.
- A block that is read from the volume is compared with its fingerprint, if the owner remembers that.

**Tests.** [`old-volume-passes`](../crates/lab/tests/known_issues/old-volume-passes), and `crates/log/tests/corners/rollbacks.rs`.
`a_note_has_room_for_the_largest_numbers` shows that the largest note fits its block, and so does the repeat of one that an earlier version wrote.

**Cost.** That of [the checks](rollback-in-place.md). Notes, bookmarks and records have a new field, and old ones stay readable. A note holds 3,264 bytes of the block map, and not 3,456.
A block that rots on the volume, or that another program writes there, can make its whole disk wait, where it was served as it was.

**What is left.** Witnesses are a sample. A rollback passes if it spares the newest, or if no witness is left of what it takes: the guest has written them all again, or they were direct writes whose owner
crashed before its next note.
Only a stored hash for every block would close that, and [an attempt at that failed](#tried-a-stored-hash-of-each-block).
`a_rollback_that_spares_the_witnesses_is_noticed` is expected to fail.

The simulator's checker has one exception for this, `SparedWitnesses`: the volume has gone back and the chain hasn't, and of the note's witnesses that the guest has not written again,
the copy has the newest, or none is left. Every other failure fails the test, and the planted bug `WitnessIgnored` shows that the exception doesn't hide a missing check.
About one seed in a thousand ends that way. The test allows ten of its 3,000. It allowed 29, and counted other failures among them.

[A rollback in the middle of a round](rollback-in-a-round.md) and [a witness that rots](rotten-witness-costs-the-log.md) have their own pages.

## What can't be told apart

Take a block X that is no witness, that the chain has passed, and whose fingerprint no host remembers, as after a power cut. In one history the guest wrote *a* there twice. In another it wrote *a* and then *b*, and X
has gone back to *a*. Once the ring is discarded, nothing on the array or in etcd depends on which it was,
except hashes of whole batches, which can't be computed again. A host must serve *a* in the first history, and so it does in the second. More witnesses, or other ones, only change which X it is.

The same holds for a rollback that is undone: if X gives *a* whenever it is read, and the witnesses are right whenever they are, every answer is that of the first history. To read X again after the check would only demand a second rollback.

So no fix is possible that keeps less than a hash of every written block.

## Tried: a stored hash of each block

It was built in its smallest form, in about 120 lines, and is not in this repository. A table in the redo log's file had eight bytes for each block of the disk. Once a round of applying was flushed, it read its pages of that table, changed them and flushed them,
up to sixteen pages in a request. Only then did the round count, so a crash left no wrong hash. Each read of the volume read its pages beside it, and a block that differed became a witness. An owner kept nothing of the table, so it cost no memory between rounds.

`a_rollback_that_spares_the_witnesses_is_noticed` and `a_rollback_that_is_undone_…` both passed. But the attempt failed in three ways.

**It didn't remove the class.** When both files went back and were put right before the check, the old table agreed with the old block, which was served. That takes a tree whose root is in the note, and so more requests still. Direct writes had no hashes yet either.

**Scattered writes cost up to three requests to apply, and not one.** Six of the twelve tests in `crates/sim/tests/pacing.rs` failed, one of them a fault test:

| Under a burst | Limit | With the table |
|---|--:|--:|
| Longest write, while the backlog should have room | 0.05 s | 2.4 s |
| p99 of reads there | 15 ms | 32 ms |
| Oldest dirty block on long paths | 70 s | 98 s |
| Least share of a writer, on 120 hosts | 1.85 | 1.56 |
| Fairness of writes after a host is killed | 0.9 | 0.887 |

**Eleven of the corner tests failed.** The worst was `disks_that_only_overwrite_get_by_on_a_nearly_full_array`, probably since a new page takes room. A write-through disk that keeps moving didn't get through its backlog, and short trims took 32 MiB and not 8.
The others were not looked into one by one. Five bound a redo log's space or requests, and two give up a rotten block, whose hash stayed in the table.

Not tried: to append the hashes to a record beside each note, as the block map does. That takes few requests, but an owner must then hold all of them, which is 2 MiB or more for each GiB that has been written.
