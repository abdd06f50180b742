# An image is deleted from under a left-out overlay whose header is only in a saved log

**How it showed.** A qcow2 overlay is written to a disk. Its owner dies along with etcd, and its manifest is damaged. `recover` keeps the peer's copy as a saved log. `image delete` of the backing image succeeds without a word,
and the guide's restore then gives an overlay without its image. If the owner lives the delete is refused. Found by a tester of [the earlier fix](image-delete-misses-undrained-overlay.md).

**Promise.** P15 and R33.

**Cause.** `overlays_on` looks at a left-out disk's volume and redo log, and not at its saved log.

**Fix.** The delete is also refused if `saved_logs_beyond` finds one, as an adoption is.

**Cost.** Beside a left-out disk with such a log, any image is deleted only with `--ignore-overlays`.

**Test.** `regressions/names/image-delete-misses-saved-overlay`.
