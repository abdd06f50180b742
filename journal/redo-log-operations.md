# Living with redo logs

## The problem

A redo log is a second volume for each disk. It has to be made and removed with the disk by commands that can be killed or
paused at any point, and it has to be found again when etcd, which names it, is gone. Adopting a volume without its redo log
gives a disk in a state that it never had, and nothing would say so.

## Its name

- *`_redo.DISK`.* Easy to find. But a delete that wakes late meets the next disk's redo log under that name, and a volume that was
  renamed loses its own. Not built.
- *`_redo.VOLUME-ID`.* Adoption learns a volume's earlier identities from its hard links. A copy or a snapshot that is restored
  file by file has lost those, and the volume would be adopted without its redo log, silently. Not built.
- *Chosen (6df43c3): both, and an identity of its own,* `_redo.DISK.VOLUME-ID.ID`. Adoption goes by identity where it can, and
  otherwise by name. When in doubt it refuses, and the operator says apply or discard.

The first idea was to let delete find redo logs by listing the folder. That misses what an interrupted command leaves: on files a
volume has its hidden pin before its name, and keeps it after. So the claim or the record names the redo log before it exists and
until it is gone. Reopen therefore swaps the record first and makes the new redo log afterwards, while the disk waits. Listing is only for
a record from a backup, which may name a redo log that has been replaced since, and for a reopen that was interrupted.

One mistake was caught while writing the guide. A snapshot's copy of a redo log carries the original's identity in its name. Adopting
it beside the original would have removed the live redo log's pin.

Torture on the mount found another. A release overtook an adopt that was making the redo log, removed its bin, and was killed. The
adopt went on and gave the file its name, which without a bin could never be deleted, so the disk's name stayed claimed for good. A bin
only protects a name's next volume, and a redo log's name has none, so it is now unlinked directly in that case. A disk's own volume
can still lose its bin in the same way, and the command then says which folder to make.

## Fencing with no etcd

Sessions are listed in etcd, so a new cluster knows none of the old one's. Until now `array init --take-over` rested on the operator's word
alone. The array knows more: every writer process has a file there. Take-over now asks them all to stop, before and after it changes the
marker. The second round is needed: in the test, a fenced host started a new writer within the same second. A writer with a hung write
stops the command. A silent one is named, and for it the operator's word is still all there is.

## Checking a power cut

Torture's checker judges each sector alone, and "as it was at some moment" is about all sectors together. Searching its record for a
consistent cut would be a second checker as large as the first. Instead seven guests write in rounds whose writes don't overlap, so the
states that a disk has had can simply be listed. The price is that these guests never overwrite a block that is in flight, nor write
part of one. The simulator does both.

Seed 11, six cuts on each back end, seven disks each: every disk was in a past state and had all that was promised. The most that
a disk lost in the calm cut was 1.0 s on the stand-in, 4.8 s on files and 2.5 s on the mount. Files and the mount keep unflushed data through
the lab's power cut, so only the stand-in tests the flushes themselves.

`scripts/torture-planted-bugs` was run with seed 11 and no other faults. Each of four bugs broke the promises that it should:

| Planted bug | A past state | What was flushed | At most 10 s |
|---|--:|--:|--:|
| `ReopenIgnoresChain` | 3 | 6 | 6 |
| `LoggedWithoutFlush` | 9 | 6 | 6 |
| `FlushDoesNotWait` | | 6 | |
| `LateBatches` | | | 2 |

The test with a Linux guest also fails with `ReopenIgnoresChain`, but only by a synced file that is missing. `e2fsck` passed in that one
run, so that half of the test has not been shown to catch anything.

## Figures

One run each of the dev profile, on a machine with a load of about 200 on 32 cores, so they err high. `examples/flush_latency`, 4 KiB and then a
flush, on an array of 5 ms:

| p50 of a flush, ms | 1 guest | 32 guests |
|---|--:|--:|
| Bare array | 5.2 | 5.8 |
| Durable flush | 11.7 | 14.2 |
| Without it | 0.02 | 0.8 |

That is 2.2 and 2.4 times the array's, since a durable flush is a write and then a flush. Together with its write it is 12.0 and 16.1 ms,
against 10.5 and 11.9 on the bare array.

4,000 clones of an empty image took 4.6 s on the stand-in and 4.9 s on files, and 24 and 20 KiB each, volume and bitmap included.

## What got worse

**A full array stops every disk.** A disk that only overwrote allocated blocks used to drain on a full array. Now its writes need room in a
sparse ring first. Two tests relied on the old behaviour. They now allocate the ring beforehand and check the same things, and a third checks that
without room nothing is lost and `status` says why. Allocating every ring for good would take 6 TB for 4,000 desktops.
