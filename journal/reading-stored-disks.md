# Checking disks on the array, once a volume is no longer the disk

## The problem

Torture, the audit, the scenarios and the end-to-end tests all compared a drained volume with what the guests had written. With R24 a linked
clone's volume never matches, and a reopened disk's may not. Their guests also wrote few long runs of new blocks, and fewer as a run went on.

## How to read a disk

| Option | Why not, or why |
|---|---|
| Release the disk, and compare the volume | It ends the disk, and it trusts the product's own reading of the map |
| Use `blockpool-log`'s `ChainReader` | A mistake in it would be made by the check too. It also offers the ring's data, which would hide a drain that applied nothing |
| A reader of the lab's own, and another of the audit's (c5e4bda) | **Chosen.** It costs two more copies of the format, which must be changed with it |

Only the third was built. Where the volume alone must still be the disk, both it and the overlay are checked, so a whole clone's map is now checked too.

The audit's reader computes no hashes, because Python has no BLAKE3 without a package. It relies on each header naming the hash before it.

## What the checks notice

Each of these bugs was planted in real hosts for one short run, on the code of 968ec39.

| Bug | Run | Outcome |
|---|---|---|
| `NoteKeepsOldMap` | torture on files, the audit on files, `storm-small` on the mount | All three fail, and the new readers are among what fails |
| `ListedIsFresh` | torture on the stand-in, the audit on the mount | Both find a reopened disk in a state that it never had |
| `DirectWritesNotFlushed`, `InPlaceNotListed` | torture on the stand-in | Lost writes, stale reads, and states that never were |
| `BatchBeforeDirectWrites`, `InheritedIsFresh`, `ReopenForgetsLeftovers` | torture on the stand-in | **Not noticed** |

The last three probably need a power cut in the few milliseconds between a direct write and its batch. They are left to the simulator. One end-to-end test holds
that moment open, by giving the redo log no room.

## What failed

- **Counting a boot's reads.** A boot that read a part of the image took 488 to 595 reads for either kind of clone, because the hosts' guesses depend on timing.
  A guest that reads its whole disk wastes no guess: 1,284 ops for a whole clone in each of twelve runs, and 1,285 to 1,288 for a linked one on the mount, where
  idle hosts read once a second.
- **Counting every op of a stream.** Idle hosts on the mount make 15 lookups and other ops on names a second, so those are left out. A stream of 192 MiB then costs 1.02 to 1.04 times the
  ops of writing in place, and at most 1.003 times the bytes.
- **Asking the audit for direct writes in each half of a run.** In a short run the guests can be off for all of one half. It now asks by the minute.
- **Keeping a batch from a used redo log by making the array full.** The ring's reserve took the batch, as it should. The test now uses a new redo log.
