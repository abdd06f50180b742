# An image that had changed was served

**How it showed.** A megabyte of an image's file was overwritten. A clone read the new bytes, and a write of one sector kept the rest of its block wrong for good. A clone that isn't linked got the change in its own volume.

**Cause.** R13 had been [weakened for speed](cold-misses.md): a block was compared with the index only if its piece happened to be at hand. An index that was missing, damaged or 5 s late counted as none. `disk clone` never looked.

**Fix** (R13).

- No block is used before it has been compared. The piece, and the levels above it that are missing, are read side by side with the block. A guest's walk doesn't look the upper levels up in the pool, which held reads up behind a slow host.
- A bad block of the index is rebuilt from the blocks that it lists, and verified against its parent. If that fails, or the index hangs, the read waits, is tried again, and shows in `status`.
  Hosts don't rebuild a whole index: each would have to read the whole image, where `image index` reads it twice for all.
- `disk clone` and `disk restore` compare the whole image with its digest between copying a clone and publishing it.

**Tests.** `regressions/names/changed-image-served`, `indexes::` end to end and in the pool's tests, and the simulator, whose images rot again. It finds the planted bugs `MismatchIsServed`, `ServeBeforePiece` and `ServeWithoutPiece`.
The tests that had reads go on unchecked beside a lost or hanging index now have them wait, and be right once it is back.

**Cost,** from single plays of the storm model, against the scoreboard from before:

| Load | p99 wait, s | Read ops |
|---|---|---|
| `storm-cold` | 11.8 → 12.4 | 40,967 → 50,977 |
| `storm-small` | 9.3 → 10.8 | 26,883 → 31,252 |
| `storm-restart` | 2.2 → 2.1 | 24,144 → 25,078 |
| `head-cold` | 54.7 → 56.2 | 546,819 → 607,518 |
| `workday` | 4.2 → 9.7 | 40,062 → 53,194 |

A cold boot that reads one window of each page takes 634 ops where it took 304. The pool's bounds on read-ahead count only the ops that read the image.
A map now has every page's piece, so it holds fewer pages: two of the pool's tests read 128 and 11 blocks again where they read none. The loss of a whole index stops uncached reads until `image index` has run.
Where the storage can clone, each `disk clone` reads its image through.

`upgrade` reads each image through.

**Found afterwards,** and fixed:

- `upgrade` left every image without an index. It now makes them (`upgrading::a_bitmap_becomes_…`).
- A connection from before `image index` went on reading unchecked, and so put changed blocks into the map that clones use too. `image index` now gives each host the digest, and a host uses
  one that it knows for all readers (`indexes::a_reader_from_before_the_index_…`).
- `recover` dropped the digest with a lost manifest. It now takes it from [the clone's manifest](unindexed-image-changes.md) or [the index](older-clone-loses-digest.md) (`regressions/names/lost-manifest-loses-digest`).
- `status` never named a lost index if a read of the image took longer than a tick (`a_lost_index_is_reported_however_slowly_the_image_is_read`).

The fuzz target `index` demanded an answer to every read, which only an unchecked read can give. It now allows a wait if the digest is forged or several blocks are damaged, and then demands that it is reported, and answered rightly once the index is back.

- [An image without an index was not checked](unindexed-image-changes.md), and [a clone kept a change that was undone before the check](mended-image-passes.md).

**What is left.** A whole clone's own volume is trusted like any volume. It has any change that an earlier version copied.
