# A takeover in ranges listed the bad block that it took along

**How it showed.** A review suspected it, and a test showed it. A note of the last range listed a bad block that had never reached the volume. Once the redo log was given up,
a linked clone would have read zeros there, and not the image's content.

**Cause.** A later range lists all entries of the earlier ones, as if each were applied.

**Fix.** The reader is told of the bad blocks, and leaves their entries out. Applying such a block after all lists it.

**Test.** `a_takeover_in_ranges_does_not_list_the_bad_block_that_it_takes_along` in `corners/damage.rs`.

**Cost.** None.
