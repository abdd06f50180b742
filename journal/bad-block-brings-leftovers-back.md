# One bad block after a power cut brought lost writes back

**How it showed.** A power cut lost a direct write, and a block elsewhere in the ring went bad. The operator followed the guide and gave that block up. A part of the lost write was back, without the writes before it.

**Found by** a tester of the core, with the check's episode `bad_bit_in_data`.

**Cause.** A bad block makes every drain fail, so no search for [leftovers](reopened-volume-keeps-lost-writes.md) could run. The new redo log then listed every block of the volume.

**Fix** (R24, `commands/second_opinion.rs`). Beside bad blocks the chain is whole. So if the disk has yet to be searched, its new redo log lists only the chain's map and those of the chain's blocks that
are on the volume, or [are bad](bad-block-erases-earlier-write.md). The command reads the chain up to the owner's mark for that. The reopen's own search then removes the leftovers.

**Test.** The known issues' script `bad-block-brings-leftovers-back`.

**Cost.** Such a reopen reads the chain once more.

**What is left.** A leftover in the bad block itself stays. Other damage may have cost the map, and a reopen that is interrupted no longer knows what the damage was. All are part of `leftovers-outlive-redo-log`.
