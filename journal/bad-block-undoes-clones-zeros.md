# One bad block in the ring undid a linked clone's later zeros

**How it showed.** One bit of a logged block went bad. The guest then zeroed 4 MiB and flushed, and that was applied. After `disk reopen` the image was back there.

**Cause.** A block that can't be applied stops the notes. Reopen took its new map from the chain's reader, which ends at the first damage, and which even dropped
the zeros before it. A linked clone's volume doesn't show which holes are the guest's zeros.

**Fix.** `redo/salvage.rs` takes each header on its own hash, also beyond damage, and lists its zeros (R18). It checks no data block. A header counts if it links to the one
before, if a mark or a later header names its batch, or if it follows a batch that was lost. That leaves out what an earlier power cut has left in the ring.
`disk restore --volume-only` uses the same.

**Tests.** `a_linked_clone_keeps_the_zeros_that_follow_a_bad_header` end to end, and in `redo/tests.rs`
`a_bad_block_of_the_ring_hides_no_zeros_but_those_of_its_own_header` and `the_zeros_of_a_batch_that_never_counted_are_not_salvaged`.

**Cost.** Giving up a linked clone's redo log reads its whole chain and 3 MiB more.

**What is left.** A bad header takes its own zeros with it, and those of the rest of its batch if that is the last. None of those was drained. The search ends at 3 MiB without a sound header.
