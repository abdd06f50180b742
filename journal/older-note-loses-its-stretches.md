# The older note lost the ring that its chain began in

**How it showed.** One seed of the simulator's failovers: "damage to the newest note would hide batches".

**Cause.** A ring's first note names stretches in earlier rings. A drain can ask for a note that passes those and nothing of its own ring, so that its start doesn't move.
The owner compared only the starts, took the two notes for alike, and freed the earlier rings. One bad bit in the newest note then left a broken chain.

**Fix (R15).** The owner also repeats its note first if only the older one has stretches.

**Test.** `the_older_note_is_replaced_before_the_rings_of_its_stretches_are_freed`, in `redo/tests.rs`.

**Cost.** One more note in that case.
