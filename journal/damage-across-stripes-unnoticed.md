# Damage that passed for a torn tail

**How it showed.** After a power cut, 8 KiB of damage across the end of a stripe made reopen drop 103 durable flushes without a word.

**Cause.** The search for later batches ended at the first stripe that didn't begin with a header.

**Fix (R32).** It tries every block until four stripes in a row have no header. From there to the end of the lap it tries the first blocks of stripes, each
half as far again from the last header.

**Test.** `damage_that_crosses_stripes_is_not_taken_for_a_torn_tail`, with 8 KiB, 1.6 MiB and 4.3 MiB of damage.

**Cost.** A takeover after a reopen, a restore and an adoption read up to 1.5 MiB more, and about 20 single blocks, one after the other.

**Left.** Damage that covers three whole stripes (1.1 MiB) can still hide, if less than half as much of the chain follows it. Trying every stripe would take 4,096 reads
for each disk after every power cut. Damage that reaches the chain's end leaves nothing to find. Both are noticed up to the newest note's mark,
which now [covers every durable flush](last-batch-lost-silently.md), as `damage_of_many_stripes_near_the_chains_end_is_reported` shows.
