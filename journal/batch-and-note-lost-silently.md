# Damage to a batch and to its note lost a durable flush

**How it showed.** A review of [the fix for durable flushes](last-batch-lost-silently.md) found it. With one bad bit in the last batch and one in the newest note, a power cut lost that batch without a word.

**Cause.** A reader falls back on the older note, which didn't vouch for the batch. It can't refuse: with both blocks zeroed, the redo log is bit for bit one
whose older note is damaged and in which that batch was never written.

**Fix (R32).** A durable flush and a write in write-through mode wait until both slots vouch. If both notes are lost, that is reported.
The two are written in turn, since a power cut could tear both at once.

**Tests.** `damage_to_both_the_last_batch_and_its_note_is_reported` in `corners/damage.rs`. In write-through mode the second note now passes the batch, so
`damage_to_the_batch_of_the_last_write_in_write_through_mode_…` expects no damage beside that note, and the report without it.

**Cost.** A durable flush takes six round trips to the array, and not four (`a_durable_flush_takes_six_round_trips_to_the_array`). A write in write-through mode takes two more as well.

**Left.** A batch for which no guest waits gets its second note only with the next batch's, or once it is applied. A tester of the fix found that none follows at all if the note that passes a batch is also its first: after a minute's rest, a power cut and
those two bad bits, an earlier batch was applied again on top of the newer data. The fix to try is one more note when a disk comes to rest. A second note at once would nearly triple the ops of a quiet disk's logging,
and has not been tried. `damage_to_the_only_note_of_a_batch_and_to_that_batch_is_reported` is expected to fail.
