# A reopen put an older version over a write that was applied and not yet noted

**How it showed.** A block was written twice with durable flushes. The power was cut after the second version had reached the volume and before a note said so, and that version's header was lost. `disk reopen` took the first version over,
and wrote it over the second. If the note had landed, the second stayed. Found by a tester of the operator's tools, from a suspicion of the reviews.

**Promise.** P7, and R18: damage never puts data that is whole on the volume out of reach. power-cuts.md does say that the blocks of a lost header may be older.

**Cause.** `remains_of` in `redo/salvage.rs` leaves out only what the note calls applied. Nothing says which blocks the lost header had.

**Tried first.** The reopen was made to keep what the volume has, if a later block of the ring that no sound header names has the same content. The test then passed, but 64 KiB of sound,
durably flushed writes were lost in another. In `lookalike-hides-no-write` the volume
has the *older* version of a block, and the lost header wrote the same content elsewhere. The sound headers, the data in the ring and that block of the volume then look as they do here, and the
write from before the lost header is the right one. Equal blocks are common, and a lost write to the ring leaves an earlier lap's data there, which is just what the volume has. A lost write of zeros leaves no data at all.

**Fix (R18).** Each header has an outline of the one before it: its addresses, and one digest of its position, its predecessor's hash and its fingerprints (`redo/outline.rs`). The reopen computes the fingerprints
from the data in the ring. If the digest agrees, it has the header back, and takes the *second* version over. Merely leaving those blocks as the volume has them would lose both versions whenever neither was applied.

**Tests.** `salvage-undoes-unnoted-writes` was expected to fail, and `lookalike-hides-no-write` still passes. `a_lost_header_costs_nothing_unless_it_is_the_last` in `corners/damage.rs`, and
`any_header_before_the_last_batch_is_rebuilt` and the two after it in `redo/tests.rs`. Four tests expected a lost header to cost its blocks. Two end to end now expect those blocks too, and two in `corners/damage.rs` damage the data as well.

**Cost.** A header has one more field, in what was padding, so the format keeps its number and earlier versions ignore it. No request is added. An owner hashes up to 3 KiB more for each header, and keeps the last outline, which is about 1 KiB at most.

**Left.** A header can't be rebuilt if it is the last in its ring, or if any of its data or a neighbouring header is lost too: there is no room for a fingerprint of each block. Nor can it if the next header
has no outline, because an earlier version wrote it or because it is too full. That takes scattered writes over more than 1 TiB, or many runs of zeros before a full header. `lost-part-undoes-unnoted-writes` is expected to fail.
