# An image is deleted from under a left-out overlay whose header is only in its redo log

**How it showed.** A qcow2 overlay is written to a disk and flushed durably. The power is cut before it is applied, and the disk's manifests and etcd are lost. `image delete` of its backing image succeeds without a word.
The guide's restore then gives an overlay without its image. After a drain the delete is refused. Found by a tester of [the earlier fix](image-delete-misses-left-out-clone.md).

**Promise.** P15 and R33.

**Cause.** `overlays_on` reads the first block of a left-out volume, and not its redo log.

**Fix.** It refuses without `--ignore-overlays` while a left-out disk's redo log has unapplied writes, or is damaged.

**Cost.** One reading of each such redo log, and that option for every image until those files are removed.

**Test.** `regressions/names/image-delete-misses-undrained-overlay`.
