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

**A fix to try.** The owner lists a block in the volume's file before it sets that block to zeros, and drains copy nothing. That changes the destager, and adds a flush to each round that has new zeros. Not tried.

**Test.** `known_issues/slow-copy-restores-zeros`.
