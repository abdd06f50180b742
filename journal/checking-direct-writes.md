# Checking direct writes

**The problem.** R24 lets a write reach the volume before it is logged. Its design had been model-checked, but the code differs from
that design in three ways:

1. At a cut, a trim of fresh blocks whose origin is zeros is left out of the batch. The blocks stay unlisted, and can be fresh again.
2. No set of fresh blocks is kept. At a cut, a block is fresh if it is unlisted and has no unapplied entry, unless the owner has an
   inherited log that is not logged yet, or its previous cut was not logged.
3. Direct writes run beside a round of applying, and avoid only the blocks that the round covers.

And a model checks rules, while the mistakes are in the code. So the model was extended first, and then the simulator.

## The model

It is an explicit-state search of a disk with two blocks, which is not part of this repository. It has R24 together with takeovers that
don't wait for a fence, which the code doesn't have yet. Writes land in any order, in part or never, and the array may restart. The third
difference was in it already. Trims and the derived freshness were added, and the observer now takes the origin of a blank disk to be
the same content as any trim of that block.

No search found a violation. Unless given, there are two writes and one takeover.

| Disk | Bounds | States |
|---|---|--:|
| blank | the set of fresh blocks as designed; 2 trims, a failed pass, a gap | 5,420,127 |
| blank | 2 trims, a failed pass, a gap, a torn write | 23,187,833 |
| blank | 3 writes, of which 2 may be trims; a gap | 59,182,697 |
| blank | 3 writes, 1 trim, a failed pass | 87,845,570 |
| blank | 4 writes, 2 trims, a failed pass, a gap, no takeover | 47,874,654 |
| blank | 1 trim, 2 takeovers, a gap | 46,098,090 |
| volume starts as garbage | 3 writes, 1 trim, a reopen, a gap | 52,501,543 |
| the same | 1 trim, 2 takeovers, a reopen, an uncommitted write, slices | 21,204,519 |
| the same | 2 trims, a restart of the array, a failed pass | 6,879,565 |
| both | 900,000 random walks with 6 writes, 3 trims, up to 4 takeovers and all faults | 67 million, not all different |

States are remembered by 64-bit hashes. The chance that a collision hid one is about 1 in 5,000 for the largest search.

Each condition is needed, for direct writes and for trims. Without it, the search finds this:

| Left out | For a direct write | States | For a trim | States |
|---|---|--:|---|--:|
| unlisted | a state that the disk never had | 9,636 | a lost write | 3,729 |
| no unapplied entry | the volume goes back | 3,250 | a lost write | 888 |
| the previous cut was logged | a state that the disk never had | 24,576 | the drained volume is not the disk | 4,984 |
| no inherited log | a state that the disk never had | 51,208 | the drained volume is not the disk | 11,744 |
| outside the round of applying | a gap fill lands on it, and it is lost | 6,554 | | |

The last two for trims do no harm where the volume needs filling anyway (1,533,472 and 303,641 states). On a blank disk, the direct write
that the trim should have replaced stays on the volume. The model has no appending to maps, and no ranges of more than one block.

## The simulator

**Whose reader?** The checks used the hosts' own reader of the redo log. For the block map that would let a mistake in reading hide the same
mistake in writing, so `sim/src/redo_format.rs` parses notes, slots, roaring bitmaps and in-place entries itself, and the two must agree.
Where the chain ends, and its entries with data, still come from the hosts' reader.

| Invariant | Checked |
|---|---|
| The disk had this state | At changes of the array: origin, listed blocks and chain, with some of the unflushed blocks gone |
| The volume never goes back | At each write that lands, against the block that it overwrites. Before, only against the last drain |
| A drained volume is the disk | Alone unless the record says that it needs filling, and always under its map |
| The map has no hole | A listed block has been written by a guest, and the volume has flushed a write of it |

Disks are now adopted, blank, whole clones, or linked clones that start empty or as garbage. A fifth of the images end before their
clones do. Seeds from 2²⁵ on format their disks and write new data. `tests/direct_writes.rs` counts twenty situations from outside the
hosts, and demands ten seeds for each. 26 bugs are planted against R24.

200,000 seeds of all kinds ran at 4515a8d. Two failed, for a mistake in how a trial ends (below), and pass since that is mended.

**What it found in the code.**

- A write of part of a blank block panicked the owner, and in a release build would have waited for ever. A quarter of all seeds showed it.
- A host answered a drain from a record that another host had made clean a moment before, so nobody compared that record with the array
  (R25). This was older than R24, and took a late swap together with an old copy of the array: one seed in 30,000.

**What failed.**

- Five of the first twenty planted bugs were found by none of 2,500 seeds, and two more by one. Six scenes now reach them.
- A write into a gap that is being filled needs the fill to be slow at that very moment. 64 settings of the random load found the
  two bugs about it in at most 2 of 500 seeds. Now the array holds a gap fill back and the guest is told, which finds them in one seed of ten.
- In 10,000 ordinary seeds, 17 take a chain in ranges and none a log in slices, since all hosts have the same memory. The first two detectors
  of ranges gave about one seed in ten, and were wrong: they counted an owner's check of its notes, and then a former owner's writes. A planted bug that no seed
  found showed that.
- The small host of that scene first had 32 KiB. The pool's maps didn't fit in that, nor one piece of a long write, nor one block of a
  slice beside a full mirror. It has 64 KiB, no pool, and short writes.
- The check that the volume never goes back first failed for writes that were open during a reopen, which have no order.
- Two of 70,000 seeds with new data ended their faults while every host was down and a reopen was still to be finished. The ending took
  that for a drained disk. It now waits for the reopen, and fails if that never ends.

**Two changes to the seeds of R25,** each for a seed that the new disks reshuffled into failing:

- A takeover that has read a redo log doesn't notice that an old copy then overwrites it, as R25 says. Until that is noticed, a drain is
  checked on the volume as before, and its blocks need not be listed.
- For a while only the whole array went back during a reopen's takeover. With just the redo log overwritten, that takeover read the new note and the
  old ring, and served. The operator then put the new ring back, and writes that had been read as lost returned. Leaving that fault out was wrong.
  It is back, and such a takeover now reads its notes again at the end.
