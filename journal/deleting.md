# Deleting a disk

## The problem

The first `disk delete` could only swap a clean record, so it drained the disk first. That wrote out what it was about to throw
away, and it hung whenever a drain would: on a full array, with the volume gone, or with the log lost. Those are the very cases
in which an operator wants to delete. A host that had tried to open a missing volume could then not be evacuated either.

## Options

- *Swap a dirty record for a tombstone, and nothing else.* A write that is on its way could then land in the bitmap slot of
  the next clone, or on a LUN that has been adopted again. An owner that is cut off would go on acknowledging writes. Not built;
  the planted bugs `DeleteWithoutFence` and `DeleteWithoutSeal` are this option, and the simulator finds both harms.
- *Let the command seal and fence.* It would need its own copy of a takeover's logic, the power-off rules included, and the
  simulator would test none of it. Not built.
- *Let the host make the swap.* Only the command can ask every host for clients, and the swap must claim the name as well. A
  reset will have to publish a new disk in that same transaction. Not built.
- *Chosen (a3fb940): a host quiesces, and the command swaps.* Quiescing is a takeover that collects no log and stops after the
  fences. The host answers with an epoch, and the swap is valid for as long as the record has it.

The record has no "being deleted" flag. A flag would outlive an interrupted command and need someone to clear it, while dirty
data sat undestaged. The intent is only in one host's memory, and lapses after 10 s or with that host. To resume, the host raises
the epoch once more. Carrying on at the same epoch looks harmless, but a takeover that lacks peers destages *before* it changes
the record, so a slow command's swap would succeed with writes in flight (`ServeAtQuiescedEpoch`).

## Figures

64 MiB of random dirty data, a stand-in array of 50 IOPS, three hosts, one run each on a busy machine:

| | time | written to the array, in all |
|---|--:|--:|
| 5d7203d, release build | 20.8 s | 64 MiB |
| da90cef, dev build | 0.19 s | 1 MiB, of which 0.56 before the command began |

One command deletes 4,000 clean clones in 4.6 s (da90cef, dev build, four hosts). It works in rounds of 256 names, and asks each
host for its clients once a round.

## What went wrong

- The first version took waiting reads as a sign of a client. The simulator found a disk that could never be deleted (seed
  2147484343): it waited for a lost log, and still queued a forwarded read whose client was long gone. Now only the host's own
  connections count, and a host that forwards a read to a quiesced disk is told to take it over.
- The slot was zeroed with a write before the volume was removed, which needs room on storage that copies on write. It is now
  discarded, after the volume.

After that fix, 60,000 seeds with deletes passed. The rarest planted bug, `DeleteWithoutSeal`, showed in 5 of 37,216.

## What remains

A disk whose former owner can't be fenced is not deleted. A client on a host that is out of etcd and unreachable goes unseen: its
disk is deleted, and its later writes are not acknowledged if any holder could be sealed.

A command that is paused between its swap and the discard of the slot may, when it wakes, discard the next clone's bitmap. Today
that costs only sharing, since a missing bitmap covers everything (R11). A bitmap that says where data lives could not bear it.
