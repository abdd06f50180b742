# Snapshots, backups, and images of disks

The store had snapshots from its first day: a checkpoint that all later ones list. Only the simulator had ever taken one. An operator had no command for them,
no client could read one, and a backup had to copy the whole disk from a frozen guest. [The manual](../docs/snapshots.md) has the result.

Two rules were given. Only layered disks have snapshots, since write-back overwrites a plain disk's blocks. And an image is made by copying, so that no two disks share a segment.

## Who serves a snapshot

| Option | For | Against |
|---|---|---|
| The owner, as for a disk's own read-only export | A delete could end its readers at once | A backup loads the VM's host, and stalls at each takeover |
| **Any host, from the folder** | Needs no lease and no message. Every block is checked, so a file that has gone fails a read and never falsifies one | A reader of a deleted snapshot gets errors at no set time |

The first was not built. I expected reads to fail once the files were deleted, and a test said so. It failed in two of five runs, since a host may still have a deleted file open.
The promise is therefore "the right bytes or an error".

## Names that are used again

Backup scripts reuse names, hosts may get a command twice, and QEMU reconnects by name. With names alone:

- a snapshot whose answer was lost is refused the second time, although it is the command's own;
- a delete that is sent again removes the next snapshot of that name;
- a reader that reconnects mixes two moments.

Telling the command's own snapshot by its second would take a killed run's for it, which may lack writes. So each snapshot has a random id, and hosts are given `NAME@ID`.
A client that uses the bare name and reconnects still gets whichever snapshot has it then. Refusing used names, as for disks, would break every rotation.

## What changed

| Option | Against |
|---|---|
| A bitmap that writes keep up, as in QEMU | It costs each write, needs mirroring and logging, and is void after a revert |
| The layers that are newer than the old snapshot | Merging and cleaning rewrite layers, so unchanged blocks would pass for changed |
| **Compare the fingerprints in the two maps** | It reads both maps: 415 ops for 1 GiB of data, against 17,100 for the data |

Only the last was built. The store's model checks it to be exact through merges, cleaning, reverts and resets. It doesn't look into images' indexes, so a reset to another image makes all of that dirty.

## The guide's incremental backup

qemu-img can show a dirty bitmap, but not copy by one. So the guide has qemu-io read the dirty ranges through an overlay, with copy-on-read.

The figures are from a lab of three hosts on the slow mount (5 ms, 20,000 ops a second), on a machine with a load of about 100. The times are only rough, and the ops are what counts.
The large disk has 1 TiB with 1 GiB of random data, of which 5,000 scattered blocks changed. The small one has 64 MiB, 16 MiB and 100.

| Copying the changes of the large disk | Time | Ops |
|---|--:|--:|
| One `read` after another. This was slower than a full backup | 34 s | 4,700 |
| 32 of `aio_read` at once, with the blocks in the pool. The overlay's flushes remain | 11 s | 350 |
| The same with no flush until the end, and an empty pool, three runs | 4.9 to 5.2 s | 5,040 |

A failed `aio_read` leaves qemu-io's exit status at 0, so the guide checks what it prints. With one damaged block, that stopped the backup.

| Command | Small | Large |
|---|--:|--:|
| `disk snapshot`, with nothing unlogged | 0.8 s, 190 ops | 0.9 s, 240 ops |
| `disk snapshots` | 0.05 s, 5 ops | 0.06 s, 5 ops |
| `disk revert` | 0.6 s, 170 ops | 0.8 s, 190 ops |
| `disk delete-snapshot` | 0.6 s, 150 ops | 0.8 s, 200 ops |
| The whole bitmap, by nbdinfo | 0.3 s, 70 ops | 0.9 to 1.0 s, 415 ops |
| A full backup | 0.3 s, 290 ops | 7.7 to 8.8 s, 17,100 ops |
| `image create --from-disk` | 2.5 s, 1,200 ops | 8.9 s, 36,000 ops |

Reading 1 GiB takes at least 16,384 ops, and copying it twice that. These disks were closed, so each change opened and closed one.
With a client connected, a snapshot took 0.3 s and about 100 ops, the 225th as the first.

## An image of a running VM

An export reads a position, and starts again if cleaning takes its files, so it may never end on a busy disk. `image create` takes a snapshot of its own instead.
That is named after the image and exists only under the image's claim, so the next run finds what a killed one has left. A plain disk is read as for an export.
The index is built from the disk's fingerprints, which saves reading the copy back, and would show a copy that has gone wrong.

## A full array

Every change of a disk waited until the writes before it were logged. So once snapshots had filled the array under a running VM, none of that disk's could be deleted.
A delete now waits for no write, and goes before the changes that do. Blocks in a segment that the disk still uses come free only if the cleaner has room to copy the rest.

## A snapshot that is lost

Deleting files needs the list of each snapshot's files, so one that couldn't be opened stopped all deleting on its disk.
Taking it to need nothing would turn a header that is missing for a while into a loss for good. It now keeps every file that is as old as it is, by a number in its entry.

`disk check` read each snapshot in full: 85,000 ops for 256 snapshots of 16 MiB. It now leaves out the blocks that a snapshot shares with a sound later one, which leaves 18,000. Both took a minute, since snapshots are checked in turn.
It also checks the images that only snapshots rest on.

## What an outside test found

| Bug | Fix | Other options |
|---|---|---|
| `image delete` missed a qcow2 overlay that only a snapshot held | It reads each snapshot's first block too, also of disks that etcd doesn't know | |
| A revert discarded a sound disk for a snapshot whose segment was lost | The command first reads all of the snapshot's own blocks. That adds an op for each 64 KiB of them to the figure above | Looking only at the files' lengths is quick, and passes rot. Keeping the discarded state as a snapshot costs space that nobody frees |
| The guide named backups by weekday, so the eighth replaced the full one under all the others | It uses dates, and never replaces a file | |
