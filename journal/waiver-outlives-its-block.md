# A witness that a reopen had waived stayed in the note, and waived for ever

**How it showed.** In two ways. A guest wrote a rotten block back as it had been, the volume went back to before that, and the rotten block was served.
And a snapshot from after the reopen and a drain couldn't be restored, since it lacked its newest witness. A tester of [that fix](rotten-witness-costs-the-log.md) found both.

**Cause.** The waiver was only in etcd, and nothing ended it. The note went on naming the witness, and the same content at the same address is the same witness.

**Fix** (R34). An owner that finds a waiver in the record owes [two notes](waiver-ends-before-older-note.md), and answers no drain until they count. It then takes the waiver out of the record.

**Tests.** `known_issues/waiver-outlives-its-block`, `waived-witness-spoils-snapshots`, and `a_block_that_was_given_up_is_a_witness_again_…`.

**Cost.** Two notes and one swap after such a reopen. If the owner dies between them, the next drops that witness once more, even if the guest has made it anew.
