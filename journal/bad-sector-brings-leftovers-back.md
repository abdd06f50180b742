# One unreadable sector of the ring brought lost writes back

**How it showed.** As [with a bad bit](bad-block-brings-leftovers-back.md), but the block's read failed with `EIO`. 1 MiB of a lost write was back.

**Found by** a tester of that fix.

**Cause.** The command calls such damage unreadable, and kept the chain's map only for blocks that it found wrong.

**Fix** (R24, `commands/reopen.rs`). It goes by the owner's report, and treats a block that it can't read like a wrong one. So a read error that passes takes nothing from the map that the volume has.

**Test.** The known issues' script `bad-sector-brings-leftovers-back`.

**Cost.** Such a reopen reads the chain once more.
