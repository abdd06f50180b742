# Damage to a batch and to its note lost a durable flush

**How it showed.** A review of [the fix for durable flushes](last-batch-lost-silently.md) found it. With one bad bit in the last batch and one in the newest note, a power cut lost that batch without a word.

**Cause.** A reader falls back on the older note, which didn't vouch for the batch. It can't refuse: with both blocks zeroed, the redo log is bit for bit one
whose older note is damaged and in which that batch was never written.

**Fix (R32).** A durable flush and a write in write-through mode wait until both slots vouch. If both notes are lost, that is reported.
The two are written in turn, since a power cut could tear both at once.

**Tests.** `damage_to_both_the_last_batch_and_its_note_is_reported` in `corners/damage.rs`. In write-through mode the second note now passes the batch, so
`damage_to_the_batch_of_the_last_write_in_write_through_mode_…` expects no damage beside that note, and the report without it.

**Cost.** A durable flush takes six round trips to the array, and not four (`a_durable_flush_takes_six_round_trips_to_the_array`). A write in write-through mode takes two more as well.

## Batches that no guest waits for

**How it showed.** A tester of that fix found that a batch gets no second note at all if the note that passes it is also its first. After a minute's rest, a power cut and
those two bad bits, an earlier batch was applied again on top of the newer data. A review suspected the same of a drain that `recover` follows, and a test showed it.

**Cause.** The owner, a drain and a clean record were all content with one note.

**Fix (R32).** A logged write counts as vouched for only once both notes cover it (`destage/unvouched.rs`), so the second follows the first at once. A disk that has come to rest
with all applied gets it however busy the array is. A drain and a clean record wait for it, and so does the command when it reads the notes of a disk that keeps moving.
A second note only at rest would be cheaper, but would leave a disk that is written steadily open for 13 s, where a power cut may cost 10.

**Tests.** In `corners/damage.rs`: `damage_to_the_only_note_of_a_batch_and_to_that_batch_is_reported`, which was expected to fail, and the four after it.

**Cost.** Each batch of a quiet disk takes three writes and flushes, and not two, and the reads of one more check (R34). A drain, and a host that leaves, may take two more round trips.

**Left.** A disk that [does without such notes](unawaited-batch-lost-silently.md) while it is busy does without the second too, until it has come to rest. Its mark is then only in etcd.
