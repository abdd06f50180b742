# Giving up a bad block erased an earlier write of that block

**How it showed.** A guest wrote a block twice. The first write was applied, and no note said so yet. After a power cut the ring's copy of the second was bad, and the reopen erased the first from the volume as a leftover.

**Found by** a review of [the fix that caused it](bad-block-brings-leftovers-back.md). No release had it.

**Cause.** The new map listed a bad block only if the volume had its newest version. The chain's reader keeps no other.

**Fix** (R32, `commands/second_opinion.rs`). A bad block is listed as it would be after any other damage: always if the volume holds the whole disk, and for a linked clone if the salvage finds it written.

**Test.** The known issues' script `bad-block-erases-earlier-write`.

**Cost.** A leftover in the very block that is given up stays.
