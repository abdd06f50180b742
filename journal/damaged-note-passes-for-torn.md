# A damaged note passed for a torn one

**How it showed.** A review suspected it, and a test showed it: 18 single bits of a note, and a zeroed slot beside a ring's first note, were taken for a note that had never counted.
A takeover then doesn't wait for the fence (R32), and the former owner may discard the beginning of the chain that its successor relies on.

**Cause.** A torn note mostly leaves the body of an earlier one, and that was recognised by its number and generation alone. Damage can lower those. Zeros beside a first note always counted as never written.

**Fix.** The body must also have the redo log's key and sizes, and start no later than the sound note. Zeros count as damage if a mark covers the first note, since that was then in both slots.

**Test.** `no_damage_to_a_note_that_has_passed_a_batch_looks_like_a_torn_note` in `redo/tests.rs`.

**Cost.** None for a sound redo log.

## A ring's second note that turns to zeros

**How it showed.** The same review found it. While neither the record nor any sealed log has heard that a ring's first batch is logged, zeros in place of its second note look exactly like
a first note that reached only one slot. No reader can tell them apart, and taking both for damage would make a disk wait for a fence whenever an owner fails between those two writes.

**Fix (R32).** The writer makes the doubt harmless. Its second note only repeats the first, so a successor that misses it misses nothing. The third goes over the first, and can't count once the owner is sealed.

**Test.** `a_zeroed_second_note_hides_nothing_that_its_writer_may_discard` in `corners/damage.rs` zeroes each slot at each step of a real owner's drain. It replaces a test that
wrote a second note by hand, and asked the reader for what it can't know.

**Cost.** At most one more note for each ring that is opened.
