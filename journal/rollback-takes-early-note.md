# A rollback took a round's note, and the round counted

**How it showed.** Seed 402653324 of `going_back.rs` rolled a redo log back [in the middle of a round](rollback-in-a-round.md). The round counted without its note, so the next note replaced the only one that led to the round's batch.

**Found by** the simulator.

**Cause.** A round's check looked only for what earlier rounds had written.

**Fix (R34).** A round writes its note in an earlier pass mostly right after another has come to count, and then its check reads the notes in any case. That check now needs the round's note too.
It adds no read. If the check reads only the last header, the note's loss still passes.

**Cost.** None.

**Tests.** That seed, and `a_check_misses_a_note_that_its_round_has_flushed_in_an_earlier_pass` in `redo/tests.rs`.
