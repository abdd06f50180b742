# A block map that had no room stopped all logging

**How it showed.** A review of the vouching notes suspected it, and a test showed it. On a full array a durable flush was never answered, although its batch fitted the reserve.

**Cause.** A note is sent again unchanged until it counts, and on a full array batches wait for it. If the note needs a record of the block map, and the array refuses that, it never counts.

**Fix (R24).** A note follows its record, so one whose record has never been flushed has not been sent. The owner drops it, and makes no other such note for three rounds if it has a batch or a vouching note to write.

**Test.** `a_durable_flush_on_a_full_array_does_not_wait_for_a_block_map_that_has_no_room` in `corners/space.rs`.

**Cost.** None while the array has room. The ring can't restart without that note, so logging still stops once the reserve is used up.
