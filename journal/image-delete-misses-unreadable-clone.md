# An image was deleted from under a left-out clone that couldn't be read

**How it showed.** `recover` leaves a linked clone out. The array fails a read of its volume, and `image delete` of its image succeeds without a word. So it does on a sound array after `image release` and `image adopt`.
Found by a tester of [the earlier fix](image-delete-misses-left-out-clone.md).

**Promise.** P15 and R26.

**Cause.** `left_out_volumes`, `ensure_no_left_out_clone` and `overlays_on` take every failure for "no clone". A release isn't checked, and an adoption gives the image another identity than the label names.

**Fix.** Refuse if such a file can't be read, and check before a release too.

**Cost.** An unreadable left-out volume stops the removal of every image until it is mended or removed. Those reads have no time limit, so a left-out volume that hangs holds up the removal of any image, also with `--ignore-overlays`.

**Test.** `regressions/names/image-delete-misses-unreadable-clone`, also with `RELEASE=1`.
