# One bad bit in a note hid a provisional batch

**How it showed.** `recover` said that all was logged. One bit of the newest note then went bad, and the reopened disk lacked its last writes, with no warning.

**Cause.** Only the newest note led to a provisional batch, and its writer was not allowed to write a second note.

**Fix.** Provisional batches are no longer written. The writes are in a [saved log](etcd-lost-after-a-move.md), whose watermark also makes the disk wait if the chain ends too early. Readers still follow
a provisional batch that an earlier version has left.

**Test.** `damage_to_either_note_hides_no_write_that_was_saved` in `corners/lost_etcd.rs`. The simulator's two exceptions for provisional batches are gone.

**Cost.** That of saved logs.
