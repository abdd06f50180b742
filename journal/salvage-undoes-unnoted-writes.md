# A reopen puts an older version over a write that was applied and not yet noted

**How it showed.** A block was written twice with durable flushes. The power was cut after the second version had reached the volume and before a note said so, and that version's header was lost. `disk reopen` took the first version over,
and wrote it over the second. If the note had landed, the second stayed. Found by a tester of the operator's tools, from a suspicion of the reviews.

**Promise.** P7, and R18: damage never puts data that is whole on the volume out of reach. power-cuts.md does say that the blocks of a lost header may be older.

**Cause.** `remains_of` in `redo/salvage.rs` leaves out only what the note calls applied. Nothing says which blocks the lost header had.

**Tried, and still open.** The reopen was made to keep what the volume has, if a later block of the ring that no sound header names has the same content. The test then passed, but 64 KiB of sound,
durably flushed writes were lost in another. In `lookalike-hides-no-write` the volume
has the *older* version of a block, and the lost header wrote the same content elsewhere. The sound headers, the data in the ring and that block of the volume then look as they do here, and the
write from before the lost header is the right one. Equal blocks are common, and a lost write to the ring leaves an earlier lap's data there, which is just what the volume has. A lost write of zeros leaves no data at all.

**Fixes to try.** Give each header's addresses a second copy, in the next header or in the note that precedes their applying. That changes the format. Without it, the next header's hash of the lost one
can confirm a guess, but only of all its addresses at once.

**Tests.** `salvage-undoes-unnoted-writes` is expected to fail. `lookalike-hides-no-write` passes, and must go on passing.
