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

**Tests.** `salvage-undoes-unnoted-writes` was expected to fail, and `lookalike-hides-no-write` still passes. `a_lost_header_costs_nothing` in `corners/damage.rs`, and
`any_header_before_the_last_batch_is_rebuilt` and the two after it in `redo/tests.rs`. Four tests expected a lost header to cost its blocks. Two end to end now expect those blocks too, and two in `corners/damage.rs` damage the data as well.

**Cost.** A header has one more field, in what was padding, so the format keeps its number and earlier versions ignore it. No request is added. An owner hashes up to 3 KiB more for each header, and keeps the last outline, which is about 1 KiB at most.

## A header that is the last, or is lost with some of its data

**How it showed.** Neither could be rebuilt. `lost-part-undoes-unnoted-writes` had 64 KiB overwritten, and in `a_lost_part_beside_a_lost_note_…` reopen gave up all 20 writes for one that was lost.

**Cause.** No header follows the last one. And an outline was used only if the ring had all its data, although the next header's hash vouches for its addresses in any case.

**Fix (R18).** Each note outlines the last header. If the digest doesn't confirm the ring's data, reopen tries each run of those blocks as the volume has it, since a block that was applied is whole there.
If that fails too, some block of the header is gone for good. The volume then keeps those that it has in common with the ring. The others get their earlier versions, except where a drain may have passed them.
Since the addresses are known, the rest of the chain is taken over beside a lost note too.

**Tests.** Those two, and `nor_does_the_last_header` in `corners/damage.rs`. In `redo/tests.rs`, `an_earlier_version_replaces_no_block_…`, `an_outline_brings_back_nothing_of_an_old_copy_…` and `a_note_leaves_out_an_outline_…`.
Two tests pinned the loss and now demand more: `a_lost_header_costs_nothing` of the last header, and `beside_a_lost_note_nothing_is_carried_over_…` of one that is lost with its data.

**Cost.** A note has one more field, in what was padding, so the format keeps its number and earlier versions ignore it. An owner makes no more requests. For each such header a reopen reads up to 95 blocks of the volume, and computes up to 4,561 digests.

## What is left

- A header is lost with the next one, or nothing outlines it. The outline may have had no room, which takes scattered writes over more than 1 TiB, many runs of zeros, or a note that is nearly full of the block map. Or the header is the last of an earlier ring,
  no note has vouched for it yet, or an earlier version wrote it. `lost-headers-undo-unnoted-writes` is expected to fail.
- The digest confirms all blocks or none. If one of them is nowhere, the header's unapplied blocks are given up with it, and an applied one that is damaged in the ring gets its earlier version.

Once every copy of a header's addresses is lost, no reopen can be right in both histories of "Tried first". More copies only raise the damage that this takes. [A distant one was tried](bad-header-costs-the-chain.md#tried-a-distant-copy-of-each-header).
