# Linked clones, and filling them in

## The problem

On storage without reflinks, a clone was a full copy through the operator's machine. By accident we measured that on the old programs: cloning an image
with 64 MiB of data 4,000 times filled 39 GiB with about 620 clones, and failed for lack of room. With the block map (R24) a clone's volume needs to hold only listed blocks.
That makes three things dangerous which were harmless: using the volume alone, filling it in, and losing the map.

## What a clone costs

4,000 linked clones of an image of 40 GiB, in one `disk clone` on ext4 with three hosts (968ec39, debug programs, one run, at a load of about 100 on 32 cores):

| Time | Space | For each clone |
|---:|---:|---|
| 6.6 s | 110 MiB | 28 KiB: the label, the redo log's two blocks, the manifest, and three folders |

This was not measured on NFS, where each clone's flushes are round trips. Releasing one of them, whose image had 1 MiB of data, took 0.6 s.

## Filling in

`release` must write the origin to every unlisted block. A command may be paused for any time with a write on its way, while a second run finishes
and a guest then writes the same block. Only the last option was built. The others lost on reasoning, and have no figures.

| Option | Why not |
|---|---|
| Write in place, after the tombstone | Nothing stops a paused run's write. A full array leaves a disk that is neither served nor released |
| The same, in a session of the command's own | It needs a writer process on the operator's machine. If that machine dies, the release needs the operator's word, and after `recover` every disk waits for a machine that is no host |
| A lock on the file | NFS is also mounted `nolock`, and sends a dead process's writes after its locks are gone |
| The owner fills the disk, as a kind of write | Safe by the existing rules, but a new path in the log, and a release would need running hosts and their memory |
| **Fill a private draft, and rename it into place** | Chosen |

A late write can reach only the draft of the run that sent it. The draft is filled *before* the tombstone, so a guest that comes, or a full array, just leaves the disk as it was.
The one step that must not come late is the rename, and its source lies in a folder that a later run or `recover` removes.

The price: the listed blocks are copied once more where there are no reflinks, and the released file is a new inode. A disk that merely may have leftovers is compared first,
and gets no draft if it has none. The progress bar follows the comparison, and stands still during that copy.

One window is left. If a paused release renames between `recover`'s look at the draft and its deletion of it, the disk's name leads to the draft and its identity to the old file.
Nothing is lost, and flushes fail with the usual advice to link the hidden name again.

## Using the volume alone

A manifest that says `linked` protects the volume only while it lies beside it under the same name. `cp vm1 vm2; disk adopt vm2` would have served holes as data.
So the file itself ends in a label. It costs one block a clone, and makes the file longer than the disk, which every reader of the folder must allow for.
Extended attributes would cost nothing, but `cp` and NFS 3 drop them. The label names the image, so a linked clone can be restored without its manifest.

Nothing keeps QEMU from opening the file. It would see zeros wherever the guest has not written.

## Losing the map

A drain can return before a note lists what it has applied, so even a sound map may lack drained blocks once its chain is given up. A whole volume lists everything.
For a linked clone, reopen adds every block of the volume that is not zeros, which reads only what the guest has written. That misses blocks which were set to zeros since
the last note, and the guide says so. With no map at all, every block that the guest ever set to zeros would silently become the image's again, so that disk waits.

Reopen used to move the old redo log aside before it made the new one. A run that was killed in between would have lost the map, so the old one now goes last.

## What went with the scan

`disk adopt --scan-against` compared a volume with an image, and so let an adopted desktop share the image's blocks. It is gone, and so an adopted disk is read from its own volume
until its blocks are in the pool. What that costs a site that adopts thousands of full clones has not been measured.

`disk restore` used the scan to accept any image of the origin's name. It now needs the origin itself, and compares an image of another identity with the snapshot's, once for each restored disk.

## Upgrading from 0.1.0

The bitmaps can be found only through the old records, so the operator saves those with `etcdctl` before emptying etcd. Tried with the real programs of 5d7203d on files: an image,
three clones and a blank disk, 17 MiB in all, were adopted by reading 214 KiB, and read back the same. The test in the tree uses the records and bitmaps of such a run.
We had guessed the records' form from the old source, and missed that each is wrapped with etcd's identity; the real run showed that.
