# One rotten block cost a disk all that was not on its volume

**How it showed.** A bit flipped in a block that was a [witness](old-volume-passes.md). The disk waited, and the only way out was a reopen that gave up its redo log and its hosts' memory. A review of R34 found it.

**Cause.** Reopen knew only one reason for a missing witness: an old volume.

**Fix** (R34). Reopen reads all the other witnesses that the note or [the record](rollback-taken-for-rot.md) names. If the volume has them, it gives up only that block: the record waives the witness and keeps its segments and its redo log, and owners and drains pass
the witness over [until a note is without it](waiver-outlives-its-block.md). The command says where the block is. `--volume-only` does what reopen did before.

**Tests.** `known_issues/rotten-witness-costs-the-log`, and `a_reopen_gives_up_only_the_block_that_has_rotted`.

**Cost.** The record has a new field.

## Two bad witnesses, or no other

**How it showed.** Reopen took such a volume for old, and gave up the 1 MiB that its guest had written meanwhile.

**Cause.** It judged only by how many witnesses were right.

**Tried, and undone.** Reopen tried each bit of a wrong witness against its hash, and took the volume for rotten if one bit explained each. That cured the script. But a guest's bitmap changes in the same way,
so [an old redo log was applied over durably flushed writes](bitmap-passes-old-redo-log.md), while reopen said that they were kept.

## What is left

Reopen then gives up all that is not on the volume (`bad-bits-cost-the-log`, which is expected to fail). It can't simply keep the chain instead. Take a power cut, witnesses A and B, and a chain that has a write to C.

1. In one history A and B have rotted, and the chain has the newest version of C.
2. In another the guest went on to write that very content to A and B, and to write C again. All that was applied, and then the redo log went back to a copy that is no older than the record's mark.

The array and etcd are the same in both. To apply the chain saves C in the first, and destroys it in the second. So every rule loses data in one of them, and reopen takes the likelier. It keeps the redo log aside.
Writes that the hosts took while the disk waited are newer in both histories. Nothing has been built that would keep those and give up the chain.

The whole disk also still waits until the operator has spoken (`a_bad_bit_in_a_witness_holds_up_only_that_block`, which is expected to fail).

No owner can end that wait by itself. Take a round whose last writes are to the blocks A and B, of which only B is a witness, and where the guest has changed one bit of B, as a file system does in a bitmap.

1. In one history the volume is right, and that bit of B flips back.
2. In another the volume goes back to a copy from just before those two writes.

The notes, the record, B and every other witness are the same in both. Only A differs, and nothing says what A should hold. An owner that serves A in the first history serves it in the second, where it is old.
So it doesn't help to read more witnesses, or to find the flipped bit by trying each. Only [a stored hash of every block](old-volume-passes.md#what-cant-be-told-apart) would, and [an attempt at that failed](old-volume-passes.md#tried-a-stored-hash-of-each-block).
