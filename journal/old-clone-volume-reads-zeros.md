# A linked clone whose volume has gone back reads zeros

**How it showed.** Only the volume goes back, to a drained copy. After `disk reopen --volume-only`, each block that was first written since reads as zeros, and not as the image's. The command says only that the disk may be a mix. Earlier versions do the same. Found by a tester of the operator's tools.

**Promise.** P6.

**Cause.** `find_heritage` keeps the sound redo log's map for `Damage::OldVolume`, and that lists blocks which are holes in the old volume.

**Fix.** With `--volume-only`, the reopen takes the volume's own copy of the map, as `disk restore --volume-only` does.

**Cost.** If the volume is current and two witnesses have rotted, that option now loses the zeros since the last drain, and says so.

**Test.** `known_issues/old-clone-volume-reads-zeros`.

## Without the option, or after an interruption

**How it showed.** Without `--volume-only` the reopen still kept the redo log's map. So did a reopen that was killed after it had changed the record and was then repeated, even with the option. That was found by reading.

**Cause.** The command can't tell an old volume from two rotten witnesses, and took it for the latter. A repeated run sees only that the record's redo log is missing.

**Fix** (R18, `map_of_old_volume` in `commands/reopen.rs`). Beside a volume that seems old, the map always comes from the volume. If the redo log lists more, the reopen changes nothing without the option, and names it.
A repeated run reads the witnesses of the redo log that is being given up.

**Tests.** `known_issues/old-clone-volume-keeps-new-map`, which also shows that rot alone needs no option, and `repeated-reopen-keeps-new-map`.

**Cost.** If witnesses have only rotted, and the guest has set blocks to zeros since the last `blockpool drain`, no reopen keeps those zeros any more. The command says so first.

**What is left.** By reading, a repeated run misses an old volume that only the record's witness had shown, and not the note's two newest.
