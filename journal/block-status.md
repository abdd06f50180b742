# Block status, and the flags of write-zeroes

## The problem

Without NBD's `base:allocation`, a tool must take all of a disk for data. QEMU's mirror of a 1 GiB disk with 9 MiB of data took 1 GiB.

## The rule

A range is reported as zeros only if a read at that moment would give zeros. So a *survey* is one more query beside a read, and takes the same ways: the owner with its lease, a question to the owner,
or a closed folder whose head is looked at afterwards (S2). The log and the view are taken at one moment. The log leaves gaps to the map, and the map leaves gaps to the image.
Whatever is unknown is data: a page of the map that fails, an index that can be neither read nor rebuilt, and an adopted volume's blocks until they have fingerprints.

NBD lets an answer cover only the first part of a request, and that bounds the work. A survey takes in 1,024 entries of the log, 8 leaves of each layer of the map, and one block of the index, and gives 256 runs.
It also goes through those extents of the batches since the last checkpoint that lie in its range, which are in memory. Each open request counts as a read of 128 KiB against the budget.

## Options for images

The figures are computed, not measured.

| Option | Grain | Reads of the array for 40 GiB of data | |
|---|---|--:|---|
| Ask the array for the file's holes | The array's | none | Nothing verifies the answer, so a damaged image would be copied as zeros (R13) |
| The index's pieces | 4 KiB | 81,920 | Slow, and pushes the boot's pieces out of the cache |
| **The level above the pieces** | 512 KiB | 42 | An import leaves holes of the same grain |

## `FAST_ZERO` and `NO_HOLE`

Zeros of any length are one entry of the log, so they are always faster than a write, and `FAST_ZERO` is honoured by never refusing it.

`NO_HOLE` asks that later writes to the range can't fail for lack of room. It was ignored at first, for these reasons. [The first option has since been built](no-hole-is-ignored.md).

| Option | Why not |
|---|---|
| Keep the range allocated in a plain disk's volume | It needs a second kind of zeros in messages, batches and the map. Every later write would still need new room in a segment first, and a layered disk has no place to reserve |
| Don't offer write-zeroes | Clients would send the zeros as data: 40 GiB to wipe a disk of 40 GiB, with a log entry for each block. Those are stored as holes too, so nothing would be reserved |
| Refuse the flag | The specification doesn't allow that, and QEMU sets it whenever it may not unmap |

On a full array a guest's writes wait and don't fail, with or without the flag.
