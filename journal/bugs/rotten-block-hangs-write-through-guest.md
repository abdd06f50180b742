# Rotten block hangs write through guest

**Found by** a model, as tester `plain`.

**How it showed.** One bit rotted in the block that was written back last, and every later write-through write hung.

**Cause.** A round began with one sample, and took a mismatch for a volume that had gone back.

**Fix.** After a mismatch it compares up to 15 more samples, and goes on if all match. The bad one stays listed, so a drain fails until it is written again.

**Cost.** Each round reads those samples meanwhile. Two bad samples, or a bad one with no other, still stop write-back.

**Test.** `regressions/upkeep/rotten-block-hangs-write-through-guest`.
