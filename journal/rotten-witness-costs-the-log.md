# One rotten block cost a disk all that was not on its volume

**How it showed.** A bit flipped in a block that was a [witness](old-volume-passes.md). The disk waited, and the only way out was a reopen that gave up its redo log and its hosts' memory. A review of R34 found it.

**Cause.** Reopen knew only one reason for a missing witness: an old volume.

**Fix** (R34). Reopen reads all the other witnesses that the note or [the record](rollback-taken-for-rot.md) names. If the volume has them, it gives up only that block: the record waives the witness and keeps its segments and its redo log, and owners and drains pass
the witness over [until a note is without it](waiver-outlives-its-block.md). The command says where the block is. `--volume-only` does what reopen did before.

**Tests.** `known_issues/rotten-witness-costs-the-log`, and `a_reopen_gives_up_only_the_block_that_has_rotted`.

**Cost.** The record has a new field.

**What is left.** With two bad witnesses, or no other, reopen takes the volume for old, as before. And the whole disk still waits until the operator has spoken (`a_bad_bit_in_a_witness_holds_up_only_that_block`, which is expected to fail).

No owner can end that wait by itself. Take a round whose last writes are to the blocks A and B, of which only B is a witness, and where the guest has changed one bit of B, as a file system does in a bitmap.

1. In one history the volume is right, and that bit of B flips back.
2. In another the volume goes back to a copy from just before those two writes.

The notes, the record, B and every other witness are the same in both. Only A differs, and nothing says what A should hold. An owner that serves A in the first history serves it in the second, where it is old.
So it doesn't help to read more witnesses, or to find the flipped bit by trying each. Only [a stored hash of every block](old-volume-passes.md#what-cant-be-told-apart) would.
