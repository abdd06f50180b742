# A grown linked clone was restored without its image

**How it showed.** A linked clone's file had been grown, and its manifest was lost. `disk restore --redo-log` succeeded, with zeros for all the image's blocks.

**Found by** a tester of the operator's tools.

**Cause.** Without a manifest only the label names the image, and restore looked for it only at the file's very end.

**Fix** (R33, `commands/restore.rs`). It also looks where an adoption does, and just beyond the size of each volume that the snapshot describes. A label there counts only if it has the volume's own identity, which no guest knows.
Unless the snapshot has the hidden names, such a file needs `--trust-files`, like any volume that is larger than its disk.

**Test.** The known issues' script `grown-clone-restored-without-image`.

**Cost.** A few seeks and small reads.

**What is left** is what [an adoption misses too](cut-linked-clone-is-taken.md).
