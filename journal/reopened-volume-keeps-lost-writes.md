# A reopened disk's volume kept the writes that it had lost

**How it showed.** The power failed between 4 MiB of direct writes and their batch. After a reopen and a drain the volume still had them. When the redo log was
later given up, the guest read them in place of drained content.

**Cause.** Nothing removed such *leftovers* before `disk release`, and a new redo log lists every block of a whole volume.

| Option | Why not |
|---|---|
| The command writes the origin | It can't be fenced, so a paused write could land on a guest's |
| The owner overwrites every unlisted block | It copies the image for each clone, and fills thin volumes on storage that can't punch holes |
| Log the intent before each direct write | No search would be needed. But it costs a flush for each batch, and the intent would have to outlive failed batches and takeovers. Not tried |
| **The command searches, and the owner writes** | Chosen |

**Fix.** After its drains, a reopen compares each disk's unlisted blocks with the origin, and names those that differ in the record. The owner gives them what the volume
began with, by the rules for filling a gap (R24). The command reads them again, and then clears the record's flag. If it is interrupted, or after
`recover --accept-data-loss`, the next `drain` does this. A whole clone's image is checked against its index first.

**Tests.** `a_reopen_takes_lost_writes_off_the_volume_so_that_no_later_damage_brings_them_back` end to end, for blank disks and both kinds of clone, and
`named_leftovers_leave_the_volume_and_take_no_write_of_a_guest_with_them` in the log's corners. The older test of leftovers now gets them from `recover`, which makes no search.

**Cost.** The record has one more field, so the protocol's version is 13. Disks are served as soon as before, but reopen returns later, and loads the array meanwhile, 16 disks at a time.
For a blank disk or a linked clone it reads only what the volume has in unlisted blocks, or all of them where the storage doesn't report holes, as with NFS 3.
**For a whole clone it reads all the unlisted blocks of both the volume and the image.** That has not been measured for a fleet.

**What is left.** A redo log that is given up before the search has ended still brings the leftovers back, since nothing else tells them from a guest's blocks. The known issue
`leftovers-outlive-redo-log` shows it. The simulator doesn't play the search.

**No later reopen can mend it.** A guest writes blocks 1 and 2 directly. In one history the first write is logged and drained, and the power cut loses the second. In another it is the other way round. The volumes have the same
bytes, the marks are equal, and `recover` makes the same record. Only the redo logs differ. Once those are gone, a reopen must keep block 1 and drop block 2 for one disk, and do the reverse for the other. It keeps both, since the other error loses drained data.

A fix must therefore act before the redo log is lost. The last two of these were tried, and so was a part of the first:

| Option | Why not |
|---|---|
| Serve a disk only once it has been searched | After a power cut every VM would wait while all whole clones are read through. The lost writes would still be back if the redo log went first, although no guest would have seen them gone |
| Keep a copy of the map from the moment of the loss | Guests go on writing, and the copy can't tell their later blocks from leftovers |
| The owner keeps every note and its map in a second file | It loses the flushed writes that no note lists yet. See below |
| Each drain copies the map outside the redo log | It trades lost writes that come back for flushed writes that are lost. See below |

**The attempt.** Linked clones have [such a copy](clone-without-map-has-no-way-out.md) now. In a trial, a reopen that found leftovers flagged and no map listed only the copy's blocks. The scene was that of the known issue, on a linked clone,
with 1 MiB that reached the volume between the last `blockpool drain` and the power cut.

| Reopen lists | Bytes of the lost write that are back | Bytes of the flushed write that are gone |
|---|---|---|
| Every written block, as now | 1,048,576 | 0 |
| Only the copy's blocks | 0 | 1,048,576 |

The copy is as old as the last drain, and any block that it lacks may be either. Losing what was flushed is worse, so the change was not kept.

**A search in `recover`.** In a second trial, `recover --accept-data-loss` searched blank disks and linked clones, and named what it found in their records. Owners then removed it unasked, and the known issue's script passed.
But `recover` can't tell that a redo log is an old copy. Beside one, 1 MiB of drained writes was erased as soon as a guest had read the disk. Now they stay on the volume until the operator's drain, so there is time to put the right file back.
A power cut that is followed by a reopen gained nothing. The change was not kept.

**A second copy of the notes.** A third trial built only the reading half. A script copied the redo log at the instant of a second power cut and destroyed the original's notes, and the reopen took its map from the copy.
A guest with durable flush had written 2 MiB and 64 KiB since the first cut. None of the lost write came back, and nothing flushed was gone.

A fourth trial added the writing half, for maps that fit in a note. The owner wrote and flushed each note in a second file first, through its session, and a reopen took its map from there. The known issue's script passed.
But a block reaches the volume before a note lists it. In this scene a durable flush of 64 KiB was confirmed and applied, notes were held up, the power was cut, and the redo log's notes were destroyed.

| Reopen lists | Bytes of the lost write that are back | Bytes of the flushed write that are gone |
|---|---|---|
| Every block, as now | 1,048,576 | 0 |
| What the second file's notes do | 0 | 65,536, which the search then erased from the volume |
| The same, with time for the next note | 0 | 0 |

So even a current copy of the notes destroys the last copy of a confirmed write, and the change was not kept. No copy of the notes alone can do better, since a block that they don't list may be either.
The second file would have to list each block before its flush is confirmed, which only the batches' headers do. That makes it a second redo log without the data, with a flush for every batch, and it was not tried.
