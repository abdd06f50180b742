# A linked clone whose volume has gone back reads zeros

**How it showed.** Only the volume goes back, to a drained copy. After `disk reopen --volume-only`, each block that was first written since reads as zeros, and not as the image's. The command says only that the disk may be a mix. Earlier versions do the same. Found by a tester of the operator's tools.

**Promise.** P6.

**Cause.** `find_heritage` keeps the sound redo log's map for `Damage::OldVolume`, and that lists blocks which are holes in the old volume.

**Fix.** With `--volume-only`, the reopen takes the volume's own copy of the map, as `disk restore --volume-only` does.

**Cost.** If the volume is current and two witnesses have rotted, that option now loses the zeros since the last drain, and says so.

**What is left.** Without the option the reopen still keeps the redo log's map, since it can't tell an old volume from two rotten witnesses. `known_issues/old-clone-volume-keeps-new-map` is expected to fail. To demand the option there has not been tried.

**Test.** `known_issues/old-clone-volume-reads-zeros`.
