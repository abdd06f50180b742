# A damaged last batch passed for a torn one

**How it showed.** A guest flushed 128 KiB durably. One bit of that batch went bad, and the power was cut. Reopen succeeded, said nothing, and all 128 KiB were gone.
Over 1 MiB of damage near the chain's end did the same to hundreds of flushes. In write-through mode, a lost last header passed unnoticed too.

**Cause.** Only a later header or a mark shows that a batch was flushed whole. The last batch has no later header, and notes were written only to free the ring.

**Fix (R32).** A durable flush, and a write in write-through mode, wait for a note whose logged mark covers their batch. If no other note is due, the owner repeats the last
with the new mark, which needs no new space. It shares the flush of the next batch, if there is one. A bad block of that batch then costs only itself, and is reported.

The same note settles a suspicion: a takeover erased an unreadable sector at the chain's end, although it hid a durably flushed batch of which the peers had not yet heard.
A power cut before that was logged again would have lost it. The chain now ends before the note's mark, so the disk waits.

**Tests.** The script `last-batch-lost-silently`. In `corners/damage.rs`: `damage_to_the_batch_of_the_last_…` (two), `damage_of_many_stripes_…`,
`a_durable_flush_of_what_an_earlier_owner_has_logged_…` and `a_bad_sector_that_hides_a_durably_flushed_batch_is_not_erased`.

**Cost.** A durable flush took four round trips to the array, and not two.
A write in write-through mode takes two more ops, which run beside its applying. Other disks pay nothing.
While a new owner opens a ring, even a flush with nothing to log waits for its first note. Neither needs etcd (`a_note_that_vouches_needs_no_etcd`).

**Left by that fix.** [Batches for which no guest waits](unawaited-batch-lost-silently.md), and [damage to a batch and its note together](batch-and-note-lost-silently.md).
