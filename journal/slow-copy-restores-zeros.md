# A slow copy of a linked clone's volume is restored with zeros (open)

**How it shows.** A backup copies the file from start to end while the guest writes and a drain runs. `disk restore --volume-only` then gives zeros in blocks that never held any. Before drains copied the map, it gave the image's blocks. Such a copy is documented as no usable disk, but the option promises a mix of older and newer blocks. Found by a tester of the operator's tools.

**Promise.** P6.

**Cause.** The copy of the map ends the file, so it is newer than the blocks. It lists blocks that were still holes when they were copied.

**Why the copy stays.** Without it, drained zeros are lost along with the map, with no fault of the operator's.

**The attempt.** In a trial, a drain read the volume and copied only the listed blocks that were zeros. That mended the slow copy, and spoiled a true snapshot. Both scenes write 128 KiB for the first time, and drain.
In the second the guest then sets those blocks to zeros, its host applies that, and a snapshot is taken. Each was restored with `--volume-only`.

| The copy lists | Slow copy: bytes of zeros that the disk never had | Snapshot: bytes that are the image's, and so older than the drain |
|---|---|---|
| Every block of the map, as now | 131,072 | 0 |
| Only its zeros | 0 | 131,072 |

`cmp` finds the slow copy and the snapshot to be the same file. So no copy that a drain makes can serve both, and no restore can refuse only the slow one.
The command does warn that zeros since the last drain may be lost. But the change would take them from a sound backup for the sake of an unsound one, and every drain would read all that each linked clone has ever written. It was not kept.

**The second attempt.** In another trial, drains copied nothing. Before the owner set any block of a linked clone's volume to zeros, it set a bit in the volume's file and flushed that, through its session. `--volume-only` listed those blocks.
The slow copy was then restored rightly, and `clone-without-map-loses-zeros` still passed. But two other scenes broke.

| Scene | Now | With the owner's bits |
|---|---|---|
| A guest trims 4 MiB on a full ext4 | The drain succeeds, and frees them | The bit needs room, so the volume fails and nothing is freed. The drain had not ended after 30 s |
| 1 MiB of [leftovers](reopened-volume-keeps-lost-writes.md) is taken off the volume, which is then restored with `--volume-only` | The image's blocks | 1,048,576 bytes of zeros that the disk never had |

The second needs a kind of write that clears bits, and so does a disk that goes back. The first has no such cure: room that is set aside is not there once a snapshot shares it, and an owner that goes on without the bit loses drained zeros for good.
Zeros that an earlier version has written would have no bit either. That would spoil sound disks for the sake of an unsound backup, so the change was not kept.

**Not tried.** Both trials together: the owner sets bits where it can, and each drain adds the listed blocks that are zeros. It has the costs of both, and still needs the write that clears bits.

**Test.** `regressions/stored/slow-copy-restores-zeros`.
